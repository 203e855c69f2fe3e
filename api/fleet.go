package api

import (
	"time"

	"lodestar/internal/protocol/spec"
)

// Sighting is when a cluster last reported.
type Sighting struct {
	Time       time.Time `json:"time"`
	AgeSeconds int64     `json:"ageSeconds"`
	// Overdue is set if, by the contact plan, a newer report should have come.
	Overdue bool `json:"overdue"`
}

// Cluster is one cluster, its quota and its latest report.
type Cluster struct {
	Name      string            `json:"name"`
	Node      uint32            `json:"node"`
	Labels    map[string]string `json:"labels"`
	Quota     int64             `json:"quota"`
	QuotaUsed int64             `json:"quotaUsed"`
	// Apps counts those installed, and Pending those with a generation to settle, of the apps that the caller may see.
	Apps     int `json:"apps"`
	Pending  int `json:"pending"`
	Machines int `json:"machines"`
	// Observed is null before the first report. The counts that follow are its.
	Observed        *Sighting `json:"observed"`
	MachinesDown    int       `json:"machinesDown"`
	ControllersDown int       `json:"controllersDown"`
	// Controllers counts standbys too.
	Controllers int `json:"controllers"`
	// MachinesRetired are neither up nor down.
	MachinesRetired int `json:"machinesRetired,omitempty"`
	// Version is that of the leading controller.
	Version string `json:"version,omitempty"`
	// Architectures are its machines', as last reported.
	Architectures []string `json:"architectures,omitempty"`
	// Level says which formats it is sent. A ground below level 2 gives none.
	Level int `json:"level,omitempty"`
	// Recovering is set while the cluster has asked for a new epoch.
	Recovering bool `json:"recovering,omitempty"`
	// Problems are those of the whole cluster, in its own words.
	Problems []string `json:"problems,omitempty"`
	// Hold is the crew's reason, while they hold every app.
	Hold string `json:"hold,omitempty"`
	// Doubts are the data that wait for an operator to adopt or discard them.
	Doubts []DataDoubt `json:"doubts,omitempty"`
	// Reach is the earliest that something sent now can be there.
	Reach *time.Time `json:"reach"`
}

// Troubled is true if the cluster's latest report shows something amiss with the cluster itself.
func (c Cluster) Troubled() bool {
	return c.MachinesDown+c.ControllersDown+len(c.Problems)+len(c.Doubts) > 0 || c.Recovering || c.Hold != ""
}

// Silent is true if its report is overdue, or it has never made one.
func (c Cluster) Silent() bool { return c.Observed == nil || c.Observed.Overdue }

// Rank is like a Tally's, by what the cluster says of itself.
func (c Cluster) Rank() int {
	return Rank(c.Troubled() || c.Observed != nil && c.Observed.Overdue, c.Pending > 0 || c.Observed == nil)
}

// DataDoubt is why a stateful replica does not start on a machine.
type DataDoubt struct {
	App     string `json:"app"`
	Replica int    `json:"replica"`
	Machine int    `json:"machine"`
	Kind    string `json:"kind" enum:"missing,untagged,rival,left,outdated,purged"`
}

// Machine is one of a cluster's controllers or workers.
type Machine struct {
	Role  string `json:"role" enum:"controller,worker"`
	Index int    `json:"index"`
	State string `json:"state" enum:"up,down,unknown"`
	// Duty is empty for a machine in service.
	Duty     string    `json:"duty,omitempty" enum:"drained,retired,standby"`
	Observed *Sighting `json:"observed"`
	// Data names the apps of which it has a stateful replica's data. Retiring it gives that up.
	Data []string `json:"data,omitempty"`
}

// Relay is one relay, and how full it last said it was.
type Relay struct {
	Name    string `json:"name"`
	Node    uint32 `json:"node"`
	Storage int64  `json:"storage"`
	// Custody and Cached are bytes. AsOf is null before the relay's first word.
	Custody int64      `json:"custody"`
	Cached  int64      `json:"cached"`
	AsOf    *time.Time `json:"asOf"`
	// Silent is set once it has missed two chances to report.
	Silent bool `json:"silent,omitempty"`
	// Problem is what it reported amiss with itself.
	Problem string `json:"problem,omitempty"`
	// Reserved is the storage set aside for its own upgrades.
	Reserved int64 `json:"reserved,omitempty"`
	// Version is that of its program.
	Version string `json:"version,omitempty"`
}

