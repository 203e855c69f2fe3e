package ondisk

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/message"
)

func TestSecureNeedsTwoReplicasAndWaitsForNoThird(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		ground, s := newSiteThatMayFreeze(t, 0), newSample(t, noise(1, 500_000))
		if err := ground[0].secure(s.ID()); !errors.Is(err, depot.ErrAbsent) {
			t.Fatalf("before the upload: %v", err)
		}
		ground[1].plant(t, s)
		ground[2].frozen.Store(true)
		start := time.Now()
		ok(t, ground[0].secure(s.ID()))
		if took := time.Since(start); took >= probeTimeout || !ground[0].whole(s) || !ground[1].whole(s) {
			t.Fatalf("took %v, or left fewer than two copies", took)
		}
	})

	ground, alone := newSite(t, 0), newSample(t, noise(2, 1000))
	ground[0].upload(t, alone)
	ground[1].server.Close()
	var err error
	filestest.WhileFull(t, func() { err = ground[0].secure(alone.ID()) })
	if err == nil || errors.Is(err, depot.ErrAbsent) {
		t.Fatalf("with one replica dead and one full: %v", err)
	}
	ok(t, ground[0].secure(alone.ID()))
}

func TestMeasureCountsDistinctChunks(t *testing.T) {
	ground := newSite(t, 0)[0]
	base, s := newSample(t, noise(1, 3000)), newSample(t, noise(1, 3000), noise(2, 500), noise(2, 500))
	ground.upload(t, base, s)
	ok(t, await(func(done func(error)) {
		ground.ground.Measure(s.ID(), []digest.Sum{base.ID(), {1}}, func(m depot.Measured, err error) {
			if m.Size != 3500 || !slices.Equal(m.Added, []int64{500, 3500}) || m.Guesses[0] < 250 || m.Guesses[0] > 1000 {
				t.Errorf("measured %+v", m)
			}
			done(err)
		})
	}))
}

func TestAReplicaThatLacksTheBaseMeasuresAsTheOthersDo(t *testing.T) {
	ground := newSite(t, 0)
	base, s := newSample(t, noise(1, 3000)), newSample(t, noise(1, 3000), noise(2, 500))
	ground[1].upload(t, base)
	ground[0].upload(t, s)
	ok(t, await(func(done func(error)) {
		ground[0].ground.Measure(s.ID(), []digest.Sum{base.ID()}, func(m depot.Measured, err error) {
			if !slices.Equal(m.Added, []int64{500}) {
				t.Errorf("measured %+v", m)
			}
			done(err)
		})
	}))
}

func TestPatchesCarryOnlyWhatTheClusterLacks(t *testing.T) {
	ground, controller := newSite(t, 0), newSite(t, 1)[0]
	image := noise(1, 1_500_000)
	first := newSample(t, image, noise(2, 300_000))
	second := newSample(t, image, slices.Insert(noise(2, 300_000), 150_000, noise(3, 1000)...))
	other, unrelated := newSample(t, noise(4, 100_000), image), newSample(t, noise(5, 100_000))
	ground[1].upload(t, first, second)
	ground[0].upload(t, other, unrelated)
	for _, c := range []struct {
		target *sample
		order  depot.Order
		most   int64
		bases  int
	}{
		{first, depot.Order{}, 1_802_000, 0},
		{second, depot.Order{Base: first.ID()}, 1100, 1},
		{second, depot.Order{Base: first.ID(), Plain: true}, release.MaxChunk, 1},
		{second, depot.Order{Base: first.ID(), Effort: depot.Raw}, 1100, 1},
		{second, depot.Order{Base: first.ID(), Effort: depot.Rough}, 1100, 1},
		{other, depot.Order{Others: []digest.Sum{unrelated.ID(), second.ID()}}, 101_000, 1},
	} {
		c.order.Target = c.target.ID()
		patch := ground[0].build(t, c.order)
		ok(t, controller.apply(patch, ground[0]))
		if patch.Size > c.most || len(patch.Bases) != c.bases || !controller.whole(c.target) {
			t.Fatalf("%+v: want at most %d bytes on %d bases", patch, c.most, c.bases)
		}
	}
}

func TestOnlyTheDamageOfABaseIsSentAgain(t *testing.T) {
	ground, controller := newSite(t, 0)[0], newSite(t, 1)[0]
	data := noise(1, 2_000_000)
	base, next := newSample(t, data), newSample(t, append(slices.Clone(data), "more"...))
	ground.upload(t, base, next)
	controller.plant(t, base)
	filestest.Damage(t, controller.config.Dir, data[500_000:][:64])
	// A depot scrubs as it opens, and then not for hours.
	ok(t, controller.Close())
	var err error
	controller.Depot, err = Open(controller.config)
	ok(t, err)
	eventually(t, "scrubbing finds the damage", func() bool { return len(controller.Damaged()) > 0 })

	upgrade := ground.build(t, depot.Order{Target: next.ID(), Base: base.ID()})
	if err := controller.apply(upgrade, ground); err == nil || errors.Is(err, depot.ErrBadPatch) || controller.Has(next.ID()) {
		t.Fatalf("on a damaged base: %v", err)
	}
	repair := ground.build(t, depot.Order{Target: base.ID(), Repair: controller.Damaged()[0].Chunks})
	ok(t, controller.apply(repair, ground))
	ok(t, controller.apply(upgrade, ground))
	if repair.Size > release.MaxChunk+100 || !controller.whole(next) || len(controller.Damaged()) > 0 {
		t.Fatalf("a repair of %d bytes left %v", repair.Size, controller.Damaged())
	}
}

