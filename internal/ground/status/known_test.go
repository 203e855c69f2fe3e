package status_test

import (
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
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

func TestKnownBugTheETAOfFilesCountsAUserThatHasAGenerationToCome(t *testing.T) {
	t.Parallel()
	d := lt.New()
	files := deployWith("model", func(a *spec.App) { *a = spec.App{Runtime: spec.OnlyFiles} })
	user := deployWith("web", func(a *spec.App) {
		a.Uses, a.Replicas, a.Rollout.MinHealthy = []string{"model"}, 2, spec.Duration(24*time.Hour)
	})
	d.Submit(files)
	d.Submit(user)
	d.Hear("a", message.Report{Machines: 3, Apps: []message.AppStatus{
		{App: "model", Generation: 1, State: message.Running}, {App: "web", Generation: 1, State: message.Running, Healthy: 2, Replicas: 2},
	}})
	user.NotBefore = d.Now.Add(30 * 24 * time.Hour)
	d.Submit(user)
	eta := view(d, lt.Admin).Saved("model", d.Submit(files).Number).Clusters[0].ETA
	knownbug.ShowsIf(t, eta != nil && eta.Sub(d.Now) < 48*time.Hour, "it leaves out the user's rollout of two days")
}
