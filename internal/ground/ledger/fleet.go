package ledger

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Fleet is the sites, with their quotas and labels.
type Fleet struct {
	Spec spec.Fleet `cbor:"1,keyasint"`
	// Revision counts the amendments.
	Revision uint64          `cbor:"2,keyasint,omitempty"`
	Charter  message.Charter `cbor:"3,keyasint"`
	// Chartered is set once the charter is not the one from installation.
	Chartered bool `cbor:"4,keyasint,omitempty"`
	// PlanParts counts those that the charter's plan is stored in, unless it is in this record.
	PlanParts int `cbor:"240,keyasint,omitempty"`
	Remarks
	// Shelved are those of Former whose records are under retiredPrefix. Release 3.0 drops
	// the list when it changes the fleet, and so no record that it has outdated is taken up.
	Shelved []contact.Node `cbor:"520,keyasint,omitempty"`

	clusters, relaysAndGround map[string]spec.Cluster
	names                     map[contact.Node]string
	levels                    map[string]level.Level
	// byName has the clusters in that order.
	byName []*spec.Cluster
}

// Remarks are what the next proposer needs to know of a fleet.
type Remarks struct {
	// PlanEpoch is what the last plan's relative times counted from, if that is known.
	PlanEpoch time.Time `cbor:"46,keyasint,omitzero"`
	// Home is where the ground's replicas listened when the fleet was last applied,
	// and AppliedIn the epoch of the last vouching before that.
	Home      []string `cbor:"47,keyasint,omitempty"`
	AppliedIn uint64   `cbor:"48,keyasint,omitempty"`
	// Former are the sites that were retired and may be added again, with the keys and levels that they had.
	Former []message.Member `cbor:"280,keyasint,omitempty"`
	// Listed has, for each address that the ground has gained, the version of the first charter that names it.
	Listed map[string]uint64 `cbor:"522,keyasint,omitempty"`
	// Uncounted are the clusters whose counts of machines the charter has left out since a restore, or since they were added again.
	Uncounted []string `cbor:"540,keyasint,omitempty"`
	// Suspension is the latest.
	Suspension Suspension `cbor:"521,keyasint,omitzero"`
	// Awaited are, by site, the reports that should have set out before the plan last changed.
	Awaited map[string]Awaited `cbor:"780,keyasint,omitempty"`
	// Edits say which directories may follow the fleet files that were last applied.
	Edits Edits `cbor:"960,keyasint,omitzero"`
	// Layouts are for tickets. They are nil until a fleet has brought them.
	Layouts map[contact.Node]spec.Layout `cbor:"611,keyasint,omitempty"`
}

// Edits are what some fleet files in a row have changed. They are out of date unless the fleet's fingerprint is To.
type Edits struct {
	From digest.Short `cbor:"1,keyasint"`
	To   digest.Short `cbor:"2,keyasint"`
	// Replaced has a hash of each value that they took away, in order.
	Replaced []uint64 `cbor:"3,keyasint,omitempty"`
}

// Awaited says how far earlier plans should have brought a report. Its times are Unix times.
type Awaited struct {
	_ struct{} `cbor:",toarray"`
	// Ready is when the site should have made it.
	Ready int64
	// Node should have had it At.
	Node contact.Node
	At   int64
}

func (f Fleet) indexed() *Fleet {
	f.clusters, f.names = map[string]spec.Cluster{}, map[contact.Node]string{}
	f.byName = make([]*spec.Cluster, len(f.Spec.Clusters))
	for i, cluster := range f.Spec.Clusters {
		f.clusters[cluster.Name], f.byName[i] = cluster, &f.Spec.Clusters[i]
	}
	slices.SortFunc(f.byName, func(a, b *spec.Cluster) int { return strings.Compare(a.Name, b.Name) })
	for _, site := range f.Spec.Sites() {
		f.names[site.Node] = site.Name
	}
	f.names[f.Spec.Ground.Node] = spec.GroundName
	f.levels = map[string]level.Level{}
	for _, member := range f.Charter.Members {
		f.levels[member.Name] = member.Level
	}
	f.indexRelaysAndGround()
	return &f
}

