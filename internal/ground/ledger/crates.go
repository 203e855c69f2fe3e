package ledger

import (
	"fmt"
	"iter"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// These records stay on disk, and outlast their app and their site. Their bytes are in the depot.
const (
	boxPrefix   = "box/"   // CLUSTER/APP/BOX/
	cratePrefix = "crate/" // CLUSTER/APP/BOX/NUMBER, oldest first
	// camePrefix is kept for good, so that a crate which is sent again does not come twice.
	camePrefix = "came/" // CLUSTER/SHORT
)

// Box sums up the crates that have come from one box of one cluster.
type Box struct {
	Cluster string `cbor:"1,keyasint"`
	// Last is the latest to have come, whether it is kept or not.
	Last Crate `cbor:"2,keyasint"`
	// Crates, Files and Bytes are those that are kept.
	Crates int   `cbor:"3,keyasint,omitempty"`
	Files  int   `cbor:"4,keyasint,omitempty"`
	Bytes  int64 `cbor:"5,keyasint,omitempty"`
	// Total is all that have come, and Sent the size of their patches.
	Total Amount `cbor:"7,keyasint"`
	Sent  int64  `cbor:"6,keyasint,omitempty"`
	// Gap has the Crate.Taken on each side of the last restore that a crate has followed.
	Gap [2]int64 `cbor:"8,keyasint,omitzero"`
	// Earlier is the newest of those that came before Last.
	Earlier message.CrateMark `cbor:"471,keyasint,omitzero"`
}

func (b Box) newest() message.CrateMark {
	return slices.MaxFunc([]message.CrateMark{b.Earlier, b.Last.Label.Mark()}, message.CrateMark.Compare)
}

// newestKnown lies just above the newest that has come, if the cluster's report tells of a later one that has not.
func (b Box) newestKnown(reported []message.BoxStatus, came func(string, digest.Short) (digest.Sum, bool)) message.CrateMark {
	mark := b.newest()
	for _, status := range reported {
		if status.Box != b.Name() || status.Files == 0 || status.Newest < b.Last.Label.Taken {
			continue
		}
		if _, isHome := came(b.Cluster, status.Ends[1]); !isHome {
			mark.Order++
		}
	}
	return mark
}

// mostMarks bounds an epoch's.
const mostMarks = 256

// newestCrates is for a cluster that has lost its disks, and would otherwise restore a replica from an older file, or from none.
func (l *Ledger) newestCrates(site *Site) (marks []message.CrateMark) {
	for box := range l.Boxes(site.Name) {
		marks = append(marks, box.newestKnown(site.Report.Boxes, l.Came))
	}
	slices.SortStableFunc(marks, message.CrateMark.Compare)
	if len(marks) <= mostMarks {
		return marks
	}
	rest := message.CrateMark{Box: message.OtherBoxes}
	for _, mark := range marks[:len(marks)-mostMarks] {
		rest.Generation, rest.Order = max(rest.Generation, mark.Generation), mark.Order
	}
	return append(lastOf(marks, mostMarks), rest)
}

func (l *Ledger) dumpsFor(pair *Pair, intent message.Intent) (dumps message.Dumps) {
	if intent.Spec.Restore.IsZero() {
		return dumps
	}
	if purge, known := l.Step(pair.Cluster, pair.App, intent.Purged); known && purge.Outcome.State == message.Removed {
		dumps.PurgedAt = purge.Outcome.Time
	}
	app, name := intent.Spec.Restore.Source()
	if box, found := l.Box(pair.Cluster, message.Box{App: app, Name: name}); found && pair.site.hasGap() {
		dumps.Newest = box.newest()
	}
	return dumps
}

// Name is the box's, on its cluster.
func (b Box) Name() message.Box { return b.Last.Label.Box }

// Crate is one that is whole and synced on two replicas.
type Crate struct {
	Label message.Crate `cbor:"1,keyasint"`
	// Sent is the size of its patch, or 0 if it came on carried media.
	Sent int64 `cbor:"2,keyasint,omitempty"`
	// Number counts those of its box from 1, in the order of their coming. Came is in Unix seconds.
	Number uint64 `cbor:"3,keyasint,omitempty"`
	Came   int64  `cbor:"4,keyasint,omitempty"`
	// IDs has the crate.File.ID of each file, the newest first. It is left out unless the crate NeedsIDs.
	IDs []digest.Short `cbor:"470,keyasint,omitempty"`
}

func boxPath(cluster string, box message.Box) string { return cluster + "/" + box.String() + "/" }

func numbered(number uint64) string { return fmt.Sprintf("%016x", number) }

func cameKey(cluster string, crate digest.Short) string {
	return camePrefix + cluster + "/" + numbered(uint64(crate))
}

// Came gives the whole id of a crate that has come from a cluster, even if it has been deleted since.
func (l *Ledger) Came(cluster string, crate digest.Short) (digest.Sum, bool) {
	found, ok := get[came](l.state, cameKey(cluster, crate))
	return found.Release, ok
}

// Amount counts files.
type Amount struct {
	_     struct{} `cbor:",toarray"`
	Files int
	Bytes int64
}

type came struct {
	_       struct{} `cbor:",toarray"`
	Release digest.Sum
	// Before is its box's Total just then.
	Before Amount
}

// CameSince is what a box has had from one crate on. It is false if that has not come.
func (l *Ledger) CameSince(cluster string, name message.Box, crate digest.Short) (Amount, bool) {
	first, ok := get[came](l.state, cameKey(cluster, crate))
	if !ok {
		return Amount{}, false
	}
	box, _ := l.Box(cluster, name)
	return Amount{Files: box.Total.Files - first.Before.Files, Bytes: box.Total.Bytes - first.Before.Bytes}, true
}

// Box is false if no crate has come from it.
func (l *Ledger) Box(cluster string, box message.Box) (Box, bool) {
	return get[Box](l.state, boxPrefix+boxPath(cluster, box))
}

// Boxes yields those of one cluster, or with "" of all.
func (l *Ledger) Boxes(cluster string) iter.Seq[Box] {
	if l.state == nil || cluster != "" && !l.memo.hasBoxes(l.state, cluster) {
		return slices.Values([]Box{})
	}
	if cluster != "" {
		cluster += "/"
	}
	return scan[Box](l.state, boxPrefix+cluster, "")
}

// Crates yields those of a box that are kept, from the first with a number above after.
func (l *Ledger) Crates(cluster string, box message.Box, after uint64) iter.Seq[Crate] {
	return scan[Crate](l.state, cratePrefix+boxPath(cluster, box), numbered(after)+"\x00")
}

// RestoredSince reports whether the ground has been restored or vouched for since a box's last crate, and so may have lost later ones.
func (l *Ledger) RestoredSince(box Box) bool {
	return box.Last.Number != 0 && box.Last.Number <= l.meta.RestoreBoundary
}

// takeCrate records one, once.
func (u *update) takeCrate() {
	cluster, crate := u.Crate.Cluster, u.Crate.Body
	label := crate.Label
	if _, again := u.Came(cluster, label.Release.Short()); again {
		return
	}
	box, _ := u.Box(cluster, label.Box)
	if u.RestoredSince(box) {
		box.Gap = [2]int64{box.Last.Label.Taken, label.Taken}
	}
	crate.Number, crate.Came = max(box.Last.Number, u.meta.RestoreBoundary)+1, u.Time
	box.Earlier = box.newest()
	box.Cluster, box.Last, box.Sent = cluster, crate, box.Sent+crate.Sent
	box.Last.IDs = nil // every view of the box reads this record
	box.Crates, box.Files, box.Bytes = box.Crates+1, box.Files+label.Files, box.Bytes+label.Bytes
	u.put(cameKey(cluster, label.Release.Short()), came{Release: label.Release, Before: box.Total})
	box.Total = Amount{Files: box.Total.Files + label.Files, Bytes: box.Total.Bytes + label.Bytes}
	u.put(cratePrefix+boxPath(cluster, label.Box)+numbered(crate.Number), crate)
	u.trim(&box)
	u.saveBox(box)
}

func (u *update) dropCrates(box *Box, going []Crate) {
	for _, crate := range going {
		u.delete(cratePrefix + boxPath(box.Cluster, box.Name()) + numbered(crate.Number))
		box.Crates, box.Files, box.Bytes = box.Crates-1, box.Files-crate.Label.Files, box.Bytes-crate.Label.Bytes
	}
}

func (u *update) saveBox(box Box) {
	u.put(boxPrefix+boxPath(box.Cluster, box.Name()), box)
	u.note(Change{Cluster: box.Cluster, Heard: true})
}

// discardCrates gives the count of their files.
func (u *update) discardCrates() (Result, api.AuditEntry) {
	asked := *u.Unbox
	name := message.Box{App: asked.App, Name: asked.Box}
	entry := api.AuditEntry{Action: "outbox-discard", App: asked.App, Clusters: []string{asked.Cluster}, Detail: fmt.Sprintf("%s, through crate %d", asked.Box, asked.Through)}
	if refusal := u.Caller.Check(api.Deployer, asked.App, entry.Clusters); refusal != nil {
		return Result{Refusal: refusal}, entry
	}
	box, found := u.Box(asked.Cluster, name)
	switch {
	case !found:
		return Result{Refusal: api.Errorf(api.NotFound, "nothing has come from %s on %s", name, asked.Cluster)}, entry
	case asked.Through > box.Last.Number: // a retry could otherwise delete what has come meanwhile
		return Result{Refusal: api.Errorf(api.Invalid, "crate %d has not come; the last is %d", asked.Through, box.Last.Number)}, entry
	}
	// The site may have only one copy of the file that a restore would load, and a person then needs the ground's.
	restored := u.Site(box.Cluster) != nil && slices.ContainsFunc(u.Site(box.Cluster).Pairs(), func(pair *Pair) bool {
		loads := func(step Step) bool { return u.Intent(pair, step).Spec.Restore.From == name.String() }
		return !pair.Newest().Removes() && slices.ContainsFunc(pair.Steps, loads)
	})
	var going []Crate
	for crate := range u.Crates(box.Cluster, name, 0) {
		if crate.Number > asked.Through {
			break
		}
		if !restored || crate.Label.Mark() != box.newest() {
			going = append(going, crate)
		}
	}
	before := box.Files
	u.dropCrates(&box, going)
	u.saveBox(box)
	return Result{Number: uint64(before - box.Files)}, entry
}
