package plan

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

const (
	// OwnerLabel is on all that an app owns. Without it, nothing is changed or deleted.
	OwnerLabel      = "lodestar/app"
	inventoryKey    = "inventory"
	inventoryFormat = 1
	mostGood        = 32
)

// inventory lists what an app may have made. An object enters it before it is
// applied and leaves once it is seen to be deleted, so no crash can orphan one.
type inventory struct {
	Format int `json:"format"`
	// Generation and Holder are those of the last instance to apply anything.
	// They keep a machine that was cut off from undoing newer work.
	Generation uint64     `json:"generation"`
	Holder     string     `json:"holder"`
	Objects    []kube.Ref `json:"objects"`
	// Reverted is the last generation that has ended with a revert to these objects. The
	// removal by one that had taken the app to another runtime may still be under way.
	Reverted uint64 `json:"reverted,omitempty"`
	// CalledOff is a removal that was stuck, and gave way. It stays until the app has a last good version again, or is removed.
	CalledOff uint64 `json:"calledOff,omitempty"`
	// HandedOver are the objects that the app did not make. A rollback gives them back,
	// where it would prune others. Adopted are those that nothing may delete yet, since
	// the version that they were handed to may still fail.
	HandedOver []kube.Ref `json:"handedOver,omitempty"`
	Adopted    []kube.Ref `json:"adopted,omitempty"`
	// Cleared are the custom hooks that the app may need, and that were deleted for a successor which has yet to be made.
	Cleared []kube.Ref `json:"cleared,omitempty"`
	// Good are the latest versions that have been ready, the newest last.
	Good []string `json:"good,omitempty"`
	// Scales has the replicas of the workloads that were deleted, and may be made again.
	Scales map[string]int64 `json:"scales,omitempty"`
	// Taken has the replicas that workloads had before a manifest named theirs.
	Taken map[string]int64 `json:"taken,omitempty"`
	// Before has the replicas that others had given workloads when an upgrade with Jobs began, until a version is ready.
	Before map[string]int64 `json:"before,omitempty"`
	// Ran has the last work of each Job that may be gone once it is done, so that a return to its version does not repeat it.
	Ran map[string]jobRun `json:"ran,omitempty"`
	// Filled has, for each object, the filledHash of each value that the app's own Jobs may have written.
	Filled map[string][]string `json:"filled,omitempty"`
	// UnnotedUntil is the server's time of the last write of this inventory by a release up to 3.0, or is empty.
	// Those drop this and Filled. Their last write came no earlier than the end of their last rollout.
	UnnotedUntil string `json:"unnotedUntil"`
	// Served is set once a version that had been ready is removed. The data that stays was made by its install.
	Served bool `json:"served,omitempty"`
	// LostWork is set once a removal has deleted values that a Job may have written, until a version is ready.
	LostWork bool `json:"lostWork,omitempty"`
	// Unused are the claims that an unfinished install has made, and that no version has given to a pod.
	Unused []kube.Ref `json:"unused,omitempty"`
	// FirstRestart is the restart at which workloads that are hooks began to follow restarts. Release 3.0 left them out.
	FirstRestart *uint64 `json:"firstRestart,omitempty"`
	// Marks has what versions have changed on Namespaces.
	Marks marks `json:"marks,omitempty"`
	// Change is how the version that was applied last came to be.
	Change change `json:"change,omitzero"`

	stored kube.Object
}

// change outlives the agent, so that a restart or a move repeats no hook or Job.
type change struct {
	Version string `json:"version"`
	// Event is Helm's word for it. It is empty if the version was there already.
	Event string `json:"event,omitempty"`
	// Back is Desired.Rollback, for a later instance or another machine, which may not be told.
	// To the hooks that may be an upgrade, since the version need never have run here.
	Back bool `json:"back,omitempty"`
	// Again is set in a revert, and once a later generation has asked for the same version.
	Again bool `json:"again,omitempty"`
	// Run is different for each change, and marks the hooks that were made for it.
	Run string `json:"run"`
	// Done names the events, hooks and Jobs that have completed.
	Done []string `json:"done,omitempty"`
	// Failure is a hook's, which stands for the rest of the generation.
	Failure string `json:"failure,omitempty"`
	// Ready is set once the version has been.
	Ready bool `json:"ready,omitempty"`
	// FindsData is set for an install, if an earlier one may have left data.
	FindsData bool `json:"findsData,omitempty"`
	// Lost names a few fields that others had set, and that it has overwritten.
	Lost []string `json:"lost,omitempty"`
}

