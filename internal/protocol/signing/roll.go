package signing

import (
	"cmp"
	"crypto/sha256"
	"slices"
)

// Nodes can sign without end, so a roll takes only so many of their grants: good ones, and ones that wait for approval.
const mostGranted, mostPending = 1024, 16

// Roll is what some statements say of one site's keys. A key is good if a good key granted it, and no good key revoked it.
type Roll struct {
	Origin
	Fleet Key
	// Entries has each key after the one that granted it.
	Entries []Entry
	// Rotation is the highest that a good signer has asked for.
	Rotation uint32

	// formerSigners has the hash of each revoked one.
	formerSigners []Key
	changes       []change
	siteKeys      []drawn
	// revoked, members and machines are the good signers' lists.
	revoked, members, machines []Key
	derivedLost                bool
}

// Entry is one key. One that is neither Good nor Revoked is pending: whoever granted it is no longer good.
type Entry struct {
	Grant
	Good, Revoked bool

	// chain has its grant, and those of its granters up to a signer's.
	chain []Statement
}

// change is a KeyChange whose signature is sound.
type change struct {
	KeyChange
	statement Statement
	by        Signer
	// bySigner is set for a signer or the root, and good unless that was revoked.
	bySigner, good bool
	// taken is set for a signer's, and for a grant that its key could make.
	taken bool
}

// drawn is a SiteKey whose signature is sound.
type drawn struct {
	SiteKey
	statement Statement
	by        Key
}

// Roll passes over the statements that are about anything else.
func (r Rules) Roll(origin Origin, statements []Statement) Roll {
	roll := Roll{Origin: origin, Fleet: r.Fleet()}
	for _, signer := range r.Revoked {
		roll.formerSigners = append(roll.formerSigners, sha256.Sum256(signer.Key))
	}
	elsewhere := func(s Statement) bool {
		site, aboutKeys := s.Site()
		return !aboutKeys || site != origin.Site
	}
	for _, one := range openAll(slices.DeleteFunc(slices.Clone(statements), elsewhere)) {
		roll.read(r, one)
	}
	roll.settle()
	return roll
}

func (r *Roll) read(rules Rules, one opened) {
	switch statement, claim, by := one.statement, one.claim, one.by; {
	case claim.Keys != nil && claim.Keys.Fleet == r.Fleet:
		_, err := rules.Find(by)
		c := change{KeyChange: *claim.Keys, statement: statement, by: by, good: err == nil}
		c.bySigner = c.good || slices.ContainsFunc(rules.Revoked, by.Is)
		if c.bySigner && (by.Is(rules.Root) || !r.NeedsRoot(c.KeyChange)) || !c.bySigner && c.isConsentedTo() {
			r.changes = append(r.changes, c)
		}
	case claim.Keys == nil && claim.SiteKey.Fleet == r.Fleet && by.plain() != Key{}:
		r.siteKeys = append(r.siteKeys, drawn{*claim.SiteKey, statement, by.plain()})
	}
}

// NeedsRoot reports whether a change is beyond a signer. One who could grant a member of the ground would be the ground,
// with no token, and could sign the builds that it sent.
func (o Origin) NeedsRoot(c KeyChange) bool {
	return o.Ground && len(c.Grants)+len(c.Revoke)+len(c.Members)+len(c.Machines)+len(c.Certificates) > 0
}

// settle works out the entries from the changes.
func (r *Roll) settle() {
	r.derivedLost = false
	r.grant()
	// The derived key is also the site's first, and so is handed to whomever a stolen signer granted.
	if r.Derived && slices.ContainsFunc(r.GivenTo(SiteKey{Key: r.Key}), r.lapsed) {
		r.derivedLost = true
		r.grant()
	}
}

func (r *Roll) grant() {
	r.Entries, r.revoked, r.members, r.machines = nil, nil, nil, nil
	for i, c := range r.changes {
		r.changes[i].taken = c.bySigner
		if c.good {
			r.revoked, r.members, r.machines = append(r.revoked, c.Revoke...), append(r.members, c.Members...), append(r.machines, c.Machines...)
			r.Rotation = max(r.Rotation, c.Rotation)
		}
	}
	if r.Derived {
		r.add(Grant{Kind: Derived, Key: r.Key, Inbox: r.Key}, true, nil)
	}
	// All that is good comes first, so a key that has two grants goes by the good one.
	for _, good := range []bool{true, false} {
		for _, c := range r.changes {
			for _, grant := range c.Grants {
				if c.bySigner && c.good == good && grant.Kind != Derived {
					r.add(grant, good, []Statement{c.statement})
				}
			}
		}
		room := map[bool]int{true: mostGranted, false: mostPending}[good]
		for followed := 0; followed < len(r.Entries); followed++ { //nolint:intrange // the entries grow
			if r.Entries[followed].Good == good {
				room = r.follow(r.Entries[followed], room)
			}
		}
	}
}

