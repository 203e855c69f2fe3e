package gunzip

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

var errCorrupt = errors.New("gzip: the compressed data is corrupt")

// stage is what a decoder will read next.
type stage uint8

const (
	atMember stage = iota
	atBlock
	inStored
	inCoded
	atTrailer
)

// decoder can stop between any two symbols, and go on in other input and output.
type decoder struct {
	// in has overlap bytes beyond any limit that run is given. at counts bits.
	in []byte
	at int

	stage               stage
	last                bool
	storedLeft          int
	literals, distances code

	out *output
	err error
}

// peek gives the next 56 bits at least.
func peek(in []byte, at int) uint64 { return binary.LittleEndian.Uint64(in[at>>3:]) >> (at & 7) }

func (d *decoder) take(count int) int {
	value := int(peek(d.in, d.at)) & (1<<count - 1)
	d.at += count
	return value
}

func (d *decoder) align() { d.at = (d.at + 7) &^ 7 }

// run decodes what begins before a bit, unless the output fills first.
func (d *decoder) run(limit int) {
	for d.at < limit && d.err == nil && !d.out.isFull() {
		switch d.stage {
		case atMember:
			d.err = d.readMemberHeader()
		case atBlock:
			d.err = d.readBlockHeader()
		case inStored:
			d.copyStored(limit)
		case inCoded:
			d.err = d.decodeSymbols(limit)
		case atTrailer:
			d.align()
			sum := uint32(d.take(16)) | uint32(d.take(16))<<16
			size := uint32(d.take(16)) | uint32(d.take(16))<<16
			d.out.trailers, d.stage = append(d.out.trailers, trailer{d.out.count - windowSize, sum, size}), atMember
		}
	}
}

func (d *decoder) readMemberHeader() error {
	const magic, fixedSize, longestText = "\x1f\x8b\x08", 10, 512
	const hasSum, hasExtra, hasName, hasComment = 2, 4, 8, 16
	header := d.in[d.at/8:]
	if !bytes.HasPrefix(header, []byte(magic)) {
		return gzip.ErrHeader
	}
	flags, size := header[len(magic)], fixedSize
	if flags&hasExtra != 0 {
		size += 2 + int(binary.LittleEndian.Uint16(header[size:]))
	}
	for _, text := range []byte{hasName, hasComment} {
		if flags&text == 0 {
			continue
		}
		end := bytes.IndexByte(header[size:size+longestText], 0)
		if end < 0 {
			return gzip.ErrHeader
		}
		size += end + 1
	}
	if flags&hasSum != 0 {
		size += 2
	}
	d.at, d.stage = d.at+8*size, atBlock
	return nil
}

const storedBlock, fixedBlock, dynamicBlock = 0, 1, 2

var fixedLiterals, fixedDistances = func() (literals, distances code) {
	run := func(length uint8, count int) []uint8 { return slices.Repeat([]uint8{length}, count) }
	literals.set(slices.Concat(run(8, 144), run(9, 112), run(7, 24), run(8, 8)), literalMeanings[:])
	distances.set(run(5, 32), distanceMeanings[:])
	return literals, distances
}()

func (d *decoder) readBlockHeader() error {
	d.last, d.stage = d.take(1) == 1, inCoded
	switch d.take(2) {
	case storedBlock:
		d.align()
		d.storedLeft, d.stage = d.take(16), inStored
		if d.storedLeft^d.take(16) != 0xffff {
			return errCorrupt
		}
		d.copyStored(d.at) // it may be empty
		return nil
	case fixedBlock:
		d.literals, d.distances = fixedLiterals, fixedDistances
		return nil
	case dynamicBlock:
		return d.readCodes()
	}
	return errCorrupt
}

const mostLiterals, mostDistances = 286, 30

func (d *decoder) readCodes() error {
	literals, distances, given := 257+d.take(5), 1+d.take(5), 4+d.take(4)
	var ofLengths [len(lengthMeanings)]uint8
	for _, symbol := range []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}[:given] {
		ofLengths[symbol] = uint8(d.take(3))
	}
	lengthCode := &d.distances // which is not needed yet
	if literals > mostLiterals || distances > mostDistances || !lengthCode.set(ofLengths[:], lengthMeanings[:]) {
		return errCorrupt
	}
	const longestRun = 138
	lengths := make([]uint8, 0, mostLiterals+mostDistances+longestRun)
	for len(lengths) < literals+distances {
		m := lengthCode.quick[peek(d.in, d.at)%(1<<quickBits)] // none of its codes is long
		d.at += int(m.length())
		length, count := uint8(0), 1
		switch symbol := m.value(); {
		case m == 0, symbol == 16 && len(lengths) == 0:
			return errCorrupt
		case symbol == 16:
			length, count = lengths[len(lengths)-1], 3+d.take(2)
		case symbol == 17:
			count = 3 + d.take(3)
		case symbol == 18:
			count = 11 + d.take(7)
		default:
			length = uint8(symbol)
		}
		for range count {
			lengths = append(lengths, length)
		}
	}
	if len(lengths) > literals+distances || !d.literals.set(lengths[:literals], literalMeanings[:]) || !d.distances.set(lengths[literals:], distanceMeanings[:]) {
		return errCorrupt
	}
	return nil
}

