package cluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func TestAClusterThatLosesItsDisksOnProbationIsSentItsFallback(t *testing.T) {
	t.Parallel()
	for _, acts := range []string{"", "staged cancel", "deploy", "deploy rollback"} {
		s := newServed(t)
		for i, act := range slices.Concat([]string{"good", "deploy"}, strings.Fields(acts)) {
			submission := lt.Act(api.Action(act), "a")
			if act != "cancel" && act != "rollback" {
				in := unhooked(intent(0, string(rune('a'+i))))
				submission.Action, submission.Release, submission.Spec = api.Deploy, in.Release, in.Spec
			}
			switch act {
			case "deploy":
				submission.Spec.Rollout.Probation = spec.Duration(1000 * time.Hour)
			case "staged":
				submission.NotBefore = s.leader().node.Now().Add(1000 * time.Hour)
			}
			submission.App = web
			s.do(ledger.Command{Submit: &ledger.Submit{Submission: submission, Measure: ledger.Measure{Size: 1}}})
			s.contact()
		}
		blank := s.report // one may come ahead of the request for an epoch
		blank.Apps, blank.Held, blank.Index = nil, nil, blank.Index+1
		s.ground.Hear("a", blank)
		s.loseAllDisks()
		s.contact()
		equal(t, "whether it has the fallback after "+acts, slices.Contains(s.report.Held, releaseOf("a").Short()), true)
	}
}
