package planner

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const mb = 1_000_000

var epoch = world.Epoch

func allSent(_ contact.Node, patch message.Patch) custody.Progress {
	return custody.Progress{Lacking: patch.Size}
}

// rig is one planner with no contacts. It stands in for the group and the
// depot, in which releases are letters and a patch's size comes from a table.
type rig struct {
	depot.Ground
	*world.World
	process *world.Process
	planner *Planner
	machine replica.Machine
	// sizes is keyed like "a>b", with ">b" for a first install.
	sizes map[string]int64
	names map[digest.Short]string
	built []string
	// work is what the last estimate for each release was of.
	work   map[digest.Sum]depot.Work
	failOn string
	stuck  bool
	// allEncrypted leaves the encryption out of patches' names.
	allEncrypted bool
	// Compare takes comparing, finds at least leastChanged, and counts its bases in compared.
	comparing    time.Duration
	leastChanged int64
	compared     int
	// history has the releases that each cluster's demands have named, as the ledger would.
	history map[contact.Node][]digest.Sum
}

func newRig(t *testing.T, sizes map[string]int64, windows ...contact.Contact) *rig {
	r := &rig{World: world.New(1), sizes: sizes, names: map[digest.Short]string{}, work: map[digest.Sum]depot.Work{}, history: map[contact.Node][]digest.Sum{}}
	plan, err := contact.NewPlan(contact.Schedule{Contacts: windows})
	if err != nil {
		t.Fatal(err)
	}
	fleet := spec.Fleet{Ground: spec.Site{Name: "ground", Node: 1}, Clusters: []spec.Cluster{{Site: spec.Site{Name: "x", Node: 10}}, {Site: spec.Site{Name: "y", Node: 11}}}}
	authority := keys.SeededAuthority(1)
	charter := authority.Charter(fleet, plan.Encode())
	r.NewHost("ground", func(p *world.Process) {
		r.process = p
		links := emulator.NewRadio(r.World, plan, emulator.Weather{}).Attach(p, link.Config{Self: 1, Ground: 1, Plan: plan})
		node := custody.New(custody.Config{Self: 1, Charter: charter, Trust: keys.NewRing(authority.Private(fleet.Ground), charter), Loop: p, KV: p.KV(), Links: links})
		r.planner = New(Config{Loop: p, Group: r, Depot: r, Node: node, Deployed: r.deployed, KeyFor: func(digest.Sum) message.PatchKey { return message.PatchKey{1} }})
		r.machine.Load(p.KV())
		r.planner.Lead(true)
	}).Start()
	return r
}

func (r *rig) Register(_ replica.Tag, machine replica.Machine) disk.Reader {
	r.machine = machine
	return nil
}

type discard struct{ disk.Reader }

func (discard) Set(string, []byte) {}
func (discard) Delete(string)      {}

func (r *rig) Propose(_ replica.Tag, command []byte, done func(any, error)) {
	r.process.Post(func() { done(r.machine.Apply(discard{}, 0, command), nil) })
}

func (r *rig) Has(digest.Sum) bool      { return true }
func (r *rig) HasPatch(digest.Sum) bool { return true }
func (r *rig) NoteStored(error)         {}

func (r *rig) NoteStuck(stuck bool) { r.stuck = stuck }

func (r *rig) Barrier(done func(error)) { done(nil) }

func (r *rig) RetainPatches([]digest.Sum) {}

// Computer has room for two routine builds.
func (r *rig) Computer() depot.Computer { return depot.Computer{Cores: 2, Memory: 1 << 30} }

func (r *rig) WatchBuilders([]string, func(string, depot.Computer)) {}

func (r *rig) Liken(_ depot.Order, done func(depot.Likeness)) {
	r.process.Post(func() { done(depot.Likeness{}) })
}

// size is that of a patch. Any that the table lacks is large.
func (r *rig) size(base, target digest.Sum) int64 {
	return cmp.Or(r.sizes[r.names[base.Short()]+">"+r.names[target.Short()]], 100*mb)
}

func (r *rig) Compare(target digest.Sum, bases []digest.Sum, done func([]int64)) {
	var added []int64
	for _, base := range bases {
		added = append(added, max(2*r.size(base, target), r.leastChanged))
	}
	r.compared += len(bases)
	r.process.After(r.comparing, func() { done(added) })
}

func (r *rig) Measure(target digest.Sum, bases []digest.Sum, done func(depot.Measured, error)) {
	r.process.Post(func() { done(depot.Measured{Guesses: []int64{r.size(bases[0], target)}}, nil) })
}

func (r *rig) Hurry()  {}
func (r *rig) Cancel() {}

