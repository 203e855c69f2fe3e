package app

import (
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestLeaveToBreakAFreezeStartsNoDeployThatHasChangedNothing(t *testing.T) {
	r := &Record{}
	for generation := uint64(1); generation <= 2; generation++ {
		deploy := message.Intent{Generation: generation, Release: digest.Sum{byte(generation)}, Spec: spec.App{Replicas: 1}}
		r.Accept(deploy, 0)
		r.Begin(deploy, 0)
		if generation == 1 {
			r.Finish(0)
		}
	}
	r.Timed = 2
	for name, intent := range map[string]message.Intent{
		"a cancellation":      {Rollback: true, Cancels: true, Undoes: 3},
		"a hotfix":            {Hotfix: &message.Hotfix{}},
		"a rollback's hotfix": {Rollback: true, Hotfix: &message.Hotfix{Undone: []uint64{3}}},
	} {
		for breaks, want := range map[bool]uint64{true: 1, false: 2} {
			intent.Generation, intent.LastGood, intent.BreaksFreeze = 4, true, breaks
			if resolved, _ := r.resolve(intent); resolved.Origin != want {
				t.Errorf("%s, with leave %v, runs generation %d, not %d", name, breaks, resolved.Origin, want)
			}
		}
	}
}
