package message

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
)

// Loss is something that a cluster has lost, and has gone on without.
type Loss struct {
	Kind LossKind `cbor:"1,keyasint"`
	// App is empty if it concerns the whole cluster.
	App  string `cbor:"2,keyasint,omitempty"`
	Text string `cbor:"3,keyasint"`
	// Occasion tells it from another loss in the same words.
	Occasion uint64 `cbor:"4,keyasint,omitempty"`
}

// LossKind says what was lost.
type LossKind uint8

// The kinds. Their numbers are part of the wire format.
const (
	// LostHistory is of a cluster that was put back to an earlier state.
	LostHistory LossKind = iota + 1
	LostHold
	LostData
)

// OldData is the Text of a stateful app's LostData on a site that has had a LostHistory.
const OldData = "the site has gone back to an earlier state, so its replicas may lack what they wrote since, or have started empty"

// SumOf is how a Receipt names a report's losses. It is 0 for none.
func SumOf(losses []Loss) digest.Short {
	if len(losses) == 0 {
		return 0
	}
	return digest.Of(wire.Encode(losses)).Short()
}

// DataDoubt keeps a stateful replica from starting, until a person adopts or discards
// what the machine has, or retires it.
type DataDoubt struct {
	App     string    `cbor:"1,keyasint"`
	Replica int       `cbor:"2,keyasint,omitempty"`
	Machine int       `cbor:"3,keyasint,omitempty"`
	Kind    DoubtKind `cbor:"4,keyasint"`
	// Earlier is set if data that the replica had left is in the place of what is missing.
	Earlier bool `cbor:"475,keyasint,omitempty"`
}

// DoubtKind says what is wrong with a machine's data.
type DoubtKind uint8

// The kinds. Their numbers are part of the wire format.
const (
	// DataMissing is of a home that no longer has what its replica wrote.
	DataMissing DoubtKind = iota + 1
	// DataUntagged is of files that may be any replica's, or older than a purge.
	DataUntagged
	// DataRival is of each of several machines that have data of one replica whose home is forgotten.
	DataRival
	// DataLeft is of the only machine with data of such a replica, if the replica may have moved on from there.
	DataLeft
	// DataOutdated is of a home that needs a restore, whose cluster has lost the newest file of the box.
	DataOutdated
	// DataPurged is of such a home, if that file may be older than a purge whose time the cluster has lost.
	DataPurged
)

func (k DoubtKind) String() string {
	return name(k, "unknown", "missing", "untagged", "rival", "left", "outdated", "purged")
}

// String gives the trouble and its remedies.
func (d DataDoubt) String() string {
	trouble := map[DoubtKind]string{
		DataMissing:  "has lost its data; mount it, or restore it and run `data adopt`, or run `data discard` to start empty, or from a dump if it has a restore",
		DataUntagged: "has data of unknown age and owner; run `data adopt` to use it, or `data discard`",
		DataRival:    "is one of several with data of it; run `data adopt` for the right one",
		DataLeft:     "has data that it may have left for a machine which has since lost its own; run `data adopt` to use it, or `data discard` to start empty",
		DataOutdated: "has no data, and the cluster has lost the newest dump; put that in its box again if `outbox list` has it, or run `data discard` to load the newest that is left, or none",
		DataPurged:   "has no data, and the newest dump may be from before the app's purge; run `data adopt` to start empty, or `data discard` to load it",
	}[d.Kind]
	if d.Earlier {
		trouble = "shows an earlier copy of its data, or half a restore, in the place of its own; mount or unmount a disk so that its own shows again"
	}
	return fmt.Sprintf("replica %d waits, since machine %d %s", d.Replica, d.Machine, trouble)
}

// FatesOf says how some apps go on that have each lost a replica's data.
func FatesOf(apps []string, hasRestore func(app string) bool) string {
	var fates []string
	if empty := slices.DeleteFunc(slices.Clone(apps), hasRestore); len(empty) > 0 {
		fates = append(fates, "these apps each start a replica empty: "+strings.Join(empty, ", "))
	}
	if restored := slices.DeleteFunc(slices.Clone(apps), func(app string) bool { return !hasRestore(app) }); len(restored) > 0 {
		fates = append(fates, "these apps each restore a replica from their last dump, if the cluster has one: "+strings.Join(restored, ", "))
	}
	return strings.Join(fates, "; ")
}
