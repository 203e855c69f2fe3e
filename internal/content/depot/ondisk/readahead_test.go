package ondisk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"lodestar/internal/protocol/message"
)

func TestPiecesThatAreReadAheadAreRightAndDamageIsFound(t *testing.T) {
	t.Parallel()
	const count = 20
	stored, err := openPatches(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	draft, err := stored.newDraft()
	if err != nil {
		t.Fatal(err)
	}
	defer draft.Discard()
	_, err = io.CopyN(draft, rand.NewChaCha8([32]byte{}), count*message.PieceSize-1)
	if err = errors.Join(err, stored.commit(draft)); err != nil {
		t.Fatal(err)
	}
	g, id, buffer := &Ground{patches: stored}, draft.tree().PatchID(), make([]byte, 2*message.PieceSize)
	for _, index := range []int{0, 1, 2, 3, 17, 18, 19, 4, 4, 5} {
		want, _ := g.Piece(id, index)
		if got, ok := g.EncodePiece(buffer, id, index); !ok || !bytes.Equal(got, want.Encode()) {
			t.Fatalf("piece %d is absent or wrong", index)
		}
	}
	if err := os.Truncate(stored.path(id), 14*message.PieceSize); err != nil {
		t.Fatal(err)
	}
	for index := 6; index <= 14; index++ {
		if _, ok := g.EncodePiece(buffer, id, index); index == 14 && (ok || g.HasPatch(id)) {
			t.Error("a patch that was cut short is still served")
		}
	}
}
