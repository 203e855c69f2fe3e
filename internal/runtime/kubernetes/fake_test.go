package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

// fake is an API server in memory, whose controllers act at once. A list is one field, and a workload has no pods.
// Reads may run side by side, but not beside a write.
type fake struct {
	objects map[kube.Ref]kube.Object
	clock   int
	// ran names each Job that has run, and lost each claim that was deleted.
	ran, lost []string
}

func newFake() *fake { return &fake{objects: map[kube.Ref]kube.Object{}} }

var errFakeConflict = errors.Join(kube.ErrConflict, kube.ErrNotYet)

func byRef(x, y kube.Object) int { return strings.Compare(x.Ref().String(), y.Ref().String()) }

func (f *fake) sorted() []kube.Object { return slices.SortedFunc(maps.Values(f.objects), byRef) }

func (f *fake) Namespace() (string, error) { return "default", nil }

func (f *fake) Version(ctx context.Context, ref kube.Ref) (string, error) {
	return f.objects[ref].Text("metadata", "resourceVersion"), ctx.Err()
}

func (f *fake) Get(_ context.Context, ref kube.Ref) (kube.Object, error) {
	if f.objects[ref] == nil {
		return nil, kube.ErrNotFound
	}
	return f.objects[ref], nil
}

func (f *fake) List(_ context.Context, kind kube.Ref, selector string) (found []kube.Object, _ error) {
	key, value, _ := strings.Cut(selector, "=")
	for ref, object := range f.objects {
		if ref.Kind == kind.Kind && (kind.Namespace == "" || ref.Namespace == kind.Namespace) && object.Text("metadata", "labels", key) == value {
			found = append(found, object)
		}
	}
	slices.SortFunc(found, byRef)
	return found, nil
}

func (f *fake) Any(ctx context.Context, kind kube.Ref) (bool, error) {
	return len(must(f.List(ctx, kind, ""))) > 0, nil
}

func (f *fake) Definition(ctx context.Context, _ kube.Ref) (kube.Object, error) {
	if found := must(f.List(ctx, kube.Ref{Kind: "CustomResourceDefinition"}, "")); len(found) > 0 {
		return found[0], nil
	}
	return nil, kube.ErrUnknownKind
}

func (f *fake) ShowsReady(context.Context, kube.Ref) (bool, error) { return false, nil }

func (f *fake) Namespaced(ctx context.Context, kind kube.Ref) (_ bool, err error) {
	if kind.Kind == "Widget" {
		_, err = f.Definition(ctx, kind)
	}
	return kind.Kind != "Namespace" && kind.Kind != "CustomResourceDefinition" && kind.Kind != "ValidatingWebhookConfiguration", err
}

func (f *fake) Try(ctx context.Context, w kube.Write) (kube.Object, error) {
	live, body := f.objects[w.Ref], w.Body.Clone()
	if _, err := f.Namespaced(ctx, w.Ref); err != nil {
		return nil, err
	}
	if live == nil && w.Verb == kube.Applying {
		delete(body.Map("metadata"), "resourceVersion")
	}
	for _, same := range []string{"uid", "resourceVersion"} {
		if want := body.Text("metadata", same) + body.Text("preconditions", same); want != "" && want != live.Text("metadata", same) {
			return nil, errFakeConflict
		}
	}
	switch {
	case w.Verb == kube.Deleting:
		return nil, nil
	case w.Verb == kube.Creating && live != nil:
		return nil, errFakeConflict
	case w.Verb == kube.Creating || w.Verb == kube.Updating:
		return body, nil
	}
	next := merged(live, w.Ref, body, w.Manager, map[bool]string{true: "Apply", false: "Update"}[w.Verb == kube.Applying])
	if live != nil && !reflect.DeepEqual(live.Get("spec", "selector"), next.Get("spec", "selector")) {
		return nil, errors.Join(kube.ErrUnfit, kube.ErrInvalid)
	}
	if strings.HasPrefix(w.Ref.Type(), "apps/") && next.Get("spec", "replicas") == nil {
		next.Set(1, "spec", "replicas")
	}
	return next.Clone(), nil
}

// paths lists the way to each value in a tree of maps, with tabs between the keys.
func paths(tree kube.Object, prefix string) (all []string) {
	for key := range tree {
		if len(tree.Map(key)) == 0 {
			all = append(all, strings.TrimPrefix(key, prefix))
		}
		for _, rest := range paths(tree.Map(key), prefix) {
			all = append(all, strings.TrimPrefix(key, prefix)+"\t"+rest)
		}
	}
	return all
}

func unset(tree kube.Object, path []string) {
	if len(path) > 1 {
		unset(tree.Map(path[0]), path[1:])
	}
	if len(path) == 1 || len(tree.Map(path[0])) == 0 {
		delete(tree, path[0])
	}
}

