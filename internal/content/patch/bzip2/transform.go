package bzip2

import (
	"bufio"
	"bytes"
	"io"
	"slices"
)

// After leastRun equal bytes comes a count of further ones.
const leastRun = 4

// expand undoes the Burrows-Wheeler transform and the runs. It returns the size of the text and the largest count.
func expand(w *bufio.Writer, last []byte, origin int) (size, largest int) {
	var starts [257]int
	for _, b := range last {
		starts[int(b)+1]++
	}
	for b := range 256 {
		starts[b+1] += starts[b]
	}
	next := make([]uint32, len(last))
	for i, b := range last {
		next[starts[b]] = uint32(i)<<8 | uint32(b)
		starts[b]++
	}
	row, run, previous := uint32(origin), 0, byte(0)
	for range last {
		b, count := byte(next[row]), 1
		row = next[row] >> 8
		if run == leastRun {
			b, count, run, largest = previous, int(b), 0, max(largest, int(b))
		} else {
			run++
			if b != previous {
				previous, run = b, 1
			}
		}
		for size += count; count > 0; count-- {
			_ = w.WriteByte(b) // Flush reports a failure
		}
	}
	return size, largest
}

// shorten codes the runs of a text, with counts up to largest. It gives up past the size of a block.
func shorten(text io.Reader, largest int) (block []byte, err error) {
	r := bufio.NewReader(text)
	run, previous := 0, byte(0)
	for len(block) <= maxBlock {
		b, err := r.ReadByte()
		if err == io.EOF {
			return block, nil
		} else if err != nil {
			return nil, err
		}
		if b != previous || run == leastRun+largest {
			previous, run = b, 0
		}
		switch run++; {
		case run < leastRun:
			block = append(block, b)
		case run == leastRun:
			block = append(block, b, 0)
		default:
			block[len(block)-1]++
		}
	}
	return nil, nil
}

// transform returns the last byte of each rotation of a block, in their order.
// It sorts by ever longer prefixes, and each time only the rotations that still tie.
func transform(block []byte) []byte {
	const first = 5 // bytes of the first prefix
	const positionBits = 20
	n := len(block)
	// An entry of order is a key above a rotation's start. A rank is where in order the rotation's ties begin.
	order, ranks := make([]uint64, n), make([]int32, n)
	start := func(entry uint64) int { return int(entry & (1<<positionBits - 1)) }
	for i := range order {
		for k := range first {
			order[i] = order[i]<<8 | uint64(block[(i+k)%n])
		}
		order[i] = order[i]<<positionBits | uint64(i)
	}
	type tie struct{ from, to int32 }
	var left []tie
	divide := func(t tie) {
		slices.Sort(order[t.from:t.to])
		for from, to := t.from, t.from; from < t.to; from = to {
			for ; to < t.to && order[to]>>positionBits == order[from]>>positionBits; to++ {
				ranks[start(order[to])] = from
			}
			if to-from > 1 {
				left = append(left, tie{from, to})
			}
		}
	}
	divide(tie{0, int32(n)})
	var ties []tie
	for sorted := first; sorted < n && len(left) > 0; sorted *= 2 {
		ties, left = left, ties[:0]
		for _, t := range ties {
			for i, entry := range order[t.from:t.to] {
				later := start(entry) + sorted
				if later >= n {
					later -= n
				}
				order[int(t.from)+i] = uint64(ranks[later])<<positionBits | uint64(start(entry))
			}
			divide(t)
		}
	}
	last := make([]byte, n)
	for i, entry := range order {
		last[i] = block[(start(entry)+n-1)%n]
	}
	return last
}

// toFront moves a list's entry to its front, and returns it.
func toFront(list []byte, i int) byte {
	b := list[i]
	copy(list[1:], list[:i])
	list[0] = b
	return b
}

// symbolsOf moves each byte to the front of those in use. Runs of the front one are numbers in digits 1 and 2, which are symbols 0 and 1.
// It returns nil if a byte is not in use.
func symbolsOf(last, inUse []byte) (symbols []uint16) {
	list, run := slices.Clone(inUse), 0
	endRun := func() {
		for ; run > 0; run = (run - 1) >> 1 {
			symbols = append(symbols, uint16(run-1)&1)
		}
	}
	for _, b := range last {
		switch i := bytes.IndexByte(list, b); {
		case i < 0:
			return nil
		case i == 0:
			run++
		default:
			endRun()
			toFront(list, i)
			symbols = append(symbols, uint16(i+1))
		}
	}
	endRun()
	return append(symbols, uint16(len(list)+1))
}

// bytesOf is the inverse of symbolsOf. It returns nil for more than a block.
func bytesOf(symbols []uint16, inUse []byte) (last []byte) {
	list, place := slices.Clone(inUse), 1
	for _, s := range symbols[:len(symbols)-1] {
		count := 1
		if s > 1 {
			toFront(list, int(s)-1)
			place = 1
		} else {
			count, place = place<<s, 2*place
		}
		if len(last)+count > maxBlock {
			return nil
		}
		for range count {
			last = append(last, list[0])
		}
	}
	return last
}
