package keys

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// Change is what a ring has just learned.
type Change struct {
	// Own is set if the node signs with another key, has gained or lost the means to, or has been handed one. Ground is set if the ground does.
	Own, Ground bool
	// Sites are the others whose keys may have changed, in order.
	Sites []contact.Node
}

// OnChange adds a callback for when the ring has new statements. It is called on the loop, from within the method that brought them.
func (r *Ring) OnChange(f func(Change)) { r.onChange = append(r.onChange, f) }

// Learn takes up statements from anywhere, and reports whether any was news and worth keeping.
func (r *Ring) Learn(statements []signing.Statement) bool {
	known := r.known.Load()
	next := known.with(statements)
	if next != known {
		r.install(next)
	}
	return next != known
}

// Roll is this site's.
func (r *Ring) Roll() signing.Roll { return r.known.Load().rollOf(r.private.Node) }

// Kept lists the statements of the root, the ground and this site, which its members share and save.
func (r *Ring) Kept() []signing.Statement { return r.known.Load().kept(r.private.Node) }

func (d *directory) kept(self contact.Node) []signing.Statement {
	return signing.Union(d.fleet.all(), d.sites[self].all())
}

// All lists every statement that the ring has, for a ground that has been restored.
func (r *Ring) All() []signing.Statement {
	known := r.known.Load()
	lists := [][]signing.Statement{known.fleet.all()}
	for _, h := range known.sites {
		lists = append(lists, h.statements)
	}
	return signing.Union(lists...)
}

// Untold lists the statements that the adopted charter lacks, and that the ground may therefore not have.
func (r *Ring) Untold() []signing.Statement {
	known := r.known.Load()
	lists := [][]signing.Statement{signing.Without(known.fleet.all(), signing.Union(known.ground.Statements))}
	for node, h := range known.sites {
		if told := known.members[node].Statements; !h.is(h.origin, told) {
			lists = append(lists, signing.Without(h.statements, signing.Union(told)))
		}
	}
	return signing.Union(lists...)
}

// install makes a directory the ring's, after the node has done what it calls for.
func (r *Ring) install(next *directory) {
	before := r.known.Load()
	if r.keeping.Save != nil {
		next = r.succeed(r.enrol(next))
	}
	next = r.open(next)
	if r.keeping.Save != nil {
		next = next.with(r.handOver(next, false))
		r.save(next)
	}
	change := r.compare(before, next)
	self, was := next.members[r.private.Node], before.members[r.private.Node]
	news := change.Own || len(change.Sites) > 0 || next.fleet != before.fleet || next.sites[self.Node] != before.sites[self.Node] || self.Level != was.Level
	if !news {
		r.known.Store(next)
		return
	}
	next.edition++
	r.known.Store(next)
	for _, changed := range r.onChange {
		changed(change)
	}
}

func (r *Ring) compare(before, next *directory) (change Change) {
	change.Own = before.held.inUse != next.held.inUse || before.held.lacks != next.held.lacks || len(before.held.all) != len(next.held.all)
	if before.fleet != nil && before.fleet != next.fleet {
		was, _ := before.keyOf(before.ground.Node) // zero, then
		is, _ := next.keyOf(next.ground.Node)
		change.Ground = was.Key != is.Key
	}
	for node, member := range next.members {
		was, listed := before.members[node]
		if listed && node != r.private.Node && (next.sites[node] != before.sites[node] || was.Keys.Signing != member.Keys.Signing) {
			change.Sites = append(change.Sites, node)
		}
	}
	slices.Sort(change.Sites)
	return change
}

func (r *Ring) save(known *directory) {
	own := r.keeping.Own
	own.Statements = known.kept(r.private.Node)
	own.Origin = cmp.Or(own.Origin, known.members[r.private.Node].Keys.Signing)
	// After a failure the next change tries again. Until then a restart forgets only what others will repeat.
	same := own.Origin == r.keeping.Own.Origin && slices.EqualFunc(own.Statements, r.keeping.Own.Statements, signing.Statement.Is)
	if !same && r.keeping.Save(own) == nil {
		r.keeping.Own = own
	}
}

