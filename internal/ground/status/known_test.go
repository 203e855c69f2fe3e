package status_test

import (
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugBelowLevel3AMissedWindowThatTheNextPlanDropsMakesAReportOverdue(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "c"))
	r.Report("c", 1, message.Running, 1)
	r.open(2*time.Hour, 2*time.Hour+10*time.Minute)
	if r.Fixture.Now = r.began.Add(10 * time.Hour); !r.row("c").Observed.Overdue {
		t.Fatal("the missed window makes no report overdue")
	}
	r.open(20*time.Hour, 21*time.Hour) // below level 3, a plan is saved with no Remarks.Awaited
	knownbug.ShowsIf(t, !r.row("c").Observed.Overdue, "nothing is overdue until the next window")
}
