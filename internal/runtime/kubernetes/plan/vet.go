package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/runtime/kube"
)

// vet refuses a new version before its first write, for any fault that none of its own writes could mend.
// The server's other refusals may be about a namespace, a definition or an account that is yet to come.
func (p *planner) vet() error {
	if p.want.twin != (kube.Ref{}) {
		return fmt.Errorf("%v is there twice, since an object that names no namespace goes to %s", p.want.twin, p.Namespace)
	}
	errs := []error{p.want.unplaced, p.vetSelectors()}
	for _, object := range p.want.owned() {
		errs = append(errs, about(object.Ref(), p.vetObject(object)))
	}
	if at := slices.IndexFunc(errs, isLasting); at >= 0 {
		return errs[at]
	}
	return cmp.Or(errs...)
}

func (p *planner) vetObject(object kube.Object) error {
	ref := object.Ref()
	live, err := p.own(ref)
	isRedefined := isCustom(ref) && p.definitionOf(ref) != nil // the server has yet to get the schema that it is to fit
	switch {
	case errors.Is(err, kube.ErrNotYet) && lists(p.inv.Objects, ref): // the release's workloads may mend what serves it
		return nil
	case err != nil:
		return err
	case p.inv.willRun(object) && remakes(p, object, live) && vetRemaking(p, object, live) != nil:
		return vetRemaking(p, object, live)
	case isRedefined && (live == nil || isHook(object)):
		return nil
	case isHook(object) && !p.inv.willRun(object) && !runsAround(object, "delete") && !runsAround(object, rollback):
		return nil
	case isHook(object) && (live != nil || !p.inv.willRun(object)):
		return p.vetAlone(object, live)
	case runsOnce(ref) && live != nil: // its change begins with a deletion, which shows nothing
		if err := p.vetAlone(object, live); err != nil {
			return err
		}
	}
	_, err = p.apart(func() error { return p.change(p.stamped(object), live) })
	isWrong := errors.Is(err, kube.ErrUnfit) || errors.Is(err, kube.ErrMalformed)
	isOwnFault := isWrong && !isRedefined || errors.Is(err, errOthersField) || errors.Is(err, kube.ErrNoRight) && !p.awaitsRights(object)
	bringsClass := slices.ContainsFunc(p.want.refs, func(own kube.Ref) bool { return own.Kind == "StorageClass" })
	if isOwnFault || errors.Is(err, kube.ErrCannotGrow) && !bringsClass || errors.Is(err, kube.ErrConflict) { // a dry run that someone's write has crossed shows nothing
		return err
	}
	return nil
}

// vetAlone refuses a manifest that is wrong in itself, whatever has its name now.
func (p *planner) vetAlone(manifest, live kube.Object) error {
	if live != nil && (runsOnce(live.Ref()) || isCustom(live.Ref())) {
		if err := p.couldCreate(manifest); errors.Is(err, kube.ErrUnfit) {
			return err
		}
	}
	if _, err := p.try(kube.Apply(manifest), "alone"); errors.Is(err, kube.ErrMalformed) || errors.Is(err, kube.ErrUnfit) && live == nil {
		return err
	}
	return nil
}

// vetSelectors refuses a workload that would adopt another of the app's objects, or be adopted by one.
// It would pass its trial on pods that are not its own, and whichever was pruned would take the other along.
func (p *planner) vetSelectors() error {
	all := those(p.want.objects, func(object kube.Object) bool { return kube.PodOf(object) != nil })
	wanted := len(all)
	for _, ref := range p.inv.Objects {
		if !isCustom(ref) && !lists(p.want.refs, ref) {
			// What cannot be read is reported when it is pruned.
			if live, _ := p.own(ref); kube.PodOf(live) != nil && !live.Deleting() {
				all = append(all, live)
			}
		}
	}
	for i, object := range all {
		if kind := object.Ref().Type(); kind != "Pod" && kind != "apps/ReplicaSet" || i >= wanted && kind == "Pod" && kube.IsOver(object) {
			continue
		}
		for j, workload := range all {
			if min(i, j) < wanted && kube.Adopts(workload, object) && (max(i, j) >= wanted || !p.hasAdopted(workload, object)) {
				return fmt.Errorf("the selector of %v matches the labels of %v, which it would adopt; give one of them other labels", workload.Ref(), object.Ref())
			}
		}
	}
	return nil
}

// hasAdopted reports whether an app already runs so. If a release keeps both objects, that changes nothing.
func (r *reader) hasAdopted(workload, object kube.Object) bool {
	above, _ := r.get(workload.Ref())
	below, _ := r.get(object.Ref())
	return above != nil && kube.Owns(above, below)
}
