package signing

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/protocol/wire"
)

// These methods word what a signer means to do. Each result is one statement, since a node that had
// half of it would believe a thief, or cut off a member.

// Change is an empty one for this site.
func (r Roll) Change() KeyChange { return KeyChange{Fleet: r.Fleet, Site: r.Site} }

// After is the roll as it would be if a good signer made a change.
func (r Roll) After(next KeyChange) Roll {
	r.changes = append(slices.Clone(r.changes), change{KeyChange: next, bySigner: true, good: true})
	r.settle()
	return r
}

// Revoke ends the tickets and the nodes that have some keys, with the inboxes that they held. Its Grants
// are the nodes that would fall with those. Show them to the signer: a stolen ticket may have made one.
func (r Roll) Revoke(keys ...Key) (KeyChange, error) {
	next := r.Change()
	for _, key := range keys {
		at := slices.IndexFunc(r.Entries, func(e Entry) bool { return e.Holder() == key })
		if at < 0 {
			return next, fmt.Errorf("the site has no ticket or node that began with the key %s", key)
		}
		switch e := r.Entries[at]; e.Kind {
		case Member:
			next.Members, next.Revoke = append(next.Members, key), append(next.Revoke, e.Inbox)
		case Ticket, Derived:
			next.Revoke = append(next.Revoke, key, e.Inbox)
		case Machine, CrewTicket:
			next.Machines = append(next.Machines, key)
		}
	}
	return r.sparing(next)
}

// RevokeSuperseded grants each member's latest key, and ends its earlier ones and the inboxes that lay beside them.
func (r Roll) RevokeSuperseded() (KeyChange, error) {
	next := r.Change()
	for _, e := range r.Entries {
		switch successors := r.successors(e); {
		case !e.Good || e.Kind != Member || len(successors) == 0:
		case len(successors) > 1:
			return next, fmt.Errorf("%s has made two successors, so a copy of its disk is in use; revoke it, and join it again", e.Name)
		default:
			next.Revoke = append(next.Revoke, e.Key, e.Inbox)
		}
	}
	if len(next.Revoke) == 0 {
		return next, errors.New("no member has been heard with a new key")
	}
	return r.sparing(next)
}

func (r Roll) successors(e Entry) (keys []Key) {
	for _, c := range r.changes {
		if !c.bySigner && len(c.Grants) == 1 && c.by.plain() == e.Key && c.Grants[0].First == e.Holder() {
			keys = append(keys, c.Grants[0].Key)
		}
	}
	return inOrder(keys)
}

// sparing adds a grant for each good node that a change would end without naming it.
func (r Roll) sparing(next KeyChange) (KeyChange, error) {
	next.Revoke = slices.DeleteFunc(inOrder(next.Revoke), func(key Key) bool { return key == Key{} })
	after := r.After(next)
	for _, e := range r.Entries {
		spared := slices.ContainsFunc(after.Entries, func(a Entry) bool { return a.Key == e.Key && a.Holder() == e.Holder() && (a.Good || a.Revoked) })
		if !e.Good || spared {
			continue
		}
		twin := slices.IndexFunc(next.Grants, func(g Grant) bool { return g.Kind == e.Kind && g.Name == e.Name && g.Holder() != e.Holder() })
		if twin >= 0 {
			return next, fmt.Errorf("two nodes are called %s, with the keys %s and %s; revoke the one that is gone or false too", e.Name, next.Grants[twin].Holder(), e.Holder())
		}
		next.Grants = append(next.Grants, e.Grant)
		after = r.After(next)
	}
	return next, nil
}

// Approve grants pending keys.
func (r Roll) Approve(keys ...Key) (KeyChange, error) {
	next := r.Change()
	for _, key := range keys {
		at := slices.IndexFunc(r.Entries, func(e Entry) bool { return e.Key == key && !e.Good && !e.Revoked })
		if at < 0 {
			return next, fmt.Errorf("the key %s is not pending", key)
		}
		next.Grants = append(next.Grants, r.Entries[at].Grant)
	}
	return next, nil
}

// Rotate asks each member for a successor, and the ground for a new key of the site.
func (r Roll) Rotate() KeyChange {
	next := r.Change()
	next.Rotation = r.Rotation + 1
	return next
}

// SignedBy lists a signer's changes. They fall with it, unless another signs them again.
func (r Roll) SignedBy(signer Signer) (changes []KeyChange) {
	for _, c := range r.changes {
		if c.by.Is(signer) {
			changes = append(changes, c.KeyChange)
		}
	}
	return changes
}

// Renew joins some of a signer's changes into one.
func (r Roll) Renew(changes []KeyChange) KeyChange {
	next := r.Change()
	for _, c := range changes {
		next.Certificates = append(next.Certificates, c.Certificates...)
		next.Grants, next.Rotation = append(next.Grants, c.Grants...), max(next.Rotation, c.Rotation)
		next.Revoke, next.Members, next.Machines = append(next.Revoke, c.Revoke...), append(next.Members, c.Members...), append(next.Machines, c.Machines...)
	}
	return next
}

// Offer is what the key of a change's only grant signs.
func (c KeyChange) Offer() []byte {
	return wire.Encode([]any{"lodestar consent", c.Fleet, c.Site, c.Grants})
}

func (c KeyChange) isConsentedTo() bool {
	return len(c.Grants) == 1 && ed25519.Verify(c.Grants[0].Key[:], c.Offer(), c.Consent)
}
