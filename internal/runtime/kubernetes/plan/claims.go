package plan

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lodestar/internal/runtime/kube"
)

// makesClaim returns the template from which a StatefulSet would make a claim, or nil.
func makesClaim(set kube.Object, claim kube.Ref) kube.Object {
	for _, template := range set.List("spec", "volumeClaimTemplates") {
		ordinal, named := strings.CutPrefix(claim.Name, template.Ref().Name+"-"+set.Ref().Name+"-")
		if _, err := strconv.ParseUint(ordinal, 10, 32); named && err == nil && claim.Type() == kube.Claim {
			return template
		}
	}
	return nil
}

// claimsOf lists the claims that have the names which a StatefulSet gives its own. Kubernetes goes by nothing else.
func (r *reader) claimsOf(set kube.Object) ([]kube.Object, error) {
	if set.Ref().Type() != kube.StatefulSet || len(set.List("spec", "volumeClaimTemplates")) == 0 {
		return nil, nil
	}
	claims, err := r.list(claimKind, set.Ref().Namespace, "")
	return those(claims, func(claim kube.Object) bool { return makesClaim(set, claim.Ref()) != nil && !claim.Deleting() }), err
}

// hasLabelsOf reports whether a claim has those that a StatefulSet gives the ones that it makes.
func hasLabelsOf(set, claim kube.Object) bool {
	for key, value := range set.Map("spec", "selector", "matchLabels") {
		if claim.Get("metadata", "labels", key) != value {
			return false
		}
	}
	return true
}

var errClaims = kube.NotYet(errors.New("its claims are being made ready for that"))

// editClaim plans a write that must be seen to have worked before the claim's owner is deleted.
func (p *planner) editClaim(write kube.Write, says string) error {
	if _, err := p.try(write, says); err != nil {
		return err
	}
	p.do(says, write)
	return errClaims
}

// growClaims gives a StatefulSet's claims the size of their templates, which its controller never does.
func (p *planner) growClaims(set kube.Object) error {
	claims, err := p.claimsOf(set)
	return sum(err, each(claims, func(claim kube.Object) error {
		template := makesClaim(set, claim.Ref())
		isOurs := hasLabelsOf(set, claim) || owner(claim) == p.App // growth cannot be undone
		if !isOurs || kube.Storage(claim) >= kube.Storage(template) {
			return nil
		}
		return p.editClaim(kube.Patch(claim, template.Get(storagePath...), storagePath...), fmt.Sprint("grew ", claim.Ref()))
	}))
}

// listClaims puts in the inventory the claims that a live StatefulSet has made, so that
// a purge finds them when the set is long gone. One that is older than the set, or lacks its labels, was
// made by someone else, and counts only if it has been handed over.
func (p *planner) listClaims(set kube.Object) error {
	made := func(object kube.Object) string { return object.Text("metadata", "creationTimestamp") } // in UTC, so it sorts as text
	otherwise := fmt.Sprint("no purge will delete the claims of ", set.Ref())
	claims, err := p.claimsOf(set)
	return sum(p.unlessLasting(err, otherwise), each(claims, func(claim kube.Object) error {
		switch {
		case owner(claim) == p.App:
			p.inv.Objects = including(p.inv.Objects, claim.Ref())
		case owner(claim) != "":
		case made(claim) < made(set):
			p.note("%v is older than its set, so a purge leaves it unless you label it %s=%s", claim.Ref(), OwnerLabel, p.App)
		case hasLabelsOf(set, claim):
			return p.optional(kube.Label(claim, OwnerLabel, p.App), "", otherwise)
		}
		return nil
	}))
}

// listOwnSetsClaims is listClaims for the version's own sets, which may be deleted by hand.
func (p *planner) listOwnSetsClaims(manifest kube.Object) error {
	set, _ := p.own(manifest.Ref()) // put has reported a failure
	if set.Ref().Type() != kube.StatefulSet || p.inv.isAdopted(set.Ref()) {
		return nil
	}
	return p.listClaims(set)
}

