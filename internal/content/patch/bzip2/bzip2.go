// Package bzip2 turns a bzip2 stream into its text and a description, and those back into the same bits.
//
// A block's symbols follow from its text. Its writer chose only where it ends,
// its Huffman codes, and which code each group of symbols uses, which is nearly
// always the cheapest. The description has, for each block, a bit string of:
//
//	its head and its codes, as in the stream
//	the size of its text, and whether its runs are the long kind
//	for each group that does not use the cheapest code, how many groups on it is, and its code; then a 0
//
// It ends with the stream's last bits.
package bzip2

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/ordered"
	"lodestar/internal/content/patch/scratch"
)

// HeaderSize is the length of what precedes the blocks: BZh and a digit.
const HeaderSize = 4

// Is reports whether a stream with at least one block starts here.
func Is(head []byte) bool {
	return len(head) > HeaderSize && string(head[:3]) == "BZh" && bytes.HasPrefix(head[HeaderSize:], []byte("1AY&SY"))
}

const (
	blockMagic, endMagic = 0x314159265359, 0x177245385090
	magicBits            = 48

	maxBlock      = 900_000
	groupSize     = 50
	maxCodeLength = 20
	// Writers end a run at one of these counts.
	shortRuns, longRuns = 251, 255
	// inParallel blocks are worked on at once. Each takes about 16 MB.
	inParallel = 3

	errDamaged = lz.Refusal("its bzip2 data is damaged")
)

// A block is all but its symbols.
type block struct {
	origin    int
	inUse     []byte
	lengths   [][]int // of each code
	selectors []byte
}

// readHead reads up to the selectors, and reports whether that makes sense.
func (b *block) readHead(r *bitReader) bool {
	r.read(32) // the checksum
	randomised := r.read(1)
	b.origin = r.read(24)
	for high, rows := 0, r.read(16); high < 16; high++ {
		for low := 0; rows<<high&0x8000 != 0 && low < 16; low++ {
			if r.read(1) == 1 {
				b.inUse = append(b.inUse, byte(high<<4|low))
			}
		}
	}
	b.lengths = make([][]int, r.read(3))
	b.selectors = make([]byte, r.read(15))
	return randomised == 0 && len(b.inUse) > 0 && len(b.lengths) > 0
}

func (b *block) readCodes(r *bitReader) bool {
	for code := range b.lengths {
		length := r.read(5)
		for range len(b.inUse) + 2 {
			for r.read(1) == 1 {
				length += 1 - 2*r.read(1)
			}
			if length < 1 || length > maxCodeLength {
				return false
			}
			b.lengths[code] = append(b.lengths[code], length)
		}
	}
	return true
}

// A code is canonical: its symbols are in order of length, and counts has how many there are of each.
type code struct {
	counts  [maxCodeLength + 1]int
	symbols []uint16
	words   []int
}

func (b *block) codes() []code {
	codes := make([]code, len(b.lengths))
	for i, lengths := range b.lengths {
		c := &codes[i]
		c.words = make([]int, len(lengths))
		for length, word := 1, 0; length <= maxCodeLength; length, word = length+1, word<<1 {
			for symbol, own := range lengths {
				if own == length {
					c.symbols, c.words[symbol] = append(c.symbols, uint16(symbol)), word&(1<<length-1)
					c.counts[length]++
					word++
				}
			}
		}
	}
	return codes
}

// read returns -1 for a word that the code lacks.
func (c *code) read(r *bitReader) int {
	rank, passed := 0, 0
	for _, count := range c.counts[1:] {
		rank = rank<<1 | r.read(1)
		if rank < count {
			return int(c.symbols[passed+rank])
		}
		rank, passed = rank-count, passed+count
	}
	return -1
}

func (b *block) readSelectors(r *bitReader) bool {
	list := []byte{0, 1, 2, 3, 4, 5, 6}
	for i := range b.selectors {
		place := 0
		for r.read(1) == 1 {
			place++
			if place == len(b.lengths) {
				return false
			}
		}
		b.selectors[i] = toFront(list, place)
	}
	return true
}

// readSymbols returns nil if they do not end as they should.
func (b *block) readSymbols(r *bitReader) (symbols []uint16) {
	codes := b.codes()
	for len(symbols) < groupSize*len(b.selectors) && r.err == nil {
		symbol := codes[b.selectors[len(symbols)/groupSize]].read(r)
		symbols = append(symbols, uint16(symbol))
		if symbol < 0 {
			break
		} else if symbol == len(b.inUse)+1 {
			return symbols
		}
	}
	return nil
}

// cheapest returns the code that suits each group best.
func (b *block) cheapest(symbols []uint16) []byte {
	selectors := make([]byte, len(b.selectors))
	for group := range selectors {
		least := groupSize*maxCodeLength + 1
		for code, lengths := range b.lengths {
			cost := 0
			for _, s := range symbols[min(group*groupSize, len(symbols)):min((group+1)*groupSize, len(symbols))] {
				cost += lengths[s]
			}
			if cost < least {
				selectors[group], least = byte(code), cost
			}
		}
	}
	return selectors
}