// merged follows the rules of managed fields: who changes a field takes it, and an apply drops what only it had set.
func merged(live kube.Object, ref kube.Ref, body kube.Object, manager, operation string) kube.Object {
	next, writer, owned := live.Clone(), manager+" "+operation, map[string][]string{}
	if next == nil {
		next = ref.Object()
	}
	entries := body.List("metadata", "managedFields")
	if entries == nil {
		entries = next.List("metadata", "managedFields")
	}
	for _, entry := range entries {
		owned[entry.Text("manager")+" "+entry.Text("operation")] = paths(entry.Map("fieldsV1"), "f:")
	}
	for _, path := range []string{"apiVersion", "kind", "metadata name", "metadata namespace", "metadata uid", "metadata resourceVersion", "metadata managedFields"} {
		unset(body, strings.Fields(path))
	}
	before := owned[writer]
	if operation == "Apply" {
		owned[writer] = nil
	}
	for _, field := range paths(body, "") {
		path := strings.Split(field, "\t")
		changes := !reflect.DeepEqual(next.Get(path...), body.Get(path...))
		for other := range owned {
			owned[other] = slices.DeleteFunc(owned[other], func(theirs string) bool { return changes && strings.HasPrefix(theirs+"\t", field+"\t") })
		}
		if body.Get(path...) == nil {
			unset(next, path)
		} else if next.Set(body.Get(path...), path...); changes || operation == "Apply" {
			owned[writer] = append(owned[writer], field)
		}
	}
	for _, field := range before {
		if operation == "Apply" && !slices.Contains(slices.Concat(slices.Collect(maps.Values(owned))...), field) {
			unset(next, strings.Split(field, "\t"))
		}
	}
	entries = nil
	for _, who := range slices.Sorted(maps.Keys(owned)) {
		entry := kube.Object{"manager": strings.Fields(who)[0], "operation": strings.Fields(who)[1]}
		for _, field := range owned[who] {
			entry.Set(map[string]any{}, strings.Split(strings.ReplaceAll("fieldsV1\t"+field, "\t", "\tf:"), "\t")...)
		}
		if len(owned[who]) > 0 {
			entries = append(entries, entry)
		}
	}
	next.Set(entries, "metadata", "managedFields")
	return next
}

func (f *fake) Write(ctx context.Context, w kube.Write) (kube.Object, error) {
	next, err := f.Try(ctx, w)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	if w.Verb == kube.Deleting {
		f.collect(f.objects[w.Ref])
		return nil, nil
	}
	f.control(f.store(next))
	return f.store(next), nil
}

func (f *fake) store(object kube.Object) kube.Object {
	f.clock++
	if object.Set(fmt.Sprint(f.clock), "metadata", "resourceVersion"); object.UID() == "" {
		object.Set(fmt.Sprint("uid-", f.clock), "metadata", "uid")
		object.Set(fmt.Sprintf("%09d", f.clock), "metadata", "creationTimestamp")
	}
	f.objects[object.Ref()] = object.Clone()
	return object
}

// control does what an object's controller would.
func (f *fake) control(object kube.Object) {
	ref, broken := object.Ref(), strings.Contains(fmt.Sprint(object["spec"]), kubetest.Broken)
	if ref.Type() == kube.Job && object["status"] == nil && object.Get("spec", "suspend") != true {
		f.ran = append(f.ran, ref.Name)
		object.Set([]any{kube.Object{"type": map[bool]string{true: "Failed", false: "Complete"}[broken], "status": "True"}}, "status", "conditions")
		if object.Annotation("slow") != "" { // the test ends it
			object.Set([]any{}, "status", "conditions")
		}
	}
	if ref.Type() == kube.Definition {
		object.Set([]any{kube.Object{"type": "Established", "status": "True"}}, "status", "conditions")
	}
	if !strings.HasPrefix(ref.Type(), "apps/") {
		return
	}
	ready := object.Number("spec", "replicas")
	if broken {
		ready = 0
	}
	object["status"] = kube.Object{"observedGeneration": 0, "updatedReplicas": ready, "readyReplicas": ready, "availableReplicas": ready}
	for _, template := range object.List("spec", "volumeClaimTemplates") {
		name := kube.Ref{APIVersion: "v1", Kind: kube.Claim, Namespace: ref.Namespace, Name: template.Ref().Name + "-" + ref.Name + "-0"}
		claim := f.objects[name].Clone()
		if claim == nil {
			claim = name.Object()
			claim.Set(object.Get("spec", "selector", "matchLabels"), "metadata", "labels")
		}
		if object.Text(whenDeletedPath...) == "Delete" {
			claim.Set(ownedBy(object), "metadata", "ownerReferences")
		}
		f.store(claim)
	}
}

func ownedBy(above kube.Object) []any {
	return []any{kube.Object{"apiVersion": above["apiVersion"], "kind": above["kind"], "name": above.Ref().Name, "uid": above.UID()}}
}

// collect deletes an object, and then all that have no owner left.
func (f *fake) collect(doomed kube.Object) {
	if delete(f.objects, doomed.Ref()); doomed.Ref().Kind == kube.Claim {
		f.lost = append(f.lost, doomed.Ref().Name)
	}
	for _, object := range f.sorted() {
		if !kube.Owns(doomed, object) {
			continue
		}
		object = object.Clone()
		rest := slices.DeleteFunc(object.List("metadata", "ownerReferences"), func(above kube.Object) bool { return above["uid"] == doomed.UID() })
		if object.Set(rest, "metadata", "ownerReferences"); len(rest) > 0 {
			f.store(object)
		} else {
			f.collect(object)
		}
	}
}
