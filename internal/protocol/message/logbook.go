package message

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/protocol/wire"
)

// The summary of a cluster's logbook travels in its report, and so crosses every link:
// each app's Exits and Outage, and the Disks that are filling.

// SummaryBytes bounds what the summary adds to a report.
const SummaryBytes = 2 << 10

// Exits sums up the times that a version's instances have ended unasked. Times are Unix seconds.
type Exits struct {
	Count int   `cbor:"1,keyasint,omitempty"`
	Last  int64 `cbor:"2,keyasint,omitempty"`
	// Streak is the most that one machine has had of late, each within hours of the one before.
	Streak int `cbor:"3,keyasint,omitempty"`
	// Problem is that of the last.
	Problem string `cbor:"4,keyasint,omitempty"`
}

// StreakGap is the most seconds between two exits of a streak.
const StreakGap = 6 * 60 * 60

// Outage is a time in which an app had no healthy instance, in Unix seconds.
type Outage struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	To   int64 `cbor:"2,keyasint,omitempty"`
}

// Disk is one that is full, or filling.
type Disk struct {
	Source string `cbor:"1,keyasint"`
	Path   string `cbor:"2,keyasint"`
	Free   int64  `cbor:"3,keyasint"`
	// Full is when it will be, in Unix seconds.
	Full int64 `cbor:"4,keyasint"`
}

// FullDisk is the free bytes at which one counts as full.
const FullDisk = 1 << 20

// TrimSummary cuts the summary to SummaryBytes. Each of its three parts is sure of a third, and
// keeps its worst: the disks that are full soonest, the longest outages, and the apps that exited last.
func (r *Report) TrimSummary() {
	const framing, perItem = 32, 3
	room := 0
	fits := func(item any) bool {
		size := len(wire.Encode(item)) + perItem
		if size > room {
			return false
		}
		room -= size
		return true
	}
	third := (SummaryBytes - framing) / 3
	room += third
	for i, disk := range r.Disks {
		if !fits(disk) {
			r.Disks, r.MoreDisks = r.Disks[:i], len(r.Disks)-i
			break
		}
	}
	var apps []*AppStatus
	for i := range r.Apps {
		if app := &r.Apps[i]; app.Exits.Count > 0 || app.Outage.To > 0 {
			apps = append(apps, app)
		}
	}
	room += third
	slices.SortStableFunc(apps, func(a, b *AppStatus) int { return cmp.Compare(b.Outage.To-b.Outage.From, a.Outage.To-a.Outage.From) })
	for _, app := range apps {
		if app.Outage.To > 0 && !fits(app.Outage) {
			app.Outage = Outage{}
		}
	}
	room += third
	slices.SortStableFunc(apps, func(a, b *AppStatus) int { return cmp.Compare(b.Exits.Last, a.Exits.Last) })
	problems := make([]string, len(apps))
	for i, app := range apps {
		problems[i], app.Exits.Problem = app.Exits.Problem, ""
		if app.Exits.Count > 0 && !fits(app.Exits) {
			app.Exits = Exits{}
		}
	}
	for i, app := range apps {
		if app.Exits.Count > 0 && fits(problems[i]) {
			app.Exits.Problem = problems[i]
		}
	}
}

// A parcel of a logbook travels as a part. Its key tells relays what they need: its tier, and its size.

// ParcelTiers counts the tiers. The lowest goes first.
const ParcelTiers = 4

// ParcelSize bounds one, so that it holds no link up for long.
const ParcelSize = 32 << 10

const parcelPrefix = "log/"

// ParcelKey names a parcel of some bytes.
func ParcelKey(tier, bytes int, nonce uint32) string {
	return fmt.Sprintf("%s%d/%d/%x", parcelPrefix, tier, bytes, nonce)
}

// ParseParcelKey is false for the key of any other part.
func ParseParcelKey(key string) (tier, bytes int, ok bool) {
	rest, ok := strings.CutPrefix(key, parcelPrefix)
	if !ok {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(rest, "%d/%d/", &tier, &bytes)
	return tier, bytes, err == nil && uint(tier) < ParcelTiers && uint(bytes) <= PartSize
}