// Estimate has the best effort take a second for each megabyte, and the others a tenth of that for twice the bytes.
func (r *rig) Estimate(order depot.Order, work depot.Work) depot.Estimate {
	r.work[order.Target] = work
	estimate := depot.Estimate{Bytes: work.Guess, Make: time.Duration(max(work.Changed/mb, 1)) * time.Second}
	if order.Effort != depot.Best {
		estimate.Bytes, estimate.Make = 2*estimate.Bytes, estimate.Make/10
	}
	estimate.Processor = estimate.Make
	return estimate
}

func (r *rig) Build(order depot.Order, done func(depot.Built, error)) depot.Job {
	name := r.names[order.Base.Short()] + ">" + r.names[order.Target.Short()]
	patch := message.Patch{Size: r.size(order.Base, order.Target), Target: order.Target.Short()}
	if !order.Base.IsZero() {
		patch.Bases = []digest.Short{order.Base.Short()}
	}
	if len(order.Repair) > 0 {
		name, patch.Size = "mend"+name, 1000
	}
	if order.Plain {
		name = "plain:" + name
	} else if order.Format == version.First {
		name = "first:" + name
	}
	if order.KeyFor != nil {
		patch.Key = order.KeyFor(digest.Sum{})
	}
	if order.KeyFor != nil && !r.allEncrypted {
		name = "encrypted:" + name
	}
	work := r.work[order.Target]
	if order.Effort != depot.Best {
		name, patch.Size = "hurried:"+name, 2*patch.Size
	}
	patch.ID = r.release(name)
	r.process.After(r.Estimate(order, work).Make, func() {
		if name == r.failOn {
			done(depot.Built{}, errors.New("the base is gone"))
			return
		}
		r.built = append(r.built, name)
		done(depot.Built{Patch: patch, Hurried: order.Effort != depot.Best}, nil)
	})
	return r
}

func (r *rig) release(name string) digest.Sum {
	id := digest.Of([]byte(name))
	r.names[id.Short()] = name
	return id
}

// demand reads intents such as "b:bulk c:urgent!", in which ! is required. The
// cluster runs the last of the held releases.
func (r *rig) demand(cluster contact.Node, held, intents string) Demand {
	d := Demand{Cluster: cluster, App: "app"}
	for _, name := range strings.Fields(held) {
		d.Held, d.Keep = append(d.Held, r.release(name)), append(d.Keep, r.release(name).Short())
		d.Intents = []Intent{{Release: r.release(name)}}
	}
	words := strings.Fields(intents)
	for k, word := range words {
		name, rest, _ := strings.Cut(word, ":")
		rest, required := strings.CutSuffix(rest, "!")
		intent := Intent{Release: r.release(name), Saved: world.Epoch.Add(time.Duration(name[0]) * time.Second), Open: true, Needed: required || k == len(words)-1}
		if err := intent.Priority.UnmarshalText([]byte(rest)); err != nil {
			panic(err)
		}
		d.Intents = append(d.Intents, intent)
		r.deploy(cluster, intent.Release)
	}
	return d
}

func (r *rig) deploy(cluster contact.Node, release digest.Sum) {
	if !slices.Contains(r.history[cluster], release) {
		r.history[cluster] = append(r.history[cluster], release)
	}
}

func (r *rig) deployed(cluster contact.Node, _ string, above uint64) iter.Seq2[uint64, digest.Sum] {
	return func(yield func(uint64, digest.Sum) bool) {
		for at, release := range r.history[cluster][above:] {
			if !yield(above+uint64(at)+1, release) {
				return
			}
		}
	}
}

// ship returns the jobs that a demand leads to, such as "routine[a>b]".
func (r *rig) ship(d Demand) string {
	r.planner.Set(d)
	r.planner.replan(func(*pair) bool { return true }) // lookUp may have changed
	r.Run(time.Hour)
	return r.shipped(d.Cluster)
}

func (r *rig) shipped(cluster contact.Node) string {
	var jobs []string
	for _, job := range r.planner.cluster(cluster).pairs["app"].jobs {
		var patches []string
		for _, patch := range job.Patches {
			patches = append(patches, r.names[patch.ID.Short()])
		}
		jobs = append(jobs, fmt.Sprint(job.Priority, patches))
	}
	return strings.Join(jobs, " ")
}

