package planner

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// lagging is a follower's rig, whose barriers end when the test says.
type lagging struct {
	*rig
	barriers []func(error)
	// lists has what the depot was told to keep, each time.
	lists [][]digest.Sum
}

func (l *lagging) Barrier(done func(error))        { l.barriers = append(l.barriers, done) }
func (l *lagging) RetainPatches(kept []digest.Sum) { l.lists = append(l.lists, kept) }

// newLagging runs a follower that knows of one patch, up to its first sweep.
func newLagging(t *testing.T) *lagging {
	l := &lagging{rig: newRig(t, nil)}
	l.planner.group, l.planner.depot = l, l
	l.planner.Lead(false)
	l.learn("old")
	l.Run(sweepGap + time.Minute)
	return l
}

func (l *lagging) learn(patch string) {
	l.machine.Apply(discard{}, 0, wire.Encode(command{Add: &edge{Key: patch, Patch: message.Patch{ID: l.release(patch)}}}))
}

func (l *lagging) endBarrier(t *testing.T, err error) {
	t.Helper()
	if len(l.lists) != 0 || len(l.barriers) != 1 {
		t.Fatalf("patches were swept %d times, and %d barriers wait", len(l.lists), len(l.barriers))
	}
	done := l.barriers[0]
	l.barriers = nil
	done(err)
}

func TestASweepKeepsPatchesThatItsReplicaHadNotYetHeardOf(t *testing.T) {
	l := newLagging(t)
	l.learn("new")
	l.endBarrier(t, nil)
	if len(l.lists) != 1 || !slices.Contains(l.lists[0], l.release("old")) || !slices.Contains(l.lists[0], l.release("new")) {
		t.Errorf("it keeps %v", l.lists)
	}
}

func TestASweepWhoseBarrierFailsDeletesNothingAndComesAgain(t *testing.T) {
	l := newLagging(t)
	l.endBarrier(t, errors.New("no leader"))
	l.Run(sweepGap + time.Minute)
	if l.endBarrier(t, nil); len(l.lists) != 1 {
		t.Errorf("patches were swept %d times", len(l.lists))
	}
}
