package message

import (
	"bytes"
	"testing"

	"lodestar/internal/content/digest"
)

func testTree(count int) (*PieceTree, [][]byte) {
	var data [][]byte
	var leaves []digest.Sum
	for index := range count {
		data = append(data, []byte{byte(index), 7})
		leaves = append(leaves, PieceHash(data[index]))
	}
	return NewPieceTree(int64(count)*PieceSize-5, leaves), data
}

func TestEveryPieceProvesItsPatchAndNoAlteredOneDoes(t *testing.T) {
	for count := 1; count <= 19; count++ {
		tree, data := testTree(count)
		for index := range count {
			encoded := tree.Piece(index, data[index]).Encode()
			proves := func(encoded []byte) bool {
				piece, err := ParsePiece(encoded)
				id, ok := piece.PatchID()
				return err == nil && ok && id == tree.PatchID()
			}
			if !proves(encoded) {
				t.Fatalf("piece %d of %d does not prove its patch", index, count)
			}
			for at := range encoded {
				altered := bytes.Clone(encoded)
				if altered[at] ^= 1; proves(altered) {
					t.Fatalf("piece %d of %d still proves its patch with byte %d altered", index, count, at)
				}
			}
		}
	}
}

func FuzzParsePiece(f *testing.F) {
	tree, data := testTree(5)
	f.Add(tree.Piece(4, data[4]).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		piece, err := ParsePiece(encoded)
		if err != nil {
			return
		}
		piece.PatchID()
		if !bytes.Equal(piece.Encode(), encoded) {
			t.Fatal("a piece has two wire forms")
		}
	})
}
