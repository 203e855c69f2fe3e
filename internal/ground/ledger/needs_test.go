package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func needing(app string, needs map[string]uint64) api.Submission {
	submission := lt.Deploy(1, "a")
	submission.App, submission.Spec.Needs = app, needs
	return submission
}

func TestAppsMayNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for _, app := range []string{"web", "db", "cache"} {
		saved(t, d.Submit(needing(app, nil)), 1)
	}
	saved(t, d.Submit(needing("web", map[string]uint64{"db": 2})), 2)
	refused(t, d.Submit(needing("db", map[string]uint64{"web": 2})), api.Conflict, "generation 2 of web waits for this generation of db")

	saved(t, d.Submit(needing("cache", map[string]uint64{"web": 2})), 2)
	refused(t, d.Submit(needing("db", map[string]uint64{"cache": 2})), api.Conflict, "neither could begin")
	saved(t, d.Submit(needing("db", map[string]uint64{"web": 1, "db": 2})), 2)
	saved(t, d.Submit(needing("db", map[string]uint64{"web": 2})), 3)
}

func TestARollbackNamesTheDeployThatItReturnsTo(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, fails, rollback")
	equal(t, "origin", newest(d, "a").Origin, 1)
}

func TestARollbackNamesTheEarlierOnesThatItRepeats(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, fails, rollback, deploy 4, runs, rollback, deploy 6, fails, rollback")
	equal(t, "its origin, and what it repeats", fmt.Sprint(newest(d, "a").Origin, newest(d, "a").Repeats), "1 [3 5]")
	last := d.Ledger.Pair("a", lt.App).Newest()
	equal(t, "whether it meets needs for 3 and 4", fmt.Sprint(last.Meets(3), last.Meets(4)), "true false")
}

func TestWhatMayRunWhileLaterStepsWaitIsNeeded(t *testing.T) {
	t.Parallel()
	type step struct {
		// client is the generation of it that the step needs, and at is in hours from now.
		client uint64
		at     int
		paused bool
	}
	for name, c := range map[string]struct {
		steps  []step
		needed []uint64
	}{
		"expand and contract":              {[]step{{}, {client: 2}}, []uint64{2, 3}},
		"twice over":                       {[]step{{}, {client: 2}, {client: 3}}, []uint64{2, 3, 4}},
		"the newest of each run":           {[]step{{}, {}, {client: 2}, {client: 2}}, []uint64{3, 5}},
		"a need that is met":               {[]step{{}, {client: 1}}, []uint64{3}},
		"a need that was dropped":          {[]step{{}, {client: 2}, {}}, []uint64{4}},
		"past a paused one":                {[]step{{}, {paused: true}, {client: 2}}, []uint64{2, 4}},
		"a staged one before a need":       {[]step{{at: 5}, {client: 2}}, []uint64{2, 3}},
		"staged, then a paused one":        {[]step{{at: 5}, {paused: true}}, []uint64{2, 3}},
		"staged twice, then two paused":    {[]step{{at: 5}, {at: 6}, {paused: true}, {paused: true}}, []uint64{2, 3, 5}},
		"staged one after another":         {[]step{{at: 5}, {at: 6}, {at: 7}}, []uint64{2, 3, 4}},
		"staged, then staged for sooner":   {[]step{{at: 6}, {at: 5}}, []uint64{3}},
		"behind more than a pair may hold": {append([]step{{}}, slices.Repeat([]step{{client: 2}}, 270)...), []uint64{2, 272}},
	} {
		d := lt.New()
		saved(t, d.Submit(needing("client", nil)), 1)
		saved(t, d.Submit(lt.Deploy(1, "a")), 1)
		d.Hear("a", message.Report{Apps: []message.AppStatus{
			{App: "client", Generation: 1, State: message.Running}, {App: lt.App, Generation: 1, State: message.Running},
		}})
		for i, s := range c.steps {
			deploy := lt.Deploy(2+i, "a")
			if s.client != 0 {
				deploy.Spec.Needs = map[string]uint64{"client": s.client}
			}
			if s.at != 0 {
				deploy.NotBefore = d.Now.Add(time.Duration(s.at) * time.Hour)
			}
			if saved(t, d.SubmitAs(lt.Admin, deploy, 1, 1), uint64(2+i)); s.paused {
				play(t, d, "pause")
			}
		}
		pair := d.Pair("a", lt.App)
		var needed []uint64
		for _, step := range pair.Needed() {
			if holding, _ := pair.Holding(step.Release); !holding.Gone {
				needed = append(needed, step.Generation)
			}
		}
		if !slices.Equal(needed, c.needed) {
			t.Errorf("%s: %v are needed, not %v", name, needed, c.needed)
		}
	}
}

func TestAStagedDeployIsNeededWhileANewerOneWaitsForItsWave(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2 at 5")
	waved := lt.Deploy(3, "a", "b")
	waved.Waves = &api.Waves{First: []api.Targets{lt.On("b")}, Manual: true}
	saved(t, d.Submit(waved), 3)
	equal(t, "queued", d.Pair("a", lt.App).Newest().Queued, true)
	equal(t, "the first that is needed", d.Pair("a", lt.App).Needed()[0].Generation, 2)
}