// Contact is one planned window, in one direction.
type Contact struct {
	From  string    `json:"from"`
	To    string    `json:"to"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Rate is in bytes a second.
	Rate         int64   `json:"rate"`
	DelaySeconds float64 `json:"delaySeconds"`
	// Booked is the bytes that it should carry. Cargo leaves out the apps that
	// the caller may not see.
	Booked int64   `json:"booked"`
	Cargo  []Cargo `json:"cargo,omitempty"`
	// MoreCargo counts what a request for an excerpt has left out.
	MoreCargo int `json:"moreCargo,omitempty"`
	// Real is what the link has really done, if that was other than planned.
	Real *RealLink `json:"real,omitempty"`
}

// RealLink is what a link's sender has measured in its recent contacts.
type RealLink struct {
	// Rate is what to expect of this contact, in bytes a second. It is 0 until measured.
	Rate int64 `json:"rate,omitempty"`
	// Of the Planned contacts that have ended, the receiver was heard in Kept.
	Planned   int `json:"planned"`
	Kept      int `json:"kept"`
	Unplanned int `json:"unplanned"`
	// A contact usually opens LateSeconds after the plan, and this one should
	// last LastsSeconds. That is 0 until measured.
	LateSeconds  int64 `json:"lateSeconds"`
	LastsSeconds int64 `json:"lastsSeconds,omitempty"`
	// The latest contact that has ended.
	LastStart time.Time `json:"lastStart,omitzero"`
	LastEnd   time.Time `json:"lastEnd,omitzero"`
	LastRate  int64     `json:"lastRate,omitempty"`
}

// Cargo is one release's share of a contact, or of a link's backlog.
type Cargo struct {
	App     string `json:"app"`
	Cluster string `json:"cluster"`
	// Also names the further clusters that the same bytes serve.
	Also     []string `json:"also,omitempty"`
	Priority string   `json:"priority"`
	Bytes    int64    `json:"bytes"`
	// MoreClusters counts those that a request for an excerpt has left out of Also.
	MoreClusters int `json:"moreClusters,omitempty"`
}

// Backlog is what is booked on one link, over all its coming contacts.
type Backlog struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Bytes int64  `json:"bytes"`
	// Next is when its first bytes are to leave, and Clear when the last of
	// the bytes should have left.
	Next  time.Time `json:"next"`
	Clear time.Time `json:"clear"`
	Cargo []Cargo   `json:"cargo"`
	// MoreCargo counts what a request for an excerpt has left out.
	MoreCargo int `json:"moreCargo,omitempty"`
}

// PlanFile is the contact plan in force.
type PlanFile struct {
	// Text is in ION's form or CSV, with absolute times.
	Text string `json:"text"`
}

// PlanQuery asks for the plan as a file.
type PlanQuery struct {
	// Site, unless empty, keeps only the contacts to and from it.
	Site string `query:"site"`
	// Format is ion, the default, or csv.
	Format string `query:"format" enum:"ion,csv"`
}

// Lag is a site that has yet to confirm the newest change that concerns it.
type Lag struct {
	Site string `json:"site"`
	// Plan is set if that is of its contacts, and Fleet if it is of the sites or keys that it knows.
	Plan  bool `json:"plan"`
	Fleet bool `json:"fleet"`
	// Heard is when it last said what it has. Next is when the plan can next bring it something.
	Heard *time.Time `json:"heard"`
	Next  *time.Time `json:"next"`
}

// NewPlan replaces the contact plan from its first contact on.
type NewPlan struct {
	// File is in ION's text form, HDTN's JSON or CSV. Name is for messages.
	Name string `json:"name"`
	// In capitals the encoding means the same, and spares the server a match of the whole file against a pattern.
	File []byte `json:"file" encoding:"BASE64"`
	// Epoch is what relative times count from. It defaults to the last plan's.
	Epoch time.Time `json:"epoch,omitzero"`
	// Merge replaces only the links that the file names, over the time that it spans.
	Merge     bool   `json:"merge,omitempty"`
	DryRun    bool   `json:"dryRun,omitempty"`
	RequestID string `json:"requestId,omitempty"`
}

// NewFleet replaces the sites, their keys, quotas and labels.
type NewFleet struct {
	Fleet spec.Fleet `json:"fleet"`
	// Members is the CBOR list of the sites, with their addresses and bearers, and the public keys that init wrote.
	Members []byte `json:"members"`
	// KeepKeys is set for a fleet file, whose Members have no keys.
	KeepKeys bool `json:"keepKeys,omitempty"`
	// Layouts is the CBOR map of what only the sites' own nodes need, for their tickets.
	Layouts []byte `json:"layouts,omitempty"`
	// Endorsement is the root's signature on Members, which a new site needs.
	Endorsement []byte `json:"-"`
	// History has the fingerprints of the fleets that init wrote in that directory.
	// Unless the present fleet is among them, or Overwrite is set, it is refused.
	// It travels in the query, which a ground of the first level ignores.
	History   []string `json:"-"`
	Overwrite bool     `json:"overwrite,omitempty"`
	// Retire must name each site that Fleet leaves out.
	Retire []string `json:"retire,omitempty"`
	// RevokeKey names sites whose key is replaced although they lack the new one.
	RevokeKey []string `json:"revokeKey,omitempty"`
	// ForceBearers names sites whose bearers change although none that works stays, or a count starts again.
	ForceBearers []string `json:"forceBearers,omitempty"`
	// MoveGround lets a ground that was restored at other addresses, or under an earlier clock, take the fleet over.
	MoveGround bool   `json:"moveGround,omitempty"`
	DryRun     bool   `json:"dryRun,omitempty"`
	RequestID  string `json:"requestId,omitempty"`
}

// Amendment is what a new plan or fleet changes.
type Amendment struct {
	// Applied is false for a dry run, and if nothing changes.
	Applied  bool     `json:"applied"`
	Changes  []string `json:"changes"`
	Warnings []string `json:"warnings"`
}
