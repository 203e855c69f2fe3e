// Package plan decides what to write to a Kubernetes cluster, so that an app becomes what is desired.
//
// Make is a pure function of what is desired and of what has been read, the app's inventory
// included. It is run at every check, and returns only the writes that are safe now. An install,
// an upgrade, a revert and a removal differ in what is desired, and no step depends on an earlier
// plan having been carried out, so a crash between any two writes costs only time.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/runtime/kube"
)

// Desired is what an app is to be: a version's objects, or nothing.
type Desired struct {
	App        string
	Generation uint64
	// Holder names the instance. It is empty for a removal, as are Version and Objects.
	Holder  string
	Version string
	Objects []kube.Object
	// Environment is the Secret with the app's variables, or nil. Each namespace with pods gets one.
	Environment kube.Object
	// Variables are those that are no secrets.
	Variables map[string]string
	// FillsEnv is set if their references are filled in.
	FillsEnv bool
	Restart  uint64

	// LastGood is set once no failure can need what earlier versions left.
	LastGood bool
	// Rollback is set if an operator asked to go back, or a removal undoes an install. Reverts is set if the generation has failed.
	Rollback, Reverts bool
	// Hotfix is set if the Objects are those of an earlier deploy, under other settings.
	Hotfix bool
	// GivesBack has a removal give back what was handed over. Unlike with Rollback, a hook that fails holds it up.
	GivesBack bool
	// Stopped is set once the instance is to end. All that it may still do is undo a late write.
	Stopped bool
	// Purge has a removal delete the data too.
	Purge bool
	// Abandon is an operator's word that no earlier generation's hook is to be waited for.
	Abandon bool
	// Yields is set for a removal that is to be called off if it is stuck, since a later generation has --abandon.
	Yields bool

	// Deadline is the rollout's, in the fleet's time, which runs Speed times as fast as the wall's.
	Deadline time.Duration
	Speed    float64
	// Namespace is for the objects that name none.
	Namespace string
	// Registry is this machine's, and Images are all that it serves, as they are named after that address.
	Registry string
	Images   map[string]bool
	Secrets  mask.Mask
}

// leastDeadline is the agent's.
const leastDeadline = 10 * time.Second

// WallDeadline is the rollout's deadline in wall time.
func (d Desired) WallDeadline() time.Duration {
	return max(time.Duration(float64(d.Deadline)/d.Speed), leastDeadline)
}

// patience bounds each wait for something that may never come, and that the rollout can do without. It leaves time for the rest.
func (d Desired) patience() time.Duration { return d.WallDeadline() / 3 }

// grace is how long a controller, or a pod, has to act by itself.
func (d Desired) grace() time.Duration { return min(30*time.Second, d.patience()/2) }

func (d Desired) isRemoval() bool { return d.Holder == "" }

// Memory is what an instance keeps between plans. The next instance starts without it.
type Memory struct {
	// Begun is set once the inventory has named the instance.
	Begun bool
	// JustReady is set by the plan that first finds the version ready. It may have read an object before a Job wrote there, so another follows at once.
	JustReady bool
	// Settled are the objects that it has applied, or found as desired. Made are those that it created.
	Settled, Made map[kube.Ref]bool
	// Unfenced is what its last write created, until it is known to have held the app at that time.
	Unfenced kube.Object
	// Waits has when each wait began. One that a plan does not mention is over.
	Waits map[string]time.Time
}

// Action is one write. After one fails, the plan's later ones for the same object are left out.
type Action struct {
	kube.Write
	// Says is for the log, once it has worked.
	Says string
	// Aside marks pruning and tidying, whose failure is no fault of the version.
	Aside bool
	// Settles marks the write that makes an object as desired.
	Settles bool
	// Over is the uid of the object that an apply expects. If it leaves another, it has created that.
	Over string
}

// noVersion is one that no object has. An apply that names it creates an object that is absent, and fails on any other.
const noVersion = "1"

// At makes an apply conditional on its object's resourceVersion, which is empty if that is absent.
// Only a built-in kind is known to take noVersion: a custom one may have a server of its own.
func (a Action) At(version string) Action {
	if version == "" && !isCustom(a.Ref) {
		version = noVersion
	}
	a.Body = a.Body.Clone()
	if version != "" {
		a.Body.Set(version, "metadata", "resourceVersion")
	}
	if a.Over != "" { // or it would make again what has been deleted meanwhile
		a.Body.Set(a.Over, "metadata", "uid")
	}
	return a
}

// Plan is what to do next.
type Plan struct {
	// Reads are what the snapshot lacks. If there are any, the rest of the plan is empty.
	Reads []Read
	// Basis is the resourceVersion of the inventory that the plan rests on. No action may follow a change to that.
	Basis string
	// Inventory, if it has changed, is saved before any action. It never assumes that one has worked.
	Inventory *kube.Write
	Actions   []Action
	Memory    Memory
	// Verdict holds unless a write has worked since. It is nil if the app is ready, or removed;
	// kube.ErrNotYet while that may come; and otherwise why it cannot.
	Verdict error
	// Untidy says what has yet to be pruned, which has no bearing on health.
	Untidy error
	// Persists is set in a return to a good version, which a write that is refused must not end.
	Persists bool
	// Troubles are what ails the pods of the first unready object. Notes are for the log, each once.
	Troubles, Notes []string
	// Left names what a ready version could not prune, or what has outlived a removal that is over.
	Left string
	// Overwritten names the fields that others had set, and that a ready version could not leave them.
	Overwritten string
	// Unrestarted names the workloads whose strategy keeps some pods from a restart.
	Unrestarted string
	// OlderImages are those that a ready version's pods may come back with, though its manifests need not name them.
	// It is empty once the app is gone, and nil if the plan cannot tell.
	OlderImages []string
	// CalledOff is set if a removal is over without having been done.
	CalledOff bool
}

