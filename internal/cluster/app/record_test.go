package app

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lodestar/internal/cluster/known"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func deploy(generation uint64, edits ...func(*message.Intent)) message.Intent {
	intent := message.Intent{App: "web", Generation: generation, Release: digest.Of(fmt.Append(nil, generation)), Spec: spec.DefaultApp()}
	for _, edit := range edits {
		edit(&intent)
	}
	return intent
}

func nightly(i *message.Intent)  { i.Spec.Job, i.Spec.Schedule = true, "@daily" }
func holding(i *message.Intent)  { i.Spec.Rollout.OnFailure = spec.Hold }
func required(i *message.Intent) { i.Required = true }
func removal(i *message.Intent)  { i.Remove = true }
func lastGood(i *message.Intent) { i.Rollback, i.LastGood = true, true }

func (r *Record) start(intent message.Intent, last known.Worked) {
	r.Accept(intent, 0)
	r.ReviewGood(last, nil, 0)
	r.Begin(intent, 0)
}

func TestAGenerationSupersedesThoseBeforeItButWaitsForARequiredOne(t *testing.T) {
	r, fourth := &Record{App: "web"}, deploy(4)
	fourth.After = 2
	for _, intent := range []message.Intent{fourth, deploy(1), deploy(2, required)} {
		r.Accept(intent, 0)
	}
	obstacle := func() message.Reason {
		reason, _ := r.Obstacle(fourth, func(digest.Sum) bool { return true }, func(int64) bool { return true })
		return reason
	}
	if r.Begin(deploy(2, required), 0); obstacle() != message.ForRequired {
		t.Errorf("while the required one rolls out, the next waits because %v", obstacle())
	}
	if r.Finish(0); obstacle() != 0 || r.Outcomes[0].Outcome.State != message.Superseded || r.Accept(deploy(1), 0) {
		t.Errorf("once it runs, the record is %+v", r)
	}
}

func TestNothingCountsAsTriedUntilSomeGenerationSinceTheGoodOneIs(t *testing.T) {
	for _, tried := range []bool{false, true} {
		r := &Record{App: "web"}
		r.start(deploy(1), known.Worked{})
		r.Finish(0)
		if r.start(deploy(2), known.Worked{}); tried {
			r.Untried = false
		}
		if r.start(deploy(3, holding), known.Worked{}); r.NothingTried() == tried || len(r.Left) > 0 != tried {
			t.Errorf("after one that was tried (%v), the record is %+v", tried, r)
		}
	}
}

// Whatever happens, a log that starts empty learns from the keepers' value what the lost one said.
func TestAnEmptyRecordLearnsAllThatDecidesWhatRuns(t *testing.T) {
	essence := func(r *Record) string {
		return fmt.Sprint(r.Generation, r.Phase, r.Cause, IDOf(r.Target()), IDOf(r.Good), IDOf(r.Prior), r.GoodOrigin(), r.Left, IDOf(Serving(r)))
	}
	for seed := range uint64(500) {
		random, r := rand.New(rand.NewPCG(seed, 0)), &Record{App: "web", Recorded: true}
		var value known.App
		for step := range 20 {
			switch act := random.IntN(4); {
			case act == 0 && r.Phase == Rolling:
				r.Fail(message.InRollout, "it crashed", 0)
			case act == 0 && r.Phase == Running:
				value.Worked = known.Worked{Generation: r.Generation, Lineage: known.Lineage(r.Version)}
			case act < 3 && r.Phase.InProgress():
				r.Finish(0)
			default:
				edit := []func(*message.Intent){nightly, nightly, holding, required, removal, lastGood}[random.IntN(6)]
				r.start(deploy(r.Generation+1, edit), value.Worked)
			}
			value = r.Extend(value)
			learnt := &Record{App: "web"}
			if learnt.Learn(value, 0); essence(learnt) != essence(r) || IDOf(value.May().Good) != IDOf(Serving(r)) {
				t.Fatalf("seed %d, step %d: it learnt %s, not %s", seed, step, essence(learnt), essence(r))
			}
		}
	}
}

func TestARollbackThatOnlyTheGroundRemembersMeetsNoNeedForWhatItUndid(t *testing.T) {
	back, r := deploy(3), &Record{App: "web"}
	back.Origin = 1
	r.Learn(Declared(message.Floor{Generation: 3, Settled: 3, Good: &back}, 2), 0)
	if !r.Meets(1) || r.Meets(2) || !r.Meets(3) {
		t.Errorf("it meets 1, 2 and 3: %v, %v, %v", r.Meets(1), r.Meets(2), r.Meets(3))
	}
}

func TestAPileOfIntentsDisplacesNoneThatHasATurnOfItsOwn(t *testing.T) {
	for name, later := range map[string]func(*message.Intent){
		"staged for later":   func(i *message.Intent) { i.NotBefore = 2000 },
		"paused":             func(i *message.Intent) { i.Paused = true },
		"waiting for others": func(i *message.Intent) { i.Spec.Needs = map[string]uint64{"db": i.Generation} },
	} {
		r := &Record{App: "web"}
		r.Accept(deploy(1), 0)
		r.Accept(deploy(2, func(i *message.Intent) { i.NotBefore = 1000 }), 0)
		for generation := range uint64(2 * mostWaiting) {
			r.Accept(deploy(3+generation, later), 0)
		}
		if len(r.Waiting) != mostWaiting || r.Waiting[0].Generation != 1 || r.Waiting[1].Generation != 2 {
			t.Errorf("behind a pile that is %s, %d wait, from generations %d and %d", name, len(r.Waiting), r.Waiting[0].Generation, r.Waiting[1].Generation)
		}
	}
}

func TestAllThatAreStagedForEverLaterTimesWait(t *testing.T) {
	r := &Record{App: "web"}
	for generation := range uint64(2 * mostWaiting) {
		r.Accept(deploy(1+generation, func(i *message.Intent) { i.NotBefore = 1000 + int64(generation) }), 0)
	}
	if len(r.Waiting) != 2*mostWaiting {
		t.Errorf("%d wait", len(r.Waiting))
	}
}
