package status_test

import (
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestTheETAOfFilesCountsTheirUsersRollouts(t *testing.T) {
	t.Parallel()
	d := lt.New()
	files := deployWith("model", func(a *spec.App) { *a = spec.App{Runtime: spec.OnlyFiles} })
	d.Submit(files)
	d.Submit(deployWith("web", func(a *spec.App) {
		a.Uses, a.Replicas, a.Rollout.MinHealthy = []string{"model"}, 2, spec.Duration(24*time.Hour)
	}))
	d.Hear("a", message.Report{Time: d.Now.Unix(), Machines: 3, Apps: []message.AppStatus{
		{App: "model", Generation: 1, State: message.Running}, {App: "web", Generation: 1, State: message.Running, Healthy: 2, Replicas: 2},
	}})
	saved := view(d, lt.Admin).Saved("model", d.Submit(files).Number)
	if eta := saved.Clusters[0].ETA; eta == nil || eta.Sub(d.Now).Truncate(24*time.Hour) != 48*time.Hour {
		t.Errorf("at %v they are said to be running at %v", d.Now, eta)
	}
}
