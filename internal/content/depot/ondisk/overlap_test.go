package ondisk

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// trickle is a patch of which only the first pieces are here.
type trickle struct {
	message.Patch
	pieces [][]byte
	here   atomic.Int64
}

// newTrickle has a unit for each 4 MB, since they are random.
func newTrickle(t *testing.T, target *sample) *trickle {
	var made bytes.Buffer
	_, err := patch.Make(t.Context(), &made, target.Manifest, target, patch.MakeOptions{Effort: patch.Rough})
	ok(t, err)
	p := &trickle{Patch: message.Patch{Size: int64(made.Len()), Target: target.ID().Short()}}
	for made.Len() > 0 {
		p.pieces = append(p.pieces, made.Next(message.PieceSize))
	}
	return p
}

func (p *trickle) applyAt(m *member, pieces int) <-chan error {
	result := make(chan error, 1)
	p.here.Store(int64(pieces))
	m.ApplyArriving(p.Patch, func(index int) ([]byte, bool) { return p.pieces[index], int64(index) < p.here.Load() }, func(err error) { result <- err })
	return result
}

func threeUnits(t *testing.T) *sample {
	return newSample(t, noise(1, 4<<20), noise(2, 4<<20), noise(3, 4<<20))
}

func TestAgentsFetchAReleaseWhileItsPatchArrives(t *testing.T) {
	t.Parallel()
	site, s := newSite(t, 4), threeUnits(t)
	leader, agents, p := site[1], site[lan.Replicas:], newTrickle(t, s)
	leader.Hurry(p.Target)
	applied := p.applyAt(leader, len(p.pieces)-1)
	for _, agent := range agents {
		agent.Retain(nil)
		agent.Expect(s.ID(), lan.Replica(1))
	}
	for _, agent := range agents {
		eventually(t, "an agent has all but the last unit", func() bool { return agent.Stored() >= s.Size()/2 })
		if _, err := agent.store.Sweep(); err != nil || agent.Stored() < s.Size()/2 || agent.Has(s.ID()) || !agent.IsUrgent(p.Target) {
			t.Fatalf("after a sweep it stores %d bytes: %v", agent.Stored(), err)
		}
	}
	if copies := float64(leader.sent.Load()) / float64(leader.Stored()); copies > 1.1 {
		t.Errorf("the controller has sent %.1f copies", copies)
	}
	p.here.Add(1)
	ok(t, <-applied)
	for _, agent := range agents {
		if ok(t, agent.get(s.ID())); !agent.whole(s) {
			t.Error("an agent's release is not whole")
		}
	}
}

func TestAPatchThatWaitsForAPieceHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	controller, stuck, other := newSite(t, 1)[0], newTrickle(t, threeUnits(t)), newTrickle(t, newSample(t, noise(4, 1<<20)))
	controller.memory = patch.NewBudget(1 << 20) // one unit at a time
	waiting := stuck.applyAt(controller, len(stuck.pieces)/2)
	eventually(t, "the first unit is applied", func() bool { return controller.Stored() > 0 })
	ok(t, <-other.applyAt(controller, len(other.pieces)))
	select {
	case err := <-waiting:
		t.Fatalf("the other was applied only once the first had ended: %v", err)
	default:
	}
	stuck.here.Store(int64(len(stuck.pieces)))
	ok(t, <-waiting)
}

func TestAPatchWhosePiecesStopComingIsNotCalledBad(t *testing.T) {
	t.Parallel()
	controller, p := newSite(t, 1)[0], newTrickle(t, newSample(t, noise(1, 1<<20)))
	firstTwo := func(index int) ([]byte, bool) { return p.pieces[index], index < 2 }
	err := await(func(done func(error)) { controller.Depot.apply(p.Patch, firstTwo, 3*pieceGap, nil, done) })
	if !errors.Is(err, errLostPiece) || errors.Is(err, depot.ErrBadPatch) {
		t.Errorf("got %v", err)
	}
}

func TestAPatchIsGivenUpOnceAPeerHasSuppliedItsRelease(t *testing.T) {
	t.Parallel()
	site, s := newSite(t, 1), newSample(t, noise(1, 1<<20))
	site[0].plant(t, s)
	applied := newTrickle(t, s).applyAt(site[1], 1)
	ok(t, site[1].get(s.ID()))
	if ok(t, <-applied); !site[1].whole(s) {
		t.Error("the release is not whole")
	}
}

func TestAFollowerThatLacksLittleWaitsForNoneThatIsFurtherBehind(t *testing.T) {
	t.Parallel()
	site, s := newSite(t, 5), threeUnits(t)
	leader, agents, p := site[0], site[lan.Replicas:], newTrickle(t, s)
	applied := p.applyAt(leader, len(p.pieces)/2)
	// One machine has no chunk, and is the first to ask for a place in line.
	behind, followers := agents[4], agents[:4]
	for _, agent := range followers {
		agent.Expect(s.ID(), lan.Replica(0))
		eventually(t, "an agent follows", func() bool { return agent.Stored() > 0 })
		agent.stopFollowing(s.ID())
	}
	p.here.Store(int64(len(p.pieces)))
	ok(t, <-applied)
	for _, controller := range site[:lan.Replicas] {
		ok(t, controller.get(s.ID()))
		for _, machine := range []int{4, 1, 2} {
			controller.swarms.join(s.ID(), machine)
		}
	}
	for _, agent := range []*member{followers[0], followers[3]} {
		if ok(t, agent.get(s.ID())); !agent.whole(s) {
			t.Error("an agent's release is not whole")
		}
	}
	if behind.passing.records != nil {
		t.Error("the machine that is furthest behind was asked for chunks")
	}
}
