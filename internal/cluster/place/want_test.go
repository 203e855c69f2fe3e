package place

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// rig is a view whose agents obey at once, and whose instances prove themselves only when told to.
type rig struct {
	View
	// names has the letter of each version.
	names map[digest.Short]string
}

// newRig has a machine for each word: "-" for an empty one, or the letter of its version.
// That is proven, unless "?" says unhealthy or "." says stopped.
func newRig(machines string, phase app.Phase, good, next *order.Version, others ...*order.Version) *rig {
	a := &App{Name: "web", Record: &app.Record{App: "web", Generation: 9, Phase: phase, Good: good, Version: next}}
	r := &rig{View{App: a, Clock: &Clock{Now: time.Hour, Speed: 1}, Site: Site{Apps: map[string]*App{"web": a}}}, map[digest.Short]string{}}
	r.Controls.Duties = map[int]known.Duty{}
	versions := map[string]*order.Version{}
	for _, v := range append(others, good, next) {
		if v != nil {
			versions[v.Spec.Command[0]], r.names[v.ID] = v, v.Spec.Command[0]
		}
	}
	for _, v := range others {
		a.Record.Left = append(a.Record.Left, known.Lineage(v))
	}
	for machine, word := range strings.Fields(machines) {
		s := &Slot{Slot: order.Slot{App: "web", Generation: 9}, Machine: machine}
		if v := versions[word[:1]]; v != nil {
			s.Version, s.Detail, s.Ran, s.DataSince = v.ID, v, true, 1
			s.Phase = map[string]order.Phase{"": order.Proven, "?": order.Unhealthy, ".": order.Idle}[word[1:]]
		}
		a.Open(s)
		labels := map[string]string{"odd": fmt.Sprint(machine%2 == 1)}
		r.Machines = append(r.Machines, Machine{Up: true, Present: true, Heard: true, Told: true, Labels: labels, Slots: []*Slot{s}})
	}
	r.Size = len(r.Machines)
	return r
}

func version(name string, replicas spec.Replicas, edits ...func(*spec.App)) *order.Version {
	s := spec.DefaultApp()
	s.Command, s.Replicas = []string{name}, replicas
	for _, edit := range edits {
		edit(&s)
	}
	return order.NewVersion(digest.Of([]byte(name)), s, 0)
}

func odd(value string) func(*spec.App) {
	return func(s *spec.App) { s.Machines = map[string]string{"odd": value} }
}

func holding(s *spec.App) { s.Rollout.OnFailure = spec.Hold }

// settle makes moves until there are none, and returns the last plan.
func (r *rig) settle(t *testing.T) Plan {
	t.Helper()
	for range 10 {
		plan := Want(r.View)
		if plan.Reached == Passed {
			r.Record.Passed = true
			continue
		}
		moves := Moves(r.Present(), plan.Places, plan.Budget)
		if len(moves) == 0 {
			return plan
		}
		for _, m := range moves {
			o, s := order.Order{Generation: 9, Run: m.Version, Stop: m.Action == Stop}, r.Slots[m.Machine]
			if m.Action == Fetch {
				o = order.Order{Fetch: &order.Fetch{Release: m.Version.Release}}
			}
			s.Amend(o, r.Now)
			if s.Fetched = s.Fetch != 0; o.Run != nil && !s.Ran {
				s.Phase, s.Ran, s.DataSince = order.Unhealthy, true, 1
			}
		}
	}
	t.Fatalf("the moves do not end, at %v", r)
	return Plan{}
}

