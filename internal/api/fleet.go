package api

import (
	"time"

	"lodestar/internal/spec"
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
	// Apps counts those installed, and Pending those with a generation to settle.
	Apps     int `json:"apps"`
	Pending  int `json:"pending"`
	Machines int `json:"machines"`
	// Observed is null before the first report. The counts that follow are its.
	Observed        *Sighting `json:"observed"`
	MachinesDown    int       `json:"machinesDown"`
	ControllersDown int       `json:"controllersDown"`
	// Version is that of the leading controller.
	Version string `json:"version,omitempty"`
	// Recovering is set while the cluster has asked for a new epoch.
	Recovering bool `json:"recovering,omitempty"`
	// Hold is the crew's reason, while they hold every app.
	Hold string `json:"hold,omitempty"`
	// Reach is the earliest that something sent now can be there.
	Reach *time.Time `json:"reach"`
}

// Machine is one of a cluster's controllers or workers.
type Machine struct {
	Role  string `json:"role" enum:"controller,worker"`
	Index int    `json:"index"`
	State string `json:"state" enum:"up,down,unknown"`
	// Duty is empty for a machine in service.
	Duty     string    `json:"duty,omitempty" enum:"drained,retired"`
	Observed *Sighting `json:"observed"`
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
}

// Cargo is one release's share of a contact, or of a link's backlog.
type Cargo struct {
	App      string `json:"app"`
	Cluster  string `json:"cluster"`
	Priority string `json:"priority"`
	Bytes    int64  `json:"bytes"`
}

// Backlog is what is booked on one link, over all its coming contacts.
type Backlog struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Bytes int64  `json:"bytes"`
	// Next is when its first booked contact opens, and Clear when the last of
	// the bytes should have left.
	Next  time.Time `json:"next"`
	Clear time.Time `json:"clear"`
	Cargo []Cargo   `json:"cargo"`
}

// NewPlan replaces the contact plan.
type NewPlan struct {
	// File is in ION's text form or HDTN's JSON. Name is for messages.
	Name string `json:"name"`
	File []byte `json:"file"`
	// Epoch is what relative times count from. It defaults to now.
	Epoch     time.Time `json:"epoch,omitzero"`
	DryRun    bool      `json:"dryRun,omitempty"`
	RequestID string    `json:"requestId,omitempty"`
}

// NewFleet replaces the sites, their keys, quotas and labels.
type NewFleet struct {
	Fleet spec.Fleet `json:"fleet"`
	// Members is the CBOR list of the sites' public keys that init wrote.
	Members   []byte `json:"members"`
	DryRun    bool   `json:"dryRun,omitempty"`
	RequestID string `json:"requestId,omitempty"`
}

// Amendment is what a new plan or fleet changes.
type Amendment struct {
	// Applied is false for a dry run, and if nothing changes.
	Applied  bool     `json:"applied"`
	Changes  []string `json:"changes"`
	Warnings []string `json:"warnings"`
}

// Replica is one ground replica's own account of itself.
type Replica struct {
	URL   string `json:"url,omitempty"`
	Index int    `json:"index"`
	Phase string `json:"phase" enum:"waiting,catching-up,running,unreachable"`
	// Leader is the index of the one that it follows, or -1.
	Leader     int    `json:"leader"`
	WaitingFor []int  `json:"waitingFor,omitempty"`
	Epoch      uint64 `json:"epoch"`
	// Lacking counts the releases that it has yet to copy from the others.
	Lacking int  `json:"lacking"`
	Stalled bool `json:"stalled,omitempty"`
	Healthy bool `json:"healthy"`
	// Version is that of its program.
	Version string `json:"version,omitempty"`
	// Error says why it is unreachable.
	Error string `json:"error,omitempty"`
}

// Token is an operator's credential, without its secret.
type Token struct {
	Name    string     `json:"name"`
	Grants  []Grant    `json:"grants"`
	Created time.Time  `json:"created"`
	Expires *time.Time `json:"expires"`
}

// NewToken registers a secret that its caller drew. The ground sees only its hash.
type NewToken struct {
	Name string `json:"name"`
	// Hash is the secret's SHA-256, in hex.
	Hash   string  `json:"hash"`
	Grants []Grant `json:"grants"`
	// LifeSeconds is zero for a token that never expires.
	LifeSeconds int64  `json:"lifeSeconds,omitempty"`
	RequestID   string `json:"requestId,omitempty"`
}
