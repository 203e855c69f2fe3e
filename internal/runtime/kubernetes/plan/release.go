package plan

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

// release is the desired objects, each with the namespace that it has in this cluster, in the order in which they are applied.
type release struct {
	namespaces, definitions, environments, hooks, objects []kube.Object
	// unplaced says why some are in none of those lists.
	unplaced error
	// twin is an object that has two manifests. The second counts.
	twin kube.Ref
	// refs name all that the version has, even what is unplaced.
	refs []kube.Ref
	// hasWork is set if any of that runs once.
	hasWork bool
}

// owned are those that enter the inventory.
func (r release) owned() []kube.Object {
	return slices.Concat(r.definitions, r.environments, r.hooks, r.objects)
}

func (p *planner) place() (r release) {
	type identity struct {
		kind, namespace, name, events string
	}
	var placed []kube.Object
	index := map[identity]int{}
	r.unplaced = each(p.Objects, func(object kube.Object) error {
		namespaced, err := p.isNamespaced(object.Ref())
		if err != nil { // it may be either, and neither is to be pruned
			r.refs = append(r.refs, p.placed(object, true).Ref(), p.placed(object, false).Ref())
			return err
		}
		object = p.placed(object, namespaced)
		ref := object.Ref()
		// A chart may have one object both as a hook and as a part of the release.
		id := identity{ref.Type(), ref.Namespace, ref.Name, object.Annotation("helm.sh/hook")}
		if at, found := index[id]; found {
			r.twin, placed[at] = ref, object
		} else {
			index[id], placed = len(placed), append(placed, object)
		}
		return nil
	})
	slices.SortStableFunc(placed, func(x, y kube.Object) int { return rank(x) - rank(y) })
	withPods := map[string]bool{}
	for _, object := range placed {
		switch ref := object.Ref(); {
		case ref.Type() == "Namespace":
			r.namespaces = append(r.namespaces, object)
		case ref.Type() == kube.Definition:
			if !p.isShared(ref) {
				r.definitions = append(r.definitions, object)
			}
		case isHook(object):
			r.hooks = append(r.hooks, object)
		default:
			r.objects = append(r.objects, object)
		}
		if namespace := object.Ref().Namespace; p.Environment != nil && kube.PodOf(object) != nil && !withPods[namespace] {
			secret := p.placed(p.Environment, true)
			secret.Set(namespace, "metadata", "namespace")
			r.environments, withPods[namespace] = append(r.environments, secret), true
		}
	}
	for _, object := range r.owned() {
		r.refs, r.hasWork = append(r.refs, object.Ref()), r.hasWork || runsOnce(object.Ref())
	}
	if len(deleteHooks(r.hooks)) > 0 {
		r.refs = append(r.refs, p.removalRef())
	}
	return r
}

// placed gives an object its namespace and the app's label. It shares the rest with the original.
func (d Desired) placed(object kube.Object, namespaced bool) kube.Object {
	object, metadata := maps.Clone(object), maps.Clone(object.Map("metadata"))
	object["metadata"] = map[string]any(metadata)
	metadata["namespace"] = cmp.Or(object.Ref().Namespace, d.Namespace)
	if !namespaced {
		delete(metadata, "namespace")
	}
	if object.Ref().Type() != "Namespace" {
		metadata["labels"] = map[string]any(maps.Clone(metadata.Map("labels")))
		metadata.Set(d.App, "labels", OwnerLabel)
	}
	return object
}

// isNamespaced goes by the release for a kind that it has yet to define. It goes by the inventory
// for one that is not served just now, since the workloads that are about to be applied may mend that.
func (p *planner) isNamespaced(ref kube.Ref) (bool, error) {
	answer := p.askOfKind(Namespaced, ref)
	if answer.Err == nil || errors.Is(answer.Err, errUnread) {
		return answer.Yes, answer.Err
	}
	if definition := p.definitionOf(ref); definition != nil {
		return definition.Text("spec", "scope") != "Cluster", nil
	}
	at := slices.IndexFunc(p.inv.Objects, func(listed kube.Ref) bool { return listed.Type() == ref.Type() })
	if at < 0 || isLasting(answer.Err) {
		return false, answer.Err
	}
	return p.inv.Objects[at].Namespace != "", nil
}

// definitionOf is the release's own for a kind, or nil.
func (d Desired) definitionOf(ref kube.Ref) kube.Object {
	for _, object := range d.Objects {
		if object.Text("spec", "names", "kind") == ref.Kind && object.Ref().Type() == kube.Definition && object.Text("spec", "group") == groupOf(ref) {
			return object
		}
	}
	return nil
}

// isShared reports whether someone else has installed a definition. It is left
// alone, as Helm leaves it: two releases of one chart both bring it.
func (p *planner) isShared(definition kube.Ref) bool {
	live, _ := p.get(definition) // claim reports a failure
	shared := live != nil && owner(live) != p.App
	if shared {
		p.note("left %v as it is, since it is not this app's", definition)
	}
	return shared
}
