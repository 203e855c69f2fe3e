package cluster

import (
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAStartAfterARollbackIsToldWhichGenerationsNeverSucceeded(t *testing.T) {
	t.Parallel()
	for settings, want := range map[string]uint64{"APP=crash": 1, "APP=fine": 0} {
		s := newSite(t, 1, 3)
		s.install(intent(1, "a"))
		s.deploy(intent(2, "b", settings))
		s.Run(time.Hour)
		back := intent(3, "a")
		back.Rollback, back.Origin = true, 1
		s.install(back)
		s.crashInstance(s.instances(web)[0])
		s.Run(time.Hour)
		equal(t, "the last good generation after "+settings, s.starts[len(s.starts)-1].UndoesSince, want)
	}
}

func TestAHotfixDoesNotBeginOnAReleaseThatItWouldBreak(t *testing.T) {
	t.Parallel()
	for boxes, want := range map[string]uint64{"dumps": 2, "other": 1} {
		s, first, fix := newSite(t, 1, 3), intent(1, "a"), intent(2, "a", "MODE=shut")
		first.Spec.Command, first.Spec.Outbox = []string{"./web", "$(LODESTAR_OUTBOX)/dumps"}, map[string]spec.Box{"dumps": {}}
		fix.Release, fix.LastGood, fix.Hotfix, fix.Spec.Outbox = digest.Sum{}, true, &message.Hotfix{}, map[string]spec.Box{boxes: {}}
		s.install(first)
		s.send(fix)
		s.Run(time.Hour)
		equal(t, "what runs after a hotfix with the box "+boxes, s.instances(web)[0].Generation, want)
	}
}

func TestAHotfixMovesNoStoreOfAReleaseThatTheGroundHasNotChecked(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		checked, store string
		want           uint64
	}{{"b", "18", 1}, {"b", "17", 2}, {"a", "18", 2}} {
		s, first, fix := newSite(t, 1, 3), intent(1, "a", "STORE=$(LODESTAR_DATA)/17"), intent(2, c.checked, "MODE=shut", "STORE=$(LODESTAR_DATA)/"+c.store)
		first.Spec.Stateful, fix.Spec.Stateful = true, true
		fix.Release, fix.LastGood, fix.Hotfix = digest.Sum{}, true, &message.Hotfix{Replaces: []digest.Short{fix.Release.Short()}}
		s.install(first)
		s.send(fix)
		s.Run(time.Hour)
		equal(t, "what runs after a hotfix that was checked on "+c.checked+", with the store "+c.store, s.instances(web)[0].Generation, c.want)
	}
}
