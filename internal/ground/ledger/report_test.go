package ledger_test

import (
	"maps"
	"math"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func outcome(d *lt.Fixture, cluster string, generation uint64) message.State {
	step, _ := d.Step(cluster, lt.App, generation)
	return step.Outcome.State
}

func TestIntentsTravelUntilConfirmedAndAgainIfLost(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 2}}}}})
	equal(t, "posted", unsent(d, "a"), []uint64{1})
	d.Report("a", 2, message.Running, 2)
	equal(t, "posted", unsent(d, "a"), nil)
	equal(t, "the one passed", outcome(d, "a", 1), message.Superseded)

	observed := d.Now.Unix()
	d.Now = d.Now.Add(time.Hour)
	d.Hear("a", message.Report{Epoch: 2})
	equal(t, "posted after the cluster lost it", unsent(d, "a"), []uint64{2})
	shown := d.Pair("a", lt.App).Shown
	equal(t, "generation shown", shown.Status.Generation, 2)
	equal(t, "its time", shown.Moment.Observed, observed)
}

func TestAnOlderReportChangesNothing(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.RollingOut, 1)
	old := d.Site("a").Report
	d.Report("a", 1, message.Running, 1)
	before := maps.Clone(d.State)
	old.Time += 365 * 24 * 3600
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Stamp: message.Stamp{Count: 99}, Body: old}})
	equal(t, "state", d.State, before)
}

func TestAnotherIntentWithTheSameNumberIsNotTakenForOurs(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	for cluster, hash := range map[string]message.Intent{"a": newest(d, "a"), "b": {App: "else"}} {
		d.Hear(cluster, message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Intent: hash.Hash()}}})
	}
	equal(t, "a", outcome(d, "a", 1), message.Running)
	equal(t, "b", outcome(d, "b", 1), message.Superseded)
}

func TestReceipts(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	failed := message.AppStatus{App: lt.App, Generation: 1, State: message.Failed, Outcomes: []message.Outcome{{Generation: 1, State: message.Failed}}}
	d.Hear("a", message.Report{Apps: []message.AppStatus{failed}, Logs: []uint32{7, 8}})
	d.Do(ledger.Command{Log: &ledger.Heard[message.Log]{Cluster: "a", Body: message.Log{ID: 8, App: lt.App, Generation: 1}}})
	receipt, wanted := d.Receipt(d.Site("a"))
	equal(t, "wanted", wanted, true)
	equal(t, "receipt", receipt, message.Receipt{Epoch: 1, Index: 1, Logs: []uint32{8}, Unlist: true})
	d.Report("a", 1, message.Failed)
	receipt, _ = d.Receipt(d.Site("a"))
	equal(t, "what stands once all is confirmed", receipt, message.Receipt{Epoch: 1, Unlist: true})
}

func TestEachEpochRequestGetsOneEpoch(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(required(lt.Deploy(2, "a")))
	for _, nonce := range []uint64{5, 5, 6} {
		d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: nonce}}})
	}
	offers := d.Site("a").Offers
	equal(t, "offers", len(offers), 2)
	good := offers[1].Epoch.Floors[0].Good
	equal(t, "the last good generation", good.Generation, 1)
	equal(t, "the second", offers[1].Epoch, message.Epoch{Nonce: 6, Epoch: 3, Floors: []message.Floor{{App: lt.App, Generation: 2, Reported: 1, Settled: 1, Good: good}}})
	d.Hear("a", message.Report{Epoch: 3})
	equal(t, "offers left", len(d.Site("a").Offers), 0)
}

func TestARestoredGroundReusesNoGenerationAndShowsNoOldReport(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	backup := maps.Clone(d.State)
	restore := func(epoch uint64) {
		d.State = maps.Clone(backup)
		d.Load(d.State)
		d.NewEpoch(d.State, epoch, wire.Encode(ledger.Vouching{By: "ada"}))
	}
	restore(5_000_000)
	first := d.Submit(lt.Deploy(2, "a")).Number
	restore(6_000_000)
	if second := d.Submit(lt.Deploy(3, "a")).Number; first < 1_000_000 || second <= first {
		t.Fatalf("generations %d and %d after two restores", first, second)
	}

	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}})
	if _, asks := d.Receipt(d.Site("a")); !asks || d.Pair("a", lt.App).Shown != nil {
		t.Fatal("a report from before the cluster heard of the restore must not show")
	}
	d.Report("a", 9_000_000, message.Running)
	saved(t, d.Submit(lt.Deploy(4, "a")), 10_000_001)
}

