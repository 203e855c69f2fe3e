package link

import "github.com/klauspost/reedsolomon"

// The code is systematic Reed-Solomon over GF(256), with a Cauchy matrix. Any
// parity symbol can be made by itself, whenever it turns out to be wanted, and
// any `sources` distinct symbols restore the block.

var field reedsolomon.LowLevel

// coefficient is the weight of a source symbol in a parity symbol.
func coefficient(parity, source int) byte { return reedsolomon.Inv(byte(parity ^ source)) }

func (s shape) symbol(flat []byte, index int) []byte {
	return flat[index*s.symbolSize : (index+1)*s.symbolSize]
}

func appendSymbol(out []byte, symbols [][]byte, s shape, index int) []byte {
	if index < s.sources {
		return append(out, symbols[index]...)
	}
	start := len(out)
	out = append(out, make([]byte, s.symbolSize)...)
	for source := range s.sources {
		field.GalMulSliceXor(coefficient(index, source), symbols[source], out[start:])
	}
	return out
}

// paritySymbol is one that has been received.
type paritySymbol struct {
	index int
	data  []byte
}

// restore fills in flat's missing source symbols from as many parity symbols.
// It solves for the missing ones alone, so its cost follows the loss.
func restore(flat []byte, s shape, have symbolSet, parity []paritySymbol) {
	var missing []int
	for source := range s.sources {
		if !have.has(source) {
			missing = append(missing, source)
		}
	}
	// Each row is the weights of the missing symbols, and then their sum.
	n := len(missing)
	rows := make([][]byte, n)
	for i := range rows {
		row := append(make([]byte, n, n+s.symbolSize), parity[i].data...)
		for j, source := range missing {
			row[j] = coefficient(parity[i].index, source)
		}
		for source := range s.sources {
			if have.has(source) {
				field.GalMulSliceXor(coefficient(parity[i].index, source), s.symbol(flat, source), row[n:])
			}
		}
		rows[i] = row
	}
	// Every square part of a Cauchy matrix is invertible, so no pivot is zero.
	for i, pivot := range rows {
		field.GalMulSlice(reedsolomon.Inv(pivot[i]), pivot, pivot)
		for j, row := range rows {
			if j != i && row[i] != 0 {
				field.GalMulSliceXor(row[i], pivot, row)
			}
		}
	}
	for i, source := range missing {
		copy(s.symbol(flat, source), rows[i][n:])
	}
}
