package plan

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

// A Namespace is made, and never owned: deleting it would delete others' objects. But its
// labels and annotations decide which pods are admitted, so a version's must not outlast its failure.

// marks is a history of changes to them, the oldest first, with the point at which each version was last ready.
// A restore is a change like any other, since the version that asked for it may fail too.
type marks []mark

// mark is either a label or an annotation that was changed, or a version that was ready.
type mark struct {
	Ready     string `json:"ready,omitempty"`
	Namespace string `json:"namespace,omitempty"`
	Field     string `json:"field,omitempty"`
	Key       string `json:"key,omitempty"`
	// Was is nil if there was none.
	Was any `json:"was,omitempty"`
}

func (m mark) isReady() bool { return m.Ready != "" }

func (m mark) path() []string { return []string{"metadata", m.Field, m.Key} }

func (m mark) same(other mark) bool {
	return m.Ready == other.Ready && m.Namespace == other.Namespace && m.Field == other.Field && m.Key == other.Key
}

// latest is what has changed since any version was ready.
func (ms marks) latest() marks {
	for i, m := range slices.Backward(ms) {
		if m.isReady() {
			return ms[i+1:]
		}
	}
	return ms
}

// with adds to the history. Between two versions, only a key's first change matters.
func (ms marks) with(m mark) marks {
	if slices.ContainsFunc(ms.latest(), m.same) {
		return ms
	}
	return append(ms, m)
}

// ready moves a version to the end, and forgets the oldest if there are too many.
func (ms marks) ready(version string) (next marks) {
	versions := 0
	for _, m := range ms {
		if m.Ready != version {
			next = next.with(m)
		}
		if m.Ready != version && m.isReady() {
			versions++
		}
	}
	if versions > mostGood {
		next = next[slices.IndexFunc(next, mark.isReady)+1:]
	}
	return append(next, mark{Ready: version})
}

// undoing lists the values that a version is to get back: those that it was last ready with, or else
// those from before any version that never was. It leaves out what its own manifests decide.
func (ms marks) undoing(version string, namespaces []kube.Object) (undo marks) {
	since, at := ms.latest(), slices.IndexFunc(ms, func(m mark) bool { return m.isReady() && m.Ready == version })
	if at >= 0 {
		since = ms[at:]
	}
	for _, m := range since {
		decided := slices.ContainsFunc(namespaces, func(namespace kube.Object) bool {
			return namespace.Ref().Name == m.Namespace && (at < 0 || namespace.Get(m.path()...) != nil)
		})
		if !m.isReady() && !decided {
			undo = undo.with(m)
		}
	}
	return undo
}

// namespaceManager is the app's own, or it would take the other apps' labels away.
func (d Desired) namespaceManager() string { return kube.FieldManager + "." + d.App }

// putNamespaces applies each once for an instance. Several apps may share one, so it has no stamp.
func (p *planner) putNamespaces() error {
	err := each(p.want.namespaces, func(namespace kube.Object) error {
		ref, write := namespace.Ref(), kube.ApplyAs(p.namespaceManager(), namespace)
		if p.was.Settled[ref] {
			return nil
		}
		live, unread := p.get(ref)
		_, refusal := p.try(write, "apply")
		if err := sum(refusal, p.unlessLasting(unread, fmt.Sprint(ref, " cannot be copied, so no revert will restore it"))); err != nil {
			return err
		}
		if unread == nil {
			p.inv.Marks = p.inv.Marks.withChanges(namespace, live, p.namespaceManager())
		}
		p.out.Actions = append(p.out.Actions, Action{Write: write, Settles: true})
		return errApplying
	})
	if err == nil {
		err = p.restoreMarks()
	}
	// A deploy that displaces the revert must not bring back the marks of the version that failed.
	if err == nil && p.Reverts {
		p.inv.Marks = p.inv.Marks.ready(p.Version)
	}
	return err
}

// withChanges adds what a manager's apply of a Namespace will change.
func (ms marks) withChanges(namespace, live kube.Object, manager string) marks {
	for _, field := range []string{"labels", "annotations"} {
		keys := slices.AppendSeq(slices.Collect(maps.Keys(namespace.Map("metadata", field))), maps.Keys(live.Map("metadata", field)))
		for _, key := range slices.Sorted(slices.Values(keys)) {
			m := mark{Namespace: namespace.Ref().Name, Field: field, Key: key, Was: live.Get("metadata", field, key)}
			if wanted := namespace.Get(m.path()...); wanted != m.Was && (wanted != nil || slices.Contains(kube.Managers(live, m.path()...), manager)) {
				ms = ms.with(m)
			}
		}
	}
	return ms
}

// restoreMarks follows the apply of a version's Namespaces. It leaves what someone else has set since.
func (p *planner) restoreMarks() error {
	isOthers := func(manager string) bool { return manager != p.namespaceManager() && manager != kube.FieldManager }
	for _, m := range p.inv.Marks.undoing(p.Version, p.want.namespaces) {
		ref := kube.Ref{APIVersion: "v1", Kind: "Namespace", Name: m.Namespace}
		otherwise := fmt.Sprintf("%v does not get back %s among its %s", ref, m.Key, m.Field)
		live, err := p.get(ref)
		if live != nil && live.Get(m.path()...) != m.Was && !slices.ContainsFunc(kube.Managers(live, m.path()...), isOthers) {
			err = p.optional(kube.Patch(live, m.Was, m.path()...), fmt.Sprintf("restored %s of %v", m.Key, ref), otherwise)
			m.Was = live.Get(m.path()...)
			p.inv.Marks = p.inv.Marks.with(m)
		}
		if err := p.unlessLasting(err, otherwise); err != nil {
			return err
		}
	}
	return nil
}