func TestAVouchLetsNoLowerGenerationShowAndAnswersEpochRequestsAgain(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 2, message.Running, 2)
	epochRequest := ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 5}}}
	d.Do(epochRequest)
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
	d.Do(epochRequest)
	equal(t, "offers", len(d.Site("a").Offers), 1)

	d.Report("a", 1, message.Running, 1)
	if shown := d.Pair("a", lt.App).Shown; shown != nil {
		t.Fatalf("generation %d is shown after 2", shown.Status.Generation)
	}
	d.Report("a", 2, message.Running, 2)
	equal(t, "the generation shown", d.Pair("a", lt.App).Shown.Status.Generation, 2)
}

func TestAnExportIsTrustedUntilItShouldHaveArrived(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "a", Generations: map[string]uint64{lt.App: 1}, Until: d.Now.Add(time.Hour).Unix()}})
	d.Hear("a", message.Report{})
	if pair := d.Pair("a", lt.App); len(d.Courier(pair, nil).Releases) != 1 || len(pair.Unsent()) != 1 {
		t.Fatal("the links should leave out the release that is being carried, and not its intent")
	}
	d.Now = d.Now.Add(2 * time.Hour)
	d.Hear("a", message.Report{})
	if pair := d.Pair("a", lt.App); pair.Holdings[0].Present() || len(pair.Unsent()) == 0 {
		t.Fatal("the links should carry what never arrived")
	}
}

func TestAnExportByAClockThatWasAheadIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	right := d.Now
	d.Now = right.Add(400 * time.Hour)
	d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "a", Generations: map[string]uint64{lt.App: 1}, Until: d.Now.Add(time.Hour).Unix()}})
	d.Now = right.Add(2 * time.Hour)
	d.Hear("a", message.Report{})
	if pair := d.Pair("a", lt.App); pair.Holdings[0].Present() || len(pair.Unsent()) == 0 {
		t.Fatal("the links should carry what never arrived")
	}
}

func inWaves(waves api.Waves, first ...string) api.Submission {
	submission := lt.Deploy(1, "a", "b", "c")
	waves.First = []api.Targets{lt.On(first...)}
	submission.Waves = &waves
	return submission
}

func TestWaves(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		submission api.Submission
		canary     message.State
		opens      bool
	}{
		"success opens the next":            {inWaves(api.Waves{}, "a"), message.Running, true},
		"a rollout under way does not":      {inWaves(api.Waves{Tolerate: 1}, "a"), message.RollingOut, false},
		"failure halts":                     {inWaves(api.Waves{Tolerate: 1}, "a"), message.Failed, false},
		"manual waits":                      {inWaves(api.Waves{Manual: true}, "a"), message.Running, false},
		"a dark cluster holds the rest":     {inWaves(api.Waves{}, "a", "b"), message.Running, false},
		"unless its silence is to be borne": {inWaves(api.Waves{Tolerate: 1}, "a", "b"), message.Running, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := lt.New()
			saved(t, d.Submit(c.submission), 1)
			d.Hear("c", message.Report{Apps: []message.AppStatus{{App: lt.App, Waiting: []message.Waiting{{Generation: 1}}}}})
			d.Report("a", 1, c.canary, 1)
			equal(t, "paused", newest(d, "c").Paused, !c.opens)
			if !c.opens {
				equal(t, "posted", unsent(d, "c"), nil)
				saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.NextWave, App: lt.App}}), 1)
			}
			if intent := newest(d, "c"); intent.Paused || intent.Revision != 1 || len(unsent(d, "c")) != 1 {
				t.Fatalf("the opened wave's intent is %+v", intent)
			}
		})
	}
}

func TestAPromotionThatRacesAnOpeningOpensNoFurtherWave(t *testing.T) {
	t.Parallel()
	d, submission := lt.New(), inWaves(api.Waves{}, "a")
	submission.Waves.First = append(submission.Waves.First, lt.On("b"))
	promote := func(wave int) ledger.Result {
		pinned, refusal := d.Pin(lt.Admin, api.Steering{Verb: api.NextWave, App: lt.App, Wave: wave})
		if refusal != nil {
			return ledger.Result{Refusal: refusal}
		}
		return d.Do(pinned)
	}
	d.Submit(submission)
	refused(t, promote(3), api.Conflict, "is 2, not 3")
	underWay, _ := d.Pin(lt.Admin, api.Steering{Verb: api.NextWave, App: lt.App})
	d.Report("a", 1, message.Running, 1)
	refused(t, d.Do(underWay), api.Conflict, "wave 2 of generation 1")
	refused(t, promote(2), api.Conflict, "open already")
	refused(t, promote(0), api.Conflict, "on c, name it with --wave 3")
	equal(t, "paused", newest(d, "c").Paused, true)
	saved(t, promote(3), 1)
	equal(t, "paused", newest(d, "c").Paused, false)
}

func TestNothingSlipsPastARequiredGenerationThatIsHeldBack(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(required(inWaves(api.Waves{}, "a")))
	refused(t, d.Submit(lt.Deploy(2, "b")), api.Conflict, "--abandon")
}

