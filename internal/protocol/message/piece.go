package message

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/content/digest"
)

// PieceSize is the length of every piece of a patch but the last.
const PieceSize = 256 << 10

// MaxPatchSize bounds the size that a piece or a shipment may declare.
const MaxPatchSize = 1 << 39

// Piece is a slice of a patch. It carries the hashes that tie it to its
// patch's id, so any node can check it alone, in any order.
type Piece struct {
	// Size is the whole patch's.
	Size  int64
	Index uint32
	// Proof holds the Merkle siblings from the piece up to the root.
	Proof []digest.Sum
	// Data has PieceLen bytes. Only the simulator's pieces have fewer.
	Data []byte
}

// A piece's wire form is not CBOR, so that reading it copies nothing:
//
//	format u8 | size u64 | index u32 | proof length u8 | proof | data
const (
	pieceFormat    = 1
	pieceHeaderLen = 1 + 8 + 4 + 1
)

// Encode returns the piece's wire form.
func (p Piece) Encode() []byte { return p.Append(nil) }

// Append adds the wire form to data.
func (p Piece) Append(data []byte) []byte {
	data = append(slices.Grow(data, pieceHeaderLen+len(p.Proof)*sha256.Size+len(p.Data)), pieceFormat)
	data = binary.BigEndian.AppendUint64(data, uint64(p.Size))
	data = append(binary.BigEndian.AppendUint32(data, p.Index), byte(len(p.Proof)))
	for _, sum := range p.Proof {
		data = append(data, sum[:]...)
	}
	return append(data, p.Data...)
}

// ParsePiece reads a piece's wire form. The piece's Data shares it.
func ParsePiece(data []byte) (Piece, error) {
	if len(data) < pieceHeaderLen || len(data) < pieceHeaderLen+int(data[pieceHeaderLen-1])*sha256.Size {
		return Piece{}, errors.New("the piece is cut short")
	}
	if data[0] != pieceFormat {
		return Piece{}, fmt.Errorf("the piece has format %d, and this version reads %d", data[0], pieceFormat)
	}
	p := Piece{Size: int64(binary.BigEndian.Uint64(data[1:])), Index: binary.BigEndian.Uint32(data[9:]), Data: data[pieceHeaderLen:]}
	p.Proof = slices.Grow(p.Proof, int(data[pieceHeaderLen-1]))
	for range data[pieceHeaderLen-1] {
		p.Proof, p.Data = append(p.Proof, digest.Sum(p.Data)), p.Data[sha256.Size:]
	}
	return p, nil
}

// PieceCount is how many pieces a patch has. Even an empty one has a piece.
func PieceCount(size int64) int { return max(1, int((size+PieceSize-1)/PieceSize)) }

// PieceLen is the length of one piece of a patch.
func PieceLen(size int64, index int) int { return int(min(PieceSize, size-int64(index)*PieceSize)) }

// PatchID is the id of the patch that this piece proves itself part of. A
// damaged or forged piece gives an id that no shipment lists.
func (p Piece) PatchID() (id digest.Sum, ok bool) {
	if p.Size < 0 || p.Size > MaxPatchSize || int(p.Index) >= PieceCount(p.Size) || len(p.Data) > PieceLen(p.Size, int(p.Index)) {
		return id, false
	}
	sum, proof := PieceHash(p.Data), p.Proof
	for index, width := int(p.Index), PieceCount(p.Size); width > 1; index, width = index/2, (width+1)/2 {
		if index^1 >= width {
			continue
		}
		if len(proof) == 0 {
			return id, false
		}
		if index%2 == 0 {
			sum = join(sum, proof[0])
		} else {
			sum = join(proof[0], sum)
		}
		proof = proof[1:]
	}
	return patchID(p.Size, sum), len(proof) == 0
}

// PieceHash is a leaf of a PieceTree. The tree's shape follows from the size
// in the id, so a leaf cannot pass for an inner node.
func PieceHash(data []byte) digest.Sum { return digest.Of(data) }

// PieceTree is the Merkle tree over a patch's pieces.
type PieceTree struct {
	size   int64
	levels [][]digest.Sum
}

// NewPieceTree builds the tree from the PieceHash of each piece.
func NewPieceTree(size int64, leaves []digest.Sum) *PieceTree {
	tree := &PieceTree{size: size, levels: [][]digest.Sum{leaves}}
	for level := leaves; len(level) > 1; {
		above := make([]digest.Sum, 0, (len(level)+1)/2)
		for i := 0; i+1 < len(level); i += 2 {
			above = append(above, join(level[i], level[i+1]))
		}
		if len(level)%2 == 1 {
			above = append(above, level[len(level)-1])
		}
		tree.levels, level = append(tree.levels, above), above
	}
	return tree
}

// PatchID names the patch.
func (t *PieceTree) PatchID() digest.Sum { return patchID(t.size, t.levels[len(t.levels)-1][0]) }

// Piece attaches the proof to one piece's bytes.
func (t *PieceTree) Piece(index int, data []byte) Piece {
	piece := Piece{Size: t.size, Index: uint32(index), Data: data}
	piece.Proof = slices.Grow(piece.Proof, len(t.levels)-1)
	for _, level := range t.levels {
		if index^1 < len(level) {
			piece.Proof = append(piece.Proof, level[index^1])
		}
		index /= 2
	}
	return piece
}

func join(left, right digest.Sum) digest.Sum {
	var both [2 * sha256.Size]byte
	copy(both[:], left[:])
	copy(both[sha256.Size:], right[:])
	return digest.Of(both[:])
}

func patchID(size int64, root digest.Sum) digest.Sum {
	return digest.Of(binary.BigEndian.AppendUint64(root[:], uint64(size)))
}
