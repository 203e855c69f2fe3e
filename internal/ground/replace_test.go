package ground

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/seating"
)

func TestARunningReplicaStaysUntilBothOthersSayThatTheyHaveItsReleases(t *testing.T) {
	running := func(index, lacking int) api.Replica {
		return api.Replica{Index: index, Phase: replica.Running.String(), Lacking: lacking}
	}
	for name, c := range map[string]struct {
		accounts []api.Replica
		want     error
	}{
		"all lack one":           {[]api.Replica{running(0, 1), running(1, 1), running(3, 1)}, nil},
		"it is dead":             {[]api.Replica{running(1, 0), running(3, 5)}, nil},
		"one lacks more":         {[]api.Replica{running(0, 0), running(1, 0), running(3, 5)}, seating.ErrBusy},
		"one lacks a file":       {[]api.Replica{running(0, 0), running(1, 0), {Index: 3, Phase: replica.Running.String(), LackingFiles: 1}}, seating.ErrBusy},
		"one lacks logbooks":     {[]api.Replica{running(0, 0), running(1, 0), {Index: 3, Phase: replica.Running.String(), LackingLogbooks: true}}, seating.ErrBusy},
		"one did not answer":     {[]api.Replica{running(0, 0), running(1, 0)}, seating.ErrBusy},
		"one had no ledger then": {[]api.Replica{running(0, 0), running(1, 0), {Index: 3, Phase: replica.Waiting.String()}}, seating.ErrBusy},
	} {
		if err := checkCopies(0, c.accounts); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAReleaseIsNotGoneWhileAFormerReplicaIsOutOfReach(t *testing.T) {
	r := &retention{computers: seating.Unchanged([]string{"a", "b", "c", "d"})}
	if !r.gone(depot.ErrAbsent) {
		t.Error("it waits for a standby that never had a release")
	}
	if r.computers.Former = "d"; r.gone(depot.ErrAbsent) {
		t.Error("it is gone, though the former replica was not asked")
	}
	if r.computers.Reaches[3] = true; !r.gone(depot.ErrAbsent) {
		t.Error("it is not gone, though all four lack it")
	}
}

func TestAReplicaThatIsOnlySlowStaysWhileAnotherLacksARelease(t *testing.T) {
	g := newTrio(t, 3).leader().ground
	for _, c := range []struct {
		mayRun  bool
		lacking int
		want    error
	}{{true, 1, seating.ErrBusy}, {true, 0, nil}, {false, 1, nil}} {
		accounts := []api.Replica{{Index: 1, Phase: replica.Running.String()}, {Index: 2, Phase: replica.Running.String(), Lacking: c.lacking}}
		if err := g.checkLeaving(0, c.mayRun, accounts); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAReplicaThatCannotOpenItsLogbooksIsNotHealthy(t *testing.T) {
	s := newTrio(t, 3)
	g, peer := s.members[0].ground, s.members[1].ground
	g.config.Annex = Annex{Loop: g.loop, Open: func() disk.KV { return nil }}
	g.logbooks = newLogbooks(g)
	s.Run(time.Minute)
	health := g.Health()
	if peer.HearAccount(health); health.Healthy || !health.LackingLogbooks || !strings.Contains(health.Describe(), "cannot open") {
		t.Errorf("its account is %+v", health)
	}
	for _, asked := range []*Ground{g, peer} {
		if alerts := asked.peerAlerts(time.Time{}); len(alerts) != 1 || alerts[0].Subject != "ground/0" {
			t.Errorf("replica %d has the alerts %+v", asked.number(), alerts)
		}
	}
}
