package cluster

import (
	"slices"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAnUpgradeThatIsReplacedInItsTrialIsSuperseded(t *testing.T) {
	t.Parallel()
	var s Solo
	for generation := range uint64(2) {
		next := intent(generation+1, string(rune('a'+generation)))
		next.App, next.Spec.Hooks.BeforeRollout = spec.SelfApp, nil
		s.Accept(next)
		s.Advance(100, func(digest.Sum) bool { return true })
	}
	if !slices.ContainsFunc(s.Status.Outcomes, func(o message.Outcome) bool { return o.Generation == 1 && o.State == message.Superseded }) {
		t.Errorf("got %+v", s.Status)
	}
}