// open gives the directory the keys that its statements seal to this node.
func (r *Ring) open(known *directory) *directory {
	next, self := *known, known.members[r.private.Node]
	key, good := signing.SiteKey{Key: self.Keys.Signing}, true
	if h := known.historyOf(r.private.Node); len(h.all()) > 0 {
		own := held{all: slices.Concat(installedKeys(r.private).all, r.own)}
		if inbox := r.keeping.Own.Inbox; inbox != (Secret{}) {
			own.all = append(own.all, holding(inbox))
		}
		next.held = next.held.opening(h.roll().SiteKeys(), own, self.Keys)
		key, good = h.inUse()
		next.held.partial = r.keeping.Own.Inbox != Secret{} && next.held.misses(self.Keys.Signing) ||
			slices.ContainsFunc(h.roll().SiteKeys(), func(had signing.SiteKey) bool { return slices.ContainsFunc(had.Keys(), next.held.misses) })
	}
	next.held = next.held.using(key, good, r.installed(known))
	return &next
}

// installed is the key of the node's keys file that the charter names, or the nearest.
func (r *Ring) installed(known *directory) Secret {
	return r.private.Signing[min(int(known.members[r.private.Node].Keys.Version), len(r.private.Signing)-1)]
}

// enrol has a node that joined with no ticket grant its own key with the derived one.
func (r *Ring) enrol(known *directory) *directory {
	first, self := r.own[0].public, known.members[r.private.Node]
	if self.Keys.Ticketed || !r.Holds(self.Keys) || slices.ContainsFunc(known.rollOf(self.Node).Entries, func(e signing.Entry) bool { return e.Key == first }) {
		return known
	}
	return known.with([]signing.Statement{r.grantedBy(r.private.Signing[self.Keys.Version], known)})
}

func (r *Ring) grantedBy(derived Secret, known *directory) signing.Statement {
	own := r.keeping.Own
	return derived.grant(known.root, r.private.Node, own.Keys[0], signing.Grant{Kind: signing.Member, Name: own.Name, Badge: own.Badge})
}

// succeed makes the node a new key if a rotation asks for one, or its site has another issuer.
func (r *Ring) succeed(known *directory) *directory {
	roll, own := known.rollOf(r.private.Node), r.keeping.Own
	latest, good := r.memberKey(roll)
	if !good {
		return known
	}
	var badge signing.Badge
	entry, _ := roll.Good(latest.Public())
	// If a later key is not good, another would be no better.
	if isLast := latest == own.Keys[len(own.Keys)-1]; isLast && entry.Issuer != (signing.Key{}) && entry.Issuer != r.keeping.Issuer {
		badge.Issuer = r.keeping.Issuer
	}
	// The rotation falls when a signer does, whose thief may have asked for the highest.
	if roll.Rotation == own.Rotation && badge == (signing.Badge{}) {
		return known
	}
	successor := NewSecret(r.keeping.Random)
	next := known.with([]signing.Statement{latest.grant(known.root, roll.Site, successor, signing.Grant{Kind: signing.Member, First: r.own[0].public, Badge: badge})})
	own.Keys, own.Rotation, own.Statements = append(slices.Clip(own.Keys), successor), roll.Rotation, next.kept(roll.Site)
	if r.keeping.Save(own) != nil {
		return known // nobody may hear of a key that a restart would lose
	}
	r.keeping.Own, r.own = own, append(slices.Clip(r.own), holding(successor))
	return next
}

// memberKey is the node's latest good one.
func (r *Ring) memberKey(roll signing.Roll) (Secret, bool) {
	for _, key := range slices.Backward(r.own) {
		if roll.IsMember(key.public) {
			return key.secret, true
		}
	}
	return Secret{}, false
}

// HandOn seals the site's earlier keys to its recipients, so that whoever joins can open the secrets
// that were sealed to those. One member is mostly enough, so the others should wait for the leader.
func (r *Ring) HandOn() { r.Learn(r.handOver(r.known.Load(), true)) }

