package ledger_test

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// order reads a submission to a, such as "deploy 2 at 5": version 2, five hours from now.
func order(d *lt.Fixture, line string) api.Submission {
	words := strings.Fields(line)
	submission := lt.Act(api.Action(words[0]), "a")
	for i, word := range words {
		number := 0
		if i+1 < len(words) {
			number, _ = strconv.Atoi(words[i+1])
		}
		switch word {
		case "deploy":
			submission = lt.Deploy(number, "a")
		case "at":
			submission.NotBefore = d.Now.Add(time.Duration(number) * time.Hour)
		case "to":
			submission.To = uint64(number)
		case "waved":
			submission.Targets, submission.Waves = lt.On("a", "b"), &api.Waves{First: []api.Targets{lt.On("b")}}
		}
	}
	has := func(word string) bool { return strings.Contains(line, word) }
	if has("hold") {
		submission.Spec.Rollout.OnFailure = spec.Hold
	}
	if has("probation") {
		submission.Spec.Rollout.Probation = spec.Duration(time.Hour)
	}
	submission.LastGood, submission.Purge, submission.Required, submission.Abandon = has("last-good"), has("purge"), has("required"), has("abandon")
	return submission
}

func vouch(d *lt.Fixture) {
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
}

func steer(d *lt.Fixture, verb api.Verb, generation uint64, clusters ...string) ledger.Result {
	command, refusal := d.Pin(lt.Admin, api.Steering{Verb: verb, App: lt.App, Generation: generation, Targets: lt.On(clusters...)})
	if refusal != nil {
		return ledger.Result{Refusal: refusal}
	}
	return d.Do(command)
}

// play takes a through orders, reports of its newest generation, and the passing of a day.
func play(t *testing.T, d *lt.Fixture, script string) {
	t.Helper()
	for line := range strings.SplitSeq(script, ", ") {
		switch line {
		case "runs":
			d.Report("a", newest(d, "a").Generation, message.Running)
		case "begins":
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: newest(d, "a").Generation, State: message.RollingOut, Release: newest(d, "a").Release.Short()}}})
		case "reverts":
			d.Report("a", newest(d, "a").Generation, message.RollingOut, 1)
		case "reverts its settings":
			status := message.AppStatus{App: lt.App, Generation: newest(d, "a").Generation, State: message.RollingOut, Release: lt.Release(1).Short(), Reverting: true}
			d.Hear("a", message.Report{Apps: []message.AppStatus{status}})
		case "the crew reverts":
			status := message.AppStatus{App: lt.App, Generation: newest(d, "a").Generation, State: message.RollingOut, Release: lt.Release(1).Short(), Note: message.ByTheCrew + "slow"}
			d.Hear("a", message.Report{Apps: []message.AppStatus{status}})
		case "fails":
			d.Report("a", newest(d, "a").Generation, message.Failed)
		case "fails its hook":
			outcome := message.Outcome{Generation: newest(d, "a").Generation, State: message.Failed, Note: "the hook on machine 0: exit status 1"}
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: outcome.Generation, State: outcome.State, Outcomes: []message.Outcome{outcome}}}})
		case "is held":
			d.Report("a", newest(d, "a").Generation, message.Failed, 1)
		case "is removed":
			d.Report("a", newest(d, "a").Generation, message.Removed)
		case "a day":
			d.Now = d.Now.Add(24 * time.Hour)
		case "vouch":
			vouch(d)
		case "pause":
			equal(t, line, steer(d, api.Pause, 0).Refusal, nil)
		case "resume":
			equal(t, line, steer(d, api.Resume, 0).Refusal, nil)
		default:
			equal(t, line, d.Submit(order(d, line)).Refusal, nil)
		}
	}
}

func choice(d *lt.Fixture, result ledger.Result) string {
	switch intent := newest(d, "a"); {
	case result.Refusal != nil:
		return "refused"
	case intent.Remove:
		return "removal"
	case intent.LastGood:
		return "last good"
	}
	return fmt.Sprint("generation ", d.Pair("a", lt.App).Newest().Origin)
}

