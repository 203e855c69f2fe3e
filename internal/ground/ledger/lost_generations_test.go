package ledger_test

import (
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestIntentsNameWhatARestoreMayHaveLostUntilTheClusterIsPastIt(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]struct{ has, binds bool }{
		"deploy 2":                                 {false, false},
		"vouch, deploy 2":                          {true, true},
		"vouch, deploy 2, a day, deploy 3":         {true, true},
		"vouch, deploy 2, vouch, deploy 3":         {true, true},
		"vouch, deploy 2 abandon, deploy 3":        {true, false},
		"vouch, deploy 2, runs, deploy 3":          {false, false},
		"vouch, deploy 2 abandon, vouch, deploy 3": {true, false},
	} {
		d := lt.New()
		began := d.Now.Unix()
		play(t, d, "deploy 1, runs, "+script)
		if lost := newest(d, "a").LostGenerations; lost.Has(1) || lost.Has(2) != want.has || lost.Binds(2) != want.binds || want.has && lost.Of(2).Ended != began {
			t.Errorf("%s: %+v", script, lost)
		}
	}
}

func hearWaiting(d *lt.Fixture, generation uint64, version int, waiting message.Waiting) {
	status := message.AppStatus{App: lt.App, Generation: generation, State: message.Running, Release: lt.Release(version).Short(), Waiting: []message.Waiting{waiting}}
	d.Hear("a", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{status}})
}

func TestAPurgeWhosePauseWasLostIsNotCalledForOnceItIsReported(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, remove purge at 5, vouch, a day")
	hearWaiting(d, 1, 1, message.Waiting{Generation: 2, Reason: message.ForResume, Revision: 1})
	play(t, d, "deploy 2")
	equal(t, "the purge that it names", newest(d, "a").LastPurge, 0)
}

func TestAnIntentNamesTheRevisionOfItsPurge(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, remove purge, pause")
	equal(t, "the resumption", steer(d, api.Resume, 2).Refusal, nil)
	play(t, d, "deploy 2")
	equal(t, "the revision", newest(d, "a").PurgeRevision, 2)
}

func running(d *lt.Fixture) (int, *api.Error) {
	deploy, refusal := d.Reuse(api.Submission{Action: api.Deploy, App: lt.App, Running: true}, []string{"a"})
	for version := range 9 {
		if deploy.Release == lt.Release(version) {
			return version, refusal
		}
	}
	return -1, refusal
}

func TestNoReleaseIsChosenPastAGenerationThatWasLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		then     func(d *lt.Fixture)
		running  int // -1 for a refusal
		rollback string
	}{
		"no report":                 {func(*lt.Fixture) {}, -1, "generation 1"},
		"none is lost":              {func(d *lt.Fixture) { d.Report("a", 2, message.Running, 2) }, 2, "generation 1"},
		"one runs":                  {func(d *lt.Fixture) { d.Report("a", 3, message.Running, 3) }, -1, "refused"},
		"one failed":                {func(d *lt.Fixture) { d.Report("a", 3, message.Failed, 2) }, -1, "refused"},
		"one waits":                 {func(d *lt.Fixture) { hearWaiting(d, 2, 2, message.Waiting{Generation: 3}) }, -1, "refused"},
		"one runs the same release": {func(d *lt.Fixture) { d.Report("a", 3, message.Running, 2) }, 2, "refused"},
		"one is turned back to": {func(d *lt.Fixture) {
			d.Report("a", 3, message.Running, 3)
			play(t, d, "deploy 4")
			d.Report("a", newest(d, "a").Generation, message.Failed, 3)
		}, -1, "refused"},
		"two have followed": {func(d *lt.Fixture) {
			d.Report("a", 3, message.Running, 3)
			play(t, d, "deploy 4, runs, deploy 5, runs")
		}, 5, "generation 5000001"},
	} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, runs, vouch")
		c.then(d)
		if version, refusal := running(d); version != c.running || (refusal != nil) != (c.running < 0) {
			t.Errorf("%s: version %d is taken to run: %v", name, version, refusal)
		}
		equal(t, name, choice(d, d.Submit(order(d, "rollback"))), c.rollback)
		equal(t, name+", by number", choice(d, d.Submit(order(d, "rollback to 2"))), "generation 2")
	}
}