func TestWhatIsShipped(t *testing.T) {
	apart := map[string]int64{"a>b": 2 * mb, "b>c": 3 * mb, "a>c": 5 * mb}
	rewrite := map[string]int64{"a>b": 20 * mb, "b>c": 50 * mb, "a>c": 50 * mb}
	for _, c := range []struct {
		name, held, intents, want string
		sizes                     map[string]int64
	}{
		{"a first install", "", "a:routine", "routine [>a]", nil},
		{"an upgrade", "a", "b:routine", "routine [a>b]", apart},
		{"a new configuration", "a", "a:urgent", "", apart},
		{"a rollback recalls what it undoes", "a", "b:routine a:urgent", "", apart},
		{"a run that merging would not shorten", "a", "b:routine c:routine", "routine [a>b] routine [b>c]", apart},
		{"a step inherits what waits behind it", "a", "b:bulk c:urgent", "urgent [a>b] urgent [b>c]", apart},
		{"a rewrite skips what it supersedes", "a", "b:routine c:routine", "routine [a>c]", rewrite},
		{"a required release is never skipped", "a", "b:bulk! c:routine", "routine [a>b] routine [b>c]", rewrite},
		{"a rollback waits for a required release", "a", "b:bulk! a:urgent", "urgent [a>b]", apart},
		{"an urgent fix does not wait for a bulk rewrite", "a", "b:urgent c:bulk", "urgent [a>b] bulk [b>c]", rewrite},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, c.sizes)
			if got := r.ship(r.demand(10, c.held, c.intents)); got != c.want {
				t.Fatalf("shipped %q, not %q", got, c.want)
			}
		})
	}
}

// The cluster may have built and deleted b, which it builds again only for a goal.
func TestAReleaseFromBeforeARequiredOneIsAGoalAgain(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 2 * mb, "b>c": 3 * mb, "c>d": 3 * mb, "a>c": 5 * mb, "a>d": 8 * mb, "b>d": 6 * mb})
	r.ship(r.demand(10, "a", "b:routine c:routine d:routine! b:urgent"))
	var goals []string
	for _, job := range r.planner.cluster(10).pairs["app"].jobs {
		if job.Goal {
			goals = append(goals, r.names[job.Patches[len(job.Patches)-1].Target])
		}
	}
	if got := strings.Join(goals, " "); got != "b d" {
		t.Fatalf("the goals are %q, in %s", got, r.shipped(10))
	}
}

func TestARecalledReleaseIsHeldOnlyIfThePatchesKeptStartingFromIt(t *testing.T) {
	for held, sent := range map[string]bool{"a": false, "a b": true} {
		r := newRig(t, map[string]int64{"a>b": mb, "b>c": mb, "c>d": mb, "d>a": mb})
		demand := func(intents, keep string) Demand {
			d := r.demand(10, held, intents)
			d.Intents[0].Release, d.Keep = r.release("a"), []digest.Short{r.release(keep).Short()}
			return d
		}
		r.ship(demand("b:routine c:routine d:routine", "c"))
		back := demand("b:routine c:routine d:routine a:urgent", "d")
		back.Recalled = []digest.Sum{r.release("a")}
		for range 2 {
			if got := r.ship(back); strings.Contains(got, ">a") != sent {
				t.Errorf("with %s reported, it shipped %q", held, got)
			}
		}
		back.Cluster++
		if got := r.ship(back); !strings.Contains(got, ">a") {
			t.Errorf("with %s reported, a replica that has just started shipped %q", held, got)
		}
	}
}

func TestARecalledReleaseIsNotBuiltFromOneThatThePatchesHaveLeft(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": mb, "b>c": mb, "c>d": mb})
	demand := func(held, intents, keep string) Demand {
		d := r.demand(10, held, intents)
		d.Intents[0].Release, d.Keep = r.release("a"), []digest.Short{r.release(keep).Short()}
		return d
	}
	r.ship(demand("a b", "b:routine c:routine d:routine", "c"))
	back := demand("a", "b:routine c:routine d:routine b:urgent", "d")
	back.Recalled = []digest.Sum{r.release("b")}
	if got := r.ship(back); got != "urgent [>b]" {
		t.Errorf("it shipped %q", got)
	}
}

func TestAReleaseThatWasLetGoWhileNothingWasShippedIsSentAgain(t *testing.T) {
	r := newRig(t, map[string]int64{"b>a": mb})
	away := r.demand(10, "b a", "b:routine")
	away.Keep = nil
	r.ship(away)
	back := r.demand(10, "b a", "b:routine a:urgent")
	back.Recalled = []digest.Sum{r.release("a")}
	if got := r.ship(back); !strings.Contains(got, ">a") {
		t.Errorf("it shipped %q", got)
	}
}