type jobRun struct {
	Version string `json:"version"`
	Work    string `json:"work"`
}

const install, upgrade, rollback = "install", "upgrade", "rollback"

// goesBack reports whether objects that were handed over are given back, and not pruned.
func (c change) goesBack() bool { return c.Back || c.Event == rollback }

// isNew reports whether the version has yet to prove itself, so that refusing it leaves a better one.
func (c change) isNew() bool { return c.Event == install || c.Event == upgrade }

func (c change) isDone(name string) bool { return slices.Contains(c.Done, name) }

func (v *inventory) finish(name string) {
	if !v.Change.isDone(name) {
		v.Change.Done = append(v.Change.Done, name)
	}
}

// InventoryRef names the ConfigMap that holds the app's inventory.
func (d Desired) InventoryRef() kube.Ref {
	return kube.Ref{APIVersion: "v1", Kind: "ConfigMap", Namespace: d.Namespace, Name: "lodestar." + d.App}
}

func (p *planner) loadInventory() (*inventory, error) {
	ref := p.InventoryRef()
	v := &inventory{
		stored: ref.Object(), Scales: map[string]int64{}, Taken: map[string]int64{}, Before: map[string]int64{},
		Ran: map[string]jobRun{}, Filled: map[string][]string{},
	}
	stored, err := p.get(ref)
	p.out.Basis = stored.Text("metadata", "resourceVersion")
	if stored == nil {
		return v, err
	}
	v.UnnotedUntil = kube.LastWritten(stored, kube.Field{"f:data", "f:" + inventoryKey}) // this stands only if the key is absent
	if err := json.Unmarshal([]byte(stored.Text("data", inventoryKey)), v); err != nil {
		return nil, fmt.Errorf("%v is not an inventory: %w", ref, err)
	}
	if v.Format > inventoryFormat {
		return nil, fmt.Errorf("%v has format %d, and this version reads up to %d", ref, v.Format, inventoryFormat)
	}
	v.stored = stored
	v.migrate(p.Desired)
	return v, nil
}

// migrate gives a version to an inventory of release 1.0, which recorded none. What that had
// installed counts as good, so that what follows is an upgrade, and a return to it a rollback.
func (v *inventory) migrate(d Desired) {
	const unrecorded = "unrecorded"
	if v.Holder != "" && v.Change.Version == "" {
		// A generation that kept its instance left no trace, so the number alone does not tell.
		v.Change.Version = unrecorded
		if d.LastGood || d.Generation == v.Generation && !d.isRemoval() {
			v.Change.Version = d.Version
		}
	}
	if len(v.Good) == 0 && v.Change.Version != "" && v.Change.Event != install {
		v.Good = []string{unrecorded}
	}
	if d.LastGood && slices.Equal(v.Good, []string{unrecorded}) {
		v.Good[0] = d.Version
	}
}

func (v *inventory) exists() bool { return v.Format != 0 }

// save plans the write of the inventory, if it has changed. That fails if anyone else has written since it was read.
func (p *planner) save() {
	next := *p.inv
	next.Format = inventoryFormat
	text, _ := json.Marshal(next) // it came from JSON
	if string(text) != p.inv.stored.Text("data", inventoryKey) {
		stored := p.inv.stored.Clone()
		stored.Set(string(text), "data", inventoryKey)
		p.out.Inventory = new(kube.Save(stored))
	}
}

