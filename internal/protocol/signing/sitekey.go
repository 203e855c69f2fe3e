package signing

import (
	"cmp"
	"slices"

	"lodestar/internal/protocol/wire"
)

// All of a site's members sign and encrypt with one key, so a message costs the same however many they are, and a new
// leader nothing. That key is good only while everyone who was given it is. These methods take the ground's own roll,
// since only its members draw keys.

// mostKept bounds the keys that a site has had, and their handovers, for the sake of what was sealed to them.
const mostKept = 64

// InUse is the latest key that a good member of the ground drew for the site, or else its Origin, which has no Version.
// If that is not good, the site has none: an earlier key has been handed to all who held a later one.
func (r Roll) InUse(ground Roll) (_ SiteKey, good bool) {
	key := r.originKey()
	if latest, drawn := r.latest(ground); drawn {
		key = latest.SiteKey
	}
	late := func(ended Key) bool { return !slices.Contains(key.After, ended) }
	return key, !slices.ContainsFunc(r.Ended(), late) && !slices.ContainsFunc(r.GivenTo(key), r.lapsed)
}

func (r Roll) latest(ground Roll) (drawn, bool) {
	for _, key := range r.newestFirst() {
		if key.Version > 0 && ground.IsMember(key.by) {
			return key, true
		}
	}
	return drawn{}, false
}

func (r Roll) newestFirst() []drawn {
	return slices.SortedStableFunc(slices.Values(r.siteKeys), func(a, b drawn) int { return cmp.Or(cmp.Compare(b.Version, a.Version), a.Key.Compare(b.Key)) })
}

// originKey counts as sealed to the inbox that it follows from.
func (r Roll) originKey() SiteKey {
	key := SiteKey{Fleet: r.Fleet, Site: r.Site, Key: r.Key}
	for _, e := range r.Entries {
		if e.Kind == Derived || e.Kind == Ticket && e.Origin == r.Key {
			key.Sealed = append(key.Sealed, Sealed{To: e.Inbox})
		}
	}
	return key
}

// handovers lists those of a key by good members.
func (r Roll) handovers(key Key) []drawn {
	return slices.DeleteFunc(slices.Clone(r.siteKeys), func(k drawn) bool {
		return k.Version > 0 || !slices.Contains(k.Keys(), key) || !r.IsMember(k.by)
	})
}

// GivenTo lists the keys that one was sealed to, when it was drawn or since.
func (r Roll) GivenTo(key SiteKey) (keys []Key) {
	for _, sealing := range append(r.handovers(key.Key), drawn{SiteKey: key}) {
		for _, one := range sealing.Sealed {
			keys = append(keys, one.To)
		}
	}
	return keys
}

// Had gives one of the site's keys, as it was drawn.
func (r Roll) Had(key Key) SiteKey {
	if key == r.Key {
		return r.originKey()
	}
	at := slices.IndexFunc(r.siteKeys, func(k drawn) bool { return k.Version > 0 && k.Key == key })
	if at < 0 {
		return SiteKey{Key: key}
	}
	return r.siteKeys[at].SiteKey
}

// OutlastsAWipe reports whether a node that joins with a good ticket, or has the derived key, could open all that the good members can.
func (r Roll) OutlastsAWipe(ground Roll) bool {
	fragile := func(key SiteKey) bool {
		given := r.GivenTo(key)
		return !slices.ContainsFunc(given, r.isInbox) && slices.ContainsFunc(given, r.isAMembers)
	}
	return !fragile(r.originKey()) && !slices.ContainsFunc(r.siteKeys, func(key drawn) bool {
		return key.Version > 0 && ground.IsMember(key.by) && fragile(key.SiteKey)
	})
}

// isAMembers reports whether a good member holds a key, though that may have ended: an earlier one of its own, or its inbox.
func (r Roll) isAMembers(key Key) bool {
	return slices.ContainsFunc(r.Entries, func(had Entry) bool {
		return had.Kind == Member && (had.Key == key || had.Inbox == key) &&
			slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Good && e.Holder() == had.Holder() })
	})
}

// KnowsAsMuchAs reports whether the roll has every revocation that a key was drawn after. A member
// that lacks one must not hand that key on, since it would take the thief for a recipient.
func (r Roll) KnowsAsMuchAs(key SiteKey) bool {
	within := func(some, all []Key) bool {
		return !slices.ContainsFunc(some, func(one Key) bool { return !slices.Contains(all, one) })
	}
	return within(key.After, r.Ended()) && within(key.Signers, r.formerSigners)
}

// Next is the key after the one in use, as yet with no secret. Its Version is at least a given one.
func (r Roll) Next(ground Roll, version uint64) SiteKey {
	last, _ := r.InUse(ground)
	return SiteKey{Site: r.Site, Version: max(last.Version+1, version), After: r.Ended(), Signers: inOrder(r.formerSigners), Rotation: r.Rotation}
}

// Keepers are those who should have a key: the Recipients, and the root if it was drawn for the
// ground. The ground takes no ticket, so only the root can bring that key to three new computers.
func (r Roll) Keepers(key SiteKey) []Key {
	if r.Ground && key.Version > 0 {
		return inOrder(append(r.Recipients(), r.Fleet))
	}
	return r.Recipients()
}

// Lacking lists the Keepers that have not been given a key.
func (r Roll) Lacking(key SiteKey) []Key {
	given := r.GivenTo(key)
	return slices.DeleteFunc(r.Keepers(key), func(to Key) bool { return slices.Contains(given, to) })
}

