package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/runtime/kube"
)

const (
	// ownerLabel is on all that an app owns. Without it, nothing is changed or deleted.
	ownerLabel      = "lodestar/app"
	inventoryKey    = "inventory"
	inventoryFormat = 1
	mostGood        = 32
)

// inventory lists what an app may have made. An object enters it before it is
// applied and leaves after it is deleted, so no crash can orphan one.
type inventory struct {
	Format int `json:"format"`
	// Generation and Holder are those of the last instance to apply anything.
	// They keep a machine that was cut off from undoing newer work.
	Generation uint64     `json:"generation"`
	Holder     string     `json:"holder"`
	Objects    []kube.Ref `json:"objects"`
	// Reverted is the last generation that has ended with a revert to these objects. The
	// withdrawal of one that had taken the app to another runtime may still be under way.
	Reverted uint64 `json:"reverted,omitempty"`
	// HandedOver are the objects that the app did not make. A rollback gives them back,
	// where it would prune others. Adopted are those that nothing may delete yet, since
	// the version that they were handed to may still fail.
	HandedOver []kube.Ref `json:"handedOver,omitempty"`
	Adopted    []kube.Ref `json:"adopted,omitempty"`
	// Good are the latest versions that have been ready, the newest last.
	Good []string `json:"good,omitempty"`
	// Scales has the replicas of the workloads that were deleted, and may be made again.
	Scales map[string]int64 `json:"scales,omitempty"`
	// Taken has the replicas that workloads had before a manifest named theirs.
	Taken map[string]int64 `json:"taken,omitempty"`
	// Marks has what versions have changed on Namespaces.
	Marks marks `json:"marks,omitempty"`
	// Change is how the version that was applied last came to be.
	Change change `json:"change,omitzero"`

	app    string
	client *kube.Client
	stored kube.Object
}

// change outlives the agent, so that a restart or a move repeats no hook or Job.
type change struct {
	Version string `json:"version"`
	// Event is Helm's word for it. It is empty if that is not known.
	Event string `json:"event,omitempty"`
	// Back is set for the undoing of an install, or an operator's rollback. To the hooks that may be an upgrade,
	// since the version need never have run here.
	Back bool `json:"back,omitempty"`
	// Run is different for each change, and marks the hooks that were made for it.
	Run string `json:"run"`
	// Done names the hooks and Jobs that have completed.
	Done []string `json:"done,omitempty"`
	// Failure is a hook's, which stands for the rest of the generation.
	Failure string `json:"failure,omitempty"`
	// Ready is set once the version has been.
	Ready bool `json:"ready,omitempty"`
}

const install, upgrade, rollback = "install", "upgrade", "rollback"

// goesBack reports whether objects that were handed over are given back, and not pruned.
func (c change) goesBack() bool { return c.Back || c.Event == rollback }

// followsReleased reports, of an app with no good version on record, whether 7496711 had installed it.
func (c change) followsReleased() bool {
	return c.Event == upgrade || c.Event == "" && c.Version != ""
}

// begin gives the inventory to an instance.
func (v *inventory) begin(generation uint64, holder, version string) {
	next := change{Version: version, Event: upgrade, Run: holder}
	switch {
	case v.Change.Version == version:
		if next = v.Change; generation != v.Generation && next.Failure != "" {
			next.Run, next.Failure = holder, ""
		}
	case v.Change.Version == "" && v.Holder != "": // an older agent kept no record
		if generation == v.Generation {
			next.Event = ""
		}
	case slices.Contains(v.Good, version):
		next.Event = rollback
	case len(v.Good) == 0 && !v.Change.followsReleased():
		next.Event = install
	}
	v.pass(generation, holder)
	v.Change = next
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
	v.Change.Ready = true
	v.Marks = v.Marks.ready(v.Change.Version)
}

func loadInventory(ctx context.Context, client *kube.Client, app string) (*inventory, error) {
	v := &inventory{app: app, client: client, stored: kube.Object{"apiVersion": "v1", "kind": "ConfigMap"}}
	v.stored.Set("lodestar."+app, "metadata", "name")
	if err := client.Place(ctx, v.stored); err != nil {
		return nil, err
	}
	ref := v.stored.Ref()
	stored, err := client.Get(ctx, ref)
	if errors.Is(err, kube.ErrNotFound) {
		return v, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal([]byte(stored.Text("data", inventoryKey)), v); err != nil {
		return nil, fmt.Errorf("%v is not an inventory: %w", ref, err)
	}
	if v.Format > inventoryFormat {
		return nil, fmt.Errorf("%v has format %d, and this version reads up to %d", ref, v.Format, inventoryFormat)
	}
	v.stored = stored
	return v, nil
}

// save fails if anyone else has written since the inventory was loaded.
func (v *inventory) save(ctx context.Context) error {
	v.Format = inventoryFormat
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	v.stored.Set(string(text), "data", inventoryKey)
	saved, err := v.client.Save(ctx, v.stored)
	if err != nil {
		return fmt.Errorf("%v: %w", v.stored.Ref(), err)
	}
	v.stored = saved
	return nil
}

func (v *inventory) add(ref kube.Ref) {
	v.Objects = append(slices.DeleteFunc(v.Objects, ref.Same), ref)
}

func (v *inventory) drop(ref kube.Ref) {
	for _, refs := range []*[]kube.Ref{&v.Objects, &v.HandedOver, &v.Adopted} {
		*refs = slices.DeleteFunc(*refs, ref.Same)
	}
}

// wasHandedOver goes by who labelled an object too, since 7496711 kept no list.
func (v *inventory) wasHandedOver(live kube.Object) bool {
	return lists(v.HandedOver, live.Ref()) || !holdsData(live.Ref()) && kube.OthersLabelled(live, ownerLabel)
}

// unchanged fails if anyone else has written since the inventory was loaded.
func (v *inventory) unchanged(ctx context.Context) error {
	stored, err := v.client.Get(ctx, v.stored.Ref())
	if err == nil && stored.Text("metadata", "resourceVersion") != v.stored.Text("metadata", "resourceVersion") {
		return kube.NotYet(errors.New("another machine is at work on the app"))
	}
	return err
}

func lists(refs []kube.Ref, ref kube.Ref) bool { return slices.ContainsFunc(refs, ref.Same) }

func owner(object kube.Object) string { return object.Text("metadata", "labels", ownerLabel) }
