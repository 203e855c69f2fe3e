package keys

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// directory is what a ring knows at one time: the latest charter's members, and every statement so far. Once installed it never changes.
type directory struct {
	root    signing.Key
	ground  message.Member
	members map[contact.Node]message.Member
	retired []contact.Node
	// fleet is the ground's history, with the root's statements, which rules reads once.
	fleet *history
	rules func() signing.Rules
	// sites has the history of each other site about which anything is stated.
	sites map[contact.Node]*history
	// askers are the peers that have said that they have no key for this site.
	askers []contact.Node
	// met holds the exchange key of each relay that has introduced itself since the latest charter.
	met *sync.Map

	held    held
	edition uint64
}

// history is the statements about one site. They are read when first needed, since a wide fleet's ground has very many.
type history struct {
	origin     signing.Origin
	statements []signing.Statement
	roll       func() signing.Roll
	inUse      func() (signing.SiteKey, bool)
	needsKey   func() bool
}

func (h *history) is(origin signing.Origin, statements []signing.Statement) bool {
	return h != nil && h.origin == origin && slices.EqualFunc(h.statements, statements, signing.Statement.Is)
}

func (h *history) all() []signing.Statement {
	if h == nil {
		return nil
	}
	return h.statements
}

// read makes a site's history. It holds on to the ground's, and not to the directory.
func (d *directory) read(origin signing.Origin, statements []signing.Statement) *history {
	h, rules, ground := &history{origin: origin, statements: statements}, d.rules, d.fleet
	if origin.Site == d.ground.Node {
		ground = h
	}
	h.roll = sync.OnceValue(func() signing.Roll { return rules().Roll(origin, statements) })
	h.inUse = sync.OnceValues(func() (signing.SiteKey, bool) { return h.roll().InUse(ground.roll()) })
	h.needsKey = sync.OnceValue(func() bool { return h.roll().NeedsKey(ground.roll()) })
	return h
}

// historyOf is nil for a site about which nothing is stated.
func (d *directory) historyOf(node contact.Node) *history {
	if node == d.ground.Node {
		return d.fleet
	}
	return d.sites[node]
}

func (d *directory) rollOf(node contact.Node) signing.Roll {
	if h := d.historyOf(node); h != nil {
		return h.roll()
	}
	return d.rules().Roll(d.members[node].Origin(), nil)
}

// keyOf is the one that a site uses.
func (d *directory) keyOf(node contact.Node) (signing.SiteKey, error) {
	member, listed := d.members[node]
	h := d.historyOf(node)
	switch {
	case !listed:
		return signing.SiteKey{}, fmt.Errorf("node %d is not in the charter", node)
	case len(h.all()) == 0:
		return signing.SiteKey{Key: member.Keys.Signing}, nil
	}
	key, good := h.inUse()
	if !good {
		return signing.SiteKey{}, fmt.Errorf("the key of %s has been revoked, and it has not been given another yet", member.Name)
	}
	return key, nil
}

// withGround has other keys for the ground, and some more statements of its own or the root's. The other sites are yet to be read again.
func (d *directory) withGround(keys message.PublicKeys, statements []signing.Statement) *directory {
	next := *d
	next.ground.Keys = keys
	return next.withFleet(signing.Union(d.fleet.all(), statements))
}

func (d *directory) withFleet(statements []signing.Statement) *directory {
	next, root := *d, d.root
	if !d.fleet.is(d.ground.Origin(), statements) {
		next.rules = sync.OnceValue(func() signing.Rules { return signing.Read(root, statements) })
		next.fleet = next.read(d.ground.Origin(), statements)
	}
	return &next
}

// under is the directory with a new charter. No statement is forgotten, though a restored ground's charter may lack it.
func (d *directory) under(charter message.Charter) *directory {
	ground, next := charter.Ground(), *d
	if d.ground.Keys.Version > ground.Keys.Version && d.ground.Keys.Version > d.members[ground.Node].Keys.Version {
		ground.Keys = d.ground.Keys // a hello has been ahead of the charter
	}
	next.ground, next.retired, next.met = ground, charter.Retired, new(sync.Map)
	next = *next.withGround(ground.Keys, ground.Statements)
	next.members, next.sites = make(map[contact.Node]message.Member, len(charter.Members)), map[contact.Node]*history{}
	for _, member := range charter.Members {
		next.members[member.Node] = member
		known := d.sites[member.Node]
		if member.Node == ground.Node || known == nil && len(member.Statements) == 0 {
			continue
		}
		statements := known.all()
		if !known.is(member.Origin(), member.Statements) {
			statements = signing.Union(statements, member.Statements)
		}
		if next.fleet != d.fleet || !known.is(member.Origin(), statements) {
			known = next.read(member.Origin(), statements)
		}
		next.sites[member.Node] = known
	}
	return &next
}

// with takes up the statements, from anywhere, that are worth keeping. It returns d itself if none is.
func (d *directory) with(statements []signing.Statement) *directory {
	bySite := map[contact.Node][]signing.Statement{}
	for _, statement := range statements {
		site, aboutKeys := statement.Site()
		if !aboutKeys {
			site = d.ground.Node
		}
		bySite[site] = append(bySite[site], statement)
	}
	next := d
	if news := signing.Without(bySite[d.ground.Node], d.fleet.all()); len(news) > 0 {
		tried := d.withGround(d.ground.Keys, news)
		good, void := tried.fleet.roll().Sorted(tried.fleet.roll())
		if kept, adds := adding(d, d.fleet, slices.Concat(tried.rules().Statements, good), void); adds {
			next = d.withFleet(kept).readAgain()
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		member, listed := d.members[site]
		known := next.sites[site].all()
		news := signing.Without(bySite[site], known)
		if !listed || site == d.ground.Node || len(news) == 0 {
			continue
		}
		good, void := next.rules().Roll(member.Origin(), slices.Concat(known, news)).Sorted(next.fleet.roll())
		kept, adds := adding(next, next.sites[site], good, void)
		if !adds {
			continue
		}
		if next == d {
			next = new(*d)
			next.sites = maps.Clone(d.sites)
		}
		next.sites[site] = next.read(member.Origin(), kept)
	}
	return next
}

// adding is false if void statements would only take the place of others, as a thief could have them do without end.
func adding(d *directory, known *history, good, void []signing.Statement) (kept []signing.Statement, adds bool) {
	var wasVoid []signing.Statement
	if known != nil {
		_, wasVoid = known.roll().Sorted(d.fleet.roll())
	}
	return signing.Union(good, void), len(void) > len(wasVoid) || len(signing.Without(good, known.all())) > 0
}

// readAgain is for a directory that has not been installed, whose ground's history is new.
func (d *directory) readAgain() *directory {
	sites := make(map[contact.Node]*history, len(d.sites))
	for node, h := range d.sites {
		sites[node] = d.read(h.origin, h.statements)
	}
	d.sites = sites
	return d
}