func TestANewClusterInheritsNothingFromARetiredOneOfItsName(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{"cancel": "removal", "rollback": "refused", "rollback to 1": "refused"} {
		d, fleet := lt.New(), lt.Fleet()
		play(t, d, "deploy 1, runs")
		without := fleet
		without.Clusters, fleet.Clusters[0].Node = fleet.Clusters[1:], 9
		saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: without}}), 0)
		saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet, Revision: 1}}), 0)
		play(t, d, "deploy 2")
		if _, refusal := running(d); refusal == nil || !strings.Contains(refusal.Message, "no release") {
			t.Errorf("the running release: %v", refusal)
		}
		equal(t, line, choice(d, d.Submit(order(d, line))), want)
	}
}

func TestARollbackAcrossALossIsCheckedByTheClusterOrItsReport(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]uint64{
		"rollback":                          0,
		"vouch, rollback":                   1,
		"vouch, rollback to 1":              0,
		"vouch, deploy 3, runs, rollback":   2,
		"vouch, deploy 3, deploy 4, cancel": 0,
	} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, runs, "+script)
		equal(t, script, newest(d, "a").Guess, want)
	}
	d := lt.New()
	play(t, d, "deploy 1, runs, vouch, deploy 3")
	status := message.AppStatus{App: lt.App, Generation: newest(d, "a").Generation, State: message.Running, Forgotten: 2}
	d.Hear("a", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{status}})
	equal(t, "once it has reported one that it is past", choice(d, d.Submit(order(d, "rollback"))), "refused")
}

func TestIfGenerationCountsOneThatWasLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, vouch")
	d.Report("a", 2, message.Running, 2)
	for _, generation := range []uint64{1, 2} {
		deploy := lt.Deploy(3, "a")
		deploy.IfGeneration = &generation
		if refusal := d.Submit(deploy).Refusal; (refusal == nil) != (generation == 2) {
			t.Errorf("with %d: %v", generation, refusal)
		}
	}
}

func TestAReturnToAGuessIsAGuess(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, runs, vouch, deploy 4, cancel, deploy 5, cancel")
	equal(t, "the second cancellation's guess", newest(d, "a").Guess, 2)

	d = lt.New()
	play(t, d, "deploy 1, runs, deploy 2, runs, vouch, rollback, deploy 5")
	status := message.AppStatus{App: lt.App, Generation: newest(d, "a").Generation, State: message.Running, Forgotten: 3}
	d.Hear("a", message.Report{Heard: d.Reformed(), Apps: []message.AppStatus{status}})
	equal(t, "once the guess is known to be wrong", choice(d, d.Submit(order(d, "rollback"))), "refused")
}

func TestASecondRestoreKeepsARollbacksMark(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"vouch, deploy 4, vouch, rollback", "vouch, rollback, vouch, deploy 5, cancel", "vouch, rollback, deploy 5, vouch, rollback"} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, runs, "+script)
		// The cluster turns it down if it has had a lost generation above the mark.
		if guess := newest(d, "a").Guess; guess == 0 || guess >= 3 {
			t.Errorf("%s: a mark of %d lets it pass generation 3, which the first restore lost", script, guess)
		}
	}
}

func TestEachRestoreHasItsOwnStretchOfLostGenerations(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, vouch, deploy 2")
	first, between := d.Now.Unix(), newest(d, "a").Generation
	play(t, d, "a day, vouch, deploy 3")
	lost := newest(d, "a").LostGenerations
	equal(t, "a remembered generation counts as lost", lost.Has(between), false)
	equal(t, "the end of the first", lost.Of(2).Ended, first)
	equal(t, "the end of the second", lost.Of(between+1).Ended, d.Now.Unix())

	d.Report("a", between, message.Running)
	play(t, d, "deploy 4")
	equal(t, "the first, once the cluster is past it", newest(d, "a").LostGenerations.Has(2), false)
	equal(t, "the second", newest(d, "a").LostGenerations.Binds(between+1), true)
}
