package kubernetes

import (
	"context"
	"errors"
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

// labelledLike lists the pods that have the labels which a StatefulSet gives its own.
func (in *instance) labelledLike(ctx context.Context, set kube.Object) ([]kube.Object, error) {
	var selector []string
	for key := range set.Map("spec", "selector", "matchLabels") {
		selector = append(selector, key+"="+set.Text("spec", "selector", "matchLabels", key))
	}
	return in.client.List(ctx, kube.Ref{APIVersion: "v1", Kind: "Pod", Namespace: set.Ref().Namespace}, strings.Join(selector, ","))
}

// claimsOf lists the claims that have the names which a StatefulSet gives its own. Kubernetes goes by nothing else.
func (in *instance) claimsOf(ctx context.Context, set kube.Object) ([]kube.Object, error) {
	if set.Ref().Type() != kube.StatefulSet || len(set.List("spec", "volumeClaimTemplates")) == 0 {
		return nil, nil
	}
	claims, err := in.client.List(ctx, kube.Ref{APIVersion: "v1", Kind: kube.Claim, Namespace: set.Ref().Namespace}, "")
	return slices.DeleteFunc(claims, func(claim kube.Object) bool { return makesClaim(set, claim.Ref()) == nil }), err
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

// growClaims gives a StatefulSet's claims the size of their templates, which its controller never does.
func (in *instance) growClaims(ctx context.Context, set kube.Object) error {
	claims, err := in.claimsOf(ctx, set)
	for _, claim := range claims {
		isOurs := hasLabelsOf(set, claim) || owner(claim) == in.App // growth cannot be undone
		if template := makesClaim(set, claim.Ref()); err == nil && isOurs && kube.Storage(claim) < kube.Storage(template) {
			_, err = in.client.Patch(ctx, claim, template.Get(storagePath...), storagePath...)
			err = about(claim, err)
		}
	}
	return err
}

// listClaims puts in the inventory the claims that a live StatefulSet has made, so that
// a purge finds them when the set is long gone. One that is older than the set, or lacks its labels, was
// made by someone else, and counts only if it has been handed over.
func (in *instance) listClaims(ctx context.Context, v *inventory, set kube.Object) error {
	made := func(object kube.Object) string { return object.Text("metadata", "creationTimestamp") } // in UTC, so it sorts as text
	before := len(v.Objects)
	claims, err := in.claimsOf(ctx, set)
	for _, claim := range claims {
		isNew := owner(claim) == "" && made(claim) >= made(set) && hasLabelsOf(set, claim)
		if owner(claim) == "" && made(claim) < made(set) && in.settled.IsZero() {
			in.say("%v is older than its set, so a purge leaves it unless you label it %s=%s", claim.Ref(), ownerLabel, in.App)
		}
		if err != nil || claim.Deleting() || !isNew && owner(claim) != in.App {
			continue
		}
		if isNew {
			err = about(claim, in.client.Label(ctx, claim, ownerLabel, in.App))
		}
		if err == nil && !lists(v.Objects, claim.Ref()) {
			v.add(claim.Ref())
		}
	}
	if errors.Is(err, kube.ErrForbidden) {
		in.say("no purge will delete the claims of %v: %v", set.Ref(), err)
	} else if err != nil {
		return err
	}
	if len(v.Objects) == before {
		return nil
	}
	return v.save(ctx)
}

// listFollowedClaims is listClaims for the version's own sets, which may be deleted by hand.
func (in *instance) listFollowedClaims(ctx context.Context, v *inventory) error {
	for _, f := range in.followed {
		if f.Type() != kube.StatefulSet || lists(v.Adopted, f.Ref) {
			continue
		}
		set, err := in.live(ctx, f.Ref)
		if set != nil {
			err = in.listClaims(ctx, v, set)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepOwnedClaims comes before a custom object is deleted, which would take the claims that it owns
// along. Each becomes its own owner too, since the operator may put back an owner that is taken away.
// A purge then deletes them like any others, and so spares one that is kept or in use.
func (in *instance) keepOwnedClaims(ctx context.Context, v *inventory, live kube.Object) error {
	if !isCustom(live.Ref()) {
		return nil
	}
	claims, err := in.client.List(ctx, kube.Ref{APIVersion: "v1", Kind: kube.Claim, Namespace: live.Ref().Namespace}, "")
	if errors.Is(err, kube.ErrForbidden) {
		in.say("any claims that %v owns go with it: %v", live.Ref(), err)
		return nil
	}
	for _, claim := range claims {
		if err != nil || claim.Deleting() {
			continue
		}
		var f fate
		switch err = in.followOwners(ctx, claim, live, mostOwners, &f); {
		case err != nil || f.stays:
		case f.goes:
			err = in.keepClaim(ctx, v, claim)
		case f.unknown: // it may as well be someone else's, so no purge is to delete it
			err = in.pinClaim(ctx, claim)
		}
		if in.purges && errors.Is(err, kube.ErrForbidden) && !claim.Kept() {
			err = nil
		}
		err = about(claim, err)
	}
	return err
}

// fate has where the lines of an object's owners end: whether any at one that is about
// to be deleted, any surely at someone else's, and any at one that cannot be read.
type fate struct{ goes, stays, unknown bool }

// followOwners adds to a fate, going upward. A pod's claim is scratch space.
func (in *instance) followOwners(ctx context.Context, object, doomed kube.Object, depth int, f *fate) error {
	for _, above := range ownersOf(object) {
		if above.uid == doomed.Text("metadata", "uid") {
			f.goes = true
			continue
		}
		if depth == 0 || above.Type() == "Pod" {
			continue
		}
		live, unknown, err := in.readOwner(ctx, above.Ref)
		switch {
		case err != nil:
			return err
		case unknown:
			f.unknown = true
		case live == nil || live.Deleting() || live.Text("metadata", "uid") != above.uid:
		case len(ownersOf(live)) == 0:
			f.stays = f.stays || owner(live) != in.App
		default:
			if err := in.followOwners(ctx, live, doomed, depth-1, f); err != nil {
				return err
			}
		}
	}
	return nil
}

// readOwner is nil for one that is gone, or that the account may not read. It may be a stranger's,
// whose webhook or API is down, so each kind is waited for only a while, and is then unknown.
func (in *instance) readOwner(ctx context.Context, ref kube.Ref) (live kube.Object, unknown bool, err error) {
	kind := kube.Ref{APIVersion: ref.APIVersion, Kind: ref.Kind, Name: "objects"}
	err = in.await(ctx, func() error {
		limited, cancel := context.WithTimeout(ctx, readWait)
		defer cancel()
		live, err = in.client.Get(limited, ref)
		switch err = in.unlessOutage(ctx, err); {
		case err == nil:
			delete(in.waiting, kind) // its next failure has the whole time
			return nil
		case isGone(err) || errors.Is(err, kube.ErrForbidden):
			return nil
		case !errors.Is(err, kube.ErrNotYet) || in.waitsFor(kind, "one owns a claim, and cannot be read"):
			return err
		}
		in.say("going on without knowing who owns %v: %v", ref, err)
		unknown = true
		return nil
	})
	return live, unknown, err
}

// pinClaim makes a claim its own owner too, so that the garbage collector leaves it.
func (in *instance) pinClaim(ctx context.Context, claim kube.Object) error {
	if kube.Owns(claim, claim) {
		return nil
	}
	ref := claim.Ref()
	itself := kube.Object{"apiVersion": ref.APIVersion, "kind": ref.Kind, "name": ref.Name, "uid": claim.Text("metadata", "uid")}
	_, err := in.client.Patch(ctx, claim, append(claim.List("metadata", "ownerReferences"), itself), "metadata", "ownerReferences")
	if err == nil {
		in.say("%v no longer goes with its owner", ref)
	}
	return err
}

func (in *instance) keepClaim(ctx context.Context, v *inventory, claim kube.Object) error {
	if err := in.pinClaim(ctx, claim); err != nil {
		return err
	}
	if owner(claim) == "" {
		if err := in.client.Label(ctx, claim, ownerLabel, in.App); err != nil {
			return err
		}
	}
	v.add(claim.Ref())
	return v.save(ctx)
}

var whenDeletedPath = []string{"spec", "persistentVolumeClaimRetentionPolicy", "whenDeleted"}

// detachClaims sees that deleting a StatefulSet will delete none of its claims.
func (in *instance) detachClaims(ctx context.Context, set kube.Object) error {
	if set.Ref().Type() != kube.StatefulSet {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, min(statusWait, in.deadline()/3))
	defer cancel()
	return in.await(limited, func() error {
		live, err := in.live(ctx, set.Ref())
		if live == nil {
			return err
		}
		return in.stepDetaching(ctx, live)
	})
}

func (in *instance) stepDetaching(ctx context.Context, set kube.Object) error {
	claims, err := in.claimsOf(ctx, set)
	deletes := set.Text(whenDeletedPath...) == "Delete"
	switch {
	case errors.Is(err, kube.ErrForbidden) && !deletes:
		return nil
	case err != nil || len(claims) == 0:
		return err
	case deletes:
		if set, err = in.client.Patch(ctx, set, "Retain", whenDeletedPath...); err != nil {
			return err
		}
	}
	claims = slices.DeleteFunc(claims, func(claim kube.Object) bool { return !kube.Owns(set, claim) })
	if !kube.Seen(set) {
		return kube.NotYet(errors.New("its controller has not seen that its claims are to stay"))
	}
	// The controller does this only for the claims of pods that it reaches.
	for _, claim := range claims {
		others := slices.DeleteFunc(claim.List("metadata", "ownerReferences"), func(o kube.Object) bool { return o.Text("uid") == set.Text("metadata", "uid") })
		if _, err := in.client.Patch(ctx, claim, others, "metadata", "ownerReferences"); err != nil {
			return about(claim, err)
		}
	}
	return nil
}
