package ground

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// securingDepot answers every Secure alike.
type securingDepot struct {
	depot.Ground
	err error
}

func (s securingDepot) Secure(_ digest.Sum, done func(error)) { done(s.err) }

func TestAPurgedAppIsNotRolledBackToAReleaseThatAWrongClockCollected(t *testing.T) {
	d := lt.NewAt(level.Previous)
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	back := lt.Act(api.Rollback, "a")
	back.To = 1
	refused := func(secured error) (refused bool) {
		r := &retention{ledger: d.Ledger, depot: securingDepot{err: secured}}
		r.checkKept(lt.Admin, ledger.Submit{Submission: back}, d.Now.Unix(), func(submit ledger.Submit, err error) { refused = submit.Refused != nil || err != nil })
		return refused
	}
	if refused(depot.ErrAbsent) {
		t.Error("a rollback was refused although its cluster may have the release")
	}
	purge := lt.Act(api.Remove, "a")
	purge.Purge = true
	d.Submit(purge)
	d.Report("a", 2, message.Removed)
	if refused(nil) || !refused(depot.ErrAbsent) {
		t.Errorf("it is refused with the release: %v, and without it: %v", refused(nil), refused(depot.ErrAbsent))
	}
}
