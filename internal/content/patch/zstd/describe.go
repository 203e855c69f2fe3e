package zstd

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// notes is a description that is being written or read. As in package mix, a
// method takes what to write and returns what was written or read.
type notes struct {
	data    []byte
	reading bool
	failed  bool
}

// number notes a number from 0 to most.
func (n *notes) number(v, most int) int {
	if !n.reading {
		n.data = binary.AppendUvarint(n.data, uint64(v))
		return v
	}
	got, size := binary.Uvarint(n.data)
	if size <= 0 || got > uint64(most) {
		n.failed = true
		return 0
	}
	n.data = n.data[size:]
	return int(got)
}

func differences(a, b []int) (n int) {
	for i := range a {
		if a[i] != b[i] {
			n++
		}
	}
	return n
}

// list notes where values differ from as many expected ones.
func (n *notes) list(values, expected []int) {
	const most = 1 << 12
	if n.reading {
		copy(values, expected)
	}
	at := 0
	for range n.number(differences(values, expected), len(values)) {
		gap := 0
		for !n.reading && values[at+gap] == expected[at+gap] {
			gap++
		}
		at += n.number(gap, len(values))
		if at >= len(values) {
			n.failed = true
			return
		}
		change := values[at] - expected[at]
		folded := n.number(change<<1^change>>63, most)
		values[at] = expected[at] + (folded>>1 ^ -(folded & 1))
		at++
	}
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

// describe notes all of a block but its literals and sequences. Its tables
// follow from those almost exactly, so only the differences are noted.
func (b *block) describe(n *notes) {
	form := n.number(b.literalsKind|b.sizeFormat<<2|bit(b.longCount)<<4, 31)
	b.literalsKind, b.sizeFormat, b.longCount = form&3, form>>2&3, form>>4 != 0
	if b.literalsKind == newCode {
		b.describeCode(n)
	}
	if len(b.sequences) == 0 {
		return
	}
	b.modes = n.number(b.modes, 0xff)
	for field, a := range &alphabets {
		last := int(b.sequences[len(b.sequences)-1].symbols[field])
		switch t := &b.tables[field]; b.mode(field) {
		case predefinedTable:
			*t = a.predefined
		case singleTable:
			*t = single(last)
		case newTable:
			counts := make([]int, len(a.bases))
			for _, s := range b.sequences {
				counts[s.symbols[field]]++
			}
			*t = describeFSE(n, *t, counts, last, a.maxLog)
		}
	}
	n.list(b.ranks[:], make([]int, fields))
}

func (b *block) describeCode(n *notes) {
	if n.reading {
		b.code = &huffman{}
	}
	h := b.code
	var counts [256]int
	for _, literal := range b.literals {
		counts[literal]++
	}
	order := slices.DeleteFunc(upTo(0, 255), func(symbol int) bool { return counts[symbol] == 0 })
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })

	// Writers differ in how they limit the lengths, but all give the shorter codes to the commoner symbols.
	perLength := make([]int, maxCodeLength+1)
	for _, length := range &h.lengths {
		perLength[min(length, maxCodeLength)] += bit(length > 0)
	}
	n.list(perLength, codesPerLength(counts[:], order, n.number(h.longest, maxCodeLength)))
	var expected [256]int
	for length, count := range perLength {
		for ; count > 0 && len(order) > 0; count-- {
			expected[order[0]], order = length, order[1:]
		}
	}
	n.list(h.lengths[:], expected[:])
	if !h.assign() {
		n.failed = true
	} else if n.number(bit(h.table != nil), 1) == 1 {
		weights := make([]int, maxCodeLength+1)
		for _, weight := range h.weights() {
			weights[weight]++
		}
		h.table = describeFSE(n, h.table, weights, 0, maxWeightLog)
		n.list(h.ranks[:], []int{0, 0})
	}
}

// codesPerLength counts the codes of each length in the best code of limited length, by package-merge.
// order lists the symbols from the commonest.
func codesPerLength(counts, order []int, longest int) []int {
	type item struct {
		weight int
		leaf   bool
	}
	levels := make([][]item, longest+2)
	for length := longest; length > 0; length-- {
		var items []item
		for _, symbol := range slices.Backward(order) {
			items = append(items, item{counts[symbol], true})
		}
		for deeper := levels[length+1]; len(deeper) >= 2; deeper = deeper[2:] {
			items = append(items, item{deeper[0].weight + deeper[1].weight, false})
		}
		slices.SortStableFunc(items, func(a, b item) int { return cmp.Compare(a.weight, b.weight) })
		levels[length] = items
	}
	perLength := make([]int, maxCodeLength+1)
	for length, taken := 1, max(2*len(order)-2, 0); length <= longest; length++ {
		items := levels[length][:min(taken, len(levels[length]))]
		for _, it := range items {
			perLength[length] += bit(it.leaf)
		}
		taken = 2 * (len(items) - perLength[length])
		if length > 1 {
			perLength[length-1] -= perLength[length]
		}
	}
	return perLength
}

// The habits in which writers differ when they share out states.
const (
	discountsLast = 1 << iota // the last symbol costs no bits, and is not counted
	marksRare
	habits
)

func describeFSE(n *notes, t *fse, counts []int, last, maxLog int) *fse {
	shares, log, habit := make([]int, len(counts)), minLog, 0
	if !n.reading {
		copy(shares, t.shares)
		log = t.log
		for other := range habits {
			if differences(shares, shareOut(counts, last, log, other)) < differences(shares, shareOut(counts, last, log, habit)) {
				habit = other
			}
		}
	}
	both := n.number((log-minLog)*habits+habit, (maxLog+1-minLog)*habits-1)
	log, habit = minLog+both/habits, both%habits
	n.list(shares, shareOut(counts, last, log, habit))
	t = newFSE(log, shares)
	if t == nil {
		n.failed = true
	}
	return t
}

// roundUpAbove is the fraction, in 2^-20, above which the common writers round up each small share.
var roundUpAbove = [...]int{0, 473195, 504333, 520860, 550000, 700000, 750000, 830000}

// shareOut divides 2^log states among symbols by their counts. The commonest takes what is left.
func shareOut(counts []int, last, log, habit int) []int {
	shares, total := slices.Clone(counts), 0
	if habit&discountsLast != 0 && shares[last] > 1 {
		shares[last]--
	}
	for _, count := range shares {
		total += count
	}
	left, commonest, most := 1<<log, 0, 0
	for symbol, count := range shares {
		if count == 0 {
			continue
		}
		share := 1 - habit&marksRare
		if count > total>>log {
			exact := count * (1 << 62 / total) >> (42 - log)
			share = exact >> 20
			if share < len(roundUpAbove) && exact&(1<<20-1) > roundUpAbove[share] {
				share++
			}
			if share > most {
				commonest, most = symbol, share
			}
		}
		shares[symbol], left = share, left-statesOf(share)
	}
	shares[commonest] += left
	return shares
}
