package signing

import (
	"cmp"
	"slices"
)

// All of a site's members sign and encrypt with one key, so a message costs the same however many they are, and a new
// leader nothing. That key is good only while everyone who was given it is. These methods take the ground's own roll,
// since only its members draw keys.

// mostKept bounds the keys that a site has had, and their handovers, for the sake of what was sealed to them.
const mostKept = 64

// InUse is the latest good key of the site. It has no Version if it is the Origin.
func (r Roll) InUse(ground Roll) (_ SiteKey, exists bool) {
	for _, key := range r.newestFirst() {
		if key.Version > 0 && ground.IsMember(key.by) && r.unexposed(key.SiteKey) {
			return key.SiteKey, true
		}
	}
	origin := r.originKey()
	return origin, r.unexposed(origin)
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

// unexposed reports whether a key was drawn after every revocation, and given to nobody who has lapsed since.
func (r Roll) unexposed(key SiteKey) bool {
	late := func(ended Key) bool { return !slices.Contains(key.After, ended) }
	return !slices.ContainsFunc(r.Ended(), late) && !slices.ContainsFunc(r.GivenTo(key), r.lapsed)
}

// GivenTo lists the keys that one was sealed to, when it was drawn or by a good member since.
func (r Roll) GivenTo(key SiteKey) (keys []Key) {
	sealed := key.Sealed
	for _, handover := range r.siteKeys {
		if handover.Version == 0 && handover.Key == key.Key && r.IsMember(handover.by) {
			sealed = slices.Concat(sealed, handover.Sealed)
		}
	}
	for _, one := range sealed {
		keys = append(keys, one.To)
	}
	return keys
}

// Lacking lists the Recipients that have not been given a key.
func (r Roll) Lacking(key SiteKey) []Key {
	given := r.GivenTo(key)
	return slices.DeleteFunc(r.Recipients(), func(to Key) bool { return slices.Contains(given, to) })
}

// NeedsKey reports whether the ground should draw the site a new one.
func (r Roll) NeedsKey(ground Roll) bool {
	key, exists := r.InUse(ground)
	lacking := r.Lacking(key)
	if key.Version == 0 && r.Derived {
		// An earlier package knows no other key, so a ticket that is only lying in a safe does not end this one.
		lacking = slices.DeleteFunc(lacking, func(to Key) bool {
			return !slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Good && e.Kind == Member && (e.Inbox == to || e.Key == to) })
		})
	}
	return len(r.Recipients()) > 0 && (!exists || key.Rotation < r.Rotation || len(lacking) > 0)
}

// NextVersion is above that of every key by a good member of the ground.
func (r Roll) NextVersion(ground Roll) uint64 {
	for _, key := range r.newestFirst() {
		if ground.IsMember(key.by) {
			return key.Version + 1
		}
	}
	return 1
}

// SiteKeys lists those that the site has had, and their handovers. Whoever opens one can see that it is genuine.
func (r Roll) SiteKeys() (keys []SiteKey) {
	for _, key := range r.siteKeys {
		keys = append(keys, key.SiteKey)
	}
	return keys
}

// Statements lists those that are worth keeping. One by a key that was never granted is not.
func (r Roll) Statements(ground Roll) (kept []Statement) {
	for _, c := range r.changes {
		if c.taken {
			kept = append(kept, c.statement)
		}
	}
	var good, void []Statement
	for _, key := range r.newestFirst() {
		maker := ground
		if key.Version == 0 {
			maker = r
		}
		switch {
		case maker.IsMember(key.by):
			good = append(good, key.statement)
		case slices.ContainsFunc(maker.Entries, func(e Entry) bool { return e.Kind == Member && e.Key == key.by }):
			void = append(void, key.statement)
		}
	}
	return Union(kept, good[:min(len(good), mostKept)], void[:min(len(void), mostPending)])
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