func TestWhatARollbackOrACancellationReturnsTo(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]string{
		{"deploy 1", "cancel", "removal"},
		{"deploy 1 at 5, deploy 2", "cancel", "refused"},
		{"deploy 1, deploy 2 at 5, deploy 3", "cancel", "refused"},
		{"deploy 1, runs, deploy 2, deploy 3 at 5, deploy 4 at 9", "cancel", "refused"},
		{"deploy 1, runs, deploy 2 at 5, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, runs, rollback at 5, deploy 3", "rollback", "last good"},
		{"deploy 1, runs, deploy 2, runs, rollback last-good at 5, deploy 3", "rollback", "last good"},
		{"deploy 1, fails, deploy 2", "cancel", "removal"},
		{"deploy 1, runs, remove, deploy 2", "cancel", "removal"},
		{"deploy 1, runs, remove at 5, a day, deploy 2", "cancel", "removal"},
		{"deploy 1 waved", "rollback", "removal"},

		{"deploy 1, runs, remove at 5, deploy 2", "cancel", "generation 1"},
		{"deploy 1, runs, remove at 5, deploy 2, a day", "rollback", "generation 1"},
		{"deploy 1, runs, remove at 5, deploy 2 waved", "rollback", "generation 1"},
		{"deploy 1, runs, remove purge at 5, remove purge at 50, a day", "rollback", "generation 1"},
		{"deploy 1 at 5, a day, deploy 2", "cancel", "generation 1"},
		{"deploy 1, pause, deploy 2", "cancel", "last good"},

		{"deploy 1, runs, deploy 2, runs, deploy 3 at 5, cancel, fails its hook, deploy 4, runs", "rollback", "generation 2"},
		{"deploy 1, runs, deploy 2, runs, deploy 3, fails, rollback, fails its hook, deploy 4, runs", "rollback", "generation 2"},
		{"deploy 1, runs, deploy 2, runs, deploy 3 at 5, cancel, fails, deploy 4, runs", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, deploy 3, runs, rollback, fails its hook", "rollback", "generation 1"},
		{"deploy 1, is held, deploy 2", "cancel", "refused"},
		{"deploy 1, runs, deploy 2, fails, rollback, fails, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, deploy 2, fails, deploy 3 at 5", "cancel", "generation 2"},
		{"deploy 1, runs, deploy 2, runs, deploy 2, fails, rollback last-good, runs, deploy 3", "cancel", "generation 2"},
		{"deploy 1, runs, deploy 2, runs, deploy 2, fails, rollback, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, deploy 2, fails, deploy 2, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, fails, deploy 2, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, fails, deploy 2, begins, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, fails, deploy 2, reverts, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, reverts, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, reverts, deploy 3", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, the crew reverts, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 1, runs, the crew reverts, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 1 hold, reverts its settings, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, vouch", "cancel", "refused"},
		{"vouch, deploy 1", "cancel", "last good"},

		{"deploy 1, runs, deploy 2, deploy 3, is held, deploy 4", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, deploy 3, is held, deploy 4", "rollback", "generation 2"},
		{"deploy 1, runs, deploy 2, deploy 3, reverts, deploy 4", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, begins, deploy 3, is held, deploy 4", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, deploy 3, runs, the crew reverts, deploy 4", "cancel", "generation 1"},
		{"deploy 1, runs, remove, deploy 3, is held, deploy 4", "cancel", "generation 1"},
		{"deploy 2, runs, deploy 1, runs, rollback, deploy 4, is held, deploy 5", "cancel", "generation 2"},
		{"deploy 2, runs, deploy 1, begins, deploy 3, is held, deploy 4", "cancel", "generation 2"},
		{"deploy 1, deploy 2, fails, deploy 3", "cancel", "removal"},

		{"deploy 1, runs, deploy 2 at 5, a day, deploy 3", "cancel", "generation 2"},
		{"deploy 1, runs, deploy 2 at 5, deploy 3, a day", "cancel", "last good"},
		{"deploy 1, runs, deploy 2 at 5, deploy 3 at 50, a day", "cancel", "generation 2"},
		{"deploy 1, runs, deploy 2, runs, rollback at 5, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, runs, rollback at 5, a day, deploy 3", "cancel", "generation 1"},

		{"deploy 1, runs, deploy 2, rollback last-good, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, rollback last-good, runs, deploy 3, runs", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, rollback last-good, runs, deploy 3", "rollback", "generation 2"},
		{"deploy 1, deploy 2, rollback last-good, deploy 3", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, deploy 3, runs, rollback, rollback last-good, deploy 4", "cancel", "last good"},
		{"deploy 1, runs, deploy 2, runs, rollback, rollback last-good, deploy 3", "cancel", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, rollback, rollback last-good, runs, deploy 3", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, rollback, runs, rollback last-good, runs, deploy 3", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, deploy 3, runs, rollback to 1, runs", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, rollback, runs, rollback to 2, runs", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2, runs, rollback, fails, deploy 3", "rollback", "generation 2"},
		{"deploy 1, runs, deploy 2, runs, deploy 3, rollback to 1, fails, deploy 4", "rollback", "generation 2"},

		{"deploy 1, runs, deploy 2 required, deploy 3 abandon", "rollback", "generation 1"},
		{"deploy 1, runs, deploy 2 required, deploy 3", "rollback abandon", "generation 1"},
		{"deploy 1, runs, deploy 2 required, deploy 3", "rollback", "generation 2"},

		{"deploy 1, runs, deploy 2, fails, remove, is removed", "rollback last-good", "generation 1"},
		{"deploy 1, runs, remove", "rollback last-good", "generation 1"},
		{"deploy 1, runs, remove, deploy 2", "rollback last-good", "last good"},
		{"deploy 1, runs, remove at 5", "rollback last-good", "last good"},
	} {
		t.Run(c[0]+", "+c[1], func(t *testing.T) {
			d := lt.New()
			play(t, d, c[0])
			equal(t, "it returns to", choice(d, d.Submit(order(d, c[1]))), c[2])
		})
	}
}

func TestACancellationSparesWhatARestoredLedgerHasForgotten(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"vouch", "deploy 1, runs, vouch"} {
		d := lt.New()
		play(t, d, script)
		d.Report("a", 7, message.Running, 7)
		play(t, d, "deploy 8")
		equal(t, script, choice(d, d.Submit(order(d, "cancel"))), "last good")
	}
}

func clustersOf(t *testing.T, d *lt.Fixture, submission api.Submission) []string {
	t.Helper()
	result := d.Submit(submission)
	equal(t, "the refusal", result.Refusal, nil)
	generation, _ := d.Generation(lt.App, result.Number)
	return generation.Clusters
}

func TestACancellationWithNoTargetsUndoesOnlyTheLatestDeploy(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "b", "c"))
	equal(t, "cancelled on", clustersOf(t, d, lt.Act(api.Cancel)), []string{"b", "c"})
	refused(t, d.Submit(lt.Act(api.Cancel)), api.NotFound, "--cluster")
}

func TestARollbackByLabelReinstallsNothingUnasked(t *testing.T) {
	t.Parallel()
	rollback, purge := lt.Act(api.Rollback), lt.Act(api.Remove, "c")
	rollback.Targets.Labels, purge.Purge = map[string]string{"ring": "main"}, true
	d := lt.New()
	d.Submit(lt.Deploy(1, "b", "c"))
	d.Submit(lt.Deploy(2, "b", "c"))
	d.Submit(purge)
	equal(t, "rolled back on", clustersOf(t, d, rollback), []string{"b"})
	d.Submit(lt.Act(api.Remove, "b"))
	equal(t, "the removal is undone on", clustersOf(t, d, rollback), []string{"b"})
	purge.Targets = lt.On("b")
	d.Submit(purge)
	refused(t, d.Submit(rollback), api.NotFound, "--cluster")
}

func posted(d *lt.Fixture, cluster string) map[uint64]message.Intent {
	intents, pair := map[uint64]message.Intent{}, d.Pair(cluster, lt.App)
	for _, step := range pair.Unsent() {
		intents[step.Generation] = d.Intent(pair, *step)
	}
	return intents
}

func TestARemovalThatIsSupersededBeforeItsTimeNeverBegins(t *testing.T) {
	t.Parallel()
	for script, happens := range map[string]bool{
		"remove purge at 5, deploy 2, a day, deploy 3": false,
		"remove purge at 5, remove purge at 50":        false,
		"remove purge at 5, remove":                    false,
		"remove purge at 5, rollback":                  false,
		"remove purge at 5, deploy 2 at 9":             false,
		"remove purge at 5, deploy 2 waved":            false,
		"remove at 5, deploy 2":                        false,
		"remove at 5, remove at 50":                    false,
		"remove at 5, deploy 2 at 9":                   true,
		"remove purge at 5, a day, deploy 2":           true,
		"remove purge, deploy 2":                       true,
	} {
		t.Run(script, func(t *testing.T) {
			d := lt.New()
			play(t, d, "deploy 1, runs, "+script)
			removal, sent := posted(d, "a")[2]
			equal(t, "it is sent", sent, true)
			equal(t, "it is free to begin", !removal.Paused, happens)
			equal(t, "later intents name it", newest(d, "a").LastPurge == 2, happens && removal.Purge)
			if !happens {
				equal(t, "it replaces what the cluster has", removal.Revision, 1)
				refused(t, steer(d, api.Resume, 2), api.Conflict, "by generation 3")
			}
		})
	}
}

func TestAPauseIsSentWhateverHasFollowed(t *testing.T) {
	t.Parallel()
	for _, later := range []string{"rollback at 50", "rollback", "remove waved"} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a", "b"))
		play(t, d, "runs, deploy 2 at 5, "+later)
		saved(t, steer(d, api.Pause, 2), 2)
		equal(t, "past "+later, posted(d, "a")[2].Paused, true)
	}
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2 at 5, pause, rollback at 50")
	saved(t, steer(d, api.Resume, 2), 2)
	equal(t, "the revision that resumes", posted(d, "a")[2].Revision, 2)
}

func TestAnOrderAfterARestoreOutranksThoseThatWereLost(t *testing.T) {
	t.Parallel()
	for _, verb := range []api.Verb{api.Pause, api.Resume} {
		d := lt.New()
		play(t, d, "deploy 1 at 500")
		backup, had := maps.Clone(d.State), uint32(2)
		for range 2 {
			d.State = maps.Clone(backup)
			d.Load(d.State)
			play(t, d, "a day, vouch")
			saved(t, steer(d, verb, 0), 1)
			intent := posted(d, "a")[1]
			if intent.Revision <= had || intent.Paused != (verb == api.Pause) {
				t.Fatalf("%s sent %+v to a cluster with revision %d", verb, intent, had)
			}
			had = intent.Revision
		}
	}
}

func TestAPauseLeavesOutNoClusterThatItNames(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(1, "b"))
	refused(t, steer(d, api.Pause, 0, "a", "b"), api.Conflict, "a waits for generation 1 of nav, and b for generation 2")
	saved(t, steer(d, api.Pause, 0, "a"), 1)
}