func (r *rig) String() string {
	var words []string
	for _, s := range r.inOrder {
		word := "-"
		if s.occupied() {
			word = r.names[s.Version] + map[order.Phase]string{order.Idle: ".", order.Unhealthy: "?"}[s.Phase]
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

func TestWhatRunsWhereBeforeAnyFurtherProof(t *testing.T) {
	a, b, c := version("a", 2), version("b", 2), version("c", 2)
	nowhere := version("b", 2, odd("none"))
	hold := func(r *rig) { r.Controls.Holds = map[string]string{"web": "docking"} }
	drain := func(r *rig) { r.Controls.Duties[0] = known.Duty{Action: message.Drain} }
	left := func(ago time.Duration) func(*rig) {
		return func(r *rig) { r.Machines[0].Up, r.Machines[0].Present, r.Machines[0].Since = false, false, r.Now-ago }
	}
	back := func(r *rig) { r.Machines[0].Rejoined = r.Now }
	for name, test := range map[string]struct {
		rig  *rig
		with func(*rig)
		want string
	}{
		"a first install starts all replicas":   {newRig("- - -", app.Rolling, nil, b), nil, "b? b? -"},
		"an upgrade tries one":                  {newRig("a a -", app.Rolling, a, b), nil, "b? a -"},
		"and goes on once that is proven":       {newRig("b a -", app.Rolling, a, b), nil, "b b? -"},
		"what is down is replaced first":        {newRig("a a. -", app.Rolling, a, b), nil, "a b? -"},
		"then what a displaced rollout left":    {newRig("a c -", app.Rolling, a, b, c), nil, "a b? -"},
		"a loss during a trial is healed":       {newRig("b? - -", app.Rolling, a, b), nil, "b? a? -"},
		"but not under onFailure: hold":         {newRig("b? - -", app.Rolling, a, version("b", 2, holding)), nil, "b? - -"},
		"a move keeps the old until it is done": {newRig("a b a -", app.Rolling, a, version("b", 2, odd("true"))), nil, "a b a b?"},
		"a hold starts nothing new":             {newRig("b a -", app.Rolling, a, b), hold, "b a -"},
		"and heals with the last good version":  {newRig("b - -", app.Rolling, a, b), hold, "b a? -"},
		"a stuck upgrade mends what is broken":  {newRig("c? c? -", app.Rolling, a, nowhere, c), nil, "a? a? -"},
		"and leaves what serves":                {newRig("c a -", app.Rolling, a, nowhere, c), nil, "c a -"},
		"a revert keeps to maxUnavailable":      {newRig("b b -", app.Reverting, a, b), nil, "a? b -"},
		"a drain starts before it stops":        {newRig("a a -", app.Running, a, a), drain, "a a a?"},
		"and then stops":                        {newRig("a a a", app.Running, a, a), drain, "- a a"},
		"a reboot is waited out":                {newRig("a a -", app.Running, a, a), left(time.Minute), "a a -"},
		"a longer absence is not":               {newRig("a a -", app.Running, a, a), left(3 * time.Minute), "a a a?"},
		"a held failure stays as it is":         {newRig("b? - -", app.Held, a, version("b", 2, holding)), drain, "b? - -"},
		"but for a replica that was replaced":   {newRig("a. b? a", app.Held, a, version("b", 2, holding)), back, "- b? a"},
		"a removal stops everything":            {newRig("a a? -", app.Removing, nil, nil, a), nil, "- - -"},
	} {
		t.Run(name, func(t *testing.T) {
			if test.with != nil {
				test.with(test.rig)
			}
			if test.rig.settle(t); test.rig.String() != test.want {
				t.Errorf("got %q, want %q", test.rig, test.want)
			}
		})
	}
}

func TestAPlanSaysWhyItIsStuckAndWhenItWillHeal(t *testing.T) {
	r := newRig("- -", app.Rolling, version("a", 1), version("b", 1, odd("none")))
	r.Progressed = r.Now
	plan := r.settle(t)
	if !plan.Reason.Stuck || !strings.Contains(plan.Reason.Text, "no machine") || r.String() != "- -" || r.NextChange != 0 {
		t.Fatalf("it has %q, by %+v", r, plan)
	}
	r.Now = plan.WakeAt
	if r.settle(t); r.String() != "a? -" {
		t.Errorf("at its WakeAt it has %q", r)
	}
}

// From any mix of instances, the moves end, keep to maxUnavailable, and reach the target if that is sound.
func TestDrawnStatesConvergeWithinTheirBudget(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(name string) *order.Version {
			edit := []func(*spec.App){odd("true"), odd("false"), holding, func(*spec.App) {}}[random.IntN(4)]
			return version(name, spec.Replicas(1+random.IntN(3)), edit)
		}
		a, b, c := draw("a"), draw("b"), draw("c")
		var machines string
		for range 6 {
			machines += strings.Fields("- - - a a a. a? b b? c c? c.")[random.IntN(12)] + " "
		}
		r := newRig(machines, []app.Phase{app.Hooking, app.Rolling, app.Reverting}[random.IntN(3)], a, b, c)
		target := r.Record.Target()
		least := min(count(r.inOrder, (*Slot).proven), int(min(a.Spec.Replicas, target.Spec.Replicas))-1)
		for round := 0; r.settle(t).Reached != Done; round++ {
			if count(r.inOrder, (*Slot).proven) < least || round > 6 {
				t.Fatalf("seed %d went from %q to %q in %d rounds", seed, machines, r, round)
			}
			if r.Record.Phase == app.Hooking {
				r.Record.Phase = app.Rolling
			}
			for _, s := range r.inOrder {
				if s.Version == target.ID {
					s.Phase = order.Proven
				}
			}
			r.Now += time.Duration(random.IntN(200)) * time.Second
		}
		if tally := r.Tally(); tally.Healthy != tally.Replicas || tally.Old != 0 {
			t.Fatalf("seed %d went from %q to %q", seed, machines, r)
		}
	}
}

func BenchmarkOneStepOfARolloutOnAThousandMachines(b *testing.B) {
	r := newRig("b? "+strings.Repeat("a ", 999), app.Rolling, version("a", 1000), version("b", 1000))
	for b.Loop() {
		plan := Want(r.View)
		Moves(r.Present(), plan.Places, plan.Budget)
	}
}

func BenchmarkOneStepAmongReservations(b *testing.B) {
	for _, machines := range []int{3, 1000} {
		for _, resources := range []spec.Resources{{}, {Memory: 1 << 30, CPU: 0.5, GPU: 1}} {
			old, next := version("a", spec.Replicas(machines)), version("b", spec.Replicas(machines))
			old.Spec.Resources, next.Spec.Resources = resources, resources
			r := newRig("b? "+strings.Repeat("a ", machines-1), app.Rolling, old, next)
			for i := range 10 {
				other := &App{Name: fmt.Sprint("other", i), Record: &app.Record{Phase: app.Running, Version: old}}
				r.Apps[other.Name] = other
				for index := range r.Machines {
					m := &r.Machines[index]
					m.Offer = spec.Resources{Memory: 64 << 30, CPU: 16, GPU: 16}
					m.Slots = append(m.Slots, &Slot{Slot: order.Slot{App: other.Name, Version: old.ID, Detail: old}, Machine: index})
				}
			}
			b.Run(fmt.Sprint(machines, " machines, reserving ", !resources.IsZero()), func(b *testing.B) {
				for b.Loop() {
					Want(r.View)
				}
			})
		}
	}
}
