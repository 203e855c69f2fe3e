package amend

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

// Filed is what some statements would change. Its cost follows the sites that they are about,
// unless they change the signers or the ground's members, which bear on every roll.
type Filed struct {
	// Draft has no fleet and no charter.
	Draft
	// entries are the charter's that change, and those of the retired sites, which are among former.
	entries map[contact.Node]message.Member
	former  []message.Member
	// before and after are the rolls of the sites that were looked at.
	before, after map[contact.Node]signing.Roll
}

// filer works out one Filed.
type filer struct {
	Filed
	book             *ledger.Ledger
	now              int64
	was, is          signing.Rules
	ground           message.Member
	news             map[contact.Node][]signing.Statement
	groundRoll       signing.Roll
	groundIsRequired bool
}

// File drafts the effect of some statements, and passes over those that have none. book is a snapshot.
func File(book *ledger.Ledger, root Root, statements []signing.Statement, now int64) Filed {
	fleet := book.Fleet()
	f := &filer{book: book, now: now, ground: fleet.Charter.Ground(), news: map[contact.Node][]signing.Statement{}}
	f.Draft = newDraft(spec.Fleet{}, message.Charter{})
	f.entries, f.before, f.after = map[contact.Node]message.Member{}, map[contact.Node]signing.Roll{}, map[contact.Node]signing.Roll{}
	f.former = fleet.Former
	f.Filing = &ledger.Filing{Revision: fleet.Revision, Ground: ledger.RollOf(book, f.ground.Node).Revision}
	var ofTheRoot []signing.Statement
	for _, statement := range statements {
		site, aboutKeys := statement.Site()
		if aboutKeys {
			f.news[site] = append(f.news[site], statement)
		}
		if !aboutKeys || site == f.ground.Node {
			ofTheRoot = append(ofTheRoot, statement)
		}
	}
	f.was = root.Rules(f.ground.Statements)
	f.is = f.was.With(ofTheRoot...)
	f.describeSigners(f.was, f.is)
	if KeepsRolls(f.ground) {
		f.fileAll(fleet.Charter)
	}
	f.publishGround()
	return f.Filed
}

func (f *filer) fileAll(charter message.Charter) {
	f.file(f.ground)
	if len(f.is.Statements) != len(f.was.Statements) || !slices.EqualFunc(f.before[f.ground.Node].Entries, f.groundRoll.Entries, signing.Entry.Is) {
		for roll := range ledger.Rolls(f.book) {
			f.news[roll.Node] = slices.Clip(f.news[roll.Node])
		}
	}
	// A retired site comes back with the entry that it has here.
	for _, sites := range [][]message.Member{charter.Members, f.former} {
		for i := range sites {
			if _, touched := f.news[sites[i].Node]; touched && sites[i].Node != f.ground.Node {
				f.file(sites[i])
			}
		}
	}
}

func (f *filer) file(site message.Member) {
	stored, entry := ledger.RollOf(f.book, site.Node), site
	// The charter may have more, if sites have given that back to a restored ground.
	had := slices.Concat(stored.Statements, site.Statements)
	before, roll := f.was.Roll(site.Origin(), had), f.is.Roll(site.Origin(), slices.Concat(had, f.news[site.Node]))
	if first, granted := firstTicket(roll); granted && keys.AwaitsTicket(site) {
		entry.Keys = first
		roll = f.is.Roll(entry.Origin(), slices.Concat(had, f.news[site.Node]))
	}
	f.before[site.Node], f.after[site.Node] = before, roll
	if site.Role == message.Ground {
		f.groundRoll = roll
	}
	next := ledger.Roll{Node: site.Node, Revision: stored.Revision + 1, Statements: roll.Statements(f.groundRoll), Keys: dated(roll, stored, f.now)}
	next.Fragile = !roll.OutlastsAWipe(f.groundRoll)
	same := sameStatements(next.Statements, stored.Statements) && slices.Equal(next.Keys, stored.Keys) && next.Fragile == stored.Fragile
	if len(next.Statements) > 0 && !same {
		f.Filing.Rolls = append(f.Filing.Rolls, next)
		f.describe(site.Name, before, roll)
	}
	if site.Role == message.Ground {
		return
	}
	if KeepsRolls(site) {
		entry.Statements = roll.Published(f.groundRoll)
		f.groundIsRequired = f.groundIsRequired || len(entry.Statements) > 0
	}
	if entry.Keys.Signing != site.Keys.Signing || !sameStatements(entry.Statements, site.Statements) {
		f.entries[site.Node] = entry
	}
}