func TestASupersededGateIsNotRevised(t *testing.T) {
	t.Parallel()
	d := lt.New()
	gated(t, d, false, everywhere)
	d.Submit(lt.Deploy(2, "b", "c"))
	d.Report("a", 1, message.Failed, 1)
	equal(t, "the revision", d.Pair("b", lt.App).Steps[0].Revision, 0)
}

func TestASupersededWaveNeverOpens(t *testing.T) {
	t.Parallel()
	for later, opens := range map[string]bool{"rollback waved": false, "deploy 3 waved": false, "deploy 3": false, "remove waved": false, "deploy 3 at 50": true} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a", "b"))
		play(t, d, "runs, deploy 2 waved, "+later)
		d.Report("b", 2, message.Running, 2)
		step, _ := d.Step("a", lt.App, 2)
		equal(t, "after "+later+", the wave is open", !step.HeldBack(), opens)
	}
	d := lt.New()
	gated(t, d, false, everywhere)
	d.Submit(lt.Deploy(2, "b", "c"))
	refused(t, steer(d, api.NextWave, 1), api.Conflict, "superseded")
}

func TestACanaryThatWasTakenBackOpensNoWave(t *testing.T) {
	t.Parallel()
	for _, action := range []api.Action{api.Rollback, api.Cancel, api.Remove} {
		for _, state := range []message.State{message.Running, message.Superseded} {
			d, waved := lt.New(), inWaves(api.Waves{Tolerate: 1}, "a", "b")
			d.Submit(lt.Deploy(0, "a", "b", "c"))
			d.Submit(waved)
			saved(t, d.Submit(lt.Act(action, "a")), 3)
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 3, Outcomes: []message.Outcome{{Generation: 2, State: state}}}}})
			d.Report("b", 2, message.Running, 1)
			equal(t, fmt.Sprint(action, " and ", state), newest(d, "c").Paused, true)
			saved(t, steer(d, api.NextWave, 2), 2)
			equal(t, "after a promotion", newest(d, "c").Paused, false)
		}
	}
	d := lt.New()
	gated(t, d, false, everywhere)
	d.Submit(lt.Act(api.Remove, "a"))
	equal(t, "the gates", gateOf(d, "b")+gateOf(d, "c"), "")
}