// ErrOvertaken ends an instance whose app is no longer its own.
var ErrOvertaken = errors.New("another machine has taken the app over")

// planner is one call of Make. It edits its own copies of the inventory and the memory.
type planner struct {
	Desired
	*reader
	out  Plan
	now  time.Time
	was  Memory
	inv  *inventory
	want release
	// lingering are the custom objects and running hooks that pruning does not wait for.
	lingering []kube.Ref
	// inUse says which objects pruning leaves to their users.
	inUse []string
}

// Make plans the next writes.
func Make(desired Desired, memory Memory, live Snapshot, now time.Time) Plan {
	p := &planner{Desired: desired, reader: &reader{snapshot: live}, now: now, was: memory}
	p.out.Memory = Memory{Begun: memory.Begun, Settled: copySet(memory.Settled), Made: copySet(memory.Made), Waits: map[string]time.Time{}}
	p.inv, p.out.Verdict = p.loadInventory()
	if p.out.Verdict == nil {
		if p.isRemoval() {
			p.out.Verdict = p.remove()
		} else {
			p.out.Verdict = p.rollOut()
		}
	}
	if len(p.missing) > 0 {
		return Plan{Reads: p.missing}
	}
	return p.out
}

func copySet(set map[kube.Ref]bool) map[kube.Ref]bool { return maps.Collect(maps.All(set)) }

// do plans writes that the version needs, and tidy one that it does not.
func (p *planner) do(says string, writes ...kube.Write) {
	for _, write := range writes {
		p.out.Actions = append(p.out.Actions, Action{Write: write, Says: says})
	}
}

func (p *planner) tidy(says string, write kube.Write) {
	p.out.Actions = append(p.out.Actions, Action{Write: write, Says: says, Aside: true})
}

// aside runs a part of the plan that the version does not need.
func (p *planner) aside(part func() error) {
	actions, _ := p.apart(part) // the next plan tries again
	for _, action := range actions {
		action.Aside = true
		p.out.Actions = append(p.out.Actions, action)
	}
}

// apart runs a part of the plan, and returns its actions in place of adding them.
func (p *planner) apart(part func() error) ([]Action, error) {
	before := p.out.Actions
	p.out.Actions = nil
	err := part()
	own := p.out.Actions
	p.out.Actions = before
	return own, err
}

func (p *planner) note(format string, args ...any) {
	p.out.Notes = append(p.out.Notes, fmt.Sprintf(format, args...))
}

// waited is how long every plan has asked about something.
func (p *planner) waited(what ...any) time.Duration {
	key := fmt.Sprintln(what...)
	p.out.Memory.Waits[key] = cmp.Or(p.was.Waits[key], p.now)
	return p.now.Sub(p.out.Memory.Waits[key])
}

// optional plans a write that the app can do without, such as one that the account may have no right to.
// It is kube.ErrNotYet while the write is to come, and nil, with a note, if the server refuses it for good.
func (p *planner) optional(write kube.Write, says, otherwise string) error {
	_, err := p.try(write, otherwise)
	if err == nil {
		p.do(says, write)
		return notYet("%v is being written", write.Ref)
	}
	return p.unlessLasting(err, otherwise)
}

// unlessLasting passes on an error that may end, and notes any other, which must not hold the app up for good.
func (p *planner) unlessLasting(err error, consequence string) error {
	if !isLasting(err) {
		return err
	}
	p.note("%s: %v", consequence, err)
	return nil
}

func notYet(format string, args ...any) error { return kube.NotYet(fmt.Errorf(format, args...)) }

func isLasting(err error) bool { return err != nil && !errors.Is(err, kube.ErrNotYet) }

// sum is the verdict on several parts. It gives the first refusal, or else the first wait. While
// any part waits, the whole does: what that part brings may be what the refused one lacks.
func sum(errs ...error) error {
	at := slices.IndexFunc(errs, isLasting)
	switch {
	case at < 0:
		return cmp.Or(errs...)
	case errors.Is(errors.Join(errs...), kube.ErrNotYet):
		return kube.NotYet(errs[at])
	}
	return errs[at]
}

// each sums up a step for several objects.
func each(objects []kube.Object, step func(kube.Object) error) error {
	var errs []error
	for _, object := range objects {
		errs = append(errs, about(object.Ref(), step(object)))
	}
	return sum(errs...)
}

// about puts an object's name before an error, or returns nil.
func about(ref kube.Ref, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%v: %w", ref, err)
}

func split(objects []kube.Object, test func(kube.Object) bool) (yes, no []kube.Object) {
	for _, object := range objects {
		if test(object) {
			yes = append(yes, object)
		} else {
			no = append(no, object)
		}
	}
	return yes, no
}

func those(objects []kube.Object, test func(kube.Object) bool) []kube.Object {
	yes, _ := split(objects, test)
	return yes
}