// publishGround only ever adds to the ground's entry, since sites give all of that back after a restore.
// Its roll goes there once it has changed, or once a site must tell who drew its key.
func (f *filer) publishGround() {
	entry := f.ground
	entry.Statements = signing.Union(f.ground.Statements, f.is.Statements)
	begun := slices.ContainsFunc(f.ground.Statements, func(s signing.Statement) bool {
		_, aboutKeys := s.Site()
		return aboutKeys
	})
	if KeepsRolls(f.ground) && (begun || f.groundIsRequired || len(f.groundRoll.Published(f.groundRoll)) > 0) {
		entry.Statements = signing.Union(entry.Statements, f.groundRoll.Statements(f.groundRoll))
	}
	if !sameStatements(entry.Statements, signing.Union(f.ground.Statements)) {
		f.entries[entry.Node] = entry
	}
}

// firstTicket gives the keys of a site that has none yet. A restored ground may hear only of a ticket that was revoked, and then draws another key.
func firstTicket(roll signing.Roll) (_ message.PublicKeys, granted bool) {
	for _, good := range []bool{true, false} {
		for _, e := range roll.Entries {
			public, err := keys.TicketKeys(e.Grant)
			if e.Kind == signing.Ticket && e.Good == good && e.Revoked != good && err == nil {
				return public, true
			}
		}
	}
	return message.PublicKeys{}, false
}

func sameStatements(a, b []signing.Statement) bool {
	return slices.EqualFunc(a, b, signing.Statement.Is)
}

func dated(roll signing.Roll, stored ledger.Roll, now int64) (listed []ledger.RollKey) {
	since := map[signing.Key]int64{}
	for _, key := range stored.Keys {
		since[key.Grant.Key] = key.Since
	}
	for _, e := range roll.Entries {
		listed = append(listed, ledger.RollKey{Grant: e.Grant, Good: e.Good, Revoked: e.Revoked, Since: cmp.Or(since[e.Key], now)})
	}
	return listed
}

func (f *filer) describe(site string, before, after signing.Roll) {
	told := len(f.Changes)
	for _, e := range after.Entries {
		was := slices.IndexFunc(before.Entries, func(b signing.Entry) bool { return b.Key == e.Key && b.Holder() == e.Holder() })
		switch {
		case was >= 0 && before.Entries[was].Good == e.Good && before.Entries[was].Revoked == e.Revoked:
		case e.Revoked:
			f.change("%s: revoke %s", site, e.Describe())
		case e.Good:
			f.change("%s: grant %s", site, e.Describe())
		default:
			f.change("%s: %s is pending", site, e.Describe())
		}
	}
	for _, certificate := range after.EndedCertificates() {
		if !before.Ends(certificate) {
			f.change("%s: revoke the certificate that init wrote for %s", site, certificate.Place)
		}
	}
	if after.Rotation > before.Rotation {
		f.change("%s: each member makes a new key, and the ground one for the site", site)
	}
	for _, key := range after.SiteKeys() {
		if key.Version > 0 && !slices.ContainsFunc(before.SiteKeys(), func(k signing.SiteKey) bool { return k.Key == key.Key }) {
			f.change("%s: version %d of the site's key is %s", site, key.Version, key.Key)
		}
	}
	if len(f.Changes) == told {
		f.change("%s: keep a statement about its keys", site)
	}
}

// Publishes reports whether the charter changes too.
func (f Filed) Publishes() bool { return len(f.entries) > 0 }

// On is the draft of a fleet and its charter with the entries that change.
func (f Filed) On(fleet spec.Fleet, charter message.Charter) Draft {
	draft := f.Draft
	draft.Fleet, draft.Charter = fleet, charter
	draft.Charter.Members, draft.Former = f.replacing(charter.Members), f.replacing(f.former)
	if len(draft.Changes) == 0 {
		draft.Changes = []string{fmt.Sprintf("pass on the statements about nodes %v", slices.Sorted(maps.Keys(f.entries)))}
	}
	return draft
}

func (f Filed) replacing(sites []message.Member) []message.Member {
	sites = slices.Clone(sites)
	for i, site := range sites {
		if entry, changes := f.entries[site.Node]; changes {
			sites[i] = entry
		}
	}
	return sites
}