func TestAWithdrawnPurgeKeepsFetchedFiles(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs")
	file := askForFile(d).Number
	takeFile(d, file)
	play(t, d, "remove purge at 5, deploy 2, runs")
	_, kept := d.Site("a").KeptFile(file, 0)
	equal(t, "kept", kept, true)
}

func TestAPurgeIsWithdrawnAlthoughItsResumptionWasLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, remove purge at 5, pause, vouch, deploy 2")
	if purge := posted(d, "a")[2]; !purge.Paused || purge.Revision <= 2 {
		t.Fatalf("%+v", purge)
	}
}

func TestARemovalThatCannotHaveBegunHidesNoGoodReleaseFromANewEpoch(t *testing.T) {
	t.Parallel()
	for script, told := range map[string]bool{"remove at 50": true, "remove at 50, deploy 2": true, "remove at 5, a day": false, "remove": false} {
		d := lt.New()
		play(t, d, "deploy 1, runs, "+script)
		d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}})
		equal(t, script, d.Site("a").Offers[0].Epoch.Floors[0].Good != nil, told)
	}
}

func TestAWaiverCoversTheRequiredGenerationsThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs, vouch, deploy 3")
	generation := newest(d, "a").Generation
	equal(t, "whether a lost one binds", newest(d, "a").LostGenerations.Binds(2), true)
	saved(t, steer(d, api.Waive, 0), generation)
	equal(t, "whether it binds once waived", newest(d, "a").LostGenerations.Binds(2), false)
	equal(t, "the revision", newest(d, "a").Revision, 1)
	refused(t, steer(d, api.Waive, 0), api.Conflict, "no required one")
}

func TestAnIntentsListOfWhatItAlsoUndoesIsBounded(t *testing.T) {
	t.Parallel()
	d := lt.New()
	play(t, d, "deploy 1, runs"+strings.Repeat(", rollback last-good required", 300))
	equal(t, "its length", len(newest(d, "a").AlsoUndoes), 256)
}
