package zstd

import (
	"slices"
	"sort"
)

// The fields of a sequence, in the order of their tables.
const (
	runField = iota // the literals before the match
	offsetField
	lengthField
	fields
)

// The ways that a block gives a field's table.
const (
	predefinedTable = iota
	singleTable
	newTable
	oldTable
)

// A sequence has each field's value and symbol. An offset of 1 to 3 is a repeat, and any other a distance plus 3.
type sequence struct {
	values  [fields]uint32
	symbols [fields]uint8
}

// An alphabet maps a field's values to a symbol and some extra bits.
type alphabet struct {
	extra, bases []int
	maxLog       int
	predefined   *fse
}

func newAlphabet(least, plain int, extra []int, maxLog int, predefined *fse) alphabet {
	a := alphabet{extra: append(make([]int, plain), extra...), maxLog: maxLog, predefined: predefined}
	for _, n := range a.extra {
		a.bases, least = append(a.bases, least), least+1<<n
	}
	return a
}

func (a *alphabet) symbol(value int) int {
	if i := value - a.bases[0]; i >= 0 && i < len(a.extra) && a.extra[i] == 0 {
		return i
	}
	return max(sort.SearchInts(a.bases, value+1)-1, 0)
}

func times(n, share int) []int { return slices.Repeat([]int{share}, n) }

func upTo(first, last int) (all []int) {
	for ; first <= last; first++ {
		all = append(all, first)
	}
	return all
}

var alphabets = [fields]alphabet{
	runField: newAlphabet(0, 16, append([]int{1, 1, 1, 1, 2, 2, 3, 3, 4}, upTo(6, 16)...), 9,
		newFSE(6, slices.Concat([]int{4, 3}, times(11, 2), times(3, 1), times(9, 2), []int{3, 2}, times(5, 1), times(4, -1)))),
	offsetField: newAlphabet(1, 0, upTo(0, 31), 8,
		newFSE(5, slices.Concat(times(6, 1), times(3, 2), times(15, 1), times(5, -1)))),
	lengthField: newAlphabet(3, 32, append([]int{1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5}, upTo(7, 16)...), 9,
		newFSE(6, slices.Concat([]int{1, 4, 3}, times(6, 2), times(37, 1), times(7, -1)))),
}

// The order in which a sequence's extra bits are read, and that in which its states move on.
var extraOrder, stateOrder = [fields]int{offsetField, lengthField, runField}, [fields]int{runField, lengthField, offsetField}

// A count of sequences takes two bytes from twoBytes on, and three from threeBytes.
const twoBytes, threeBytes = 0x80, 0x7f00

func (b *block) mode(field int) int { return b.modes >> (6 - 2*field) & 3 }

// readSequences reports whether data is a whole section.
func (b *block) readSequences(data []byte) bool {
	count, header := int(bitsAt(data, 0, 8)), 1
	if count == 0xff {
		count, header = threeBytes+int(bitsAt(data, 8, 16)), 3
	} else if count >= twoBytes {
		count, header = (count-twoBytes)<<8+int(bitsAt(data, 8, 8)), 2
	}
	b.sequences, b.longCount = b.sequences[:0], header == 2 && count < twoBytes
	if count == 0 || len(data) <= header {
		return count == 0 && len(data) == header
	}
	b.modes, data = int(data[header]), data[header+1:]
	for field, a := range &alphabets {
		switch t := &b.tables[field]; b.mode(field) {
		case predefinedTable:
			*t = a.predefined
		case singleTable:
			if len(data) == 0 || int(data[0]) >= len(a.bases) {
				return false
			}
			*t, data = single(int(data[0])), data[1:]
		case newTable:
			*t, data = readFSE(data, a.maxLog, len(a.bases))
		}
		if b.tables[field] == nil {
			return false
		}
	}
	r := newBackward(data)
	var states [fields]int
	for field, t := range b.tables {
		states[field] = r.read(t.log)
	}
	for i := 0; i < count && r.left >= 0; i++ {
		var s sequence
		for _, field := range extraOrder {
			a, symbol := &alphabets[field], b.tables[field].cells[states[field]].symbol
			s.symbols[field], s.values[field] = symbol, uint32(a.bases[symbol]+r.read(a.extra[symbol]))
		}
		b.sequences = append(b.sequences, s)
		if i == count-1 {
			break
		}
		for _, field := range stateOrder {
			states[field] = b.tables[field].next(states[field], &r)
		}
	}
	for field, t := range b.tables {
		b.ranks[field] = t.rank(states[field])
	}
	return r.left == 0
}

// appendSequences returns nil if the block's tables cannot code its sequences.
func (b *block) appendSequences(out []byte) []byte {
	count := len(b.sequences)
	switch {
	case count >= threeBytes:
		out = le.AppendUint16(append(out, 0xff), uint16(count-threeBytes))
	case count >= twoBytes || b.longCount:
		out = append(out, byte(twoBytes+count>>8), byte(count))
	default:
		out = append(out, byte(count))
	}
	if count == 0 {
		return out
	}
	out = append(out, byte(b.modes))
	var states [fields]int
	for field, t := range b.tables {
		if t == nil {
			return nil
		}
		symbol := b.sequences[count-1].symbols[field]
		states[field] = t.state(int(symbol), b.ranks[field])
		if b.mode(field) == singleTable {
			out = append(out, symbol)
		} else if b.mode(field) == newTable {
			out = t.appendTo(out)
		}
	}
	w := bitWriter{out: out}
	for i, s := range slices.Backward(b.sequences) {
		for k := fields - 1; k >= 0 && i < count-1; k-- {
			field := stateOrder[k]
			states[field] = b.tables[field].previous(int(s.symbols[field]), states[field], &w)
		}
		for k := fields - 1; k >= 0; k-- {
			a, symbol := &alphabets[extraOrder[k]], s.symbols[extraOrder[k]]
			w.write(int(s.values[extraOrder[k]])-a.bases[symbol], a.extra[symbol])
		}
	}
	for field, state := range slices.Backward(states[:]) {
		if state < 0 {
			return nil
		}
		w.write(state, b.tables[field].log)
	}
	return w.close()
}
