package ledger

import (
	"sort"
	"strings"

	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Moment is when a report was observed, by the cluster's clock, and when it
// arrived, by the ground's. Both are Unix seconds.
type Moment struct {
	Observed int64 `cbor:"1,keyasint"`
	Received int64 `cbor:"2,keyasint"`
}

// Site is what the ground has heard from one cluster.
type Site struct {
	Name string `cbor:"1,keyasint"`
	// Moment is nil before the first report.
	Moment *Moment        `cbor:"2,keyasint,omitzero"`
	Report message.Report `cbor:"3,keyasint,omitzero"`
	Stamp  message.Stamp  `cbor:"4,keyasint,omitzero"`
	// Logs are the IDs of the latest logs that have arrived.
	Logs []uint32 `cbor:"5,keyasint,omitempty"`
	// Offers answer the latest epoch requests, until reports show that they are not needed.
	Offers []Offer `cbor:"6,keyasint,omitempty"`
	// Issued is the highest epoch ever offered, and EpochRequests the latest nonces.
	Issued        uint64   `cbor:"7,keyasint,omitempty"`
	EpochRequests []uint64 `cbor:"8,keyasint,omitempty"`
	// Copies tell a proposer a repeat from a replay. A ledger may have been
	// stored without them, so no command's effect may depend on them.
	Copies []HeardRequest `cbor:"12,keyasint,omitempty"`
	// OneOffs are the one-offs that it has yet to answer.
	OneOffs []message.Request `cbor:"9,keyasint,omitempty"`
	// Recovering is from its latest epoch request, until it reports again.
	Recovering *Recovering `cbor:"10,keyasint,omitzero"`
	// RelayOrGround is set for a relay or the ground.
	RelayOrGround bool `cbor:"11,keyasint,omitempty"`
	// RaisedUnder is the deploy of Lodestar that ran when the site's level was
	// raised, or 0 for the installed program.
	RaisedUnder uint64 `cbor:"21,keyasint,omitempty"`
	// Override is the time of the crew's last one that was audited.
	Override int64 `cbor:"40,keyasint,omitempty"`
	// Fetched are its latest files, the oldest first.
	Fetched []KeptFile `cbor:"96,keyasint,omitempty"`
	// Answered is when its last epoch request was. It may have run, and forgotten, anything saved before.
	Answered int64 `cbor:"221,keyasint,omitempty"`
	// Forgot is when a report last showed that it had lost some of its record. The same holds of that.
	Forgot int64 `cbor:"810,keyasint,omitempty"`
	// Gaps is the last that a report has had.
	Gaps KnownGaps `cbor:"1010,keyasint,omitzero"`
	// Emptied is the last disk that asked for an epoch.
	Emptied EmptiedDisk `cbor:"811,keyasint,omitzero"`
	// Regressed is the last epoch in which it reported an app below an earlier report of that epoch.
	Regressed uint64 `cbor:"220,keyasint,omitempty"`
	// Retirements are those that it has answered, and of which no report has told yet: the last of each machine.
	Retirements []message.Request `cbor:"380,keyasint,omitempty"`
	// Hidden is set if Report was made by a program that is shown only its upgrade. It then says nothing of other apps.
	Hidden bool `cbor:"820,keyasint,omitempty"`

	// frozen is the calendar as operators last changed it. It is stored apart, so that a freeze of every site rewrites no report.
	frozen message.Calendar
	// thawed is as in storedCalendar.
	thawed []message.Freeze
	pairs  map[string]*Pair
}

// How many of a cluster's log IDs and epoch request nonces are remembered.
const (
	rememberedLogs          = 256
	rememberedEpochRequests = 32
)

// Site is nil for a cluster that is not in the fleet.
func (l *Ledger) Site(cluster string) *Site { return l.sites[cluster] }

// Sites lists the clusters in order of name.
func (l *Ledger) Sites() []*Site { return sorted.Values(l.sites) }

// Pairs lists the cluster's apps, in order of name.
func (s *Site) Pairs() []*Pair { return sorted.Values(s.pairs) }

// tidied makes a report safe to search and to count from.
func tidied(report message.Report) message.Report {
	sort.SliceStable(report.Apps, func(a, b int) bool { return report.Apps[a].App < report.Apps[b].App })
	report.Machines = min(report.Machines, spec.MaxMachines)
	return report
}

func statusOf(report message.Report, app string) message.AppStatus {
	if status := findStatus(report.Apps, app); status != nil {
		return *status
	}
	return message.AppStatus{}
}

// findStatus copies none of the statuses that it passes, which are large.
func findStatus(apps []message.AppStatus, app string) *message.AppStatus {
	at, found := sort.Find(len(apps), func(i int) int { return strings.Compare(app, apps[i].App) })
	if !found {
		return nil
	}
	return &apps[at]
}

func (u *update) saveSite(site *Site) { u.storeSite(site, false) }

// storeSite is saveSite, or with pairsAside for a change that bears on no pair.
func (u *update) storeSite(site *Site, pairsAside bool) {
	u.put(sitePrefix+site.Name, site)
	u.note(Change{Cluster: site.Name, Heard: pairsAside})
}

func lastOf[T any](list []T, count int) []T { return list[max(0, len(list)-count):] }