// follow takes up to so many of one key's grants, and returns the room that is left. A grant of a
// key that a signer has granted too is kept, since that signer may turn out to be a thief.
func (r *Roll) follow(granter Entry, room int) int {
	for i, c := range r.changes {
		if c.taken || len(c.Grants) != 1 || room == 0 || c.by.plain() != granter.Key {
			continue
		}
		if grant, allowed := granter.passOn(c.Grants[0]); allowed {
			r.add(grant, granter.Good, append(slices.Clip(granter.chain), c.statement))
			r.changes[i].taken, room = true, room-1
		}
	}
	return room
}

// passOn gives what a key's grant of another amounts to. A node cannot choose its inbox, nor a successor its name.
func (g Grant) passOn(next Grant) (_ Grant, allowed bool) {
	joined := Grant{Kind: next.Kind, Key: next.Key, Name: next.Name, Badge: next.Badge}
	if next.Kind == Member {
		joined.Inbox = g.Inbox
	}
	switch g.Kind {
	case Ticket, Derived:
		return joined, next.First == Key{} && (next.Kind == Member || next.Kind == Machine)
	case CrewTicket:
		return joined, next.First == Key{} && next.Kind == Machine
	case Member, Machine:
		if g.Issuer != (Key{}) { // it may have been given a certificate of another
			g.Issuer = cmp.Or(next.Issuer, g.Issuer)
		}
		return Grant{Kind: g.Kind, Key: next.Key, Name: g.Name, Inbox: g.Inbox, First: g.Holder(), Badge: g.Badge}, next.First == g.Holder()
	}
	return Grant{}, false
}

// add passes over a key that its holder has already. A thief may claim another's key as its own successor, so holders are kept apart.
func (r *Roll) add(grant Grant, byGood bool, chain []Statement) {
	if slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Key == grant.Key && e.Holder() == grant.Holder() }) {
		return
	}
	revoked := slices.Contains(r.revoked, grant.Key) || slices.Contains(r.members, grant.Holder())
	switch grant.Kind {
	case Derived:
		revoked = len(r.Ended()) > 0
	case Machine, CrewTicket:
		revoked = revoked || slices.Contains(r.machines, grant.Holder())
	case Ticket, Member:
	}
	r.Entries = append(r.Entries, Entry{Grant: grant, Good: byGood && !revoked, Revoked: revoked, chain: chain})
}

// anyDerived stands for the derived key among those that have Ended, since two nodes may know different versions of it.
var anyDerived = Key{31: 1}

// Ended lists all that has been revoked, of what could hold the site's key.
func (r Roll) Ended() []Key {
	ended := slices.Concat(r.revoked, r.members)
	// The derived key was the site's too, so it has been handed to every member.
	if r.derivedLost || r.Derived && len(ended) > 0 {
		ended = append(ended, anyDerived)
	}
	return inOrder(ended)
}

// Good gives a key's entry if it is good.
func (r Roll) Good(key Key) (Entry, bool) {
	at := slices.IndexFunc(r.Entries, func(e Entry) bool { return e.Good && e.Key == key })
	if at < 0 {
		return Entry{}, false
	}
	return r.Entries[at], true
}

// Is compares two keys, and their standing.
func (e Entry) Is(other Entry) bool {
	return e.Grant == other.Grant && e.Good == other.Good && e.Revoked == other.Revoked
}

// Chain lists the grants that lead from a signer, or the derived key, to this one.
func (e Entry) Chain() []Statement { return e.chain }

// IsMember reports whether a key is a good Member.
func (r Roll) IsMember(key Key) bool {
	return slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Good && e.Kind == Member && e.Key == key })
}

func (r Roll) isInbox(key Key) bool {
	return !slices.Contains(r.revoked, key) &&
		slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Good && (e.Kind == Ticket || e.Kind == Derived) && e.Inbox == key })
}

// Recipients are the fewest keys that reach every good member, and whoever joins with a good ticket.
func (r Roll) Recipients() (keys []Key) {
	for _, e := range r.Entries {
		switch {
		case !e.Good:
		case r.isInbox(e.Inbox):
			keys = append(keys, e.Inbox)
		case e.Kind == Member:
			keys = append(keys, e.Key)
		}
	}
	return inOrder(keys)
}

// lapsed reports whether a key is known, and may no longer be given the site's.
func (r Roll) lapsed(key Key) bool {
	known := slices.Contains(r.Ended(), key) || slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Key == key || e.Inbox == key })
	return known && !r.IsMember(key) && !r.isInbox(key)
}