func TestClustersSharePatchesOnlyThroughReleasesThatEachWasDeployed(t *testing.T) {
	for _, c := range []struct{ held, intents, want string }{
		{"a", "b:routine c:routine", "routine [a>b] routine [b>c]"},
		{"a", "c:routine", "routine [a>c]"},
		{"", "c:routine", "routine [>c]"},
	} {
		r := newRig(t, map[string]int64{">a": mb, "a>b": 2 * mb, "b>c": 3 * mb, "a>c": 50 * mb})
		r.ship(r.demand(10, "", "a:routine! b:routine! c:routine"))
		if got := r.ship(r.demand(11, c.held, c.intents)); got != c.want {
			t.Errorf("for %s on %q, shipped %q", c.intents, c.held, got)
		}
		if slices.Sort(r.built); len(slices.Compact(slices.Clone(r.built))) != len(r.built) {
			t.Errorf("built %v", r.built)
		}
	}
}

func TestAReleaseIsTriedAgainAfterEveryPatchToItWasRejected(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 2 * mb})
	r.planner.Set(r.demand(10, "a", "b:routine"))
	for wait := firstSecondChance; wait < 12*time.Hour; wait *= 4 {
		for _, name := range []string{"a>b", "plain:a>b", "plain:>b"} {
			if r.Run(10 * time.Second); r.shipped(10) == "" {
				t.Fatalf("in place of %s, nothing is shipped", name)
			}
			r.planner.reject(10, []digest.Short{r.release(name).Short()})
		}
		if r.Run(wait - time.Second); r.shipped(10) != "" {
			t.Fatalf("sooner than %v after the last was rejected, shipped %s", wait, r.shipped(10))
		}
		if r.Run(2 * time.Second); r.shipped(10) != "routine [a>b]" {
			t.Fatalf("%v after the last was rejected, shipped %q", wait, r.shipped(10))
		}
	}
}

func TestOnlyTheDamageOfABaseIsSentAgain(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 2 * mb})
	d := r.demand(10, "a", "b:routine")
	d.Held, d.Damaged = nil, []message.Damage{{Release: r.release("a"), Chunks: []uint32{3}}}
	if got := r.ship(d); got != "routine [mend>a a>b]" {
		t.Fatalf("shipped %q", got)
	}
}

func TestARejectedPatchIsReplacedByPlainChunks(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 2 * mb})
	d := r.demand(10, "a", "b:routine")
	r.ship(d)
	r.planner.reject(10, []digest.Short{r.release("a>b").Short()})
	if got := r.ship(d); got != "routine [plain:a>b]" {
		t.Fatalf("shipped %q", got)
	}
}

func TestABaseThatTheGroundLacksIsDoneWithout(t *testing.T) {
	r := newRig(t, nil)
	r.failOn = "a>b"
	if got := r.ship(r.demand(10, "a", "b:routine")); got != "routine [>b]" {
		t.Fatalf("shipped %q", got)
	}
}

func TestPatchesAreForgottenOnlyWhenLongUnused(t *testing.T) {
	r := newRig(t, nil)
	r.ship(r.demand(10, "a", "b:routine"))
	r.Run(2 * patchLife)
	waiting := len(r.planner.byKey)
	r.ship(r.demand(10, "b", "b:routine"))
	r.Run(2 * patchLife)
	if waiting != 1 || len(r.planner.byKey) != 0 {
		t.Fatalf("%d patches were kept while waiting, and %d after", waiting, len(r.planner.byKey))
	}
}

func TestAWaitingInstallIsNotBuiltAgainForEveryVersion(t *testing.T) {
	sizes, intents := map[string]int64{}, "a:routine"
	r := newRig(t, sizes)
	for name := 'b'; name <= 'u'; name++ {
		sizes[fmt.Sprintf("%c>%c", name-1, name)] = mb
		intents += fmt.Sprintf(" %c:routine", name)
		r.ship(r.demand(10, "", intents))
	}
	var kept int64
	for _, e := range r.planner.byKey {
		kept += e.Patch.Size
	}
	if kept > 330*mb || len(r.built) > 26 {
		t.Fatalf("an install of 100 MB and 20 changes of 1 MB keep %d MB, after building %v", kept/mb, r.built)
	}
}

func TestNoPatchStartsFromAStepThatTheClusterMayHaveLeft(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 2 * mb, "b>c": 2 * mb, "a>c": 4 * mb, "c>d": 20 * mb, "b>d": 15 * mb, "a>d": 24 * mb})
	r.ship(r.demand(11, "b", "d:routine"))
	r.ship(r.demand(10, "a", "b:routine c:routine"))
	r.planner.lookUp = func(_ contact.Node, patch message.Patch) custody.Progress {
		if name := r.names[patch.ID.Short()]; name == "a>b" || name == "b>c" {
			return custody.Progress{Lacking: patch.Size}
		}
		return custody.Progress{Lacking: patch.Size, Unsent: patch.Size}
	}
	// The report was made between building b and building c.
	d := r.demand(10, "a", "b:routine c:routine d:routine")
	d.Held = append(d.Held, r.release("b"))
	if got := r.ship(d); got != "routine [b>c] routine [c>d]" {
		t.Fatalf("shipped %q", got)
	}
}