// begin gives the inventory to an instance.
func (v *inventory) begin(d Desired) {
	next := change{Version: d.Version, Event: upgrade, Run: d.Holder}
	switch at := slices.Index(v.Good, d.Version); {
	case v.Change.Version == d.Version:
		next = v.Change
		next.Again = next.Again || d.Generation != v.Generation
		if d.Generation != v.Generation && next.Failure != "" {
			next.Run, next.Failure = d.Holder, ""
		}
	case len(v.Good) == 0:
		next.Event = install
	case at == len(v.Good)-1 && v.Holder == "": // a removal got no further than its first hook
		next.Event = ""
	case at >= 0:
		next.Event = rollback
	}
	v.pass(d.Generation, d.Holder)
	v.Change = next
	v.Change.Back = next.Back || d.Rollback
	if d.Reverts {
		v.Reverted, v.Change.Again = d.Generation, true
	}
}

// pass moves the fence. A version that was ready may yet be turned back, but
// not once its generation is over.
func (v *inventory) pass(generation uint64, holder string) {
	if generation > v.Generation && v.Change.Ready {
		v.Adopted = nil
	}
	v.Generation, v.Holder = generation, holder
}

// succeed notes that the last version is ready. Versions that it has gone back
// past are upgrades again, since a rollback's hooks may have undone theirs.
func (v *inventory) succeed() {
	if at := slices.Index(v.Good, v.Change.Version); at >= 0 {
		v.Good = v.Good[:at]
	}
	v.Good = append(v.Good[max(0, len(v.Good)-mostGood):], v.Change.Version)
	v.Change.Ready, v.LostWork, v.Unused = true, false, nil
	clear(v.Before)
	maps.DeleteFunc(v.Ran, func(_ string, run jobRun) bool { return !slices.Contains(v.Good, run.Version) })
	v.Marks = v.Marks.ready(v.Change.Version)
}

// add lists an object last, which is to be pruned first.
func (v *inventory) add(ref kube.Ref) {
	v.Objects = append(slices.DeleteFunc(v.Objects, ref.Same), ref)
}

func (v *inventory) drop(ref kube.Ref) {
	v.Objects, v.Unused = slices.DeleteFunc(v.Objects, ref.Same), slices.DeleteFunc(v.Unused, ref.Same)
	v.Cleared = slices.DeleteFunc(v.Cleared, ref.Same)
	v.forgetHandover(ref)
	delete(v.Filled, ref.String())
}

func (v *inventory) forgetHandover(ref kube.Ref) {
	v.HandedOver, v.Adopted = slices.DeleteFunc(v.HandedOver, ref.Same), slices.DeleteFunc(v.Adopted, ref.Same)
}

// isAdopted reports, of an object that exists, whether it was handed to a version that may still fail.
func (v *inventory) isAdopted(ref kube.Ref) bool {
	return lists(v.Adopted, ref) || !lists(v.Objects, ref)
}

// wasHandedOver also goes by who labelled an object, since someone may have made it while it was listed.
func (v *inventory) wasHandedOver(live kube.Object) bool {
	return lists(v.HandedOver, live.Ref()) || !kube.HoldsData(live.Ref()) && kube.OthersLabelled(live, OwnerLabel)
}

func lists(refs []kube.Ref, ref kube.Ref) bool { return slices.ContainsFunc(refs, ref.Same) }

func including(refs []kube.Ref, ref kube.Ref) []kube.Ref {
	if lists(refs, ref) {
		return refs
	}
	return append(refs, ref)
}

func owner(object kube.Object) string { return object.Text("metadata", "labels", OwnerLabel) }

// own reads one of the app's objects, which is nil if it is absent.
func (p *planner) own(ref kube.Ref) (kube.Object, error) {
	live, err := p.get(ref)
	switch {
	case live == nil:
		return nil, err
	case owner(live) == "":
		return nil, fmt.Errorf("it exists, and is not this app's; to hand it over, label it %s=%s", OwnerLabel, p.App)
	case owner(live) != p.App:
		return nil, errors.New("it belongs to the app " + owner(live))
	}
	return live, nil
}
