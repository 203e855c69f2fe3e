// Package ahead is the ledger's record of the builds that operators have had sent ahead.
//
// A build is no intent. No other rule reads this record, so it can neither
// run nor cause a refusal, and losing it costs only time.
package ahead

import (
	"iter"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

// Prefix, with an app's name, is the key of its builds.
const Prefix = "ahead/"

const (
	// Life is for how many seconds a release is sent ahead, and kept.
	Life = 14 * 24 * 60 * 60
	// MostAtACluster and MostOfAnApp bound the builds. The oldest give way.
	MostAtACluster, MostOfAnApp = 12, 64
)

// Build is a release that some clusters are to be sent before it is deployed there.
type Build struct {
	Release digest.Sum `cbor:"1,keyasint"`
	Size    int64      `cbor:"2,keyasint"`
	Version string     `cbor:"3,keyasint,omitempty"`
	// Since is in Unix seconds.
	Since int64 `cbor:"4,keyasint"`
	// Clusters are in order. A name may be given again after a retirement, and a number never is.
	Clusters []contact.Node `cbor:"5,keyasint"`
}

// IsFor reports whether a cluster is to be sent the build.
func (b Build) IsFor(cluster contact.Node) bool {
	_, found := slices.BinarySearch(b.Clusters, cluster)
	return found
}

// Until is when the build is given up.
func (b Build) Until() int64 { return b.Since + Life }

// Of lists an app's builds, the oldest first.
func Of(state disk.Reader, app string) []Build {
	data, _ := state.Get(Prefix + app)
	return decode(data)
}

// All yields the builds of each app that has some.
func All(state disk.Reader) iter.Seq2[string, []Build] {
	return func(yield func(string, []Build) bool) {
		state.Scan(Prefix, func(key string, data []byte) bool { return yield(key[len(Prefix):], decode(data)) })
	}
}

// decode takes a record that it cannot read for none, since builds may be lost.
func decode(data []byte) []Build {
	if data == nil {
		return nil
	}
	builds, _ := wire.DecodeOwn[[]Build](data)
	return builds
}

// Book changes one app's builds in a transaction.
type Book struct {
	tx     replica.Tx
	app    string
	builds []Build
	// lost has the clusters that each of builds is to lose.
	lost  []map[contact.Node]bool
	added bool
}

// Open leaves out the builds that have had their time by now.
func Open(tx replica.Tx, app string, now int64) *Book {
	b := &Book{tx: tx, app: app, builds: Of(tx, app)}
	b.lost = make([]map[contact.Node]bool, len(b.builds))
	for at, build := range b.builds {
		if build.Until() <= now {
			b.take(at, build.Clusters...)
		}
	}
	return b
}

func (b *Book) has(at int, cluster contact.Node) bool {
	return b.builds[at].IsFor(cluster) && !b.lost[at][cluster]
}

func (b *Book) take(at int, clusters ...contact.Node) {
	for _, cluster := range clusters {
		if !b.has(at, cluster) {
			continue
		}
		if b.lost[at] == nil {
			b.lost[at] = map[contact.Node]bool{}
		}
		b.lost[at][cluster] = true
	}
}

// Add makes a build the newest of each of its clusters.
func (b *Book) Add(build Build) {
	build.Clusters = slices.Compact(slices.Sorted(slices.Values(build.Clusters)))
	b.Withdraw(build.Release, build.Clusters...)
	b.builds, b.lost, b.added = append(b.builds, build), append(b.lost, nil), true
	for _, cluster := range build.Clusters {
		newer := 0
		for at := range slices.Backward(b.builds) {
			if newer == MostAtACluster {
				b.take(at, cluster)
			} else if b.has(at, cluster) {
				newer++
			}
		}
	}
}

// Withdraw takes a release from some clusters. The zero release stands for all.
func (b *Book) Withdraw(release digest.Sum, clusters ...contact.Node) {
	for at, build := range b.builds {
		if release.IsZero() || build.Release == release {
			b.take(at, clusters...)
		}
	}
}

// Deployed ends a cluster's build of a release, and those that it was given earlier.
// A release that was never sent ahead, such as a fix, ends none.
func (b *Book) Deployed(release digest.Sum, cluster contact.Node) {
	passed := false
	for at, build := range slices.Backward(b.builds) {
		passed = passed || build.Release == release && b.has(at, cluster)
		if passed {
			b.take(at, cluster)
		}
	}
}

// Clear ends every build.
func (b *Book) Clear() {
	for at, build := range b.builds {
		b.take(at, build.Clusters...)
	}
}

// Save reports whether anything has changed. The book is of no use afterwards.
func (b *Book) Save() (changed bool) {
	var kept []Build
	changed = b.added
	for at, build := range b.builds {
		changed = changed || len(b.lost[at]) > 0
		build.Clusters = slices.DeleteFunc(build.Clusters, func(cluster contact.Node) bool { return b.lost[at][cluster] })
		if len(build.Clusters) > 0 {
			kept = append(kept, build)
		}
	}
	switch {
	case !changed:
	case len(kept) == 0:
		b.tx.Delete(Prefix + b.app)
	default:
		b.tx.Set(Prefix+b.app, wire.Encode(kept[max(0, len(kept)-MostOfAnApp):]))
	}
	return changed
}
