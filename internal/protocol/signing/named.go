package signing

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// What people call a node. Names are not unique, so each must lead to one holder, or be refused.

// initPrefix marks the node that init wrote for a place, whatever else has taken its name.
const initPrefix = "init/"

var usualName = regexp.MustCompile(`^(controller|replica|machine)/(0|[1-9][0-9]{0,8})$`)

// placeNamed is empty unless a name is one that init gives.
func placeNamed(name string) string {
	if !usualName.MatchString(name) {
		return ""
	}
	return strings.Replace(name, "controller/", replicaPrefix, 1)
}

// Find gives the entry that has a key, or else one for each holder of that name, among some. A thief chooses its name, so keys go first.
func (r Roll) Find(name string, among func(Entry) bool) (found []Entry) {
	byKey := slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Key.String() == name })
	for _, e := range r.Entries {
		if among(e) && (e.Key.String() == name || !byKey && e.Name == name) {
			found = withHolder(found, e)
		}
	}
	return found
}

func withHolder(entries []Entry, e Entry) []Entry {
	if slices.ContainsFunc(entries, func(other Entry) bool { return other.Holder() == e.Holder() }) {
		return entries
	}
	return append(entries, e)
}

// Ambiguous refuses a name that several have.
func Ambiguous(name string, found []Entry, others ...string) error {
	for _, e := range found {
		others = append(others, e.Key.String())
	}
	return fmt.Errorf("%q may mean more than one; in its place give %s", name, strings.Join(others, " or "))
}

// resolve gives the one ticket or node that a name means. If that is one of init's which the ground has not heard, it gives its place.
func (r Roll) resolve(name string) (_ Entry, unlisted string, _ error) {
	plain, onlyOfInit := strings.CutPrefix(name, initPrefix)
	place, standing := placeNamed(plain), func(e Entry) bool { return !e.Revoked }
	var found []Entry
	if !onlyOfInit || place == "" {
		found = r.Find(name, standing)
	}
	listed := false
	for _, e := range r.Entries {
		if e.isOfInit(place) && standing(e) {
			found = withHolder(found, e)
		}
		listed = listed || e.isOfInit(place)
	}
	issuers := r.presentIssuers()
	inForce := slices.ContainsFunc(issuers, func(issuer Key) bool { return !r.Ends(Certificate{Issuer: issuer, Place: place}) })
	if place != "" && !listed && inForce {
		unlisted = place
	}
	ended := len(issuers) > 0 && !inForce
	switch {
	case len(found) == 1 && unlisted == "":
		return found[0], "", nil
	case len(found) == 0 && unlisted != "":
		return Entry{}, unlisted, nil
	case unlisted != "":
		return Entry{}, "", Ambiguous(name, found, initPrefix+plain+", for the one that init wrote,")
	case len(found) > 1:
		return Entry{}, "", Ambiguous(name, found)
	case listed || ended || len(r.Find(name, func(Entry) bool { return true })) > 0:
		return Entry{}, "", fmt.Errorf("%s is revoked already", name)
	}
	return Entry{}, "", fmt.Errorf("the ground has heard of no ticket or node called %q; `lodestar keys SITE` lists them. For one that it has yet to hear, revoke the ticket that it joined with", name)
}

func (r Roll) everIssuers() (issuers []Key) {
	for _, e := range r.Entries {
		if e.Issuer != (Key{}) {
			issuers = append(issuers, e.Issuer)
		}
	}
	return inOrder(issuers)
}

// RevokeNamed is Revoke by names or keys. It also ends the certificates that init wrote for those nodes, since an agent of
// init's has nothing else. A node that was installed in the same place has the same one, which ends only if evenShared.
func (r Roll) RevokeNamed(names []string, evenShared bool) (KeyChange, error) {
	var holders []Key
	var places []string
	for _, name := range names {
		switch e, unlisted, err := r.resolve(name); {
		case err != nil:
			return KeyChange{}, err
		case strings.HasPrefix(unlisted, replicaPrefix): // it was never heard, and so has only what init wrote
			holders, places = append(holders, r.Key), append(places, unlisted)
		case unlisted != "":
			places = append(places, unlisted)
		case e.Issuer != Key{}:
			holders, places = append(holders, e.Holder()), append(places, strings.Fields(e.Places)...)
		default:
			holders = append(holders, e.Holder())
		}
	}
	change, err := r.Revoke(holders...)
	after := r.After(change)
	for _, place := range places {
		for _, issuer := range r.everIssuers() {
			if evenShared || !after.hasMemberOfInit(place) {
				change.Certificates = append(change.Certificates, Certificate{Issuer: issuer, Place: place})
			}
		}
	}
	return change, err
}

// Effect is what a signer should know of a change that revokes something.
type Effect struct {
	// Stay has one grant for each node that is good afterwards. A stolen key may have made any of them.
	Stay []Grant
	// Shared are the places of revoked members whose certificates stay, since their replacements have the same.
	Shared []string
}

// EffectOf is zero for a change that revokes nothing.
func (r Roll) EffectOf(change KeyChange) (effect Effect) {
	if len(change.Revoke)+len(change.Members)+len(change.Machines)+len(change.Certificates) == 0 {
		return effect
	}
	after := r.After(change)
	var stay []Entry
	for _, e := range after.Entries {
		if e.Good && (e.Kind == Member || e.Kind == Machine) {
			stay = withHolder(stay, e)
		}
		left := e.Issuer != Key{} && slices.Contains(change.Members, e.Holder()) && !after.Ends(Certificate{Issuer: e.Issuer, Place: e.Place()})
		if left && !slices.Contains(effect.Shared, e.Place()) {
			effect.Shared = append(effect.Shared, e.Place())
		}
	}
	for _, e := range stay {
		effect.Stay = append(effect.Stay, e.Grant)
	}
	return effect
}