// keepOwnedClaims is nil once the garbage collector would delete no claim or snapshot along with an object. Each that it would
// becomes its own owner too, since an operator may put back an owner that is taken away. A purge then deletes them like
// any others, and so spares one that is kept or in use. A StatefulSet's own are left to detachClaims.
func (p *planner) keepOwnedClaims(doomed kube.Object) error {
	mayOwnData := isCustom(doomed.Ref())
	waived := func(err error) bool {
		return errors.Is(err, kube.ErrForbidden) && (p.Purge || p.isForced())
	}
	claims, err := p.list(claimKind, doomed.Ref().Namespace, "")
	if waived(err) || errors.Is(err, kube.ErrForbidden) && !mayOwnData {
		return nil
	} else if err != nil {
		return fmt.Errorf("cannot tell which claims would go with it: %w", err)
	}
	if mayOwnData {
		snapshots, err := p.list(snapshotKind, doomed.Ref().Namespace, "")
		if errors.Is(err, kube.ErrNotYet) && !errors.Is(err, kube.ErrUnknownKind) { // most clusters have no such kind
			return fmt.Errorf("cannot tell which snapshots would go with it: %w", err)
		}
		claims = slices.Concat(claims, snapshots)
	}
	return each(claims, func(claim kube.Object) (err error) {
		if claim.Deleting() || makesClaim(doomed, claim.Ref()) != nil {
			return nil
		}
		switch f := p.fateOf(claim, doomed, mostOwners); {
		case f.stays:
		case f.goes:
			err = p.keepClaim(claim)
		case f.unread == nil || !mayOwnData || waived(f.unread):
		case !isLasting(f.unread) && p.waited("the owners of", claim.Ref()) < p.grace():
			err = f.unread
		default: // it may as well be someone else's, so it gets no label, and no purge deletes it
			p.note("cannot tell who owns %v: %v", claim.Ref(), f.unread)
			err = p.pinClaim(claim)
		}
		if waived(err) && !claim.Kept() {
			return nil
		}
		return err
	})
}

// fate has where the lines of an object's owners end: whether any at one that is about
// to be deleted, any surely at someone else's, and any at one that cannot be read.
type fate struct {
	goes, stays bool
	unread      error
}

func (p *planner) fateOf(object, doomed kube.Object, depth int) (f fate) {
	for _, above := range ownersOf(object) {
		live, err := doomed, error(nil)
		if above.uid != doomed.UID() {
			live, err = p.get(above.Ref)
		}
		switch {
		case err != nil:
			f.unread = sum(f.unread, err)
		case isScratchOf(live, object) || live.UID() != above.uid:
		case above.uid == doomed.UID():
			f.goes = true
		case live.Deleting():
		case len(ownersOf(live)) == 0:
			f.stays = f.stays || owner(live) != p.App
		case depth == 0:
			f.unread = sum(f.unread, errors.New("it has too many owners above it"))
		default:
			further := p.fateOf(live, doomed, depth-1)
			f = fate{f.goes || further.goes, f.stays || further.stays, sum(f.unread, further.unread)}
		}
	}
	return f
}

// isScratchOf reports whether a claim is one of a pod's ephemeral volumes, which are meant to go with it.
func isScratchOf(pod, claim kube.Object) bool {
	return pod.Ref().Type() == "Pod" && slices.ContainsFunc(pod.List("spec", "volumes"), func(volume kube.Object) bool {
		return volume["ephemeral"] != nil && claim.Ref().Name == pod.Ref().Name+"-"+volume.Text("name")
	})
}

func referenceTo(live kube.Object) kube.Object {
	ref := live.Ref()
	return kube.Object{"apiVersion": ref.APIVersion, "kind": ref.Kind, "name": ref.Name, "uid": live.UID()}
}

// pinClaim makes a claim its own owner too, so that the garbage collector leaves it.
func (p *planner) pinClaim(claim kube.Object) error {
	if kube.Owns(claim, claim) {
		return nil
	}
	owners := append(claim.List("metadata", "ownerReferences"), referenceTo(claim))
	return p.editClaim(kube.Patch(claim, owners, "metadata", "ownerReferences"), fmt.Sprint(claim.Ref(), " no longer goes with its owner"))
}

func (p *planner) keepClaim(claim kube.Object) error {
	if err := p.pinClaim(claim); err != nil {
		return err
	}
	if owner(claim) == "" {
		return p.editClaim(kube.Label(claim, OwnerLabel, p.App), fmt.Sprint(claim.Ref(), " stays until a purge"))
	} else if owner(claim) == p.App {
		p.inv.Objects = including(p.inv.Objects, claim.Ref())
	}
	return nil
}