// Addresses is where the ledger has the ground, or empty.
func (f *Fleet) Addresses() []string {
	if len(f.Home) > 0 {
		return f.Home
	}
	return f.Charter.Ground().Addresses
}

// ListedAfter is the Listed of a fleet that follows this one.
func (f *Fleet) ListedAfter(next message.Charter) map[string]uint64 {
	listed := map[string]uint64{}
	for _, address := range next.Ground().Addresses {
		if !slices.Contains(f.Charter.Ground().Addresses, address) {
			listed[address] = next.Version
		} else if since := f.Listed[address]; since != 0 {
			listed[address] = since
		}
	}
	return listed
}

// IsHome reports whether one of some addresses is the ground's.
func (f *Fleet) IsHome(addresses []string) bool {
	return slices.ContainsFunc(f.Addresses(), func(address string) bool { return slices.Contains(addresses, address) })
}

// Fleet is nil until the ledger has been founded.
func (l *Ledger) Fleet() *Fleet { return l.fleet }

// Cluster finds one by name, or a relay or the ground as if it were one.
func (f *Fleet) Cluster(name string) (spec.Cluster, bool) {
	cluster, ok := f.clusters[name]
	if !ok {
		cluster, ok = f.relaysAndGround[name]
	}
	return cluster, ok
}

// Node is a site's number.
func (f *Fleet) Node(name string) contact.Node {
	site, _ := f.Cluster(name)
	return site.Node
}

// Name is any site's, and empty for a node that is not in the fleet.
func (f *Fleet) Name(node contact.Node) string { return f.names[node] }

// Select names the clusters that targets pick, in order. No target picks all.
func (f *Fleet) Select(targets api.Targets) ([]string, *api.Error) { return f.pick(targets, false) }

// SelectFor is Select for one app. Lodestar itself also runs on the relays and the ground,
// which have no labels to be picked by.
func (f *Fleet) SelectFor(app string, targets api.Targets) ([]string, *api.Error) {
	return f.pick(targets, app == spec.SelfApp)
}

func (f *Fleet) pick(targets api.Targets, withRelaysAndGround bool) ([]string, *api.Error) {
	var picked []string
	if len(targets.Clusters) == 0 {
		for _, cluster := range f.byName {
			if spec.Selects(targets.Labels, cluster.Labels) {
				picked = append(picked, cluster.Name)
			}
		}
	}
	if withRelaysAndGround && targets.IsZero() {
		picked = slices.AppendSeq(picked, maps.Keys(f.relaysAndGround))
	}
	for _, name := range targets.Clusters {
		name = strings.TrimSpace(name)
		cluster, ok := f.Cluster(name)
		if !ok || !withRelaysAndGround && f.IsRelayOrGround(name) {
			return nil, f.unknown(name)
		}
		if spec.Selects(targets.Labels, cluster.Labels) {
			picked = append(picked, name)
		}
	}
	if len(picked) == 0 && !targets.IsZero() {
		return nil, api.Errorf(api.NotFound, "no cluster has those labels; `lodestar clusters` lists them")
	}
	slices.Sort(picked)
	return slices.Compact(picked), nil
}

// unknown suggests no other name, since the caller may not be allowed to see it.
func (f *Fleet) unknown(name string) *api.Error {
	if f.IsRelayOrGround(name) {
		return api.Errorf(api.NotFound, "there is no cluster named %q; relays and the ground take only upgrades of %s", name, spec.SelfApp)
	}
	return api.Errorf(api.NotFound, "there is no cluster named %q", name)
}

// Founding brings the installation's fleet and first token into the ledger.
type Founding struct {
	Fleet      spec.Fleet      `cbor:"1,keyasint"`
	AdminToken digest.Sum      `cbor:"2,keyasint"`
	Charter    message.Charter `cbor:"3,keyasint"`
	Remarks
}