func (d *decoder) endBlock() {
	d.stage = atBlock
	if d.last {
		d.stage = atTrailer
	}
}

func (d *decoder) copyStored(limit int) {
	count := min(d.storedLeft, (limit-d.at+7)/8, outputSize-d.out.count)
	into := d.out.symbols[d.out.count:][:count]
	for i, b := range d.in[d.at/8:][:count] {
		into[i] = symbol(b)
	}
	d.at, d.out.count, d.storedLeft = d.at+8*count, d.out.count+count, d.storedLeft-count
	if d.storedLeft == 0 {
		d.endBlock()
	}
}

// decodeSymbols is where the time goes. A length and a distance take 48 bits at most, so one refill serves both.
// That reads from a place which is known a symbol early, so the processor does not wait for it.
func (d *decoder) decodeSymbols(limit int) (err error) {
	in, out, count := d.in, &d.out.symbols, d.out.count
	// ahead has the held bits that come before the byte next.
	ahead, held, next := uint64(in[d.at>>3])>>(d.at&7), uint(8-d.at&7), d.at>>3+1
	for 8*next-int(held) < limit && uint(count) < outputSize {
		ahead |= binary.LittleEndian.Uint64(in[next:next+8]) << (held & 63)
		next, held = next+int(63-held)>>3, held|56
		m := d.literals.quick[ahead%(1<<quickBits)]
		if m == 0 {
			m = d.literals.decodeLong(ahead)
		}
		ahead, held = ahead>>m.length(), held-m.length()
		if m&kinds == isLiteral {
			out[count] = symbol(m.value())
			count++
			m = d.literals.quick[ahead%(1<<quickBits)]
			if m&kinds == isLiteral {
				out[count] = symbol(m.value())
				ahead, held, count = ahead>>m.length(), held-m.length(), count+1
			}
			continue
		}
		if m&kinds == isEnd {
			d.endBlock()
			break
		}
		length := m.value() + int(ahead&(1<<m.extra()-1))
		ahead >>= m.extra()
		far := d.distances.quick[ahead%(1<<quickBits)]
		if far == 0 {
			far = d.distances.decodeLong(ahead)
		}
		if (m|far)&kinds != 0 {
			err = errCorrupt
			break
		}
		ahead >>= far.length()
		distance := far.value() + int(ahead&(1<<far.extra()-1))
		ahead, held = ahead>>far.extra(), held-m.extra()-far.length()-far.extra()
		from, end := count-distance, count+length
		if distance >= stride {
			for ; count < end; from, count = from+stride, count+stride {
				*(*[stride]symbol)(out[count:]) = *(*[stride]symbol)(out[from:])
			}
		}
		for count < end {
			count += copy(out[count:end], out[from:count])
		}
		count = end
	}
	d.at, d.out.count = 8*next-int(held), count
	return err
}

// seek stops after the first header of a block with its own codes that seems to begin before a bit, and gives where that began.
func (d *decoder) seek(limit int) (began int, found bool) {
	const atOnce = 48
	for from := 0; from < limit; from += atOnce {
		// Such a block, unless it is the last, begins with the bits 0, 0 and 1.
		ahead := peek(d.in, from)
		for starts := ^ahead & ^(ahead >> 1) & (ahead >> 2) % (1 << atOnce); starts != 0; starts &= starts - 1 {
			began = from + bits.TrailingZeros64(starts)
			if began < limit && mayHaveCodes(d.in, began) {
				d.at = began
				if d.readBlockHeader() == nil {
					return began, true
				}
			}
		}
	}
	return 0, false
}

// mayHaveCodes quickly rules out nearly every header. What it wrongly rules out is only decoded on one core.
func mayHaveCodes(in []byte, at int) bool {
	const countsBits, longest = 17, 7
	ahead := peek(in, at)
	if ahead>>3&31 > mostLiterals-257 || ahead>>8&31 >= mostDistances {
		return false
	}
	filled, lengths := 0, peek(in, at+countsBits)
	for range 4 + ahead>>13&15 {
		filled, lengths = filled+1<<longest>>(lengths&7)%(1<<longest), lengths>>3
	}
	return filled == 1<<longest
}