func TestPauseAndResume(t *testing.T) {
	t.Parallel()
	d := lt.New()
	steer := func(verb api.Verb, clusters ...string) ledger.Result {
		return d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: verb, App: lt.App, Targets: lt.On(clusters...)}})
	}
	d.Submit(lt.Deploy(1, "a", "b"))
	d.Report("a", 1, message.RollingOut, 1)
	refused(t, steer(api.Pause, "a"), api.Conflict, "not waiting")
	saved(t, steer(api.Pause), 1)
	equal(t, "paused", newest(d, "b").Paused, true)
	saved(t, steer(api.Resume), 1)
	equal(t, "revision", newest(d, "b").Revision, 2)
}

// A replica that reloads from disk at any point must stay identical to one that
// never does, and neither may break a promise on any history.
func TestAnyHistoryKeepsThePromises(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		steady, restarting := lt.New(), lt.New()
		var shown, last uint64
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			version, size := rapid.IntRange(1, 6).Draw(t, "version"), rapid.Int64Range(1, 400).Draw(t, "size")
			submission := rapid.SampledFrom([]api.Submission{
				lt.Deploy(version, "a"), lt.Deploy(version, "a", "b"), required(lt.Deploy(version, "a")), inWaves(api.Waves{}, "b"),
				lt.Act(api.Rollback, "a"), lt.Act(api.Remove, "a"), lt.Act(api.Cancel), {},
			}).Draw(t, "submission")
			generation, state := rapid.Uint64Range(0, last).Draw(t, "reported"), message.State(rapid.IntRange(1, 4).Draw(t, "state"))
			// A cluster reports only what it was sent. Anything else shows that the ledger went back.
			if sent, ok := steady.StepBefore("a", lt.App, generation+1); ok {
				generation = sent.Generation
			} else {
				generation = 0
			}
			usedBefore := steady.Site("a").Used()
			for _, d := range []*lt.Fixture{restarting, steady} {
				if submission.Action == "" {
					d.Report("a", generation, state, version)
				} else if result := d.SubmitAs(lt.Admin, submission, size, size/2); d == steady && result.Refusal == nil {
					if used := d.Site("a").Used(); result.Number != last+1 || (used > lt.Quota && used > usedBefore) {
						t.Fatalf("generation %d after %d, with %d used", result.Number, last, used)
					}
					last = result.Number
				}
			}
			restarting.Load(restarting.State)
			if !reflect.DeepEqual(steady.State, restarting.State) {
				t.Fatal("the replicas differ")
			}
			if pair := steady.Pair("a", lt.App); pair != nil {
				checkPair(t, pair, &shown)
			}
		}
	})
}

func checkPair(t *rapid.T, pair *ledger.Pair, shown *uint64) {
	if pair.Shown != nil {
		if pair.Shown.Status.Generation < *shown {
			t.Fatalf("the generation shown went from %d to %d", *shown, pair.Shown.Status.Generation)
		}
		*shown = pair.Shown.Status.Generation
	}
	posted := pair.Unsent()
	if step := pair.Newest(); !pair.Confirmed(step) && (len(posted) == 0 || posted[len(posted)-1].Generation != step.Generation) {
		t.Fatalf("generation %d is neither confirmed nor posted", step.Generation)
	}
	for _, step := range pair.Needed() {
		if _, kept := pair.Holding(step.Release); !kept && !step.Release.IsZero() {
			t.Fatalf("the release of generation %d is not kept", step.Generation)
		}
	}
}

// A cluster's key may be stolen, and a command that panics would stop all three
// replicas at every start.
func FuzzReport(f *testing.F) {
	f.Add(wire.Encode(message.Report{Epoch: 1, Logs: []uint32{1}, Answers: []uint64{1}, Apps: []message.AppStatus{
		{App: "z/", Generation: 1},
		{App: lt.App, Generation: 1, State: message.Running, Waiting: []message.Waiting{{Generation: 2}}, Outcomes: []message.Outcome{{Generation: 2, State: 9}}},
	}}))
	f.Add(wire.Encode(message.Report{Machines: 1 << 60, Apps: []message.AppStatus{{App: lt.App, Generation: math.MaxUint64}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		report, err := wire.Decode[message.Report](data)
		if err != nil {
			return
		}
		d := lt.New()
		d.Submit(inWaves(api.Waves{}, "a"))
		d.Submit(lt.Deploy(2, "a"))
		d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}})
		d.Load(d.State)
		if result := d.Submit(lt.Act(api.Remove, "b")); result.Number <= 2 || d.Site("a").Report.Machines > spec.MaxMachines {
			t.Fatalf("afterwards: %+v", result)
		}
	})
}
