package patchtest

import (
	"encoding/binary"
	"math/rand/v2"
)

// Bitcode is an LLVM bitstream of one block: a name in an array of 7-bit letters, some records of random numbers, and a blob.
func Bitcode(name string, records int) []byte {
	out, count := []byte("BC\xc0\xde"), 32
	fixed := func(width int, values ...int) {
		for _, v := range values {
			for i := range width {
				if count%8 == 0 {
					out = append(out, 0)
				}
				out[count/8] |= byte(v >> i & 1 << (count % 8))
				count++
			}
		}
	}
	variable := func(width, v int) {
		for more := 1 << (width - 1); v >= more; v >>= width - 1 {
			fixed(width, v|more)
		}
		fixed(width, v)
	}
	align := func() { fixed(-count&31, 0) }
	const enter, define, plain, first, idWidth = 1, 2, 3, 4, 3
	const isFixed, isArray, isBlob = 1 << 1, 3 << 1, 5 << 1
	fixed(2, enter)
	variable(8, 8)
	variable(4, idWidth)
	align()
	fixed(32, 0)
	start := len(out)

	fixed(idWidth, define)
	variable(5, 2)
	fixed(4, isArray, isFixed)
	variable(5, 7)
	fixed(idWidth, define)
	variable(5, 1)
	fixed(4, isBlob)

	fixed(idWidth, first)
	variable(6, len(name))
	for _, letter := range name {
		fixed(7, int(letter))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range records {
		fixed(idWidth, plain)
		fixed(6, 9, 1)
		variable(6, random.IntN(1<<20))
	}
	fixed(idWidth, first+1)
	variable(6, 3)
	align()
	fixed(8, 'e', 'n', 'd')
	align()
	fixed(idWidth, 0)
	align()
	binary.LittleEndian.PutUint32(out[start-4:], uint32(len(out)-start)/4)
	return out
}
