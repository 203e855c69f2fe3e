package ledger

import (
	"iter"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// recent is how many of an app's latest upgrades are remembered, and how many of a pair's latest steps never spill.
const recent = 10

// App is an app's generation counter, and the releases that its history offers.
type App struct {
	Name string `cbor:"1,keyasint"`
	// Newest is the last generation saved. Seen is the highest that a cluster
	// has reported, which is above Newest only after a restore.
	Newest  uint64       `cbor:"2,keyasint"`
	Seen    uint64       `cbor:"3,keyasint,omitempty"`
	Offered []digest.Sum `cbor:"4,keyasint,omitempty"`
	// OfferedBy has the generation that each of those counts for.
	OfferedBy []uint64 `cbor:"1000,keyasint,omitempty"`
	// Upgrades are the latest, from which the size of the next patch is guessed.
	Upgrades []Upgrade `cbor:"5,keyasint,omitempty"`
	// Failures name the latest releases, each with its spec, that failed on any cluster.
	Failures []digest.Short `cbor:"40,keyasint,omitempty"`
	// Deployed names the releases of its latest deploys, whether or not anyone keeps them. Earlier ones are under deployedPrefix.
	Deployed []digest.Short `cbor:"480,keyasint,omitempty"`
	// Versioned is set once a deploy has had a metadata.version.
	Versioned bool `cbor:"90,keyasint,omitempty"`
	// Left is when the last site that had it was retired.
	Left   int64    `cbor:"370,keyasint,omitempty"`
	Parted []Parted `cbor:"371,keyasint,omitempty"`

	// clusters are those where it has a pair.
	clusters map[string]bool
}

// Upgrade is how many bytes of chunks a release added to another.
type Upgrade struct {
	Base   digest.Sum `cbor:"1,keyasint"`
	Target digest.Sum `cbor:"2,keyasint"`
	Added  int64      `cbor:"3,keyasint"`
	// Guess is what its patch was thought to take, if anything.
	Guess int64 `cbor:"85,keyasint,omitempty"`
}

// pairsOf yields an app's pairs in any order.
func (l *Ledger) pairsOf(app *App) iter.Seq[*Pair] {
	return func(yield func(*Pair) bool) {
		for cluster := range app.clusters {
			if !yield(l.sites[cluster].pairs[app.Name]) {
				return
			}
		}
	}
}

func (l *Ledger) sortedPairsOf(app *App) []*Pair {
	return slices.SortedFunc(l.pairsOf(app), func(a, b *Pair) int { return strings.Compare(a.Cluster, b.Cluster) })
}

// forgetReleases records that an expired app's releases may have gone.
func (u *update) forgetReleases(app *App) {
	app.Offered, app.OfferedBy, app.Upgrades = nil, nil, nil
	for _, pair := range u.sortedPairsOf(app) {
		pair.forgetReleases()
		u.savePair(pair)
	}
}

func (p *Pair) forgetReleases() {
	for i := range p.Holdings {
		p.Holdings[i].Gone = true
	}
}

// App is nil for one that was never deployed.
func (l *Ledger) App(name string) *App { return l.apps[name] }

// Apps lists them in order of name.
func (l *Ledger) Apps() []*App { return sorted.Values(l.apps) }

func (u *update) saveApp(app *App) {
	u.apps[app.Name] = app
	u.put(appPrefix+app.Name, app)
}

// Generation is one saved submission.
type Generation struct {
	Number   uint64           `cbor:"1,keyasint"`
	Action   api.Action       `cbor:"2,keyasint"`
	By       string           `cbor:"3,keyasint"`
	Saved    int64            `cbor:"4,keyasint"`
	Message  string           `cbor:"5,keyasint,omitempty"`
	Priority message.Priority `cbor:"6,keyasint,omitempty"`
	Required bool             `cbor:"7,keyasint,omitempty"`
	Abandon  bool             `cbor:"8,keyasint,omitempty"`
	Clusters []string         `cbor:"9,keyasint"`
	// Spec is a deploy's. Specs replaces it on the clusters that have values
	// or secrets of their own.
	Spec  spec.App `cbor:"10,keyasint,omitzero"`
	Specs Specs    `cbor:"11,keyasint,omitempty"`
	Waves *Waves   `cbor:"12,keyasint,omitzero"`
	// Fingerprints are those of its secrets, by name, and Sources are its submission's.
	Fingerprints map[string]digest.Short `cbor:"86,keyasint,omitempty"`
	Sources      map[string]digest.Sum   `cbor:"87,keyasint,omitempty"`
	// OwnFingerprints are those of the secrets that only one cluster was given.
	OwnFingerprints map[string]Fingerprints `cbor:"620,keyasint,omitempty"`
	// Version is a deploy's metadata.version.
	Version string `cbor:"90,keyasint,omitempty"`
	// Hotfix is set on the first of a submission's two generations.
	Hotfix bool `cbor:"290,keyasint,omitempty"`
	// Reach has the patterns of the clusters that its caller could have chosen. Its release is sent ahead to no other.
	// It is empty if each cluster has its own artifact.
	Reach []string `cbor:"320,keyasint,omitempty"`
	// Change is the number of the Batch that it was saved in, if any.
	Change uint64 `cbor:"291,keyasint,omitempty"`
}

// SpecOn is how a deploy runs on one of its clusters.
func (g Generation) SpecOn(cluster string) spec.App {
	if own, ok := g.Specs[cluster]; ok {
		return own
	}
	return g.Spec
}

// hasOwnReleases reports whether each cluster's release may be fit for no other. Before release 3.1, that was not recorded.
func (g Generation) hasOwnReleases() bool { return len(g.Reach) == 0 }

// History yields an app's generations, newest first, from a number down.
func (l *Ledger) History(app string, from uint64) iter.Seq[Generation] {
	return scan[Generation](l.state, generationPrefix+app+"/", newestFirst(from))
}

func generationKey(app string, number uint64) string {
	return generationPrefix + app + "/" + newestFirst(number)
}