func (u *update) found() {
	u.saveMeta()
	u.saveFleet(Fleet{Spec: u.Found.Fleet, Charter: u.Found.Charter, Remarks: u.Found.Remarks})
	u.addToken(Token{Name: FirstAdmin, Hash: u.Found.AdminToken, Grants: []api.Grant{{Role: api.Admin}}})
}

// Amendment replaces the fleet, its charter, or both.
type Amendment struct {
	// Revision is that of the fleet that the amendment was drawn up against.
	Revision uint64           `cbor:"1,keyasint"`
	Fleet    spec.Fleet       `cbor:"2,keyasint"`
	Charter  *message.Charter `cbor:"3,keyasint,omitzero"`
	Summary  string           `cbor:"4,keyasint,omitempty"`
	// Told is kept for a retry, which would find nothing left to change.
	Told api.Amendment `cbor:"5,keyasint,omitzero"`
	Remarks
	// Epoch, unless it is zero, is what Passing gave.
	Epoch uint64 `cbor:"70,keyasint,omitempty"`
	// Filing has the rolls that change with the charter.
	Filing *Filing `cbor:"610,keyasint,omitempty"`
}

func (u *update) amend() *api.Error {
	if u.Amend.Revision != u.fleet.Revision || u.Amend.Filing != nil && isOvertaken(u.Ledger, *u.Amend.Filing) {
		return errAmendmentOvertaken
	}
	next := Fleet{Spec: u.Amend.Fleet, Revision: u.fleet.Revision + 1, Charter: u.fleet.Charter, Chartered: u.fleet.Chartered, Remarks: u.Amend.Remarks}
	if u.Amend.Charter != nil {
		if refusal := u.raiseLevels(*u.Amend.Charter); refusal != nil {
			return refusal
		}
		next.Charter, next.Chartered = *u.Amend.Charter, true
	}
	if u.Amend.Epoch > u.meta.Reformed {
		u.beginEpoch(u.Amend.Epoch)
		u.saveMeta()
	}
	if u.Amend.Filing != nil {
		putRolls(u, *u.Amend.Filing)
	}
	u.saveFleet(next)
	return nil
}

// saveFleet shelves what was in play on a retired cluster, or forgets that if it cannot return. Its history stays.
func (u *update) saveFleet(fleet Fleet) {
	last := u.fleet
	fleet.Shelved = u.shelvedAfter(&fleet)
	u.fleet = u.putFleet(fleet).indexed()
	var unblocked []Rollout
	retired := slices.DeleteFunc(u.Sites(), func(site *Site) bool {
		_, stays := u.fleet.Cluster(site.Name)
		return stays
	})
	partWith(u, retired)
	u.trimOffers()
	for _, site := range retired {
		unblocked = append(unblocked, u.WaitingOn(site.Name)...)
		if node := last.Node(site.Name); fleet.mayReturn(node) {
			u.shelve(node, site)
		}
		for _, pair := range site.Pairs() {
			u.deletePair(pair)
		}
		delete(u.sites, site.Name)
		u.delete(sitePrefix + site.Name)
		if site.frozen.Version != 0 {
			u.delete(calendarPrefix + site.Name)
		}
	}
	for _, node := range cmp.Or(last, &Fleet{}).Shelved {
		if u.fleet.Name(node) != "" {
			unblocked = append(unblocked, u.unshelve(node)...)
		}
		if !fleet.mayReturn(node) {
			u.clearShelf(node)
		}
	}
	for _, cluster := range fleet.Spec.Clusters {
		if u.sites[cluster.Name] == nil {
			u.sites[cluster.Name] = &Site{Name: cluster.Name, pairs: map[string]*Pair{}}
			u.saveSite(u.sites[cluster.Name])
		}
	}
	for _, rollout := range unblocked {
		u.advance(rollout.App, rollout.Generation)
	}
	u.note(Change{Heard: last != nil && reflect.DeepEqual(last.Spec, fleet.Spec) && maps.Equal(last.levels, u.fleet.levels)})
}