// Unpack writes the text of the blocks at the start of in, and returns their description.
func Unpack(text io.Writer, in io.ByteReader) ([]byte, error) {
	var notes bitWriter
	w, r := bufio.NewWriterSize(text, 64<<10), &bitReader{in: in}
	for r.copy = &notes; ; r.copy = &notes {
		if magic := r.read(magicBits); magic == endMagic {
			r.read(32)
			r.copy = nil
			notes.write(r.read(r.count), 7)
			notes.write(0, -notes.count&7)
			return notes.out, r.err
		} else if magic != blockMagic || !unpackBlock(w, r, &notes) {
			if r.err == nil {
				return nil, errDamaged
			}
			return nil, r.err
		}
		// Each block starts on a byte, so that one that has not changed looks the same.
		notes.write(0, -notes.count&7)
		if err := w.Flush(); err != nil {
			return nil, err
		}
	}
}

func unpackBlock(w *bufio.Writer, r *bitReader, notes *bitWriter) bool {
	var b block
	sound := b.readHead(r)
	r.copy = nil
	sound = sound && b.readSelectors(r)
	r.copy = notes
	sound = sound && b.readCodes(r)
	r.copy = nil
	if !sound {
		return false
	}
	symbols := b.readSymbols(r)
	if symbols == nil {
		return false
	}
	last := bytesOf(symbols, b.inUse)
	if b.origin >= len(last) {
		return false
	}
	size, largest := expand(w, last, b.origin)
	notes.number(size)
	notes.write(largest/(shortRuns+1), 1)
	previous := -1
	for group, expected := range b.cheapest(symbols) {
		if b.selectors[group] != expected {
			notes.number(group - previous)
			notes.write(int(b.selectors[group]), 3)
			previous = group
		}
	}
	notes.number(0)
	return true
}

// Pack writes the blocks that Unpack described.
func Pack(w io.Writer, text scratch.Blob, description []byte) error {
	var out bitWriter
	flush := func(more *bitWriter) error {
		out.add(more)
		_, err := w.Write(out.out)
		out.out = out.out[:0]
		return err
	}
	queue, r := ordered.New(inParallel, flush), &bitReader{in: bytes.NewReader(description)}
	for at := 0; ; r.read(r.count) {
		p := &packing{}
		r.copy = &p.head
		if magic := r.read(magicBits); magic == endMagic {
			r.read(32)
			if err := queue.Wait(); err != nil {
				return err
			}
			r.copy = nil
			padding := -(out.count + p.head.count) & 7
			p.head.write(r.read(7)&(1<<padding-1), padding)
			return flush(&p.head)
		} else if magic != blockMagic || !p.read(r) || p.size > int(text.Size())-at {
			_ = queue.Wait()
			return lz.ErrRecipe
		}
		own := io.NewSectionReader(text, int64(at), int64(p.size))
		at += p.size
		if queue.Go(func() (*bitWriter, error) { return &p.head, p.pack(own) }) != nil {
			return queue.Wait()
		}
	}
}

// packing is a block's description.
type packing struct {
	block
	head, tables  bitWriter
	size, largest int
	// departures has each group's code plus one, if that is not the cheapest.
	departures []byte
}

func (p *packing) read(r *bitReader) bool {
	sound := p.readHead(r)
	r.copy = &p.tables
	sound = sound && p.readCodes(r)
	r.copy = nil
	p.size = r.number()
	p.largest, p.departures = [...]int{shortRuns, longRuns}[r.read(1)], make([]byte, len(p.selectors))
	for group, step := -1, r.number(); step > 0; step = r.number() {
		selector := r.read(3)
		group += step
		if group >= len(p.departures) || selector >= len(p.lengths) {
			return false
		}
		p.departures[group] = byte(selector + 1)
	}
	return sound && r.err == nil
}

// pack adds the rest of the block to its head.
func (p *packing) pack(text io.Reader) error {
	shortened, err := shorten(text, p.largest)
	if err != nil {
		return err
	}
	symbols := symbolsOf(transform(shortened), p.inUse)
	if shortened == nil || symbols == nil || len(symbols) > groupSize*len(p.selectors) {
		return lz.ErrRecipe
	}
	w, selectors, list := &p.head, p.cheapest(symbols), []byte{0, 1, 2, 3, 4, 5, 6}
	for group, departure := range p.departures {
		if departure > 0 {
			selectors[group] = departure - 1
		}
		place := slices.Index(list, selectors[group])
		toFront(list, place)
		w.write(1<<(place+1)-2, place+1)
	}
	w.add(&p.tables)
	codes := p.codes()
	for i, s := range symbols {
		code := selectors[i/groupSize]
		w.write(codes[code].words[s], p.lengths[code][s])
	}
	return nil
}