// handOver gives all the keys that the node holds to the recipients that lack the one in use, or any. So a spare needs no link.
func (r *Ring) handOver(known *directory, orAny bool) []signing.Statement {
	roll, self := known.rollOf(r.private.Node), known.members[r.private.Node]
	giver, good := r.memberKey(roll)
	if !good || !known.held.present || known.held.lacks || !self.TakesKeys() || r.keeping.Save == nil || !r.trusts(self) {
		return nil
	}
	inUse, _ := roll.InUse(known.fleet.roll())
	if !roll.KnowsAsMuchAs(inUse) {
		return nil
	}
	keys, lacking := []heldKey{known.held.inUse}, roll.Lacking(inUse)
	for _, key := range known.held.all {
		// A later key may be one whose drawer this node has yet to hear approved.
		later := roll.Had(key.public).Version > inUse.Version && !roll.KnowsAsMuchAs(roll.Had(key.public))
		if r.isUnused(known, key) || later || key == known.held.inUse {
			continue
		}
		keys = append(keys, key)
		// Whoever has the derived key has its earlier versions.
		if orAny && (!slices.Contains(r.private.Signing, [32]byte(key.secret)) || key.public == roll.Key) {
			lacking = append(lacking, roll.Lacking(roll.Had(key.public))...)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return []signing.Statement{known.state(giver, signing.SiteKey{Site: roll.Site}, keys, slices.Compact(slices.SortedFunc(slices.Values(lacking), signing.Key.Compare)))}
}

// isUnused is true of a derived key that is installed ahead of its use, and of the origin of a later ticket. Nothing was sealed to those.
func (r *Ring) isUnused(known *directory, key heldKey) bool {
	origin, version := known.members[r.private.Node].Keys, slices.Index(r.private.Signing, [32]byte(key.secret))
	return version > int(origin.Version) || version >= 0 && r.keeping.Own.Inbox != Secret{} && key.public != origin.Signing && key.public != r.keeping.Own.Origin
}

// trusts is false if a charter names a derived key for this site that the root may not have made. A stolen
// ground could grant itself a member with one, and be handed the keys to the site's secrets.
func (r *Ring) trusts(self message.Member) bool {
	return self.Keys.Ticketed || r.Holds(self.Keys) || self.Keys.Signing == r.keeping.Own.Origin || r.Endorses(self)
}

// Drawing is for the ground. It returns the work of making a new key for each site that needs one, which may be done off the
// loop. A key is sealed to its site's recipients, and then forgotten. Its version follows the clock, so that it is above any
// that a restored ground has forgotten.
func (r *Ring) Drawing(now time.Time) func() ([]signing.Statement, error) {
	known := r.known.Load()
	ground := known.fleet.roll()
	drawer, good := r.memberKey(ground)
	return func() (drawn []signing.Statement, _ error) {
		for _, node := range append(slices.Sorted(maps.Keys(known.sites)), ground.Site) {
			if !known.members[node].TakesKeys() || !known.historyOf(node).needsKey() {
				continue
			} else if !good {
				return nil, errors.New("this replica's own key is not a good one; `lodestar keys ground` shows it")
			}
			site := known.rollOf(node)
			next := site.Next(ground, uint64(max(now.Unix(), 0)))
			drawn = append(drawn, known.state(drawer, next, []heldKey{holding(NewSecret(r.keeping.Random))}, site.Keepers(next)))
		}
		return drawn, nil
	}
}

// state signs a SiteKey that seals some keys to others.
func (d *directory) state(by Secret, claim signing.SiteKey, keys []heldKey, to []signing.Key) signing.Statement {
	claim.Fleet = d.root
	var exchange []byte
	if slices.ContainsFunc(keys, func(key heldKey) bool { return key.public == d.members[claim.Site].Keys.Signing }) {
		exchange = d.held.exchange.Bytes()
	}
	claim = sealKeys(claim, keys, exchange, to)
	return must(signing.Sign(by.Signer(), signing.Claim{SiteKey: &claim}))
}

// sealKeys gives a claim one box for each recipient. exchange is the other half of the site's origin, if that is among the keys.
func sealKeys(claim signing.SiteKey, keys []heldKey, exchange []byte, to []signing.Key) signing.SiteKey {
	var publics []signing.Key
	var plain []byte
	for _, key := range keys {
		publics, plain = append(publics, key.public), append(plain, key.secret[:]...)
	}
	claim.Key, claim.Earlier, plain = publics[0], publics[1:], append(plain, exchange...)
	for _, recipient := range to {
		// A false member may have a key that nothing can be sealed to. It gets an empty box, and holds up nobody.
		box, _ := seal(recipient, boxInfo(claim), plain)
		claim.Sealed = append(claim.Sealed, signing.Sealed{To: recipient, Box: box})
	}
	return claim
}
