package ledger_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestARollbackPassesOverAGenerationThatItsNeedsKeptFromRunning(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		db         message.State
		superseded bool
		want       uint64
	}{
		"the need failed":                    {message.Failed, false, 1},
		"the need was met":                   {message.Running, true, 2},
		"it was passed over while it waited": {message.RollingOut, true, 1},
		"only the cluster knows":             {message.RollingOut, false, 0},
	} {
		d := lt.New()
		d.Submit(needing("db", nil))
		d.Submit(needing("db", nil))
		d.Submit(lt.Deploy(1, "a"))
		d.Submit(needing(lt.App, map[string]uint64{"db": 2}))
		d.Submit(lt.Deploy(3, "a"))
		status := func(app string, generation uint64, state message.State) message.AppStatus {
			s := message.AppStatus{App: app, Generation: generation, State: state}
			if state.Settled() {
				s.Outcomes = []message.Outcome{{Generation: generation, State: state}}
			}
			return s
		}
		d.Hear("a", message.Report{Apps: []message.AppStatus{status("db", 2, c.db), status(lt.App, 1, message.Running)}})
		if c.superseded {
			own := status(lt.App, 3, message.Running)
			own.Outcomes = slices.Insert(own.Outcomes, 0, message.Outcome{Generation: 2, State: message.Superseded})
			d.Hear("a", message.Report{Apps: []message.AppStatus{status("db", 2, c.db), own}})
		}
		saved(t, d.Submit(lt.Act(api.Rollback, "a")), 4)
		equal(t, name, newest(d, "a").Origin, c.want)
	}
}

func TestARollbackPassesOverAGenerationWhoseNeedIsStagedForLater(t *testing.T) {
	t.Parallel()
	d := lt.New()
	staged := needing("db", nil)
	staged.NotBefore = d.Now.Add(24 * time.Hour)
	for _, submission := range []api.Submission{needing("db", nil), staged, lt.Deploy(1, "a"), needing(lt.App, map[string]uint64{"db": 2}), lt.Deploy(3, "a")} {
		d.Submit(submission)
	}
	saved(t, d.Submit(lt.Act(api.Rollback, "a")), 4)
	equal(t, "origin", newest(d, "a").Origin, 1)
}

func TestANeedStaysMetOnceTheCrewHasRevertedToWhatMetIt(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Running, version)
	}
	d.Report("a", 2, message.Failed, 1)
	for range 3 {
		d.Submit(needing("web", map[string]uint64{lt.App: 1}))
	}
	back := lt.Act(api.Rollback, "a")
	back.App = "web"
	saved(t, d.Submit(back), 4)
	equal(t, "origin", d.Pair("a", "web").Newest().Origin, 2)
	equal(t, "whether a good release is known", d.HasGood(d.Pair("a", lt.App)), true)
}