// detachClaims is nil once deleting a StatefulSet would delete none of its claims.
func (p *planner) detachClaims(set kube.Object) error {
	claims, err := p.claimsOf(set)
	switch isBlind := errors.Is(err, kube.ErrForbidden); {
	case isBlind && !kube.DeletesClaims(set):
		return nil
	case isBlind && p.isRemoval():
		return p.orphanClaims(set)
	case err != nil || len(claims) == 0:
		return err
	case kube.DeletesClaims(set):
		return p.editClaim(kube.Patch(set, "Retain", "spec", "persistentVolumeClaimRetentionPolicy", "whenDeleted"), fmt.Sprint(set.Ref(), " is to leave its claims"))
	case !kube.Seen(set):
		return notYet("its controller has not seen that its claims are to stay")
	}
	// The controller does this only for the claims of pods that it reaches.
	return each(those(claims, func(claim kube.Object) bool { return kube.Owns(set, claim) }), func(claim kube.Object) error {
		others := those(claim.List("metadata", "ownerReferences"), func(above kube.Object) bool { return above.Text("uid") != set.UID() })
		return p.editClaim(kube.Patch(claim, others, "metadata", "ownerReferences"), fmt.Sprint(claim.Ref(), " no longer goes with its set"))
	})
}

// pinKeptClaims is detachClaims for a purge, which spares only the claims that are marked to be kept.
func (p *planner) pinKeptClaims(set kube.Object) error {
	claims, err := p.claimsOf(set)
	if errors.Is(err, kube.ErrForbidden) {
		return nil
	}
	mayGo := func(claim kube.Object) bool {
		return claim.Kept() && (kube.DeletesClaims(set) || kube.Owns(set, claim))
	}
	return sum(err, each(those(claims, mayGo), p.pinClaim))
}

// orphanClaims deletes a StatefulSet with no right to its claims: first its pods, and then the set without what it owns.
func (p *planner) orphanClaims(set kube.Object) error {
	switch {
	case set.Text(whenScaledPath...) == "Delete":
		return p.editClaim(kube.Patch(set, "Retain", whenScaledPath...), fmt.Sprint(set.Ref(), " is to leave its claims"))
	case set.Number("spec", "replicas") > 0:
		return p.editClaim(kube.Patch(set, 0, "spec", "replicas"), fmt.Sprint("scaled down ", set.Ref()))
	case !kube.Seen(set):
	case set.Number("status", "replicas") == 0:
		p.do(fmt.Sprint("pruned ", set.Ref()), kube.DeleteAlone(set))
	case p.waited("the pods of", set.Ref()) > p.grace(): // its controller waits for ever on one that is unready
		pods, _ := p.ownPods(set.Ref().Namespace) // the next plan tries again
		for _, pod := range those(pods, func(pod kube.Object) bool { return kube.Owns(set, pod) && !pod.Deleting() }) {
			p.tidy("", kube.Delete(pod))
		}
	}
	return notYet("its pods are being deleted")
}

var whenScaledPath = []string{"spec", "persistentVolumeClaimRetentionPolicy", "whenScaled"}

// keepScaledClaims is nil once a StatefulSet, which may be absent, can go back to an earlier form with some replicas, and delete no
// claim. Those that a later version added have served, and nobody asked to scale down. Either form's policy may be the one that acts.
func (p *planner) keepScaledClaims(earlier, live kube.Object, replicas int64) error {
	if earlier.Text(whenScaledPath...) != "Delete" && live.Text(whenScaledPath...) != "Delete" {
		return nil
	}
	claims, err := p.claimsOf(earlier)
	if err == nil && live != nil {
		var later []kube.Object
		later, err = p.claimsOf(live)
		claims = append(claims, those(later, func(claim kube.Object) bool { return makesClaim(earlier, claim.Ref()) == nil })...)
	}
	first := earlier.Number("spec", "ordinals", "start")
	return sum(err, each(claims, func(claim kube.Object) error {
		name := claim.Ref().Name
		ordinal, _ := strconv.ParseInt(name[strings.LastIndex(name, "-")+1:], 10, 64) // makesClaim has read it
		if first <= ordinal && ordinal < first+replicas {
			return nil
		}
		return p.pinClaim(claim)
	}))
}

// scaleBackSafely comes before the apply of a manifest, which it may edit.
func (p *planner) scaleBackSafely(manifest, live kube.Object) error {
	if manifest.Ref().Type() != kube.StatefulSet || !p.inv.Change.goesBack() && !p.Reverts {
		return nil
	}
	replicas := max(1, p.inv.Scales[manifest.Ref().String()])
	if manifest.Get("spec", "replicas") != nil {
		replicas = manifest.Number("spec", "replicas")
	} else if live != nil {
		replicas = p.inv.scaleOf(live)
	}
	err := p.keepScaledClaims(manifest, live, replicas)
	if isLasting(err) { // a revert must go on
		manifest.Set("Retain", whenScaledPath...)
	}
	return p.unlessLasting(err, fmt.Sprint(manifest.Ref(), " keeps its claims when it is scaled, until the next version"))
}