func TestPatchesThatWaitAtARelayAreMergedOnlyIfReplaceable(t *testing.T) {
	for replaceable, want := range map[bool]string{false: "routine [a>b] routine [b>c] routine [c>d]", true: "routine [a>d]"} {
		r := newRig(t, map[string]int64{"a>b": 10 * mb, "b>c": 10 * mb, "a>c": 20 * mb, "c>d": 10 * mb, "a>d": 15 * mb})
		r.ship(r.demand(10, "a", "b:routine c:routine"))
		r.planner.lookUp = func(_ contact.Node, patch message.Patch) custody.Progress {
			switch name := r.names[patch.ID.Short()]; {
			case name != "a>b" && name != "b>c":
				return custody.Progress{Lacking: patch.Size, Unsent: patch.Size}
			case replaceable:
				return custody.Progress{Lacking: patch.Size, Replaceable: patch.Size}
			}
			return custody.Progress{Lacking: patch.Size}
		}
		if got := r.ship(r.demand(10, "a", "b:routine c:routine d:routine")); got != want {
			t.Errorf("replaceable %v: shipped %q", replaceable, got)
		}
	}
}

func TestEachClusterGetsItsPatchesAsItsLevelWants(t *testing.T) {
	r := newRig(t, nil)
	for _, step := range []struct {
		cluster         contact.Node
		encrypted, left bool
		want            string
	}{
		{10, false, false, "routine [a>b]"},
		{11, true, false, "routine [encrypted:a>b]"},
		{10, true, true, "routine [a>b]"}, // raised while the clear one is on its way
		{10, true, false, "routine [encrypted:a>b]"},
		{11, false, false, "routine [a>b]"},
	} {
		r.planner.lookUp = func(_ contact.Node, patch message.Patch) custody.Progress {
			if step.left && patch.Key.IsZero() {
				return custody.Progress{Lacking: patch.Size}
			}
			return custody.Progress{Lacking: patch.Size, Unsent: patch.Size}
		}
		demand := r.demand(step.cluster, "a", "b:routine")
		demand.Encrypted = step.encrypted
		got := r.ship(demand)
		if key := r.planner.cluster(step.cluster).pairs["app"].jobs[0].Patches[0].Key; got != step.want || key.IsZero() == strings.Contains(got, "encrypted") {
			t.Fatalf("%+v: got %s with the key %x", step, got, key)
		}
	}
}

func TestAClusterGetsOnlyPatchesThatItReads(t *testing.T) {
	r := newRig(t, nil)
	for _, step := range []struct {
		cluster contact.Node
		format  version.Number
		want    string
	}{
		{10, version.Second, "routine [a>b]"},
		{11, version.First, "routine [first:a>b]"},
		{10, version.First, "routine [first:a>b]"},
	} {
		demand := r.demand(step.cluster, "a", "b:routine")
		demand.Format = step.format
		if got := r.ship(demand); got != step.want {
			t.Fatalf("%+v: got %s", step, got)
		}
	}
}

func TestRaisingALevelBuildsNothingAgain(t *testing.T) {
	r := newRig(t, nil)
	d := r.demand(10, "a", "b:routine")
	d.Format = version.Second
	r.ship(d)
	if d.Format = version.Third; r.ship(d) != "routine [a>b]" || len(r.built) != 1 {
		t.Fatalf("shipped %s, after building %v", r.shipped(10), r.built)
	}
}

func TestNoClusterIsSentAnothersSwiftPatchInPlaceOfItsOwn(t *testing.T) {
	r := newRig(t, map[string]int64{"a>c": 5 * mb})
	a, c := r.release("a"), r.release("c")
	patch := message.Patch{ID: r.release("swift"), Size: 15 * mb, Target: c.Short(), Bases: []digest.Short{a.Short()}}
	r.planner.propose(command{Add: &edge{Key: "another's" + swiftSuffix, Patch: patch, From: a.Short(), Merged: true, Hurried: true}}, nil)
	r.Run(time.Second)
	if got := r.ship(r.demand(10, "a", "c:routine")); got != "routine [a>c]" {
		t.Errorf("shipped %q", got)
	}
}
