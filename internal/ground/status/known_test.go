package status_test

import (
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugAMissedWindowThatTheNextPlanDropsMakesAReportOverdue(t *testing.T) {
	t.Parallel()
	isOverdue := func(dropped bool) bool {
		r := newRelayed(t)
		r.Submit(lt.Deploy(1, "c"))
		r.Report("c", 1, message.Running, 1)
		r.open(2*time.Hour, 2*time.Hour+10*time.Minute)
		if dropped {
			r.open(20*time.Hour, 21*time.Hour)
		}
		r.Fixture.Now = r.began.Add(10 * time.Hour)
		return r.row("c").Observed.Overdue
	}
	if !isOverdue(false) {
		t.Fatal("the missed window makes no report overdue")
	}
	knownbug.ShowsIf(t, !isOverdue(true), "nothing is overdue until the next window")
}
