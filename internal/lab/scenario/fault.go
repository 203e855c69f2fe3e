package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/yamlfile"
)

// FaultKind is what happens to a node.
type FaultKind string

// The kinds of fault.
const (
	Kill        FaultKind = "kill"
	KillAgent   FaultKind = "kill-agent" // as Kill, but a machine's apps run on
	PowerOff    FaultKind = "power-off"  // as Kill, but its peers hear only silence
	Pause       FaultKind = "pause"
	Wipe        FaultKind = "wipe"       // down, and back with an empty disk
	StaleDisk   FaultKind = "stale-disk" // down, and back with an older disk
	Partition   FaultKind = "partition"
	Split       FaultKind = "split" // a replica cut off from the other two only
	CorruptDisk FaultKind = "corrupt-disk"
	FillDisk    FaultKind = "fill-disk"
	SlowDisk    FaultKind = "slow-disk" // each sync takes By
	SkewClock   FaultKind = "skew-clock"
	CrashApps   FaultKind = "crash-apps" // a machine's instances die, and its agent runs on
)

// FaultKinds lists them all.
var FaultKinds = []FaultKind{Kill, KillAgent, PowerOff, Pause, Wipe, StaleDisk, Partition, Split, CorruptDisk, FillDisk, SkewClock, CrashApps, SlowDisk}

// Fault is one line of faults.jsonl.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Kind   FaultKind     `yaml:"fault"`
	Target Target        `yaml:"target"`
	For    time.Duration `yaml:"for"`
	By     time.Duration `yaml:"by"` // for SkewClock and SlowDisk; and the age of a StaleDisk, which is otherwise drawn
	// Told is set if `site restored` follows a controller's StaleDisk.
	Told bool `yaml:"told"`
}

// OldestDisk bounds the age that is drawn for a StaleDisk.
const OldestDisk = 6 * time.Hour

// String is the fault's line.
func (f Fault) String() string {
	line := fmt.Sprintf(`{"at":"%v","fault":%q,"target":"%v","for":"%v"`, f.At, f.Kind, f.Target, f.For)
	if f.By != 0 {
		line += fmt.Sprintf(`,"by":"%v"`, f.By)
	}
	if f.Told {
		line += `,"told":true`
	}
	return line + "}"
}

// Validate checks what a fault can get wrong by itself.
func (f Fault) Validate() error {
	switch {
	case !slices.Contains(FaultKinds, f.Kind):
		return yamlfile.Field("fault", "%q is not one of %v", f.Kind, FaultKinds)
	case f.Target.Role == "":
		return yamlfile.Field("target", "it is missing")
	case f.Kind == CrashApps && f.Target.Role != Machine:
		return yamlfile.Field("target", "only a machine has apps")
	case f.For < 0:
		return yamlfile.Field("for", "it cannot be negative")
	case f.Kind == SlowDisk && f.By <= 0:
		return yamlfile.Field("by", "it must say how long a sync takes")
	case f.Kind != SkewClock && f.Kind != SlowDisk && f.Kind != StaleDisk && f.By != 0:
		return yamlfile.Field("by", "only skew-clock, slow-disk and stale-disk have it")
	case f.Told && (f.Kind != StaleDisk || f.Target.Role != Controller):
		return yamlfile.Field("told", "only a controller's stale-disk has it")
	case f.Kind == StaleDisk && f.By < 0:
		return yamlfile.Field("by", "a disk's age cannot be negative")
	}
	return nil
}

// SortFaults puts faults in order of time.
func SortFaults(faults []Fault) {
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
}

// Role is a class of node.
type Role string

// The roles.
const (
	Ground     Role = "ground"
	Relay      Role = "relay"
	Controller Role = "controller"
	Machine    Role = "machine"
)

// Leader is the Index of whichever replica leads when the fault begins.
const Leader = -1

// Target names one process.
type Target struct {
	Role  Role
	Site  string // the relay's or cluster's name
	Index int
}

// Candidates lists the processes that a target may turn out to mean, in a site of so many replicas.
func (t Target) Candidates(replicas int) []Target {
	if t.Index != Leader {
		return []Target{t}
	}
	all := make([]Target, replicas)
	for i := range all {
		all[i] = Target{t.Role, t.Site, i}
	}
	return all
}

func (t Target) String() string {
	switch {
	case t.Role == Relay:
		return "relay/" + t.Site
	case t.Role == Ground && t.Index == Leader:
		return "ground/leader"
	case t.Role == Ground:
		return fmt.Sprintf("ground/%d", t.Index)
	case t.Index == Leader:
		return "cluster/" + t.Site + "/leader"
	}
	return fmt.Sprintf("cluster/%s/%s/%d", t.Site, t.Role, t.Index)
}

// MarshalText is String.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads what String writes.
func (t *Target) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), "/")
	last := parts[len(parts)-1]
	index, _ := strconv.Atoi(last) // anything else fails the comparison below
	if last == "leader" {
		index = Leader
	}
	switch {
	case len(parts) == 2 && parts[0] == "relay":
		*t = Target{Role: Relay, Site: last}
	case len(parts) == 4 && parts[2] == "machine":
		*t = Target{Machine, parts[1], index}
	case len(parts) > 2:
		*t = Target{Controller, parts[1], index}
	default:
		*t = Target{Role: Ground, Index: index}
	}
	if t.String() != string(text) || t.Index < Leader || t.Role == Ground && t.Index >= lan.Replicas || t.Role == Controller && t.Index >= lan.MostControllers {
		return fmt.Errorf("%q is not ground/0..2, ground/leader, relay/NAME, cluster/NAME/controller/0..2, cluster/NAME/leader or cluster/NAME/machine/I", text)
	}
	return nil
}
