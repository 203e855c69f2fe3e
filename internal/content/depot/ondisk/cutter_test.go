package ondisk

import (
	"bytes"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/protocol/message"
)

// buildInParts also returns the patch as it was at each Begun.
func (m *member) buildInParts(t *testing.T, target *sample) (whole message.Patch, begun []message.Patch) {
	whole = m.build(t, depot.Order{
		Target: target.ID(), Effort: depot.Raw, KeyFor: func(plain digest.Sum) message.PatchKey { return message.PatchKey(plain[:16]) },
		Begun: func(soFar message.Patch) { begun = append(begun, soFar) },
	})
	return whole, begun
}

func (m *member) readParts(latest func() message.Patch) depot.PieceReader {
	return depot.ReadParts(latest, func(part message.Patch) depot.PieceReader {
		return func(index int) ([]byte, bool) {
			piece, ok := m.ground.Piece(part.ID, index)
			return piece.Data, ok
		}
	})
}

func TestPartsCostNoByteAndAreTheSameFromEveryReplica(t *testing.T) {
	t.Parallel()
	ground, target := newSite(t, 0), threeUnits(t)
	ground[0].upload(t, target)
	cut, begun := ground[0].buildInParts(t, target)
	if len(cut.Parts) != 4 || cut.More || len(begun) != 3 {
		t.Fatalf("it has %d parts, of which %d came early", len(cut.Parts), len(begun))
	}
	for k, soFar := range begun {
		if !soFar.More || !slices.Equal(soFar.Parts, cut.Parts[:k+1]) {
			t.Errorf("%v is not the start of %v", soFar.Parts, cut.Parts)
		}
	}
	if again, _ := ground[1].buildInParts(t, target); !reflect.DeepEqual(again, cut) {
		t.Errorf("one replica built %v, and another %v", cut.Parts, again.Parts)
	}
	whole, read := ground[0].build(t, depot.Order{Target: target.ID(), Effort: depot.Raw}), ground[0].readParts(func() message.Patch { return cut })
	for index := range message.PieceCount(whole.Size) + 1 {
		piece, _ := ground[0].ground.Piece(whole.ID, index)
		if data, ok := read(index); !ok || !bytes.Equal(data, piece.Data) {
			t.Fatalf("piece %d is not that of the whole patch", index)
		}
	}
	if first, _ := ground[0].ground.Piece(cut.Parts[0].ID, 1); bytes.Contains(noise(1, 4<<20), first.Data[:32]) {
		t.Error("a part shows the release's bytes")
	}
}

func TestAPatchIsAppliedBeforeItsLastPartIsKnown(t *testing.T) {
	t.Parallel()
	ground, controller, target := newSite(t, 0)[0], newSite(t, 1)[0], threeUnits(t)
	ground.upload(t, target)
	cut, begun := ground.buildInParts(t, target)
	var latest atomic.Pointer[message.Patch]
	latest.Store(&begun[1])
	applied := make(chan error, 1)
	controller.ApplyArriving(begun[1], ground.readParts(func() message.Patch { return *latest.Load() }), func(err error) { applied <- err })
	eventually(t, "the first unit is stored", func() bool { return controller.Stored() >= 4<<20 })
	if controller.Has(target.ID()) {
		t.Fatal("half a patch gave the release")
	}
	latest.Store(&cut)
	ok(t, <-applied)
	if !controller.whole(target) {
		t.Error("the release is not whole")
	}
}

func TestNoPartPassesFromWhereAPatchGivesOtherBytes(t *testing.T) {
	t.Parallel()
	ground, target := newSite(t, 0)[0], threeUnits(t)
	var made bytes.Buffer
	_, err := patch.Make(t.Context(), &made, target.Manifest, target, patch.MakeOptions{Effort: patch.Raw})
	ok(t, err)
	check := func(claimed *sample) (passed int64, err error) {
		err = rehearse(t.Context(), ground.Depot, bytes.NewReader(made.Bytes()), claimed.Manifest, nil, claimed.Chunks(), func(bytes int64, _ bool) { passed = bytes })
		return passed, err
	}
	if passed, err := check(target); err != nil || passed != int64(made.Len()) {
		t.Errorf("%d bytes of %d passed: %v", passed, made.Len(), err)
	}
	// The second unit decodes, as a wrong builder's might.
	if passed, err := check(newSample(t, noise(1, 4<<20), noise(9, 4<<20), noise(3, 4<<20))); err == nil || passed > 5<<20 {
		t.Errorf("%d bytes passed: %v", passed, err)
	}
}
