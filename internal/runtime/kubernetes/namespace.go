package kubernetes

import (
	"context"
	"errors"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A Namespace is made, and never owned: deleting it would delete others' objects. But its
// labels and annotations decide which pods are admitted, so a version's must not outlast its failure.

// mark is a label or an annotation that a version has changed.
type mark struct {
	Version   string `json:"version"`
	Namespace string `json:"namespace"`
	Field     string `json:"field"`
	Key       string `json:"key"`
	// Was is nil if there was none.
	Was any `json:"was"`
}

func (m mark) path() []string { return []string{"metadata", m.Field, m.Key} }

func (m mark) same(other mark) bool {
	return m.Namespace == other.Namespace && m.Field == other.Field && m.Key == other.Key
}

// namespaceManager is the app's own, or it would take the other apps' labels away.
func (in *instance) namespaceManager() string { return kube.FieldManager + "." + in.App }

// leaves reports whether a mark is of a version that was never ready, or that the app is going back past.
func (v *inventory) leaves(m mark) bool {
	kept := v.Good
	if at := slices.Index(kept, v.Change.Version); at >= 0 {
		kept = kept[:at]
	} else if v.Change.Back {
		kept = nil
	}
	return m.Version != v.Change.Version && !slices.Contains(kept, m.Version)
}

// keepGoodMarks comes before a removal, which undoes only those of a version that was never ready.
func (v *inventory) keepGoodMarks() {
	v.Marks = slices.DeleteFunc(v.Marks, func(m mark) bool { return slices.Contains(v.Good, m.Version) })
}

// noteMarks comes before Namespaces are applied.
func (in *instance) noteMarks(ctx context.Context, namespaces []kube.Object) error {
	for _, namespace := range namespaces {
		live, err := in.client.Get(ctx, namespace.Ref())
		if err == nil || errors.Is(err, kube.ErrNotFound) {
			err = in.record(ctx, func(v *inventory) { v.noteMarks(namespace, live, in.namespaceManager()) })
		}
		if err := in.lasting(err, "cannot be copied, so no revert will restore it", namespace); err != nil {
			return err
		}
	}
	return nil
}

func (v *inventory) noteMarks(namespace, live kube.Object, manager string) {
	for i, m := range v.Marks { // what this manifest decides is not to be undone after it
		if m.Namespace == namespace.Ref().Name && v.leaves(m) && (namespace.Get(m.path()...) != nil || !v.Change.goesBack()) {
			v.Marks[i].Version = v.Change.Version
		}
	}
	for _, field := range []string{"labels", "annotations"} {
		keys := slices.AppendSeq(slices.Collect(maps.Keys(namespace.Map("metadata", field))), maps.Keys(live.Map("metadata", field)))
		for _, key := range slices.Sorted(slices.Values(keys)) {
			m := mark{v.Change.Version, namespace.Ref().Name, field, key, live.Get("metadata", field, key)}
			wanted := namespace.Get(m.path()...)
			changes := wanted != m.Was && (wanted != nil || slices.Contains(kube.Managers(live, m.path()...), manager))
			noted := slices.ContainsFunc(v.Marks, func(other mark) bool { return m.same(other) && (other.Version == m.Version || v.leaves(other)) })
			if changes && !noted {
				v.Marks = append(v.Marks, m)
			}
		}
	}
}

// restoreMarks undoes those that the app leaves, unless someone else has set them since.
func (in *instance) restoreMarks(ctx context.Context) error {
	v, err := in.held(ctx)
	if err != nil {
		return err
	}
	left := slices.DeleteFunc(slices.Clone(v.Marks), func(m mark) bool { return !v.leaves(m) })
	for i, m := range left {
		if slices.ContainsFunc(left[:i], m.same) {
			continue
		}
		namespace := kube.Object{"apiVersion": "v1", "kind": "Namespace", "metadata": map[string]any{"name": m.Namespace}}
		if err := in.lasting(in.restoreMark(ctx, namespace.Ref(), m), "does not get back its "+m.Key, namespace); err != nil {
			return err
		}
	}
	if len(left) == 0 {
		return nil
	}
	v.Marks = slices.DeleteFunc(v.Marks, v.leaves)
	return v.save(ctx)
}

func (in *instance) restoreMark(ctx context.Context, ref kube.Ref, m mark) error {
	live, err := in.client.Get(ctx, ref)
	if isGone(err) {
		return nil
	}
	isOthers := func(manager string) bool { return manager != in.namespaceManager() && manager != kube.FieldManager }
	if err != nil || live.Get(m.path()...) == m.Was || slices.ContainsFunc(kube.Managers(live, m.path()...), isOthers) {
		return err
	}
	if _, err = in.client.Patch(ctx, live, m.Was, m.path()...); err == nil {
		in.say("restored %s of %v", m.Key, ref)
	}
	return err
}
