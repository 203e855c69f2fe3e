package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/runtime/kube"
)

// pruning is one pass over the objects that are not desired.
type pruning struct {
	// due says whether an object's time has come. live is nil if it has yet to be read.
	due func(ref kube.Ref, live kube.Object) bool
	// onTrial is set while the version may yet fail. Once heldBack is, an object has been left
	// for that, and so are all after it, which may be its operator.
	onTrial, heldBack bool
	// leaving are the custom objects that are still given time to go, and so may need their operator.
	leaving []kube.Ref
}

// prune deletes those of the inventory's objects that are due and not desired, the last applied first.
// What others use goes after them. It is nil once all has gone that can.
func (p *planner) prune(pass *pruning) error {
	var errs []error
	for turn := range layers {
		for _, ref := range slices.Backward(slices.Clone(p.inv.Objects)) {
			if layerOf(ref) != turn || lists(p.want.refs, ref) {
				continue
			}
			over, err := p.letGo(ref, pass)
			errs = append(errs, about(ref, err))
			if over {
				p.inv.drop(ref)
			}
		}
	}
	return sum(errs...)
}

var errDeleting = kube.NotYet(errors.New("it is being deleted"))

// letGo plans the next step in an object's leaving, and reports whether the app is done with it.
func (p *planner) letGo(ref kube.Ref, pass *pruning) (over bool, _ error) {
	adopted := lists(p.inv.Adopted, ref)
	if isCustom(ref) && !adopted && !pass.due(ref, nil) { // what serves it may hang
		return false, nil
	}
	live, err := p.get(ref)
	switch {
	case isCustom(ref) && (errors.Is(err, kube.ErrNotYet) || live.Deleting()):
		return false, p.awaitCustom(ref, pass, cmp.Or(err, errDeleting))
	case ref.Same(p.removalRef()) && errors.Is(err, kube.ErrNoRight): // release 3.0 listed it, though it could not make it
		return true, nil
	case err != nil:
		return false, err
	case owner(live) != p.App || live.Deleting():
		return true, nil
	case adopted || p.inv.Change.goesBack() && p.inv.wasHandedOver(live) && pass.due(ref, live):
		if err = p.giveBack(live); err == nil {
			p.note("left %v, which was there before it was handed over", ref)
		}
		return err == nil, err
	case !pass.due(ref, live):
		return false, nil
	case live.Kept():
		p.note("left %v, which is marked to be kept", ref)
		return true, nil
	}
	if why, err := p.whyStays(live, pass); why != "" || err != nil {
		if err == nil {
			p.note("left %v%s", ref, why)
		}
		return false, err
	}
	if ref.Type() == kube.Definition {
		if used, err := p.isUsed(live); errors.Is(err, errUnread) || len(pass.leaving) > 0 {
			return false, errDeleting
		} else if used || err != nil {
			p.note("left %v, since objects of that kind may remain", ref)
			return true, nil
		}
	}
	err = p.pruneNow(live)
	if isCustom(ref) && isLasting(err) && p.isRemoval() { // it is tried again, and will need its operator then
		pass.leaving = append(pass.leaving, ref)
	} else if isCustom(ref) {
		_ = p.awaitCustom(ref, pass, err)
	}
	return false, err
}

// whyStays says why an object that is due has to stay for now, or is empty.
func (p *planner) whyStays(live kube.Object, pass *pruning) (string, error) {
	if pass.onTrial && (pass.heldBack || !comesBackWhole(live) || p.inv.wasHandedOver(live)) {
		pass.heldBack = true
		return " until this version is proven", nil
	}
	if at := slices.IndexFunc(pass.leaving, func(custom kube.Ref) bool { return p.mayServe(live, custom) }); at >= 0 {
		return fmt.Sprintf(" until %v has gone", pass.leaving[at]), nil
	}
	if p.awaitHook(live) != nil {
		p.lingering = including(p.lingering, live.Ref())
		return ", a hook that is still at work", nil
	}
	findUser := p.userOf
	if isRight(live.Ref()) {
		findUser = p.hookWithRight
	}
	user, found, err := findUser(live)
	if found {
		p.inUse = append(p.inUse, fmt.Sprintf("%v, which %v still uses", live.Ref(), user))
		return fmt.Sprintf(", which %v still uses", user), err
	}
	return "", err
}

// pruneNow deletes an object that has no reason left to stay.
func (p *planner) pruneNow(live kube.Object) error {
	if err := p.destroy(live, fmt.Sprint("pruned ", live.Ref())); err != nil {
		return err
	}
	if !p.isRemoval() { // the version may yet fail, and want it back
		p.inv.keepScale(live)
	} else if len(p.inv.Filled[live.Ref().String()]) > 0 {
		p.inv.LostWork = true
	}
	return errDeleting
}

// awaitCustom gives a custom object a while to be read, or finalized. After that it stays
// in the inventory, for whichever plan next finds it readable or gone, and holds nothing up.
func (p *planner) awaitCustom(ref kube.Ref, pass *pruning, why error) error {
	if p.waited("the end of", ref) < p.patience() {
		pass.leaving = append(pass.leaving, ref)
		return why
	}
	p.note("going on without %v: %v", ref, why)
	p.lingering = including(p.lingering, ref)
	return nil
}

// mayServe reports whether a custom object's finalizers may need another object. Nothing says which is its operator,
// so as a rule all may. But what a failed version runs, or lets through, must not stay without better reason than that.
func (p *planner) mayServe(live kube.Object, custom kube.Ref) bool {
	ref, pod := live.Ref(), kube.PodOf(live)
	switch {
	case isCustom(ref):
		return false
	case !p.inv.Change.goesBack():
		return true
	case pod == nil:
		return groupOf(ref) != "networking.k8s.io"
	}
	// An operator needs the right to take its finalizer off.
	account := pod.Text("spec", "serviceAccountName")
	if account == "" && !slices.ContainsFunc(p.inv.Objects, func(ref kube.Ref) bool { return strings.HasSuffix(ref.Kind, "RoleBinding") }) {
		return false
	}
	resource := p.askOfKind(Define, custom).Object.Text("spec", "names", "plural")
	return resource == "" || slices.ContainsFunc([]string{"update", "patch"}, func(verb string) bool {
		user := accountUser(ref.Namespace, cmp.Or(account, "default"))
		review := kube.Object{"apiVersion": "authorization.k8s.io/v1", "kind": "SubjectAccessReview", "spec": map[string]any{
			"user": user, "groups": accountGroups(ref.Namespace),
			"resourceAttributes": map[string]any{"verb": verb, "group": groupOf(custom), "resource": resource, "namespace": custom.Namespace, "name": custom.Name},
		}}
		answer, _ := p.try(kube.Save(review), fmt.Sprintln(user, verb, custom)) // with no answer, it may
		return answer.Get("status", "allowed") != false
	})
}

// isUsed reports whether deleting a definition would delete anyone's objects.
func (r *reader) isUsed(definition kube.Object) (bool, error) {
	for _, version := range definition.List("spec", "versions") {
		if version["served"] == true {
			answer := r.askOfKind(Any, kube.Ref{APIVersion: definition.Text("spec", "group") + "/" + version.Text("name"), Kind: definition.Text("spec", "names", "kind")})
			return answer.Yes, answer.Err
		}
	}
	return true, nil
}