func TestABuildMendsItsInputsFromAnotherReplica(t *testing.T) {
	ground, controller := newSite(t, 0), newSite(t, 1)[0]
	s := newSample(t, noise(1, 400_000))
	ground[0].upload(t, s)
	ok(t, ground[0].secure(s.ID()))
	filestest.Damage(t, ground[0].config.Dir, noise(1, 64))
	ok(t, controller.apply(ground[0].build(t, depot.Order{Target: s.ID()}), ground[0]))
}

func TestStoredPatchesAreCopiedCheckedAndCollected(t *testing.T) {
	ground, s := newSite(t, 0), newSample(t, noise(1, 700_000))
	ground[0].upload(t, s)
	patch := ground[0].build(t, depot.Order{Target: s.ID()})
	ok(t, await(func(done func(error)) { ground[1].ground.FetchPatch(patch.ID, done) }))
	piece, _ := ground[0].ground.Piece(patch.ID, 2)
	filestest.Damage(t, ground[0].config.Dir+"/patches", piece.Data[:64])
	if _, ok := ground[0].ground.Piece(patch.ID, 2); ok || ground[0].ground.HasPatch(patch.ID) {
		t.Fatal("a damaged patch is still offered")
	}

	reopened, err := openPatches(filestest.Crash(t, ground[1].config.Dir+"/patches"))
	ok(t, err)
	for index := range message.PieceCount(patch.Size) {
		piece, _ := reopened.piece(patch.ID, index)
		if id, _ := piece.PatchID(); id != patch.ID {
			t.Fatalf("piece %d of the copy does not prove itself", index)
		}
	}
	if ground[1].ground.patches.retain(setOf(nil)) {
		t.Error("a new patch would be collected")
	}
	ground[1].ground.ForgetPatch(patch.ID)
	if len(ground[1].ground.patches.unwanted()) > 0 || !ground[1].ground.patches.retain(nil) {
		t.Error("one that was dropped does not go with the next list")
	}
	reopened.retain(nil)
	if reopened.collect(); reopened.has(patch.ID) {
		t.Error("an old patch was not collected")
	}
}

func TestABadPatchIsToldFromALostPiece(t *testing.T) {
	ground, controller, s := newSite(t, 0)[0], newSite(t, 1)[0], newSample(t, noise(1, 1000))
	ground.upload(t, s)
	patch := ground.build(t, depot.Order{Target: s.ID()})
	lost, misnamed := patch, patch
	lost.ID[0]++
	misnamed.Target++
	if err := controller.apply(lost, ground); err == nil || errors.Is(err, depot.ErrBadPatch) {
		t.Errorf("with a lost piece: %v", err)
	}
	var err error
	filestest.WhileFull(t, func() { err = controller.apply(patch, ground) })
	if err == nil || errors.Is(err, depot.ErrBadPatch) {
		t.Errorf("on a full disk: %v", err)
	}
	if err := controller.apply(misnamed, ground); !errors.Is(err, depot.ErrBadPatch) || len(controller.Releases()) > 0 {
		t.Errorf("with another target: %v", err)
	}
}

func TestAnEncryptedPatchIsTheSameFromEveryReplicaAndShowsNothing(t *testing.T) {
	ground, controller := newSite(t, 0), newSite(t, 1)[0]
	content := noise(1, 3*message.PieceSize)
	target := newSample(t, content)
	ground[0].upload(t, target)
	order := depot.Order{Target: target.ID(), Plain: true, KeyFor: func(plain digest.Sum) message.PatchKey { return message.PatchKey(plain[:16]) }}
	patch := ground[0].build(t, order)
	if again := ground[1].build(t, order); again.ID != patch.ID || again.Key != patch.Key {
		t.Fatalf("one replica built %v, and another %v", patch, again)
	}
	order.KeyFor = nil
	inTheClear := ground[0].build(t, order)
	for built, shows := range map[digest.Sum]bool{patch.ID: false, inTheClear.ID: true} {
		if piece, _ := ground[0].ground.Piece(built, 1); bytes.Contains(piece.Data, content[message.PieceSize+4096:][:32]) != shows {
			t.Errorf("a piece shows the release's bytes: want %v", shows)
		}
	}
	ok(t, controller.apply(patch, ground[1]))
	if patch.Size != inTheClear.Size || !controller.whole(target) {
		t.Fatalf("%v did not give the release in %d bytes", patch, inTheClear.Size)
	}
}

func TestAReleaseIsKnownToBeGoneOnlyIfEveryReplicaSaysSo(t *testing.T) {
	ground, s := newSite(t, 0), newSample(t, noise(1, 1000))
	if err := ground[0].secure(s.ID()); !errors.Is(err, depot.ErrAbsent) || errors.Is(err, depot.ErrUnheard) {
		t.Errorf("with all three up: %v", err)
	}
	ground[1].upload(t, s)
	ground[1].server.Close()
	if err := ground[0].secure(s.ID()); !errors.Is(err, depot.ErrAbsent) || !errors.Is(err, depot.ErrUnheard) {
		t.Errorf("with its holder down: %v", err)
	}
}