// NeedsKey reports whether the ground should draw the site a new one.
func (r Roll) NeedsKey(ground Roll) bool {
	key, good := r.InUse(ground)
	lacking := slices.DeleteFunc(r.Lacking(key), func(to Key) bool { return to == r.Fleet }) // any member hands it that
	if key.Version == 0 && r.Derived {
		// An earlier package knows no other key, so a ticket that is only lying in a safe does not end this one.
		lacking = slices.DeleteFunc(lacking, func(to Key) bool {
			return !slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Good && e.Kind == Member && (e.Inbox == to || e.Key == to) })
		})
	}
	return len(r.Recipients()) > 0 && (!good || !r.KnowsAsMuchAs(key) || key.Rotation != r.Rotation || len(lacking) > 0)
}

// SiteKeys lists those that the site has had, and their handovers. Whoever opens one can see that it is genuine.
func (r Roll) SiteKeys() (keys []SiteKey) {
	for _, key := range r.siteKeys {
		keys = append(keys, key.SiteKey)
	}
	return keys
}

// Statements lists those that are worth keeping. One by a key that was never granted is not.
func (r Roll) Statements(ground Roll) []Statement { return Union(r.Sorted(ground)) }

// Sorted parts Statements into those by good keys, and a few that a signer may yet approve or renew.
func (r Roll) Sorted(ground Roll) (good, void []Statement) {
	for _, c := range r.changes {
		_, byGood := r.Good(c.by.plain())
		switch {
		case !c.taken:
		case c.good || byGood && !c.bySigner:
			good = append(good, c.statement)
		case !c.bySigner || len(void) < mostKept:
			void = append(void, c.statement)
		}
	}
	// Keys and handovers are counted apart, and so are void ones, so that none can push out another's.
	counts := map[[2]bool]int{}
	for _, key := range r.newestFirst() {
		maker := ground
		if key.Version == 0 {
			maker = r
		}
		handedBack := r.Ground && key.Version == 0 && key.by == r.Fleet
		byGood := handedBack || maker.IsMember(key.by)
		sort := [2]bool{key.Version == 0, byGood}
		switch known := handedBack || slices.ContainsFunc(maker.Entries, func(e Entry) bool { return e.Kind == Member && e.Key == key.by }); {
		case !known || counts[sort] == mostKept:
			continue
		case byGood:
			good = append(good, key.statement)
		default:
			void = append(void, key.statement)
		}
		counts[sort]++
	}
	return good, void
}

// Published is what the site's entry in the charter has. For one that has only ever had its Origin that
// is nothing, so that a join changes no charter.
func (r Roll) Published(ground Roll) []Statement {
	changed := func(c change) bool {
		return c.bySigner && (!c.good || len(c.Revoke)+len(c.Members)+len(c.Machines)+len(c.Certificates) > 0 || c.Rotation > 0)
	}
	if len(r.siteKeys) == 0 && !slices.ContainsFunc(r.changes, changed) && len(r.Lacking(r.originKey())) == 0 {
		return nil
	}
	return r.Statements(ground)
}

// Proof is the least that shows another node which key the site uses, and lets the site's members open it. It is nothing for the Origin.
func (r Roll) Proof(ground Roll) (proof []Statement) {
	key, _ := r.InUse(ground)
	if latest, drawn := r.latest(ground); drawn {
		drawer, _ := ground.Good(latest.by)
		proof = slices.Concat(drawer.chain, []Statement{latest.statement})
	}
	for _, handover := range r.handovers(key.Key) {
		if slices.ContainsFunc(handover.Sealed, func(s Sealed) bool {
			return s.To != r.Fleet && !slices.ContainsFunc(key.Sealed, func(first Sealed) bool { return first.To == s.To })
		}) {
			giver, _ := r.Good(handover.by)
			proof = slices.Concat(proof, giver.chain, []Statement{handover.statement})
		}
	}
	return proof
}

// Ruling lists what good signers have said of the keys that may hold the site's, once the site has changed at all.
// A node that had a revocation, and not the later grant or renewal, would refuse the key in use.
func (r Roll) Ruling() (statements []Statement) {
	if len(r.siteKeys)+len(r.Ended())+len(r.formerSigners) == 0 {
		return nil
	}
	for _, c := range r.changes {
		if c.good && c.bearsOnTheSiteKey() {
			statements = append(statements, c.statement)
		}
	}
	return statements
}

func (c KeyChange) bearsOnTheSiteKey() bool {
	return len(c.Revoke)+len(c.Members) > 0 || slices.ContainsFunc(c.Grants, func(g Grant) bool { return g.Kind == Ticket || g.Kind == Member })
}

// Drawn is those of some statements in which the ground gives a site a key. One that is no neighbour needs no more.
func Drawn(statements []Statement) []Statement {
	return slices.DeleteFunc(slices.Clone(statements), func(s Statement) bool {
		claim, _ := wire.Decode[Claim](s.Claim) // an unreadable one gives none
		return claim.SiteKey == nil || claim.SiteKey.Version == 0
	})
}

// Plea lists all that the ground needs to draw a key which this view of the site would take.
func (r Roll) Plea() (statements []Statement) {
	for _, c := range r.changes {
		if c.taken && c.bearsOnTheSiteKey() {
			statements = append(statements, c.statement)
		}
	}
	for _, key := range r.siteKeys {
		if key.Version == 0 && slices.ContainsFunc(key.Sealed, func(s Sealed) bool { return r.lapsed(s.To) }) {
			statements = append(statements, key.statement)
		}
	}
	return statements
}
