package ledger

import (
	"iter"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// offered is how many of an app's latest releases the ground keeps for
// rollbacks, beyond those that a cluster may hold.
const offered = 10

// App is an app's generation counter, and the releases that its history offers.
type App struct {
	Name string `cbor:"1,keyasint"`
	// Newest is the last generation saved. Seen is the highest that a cluster
	// has reported, which is above Newest only after a restore.
	Newest  uint64       `cbor:"2,keyasint"`
	Seen    uint64       `cbor:"3,keyasint,omitempty"`
	Offered []digest.Sum `cbor:"4,keyasint,omitempty"`
	// Upgrades are the latest, from which the size of the next patch is guessed.
	Upgrades []Upgrade `cbor:"5,keyasint,omitempty"`

	pairs map[string]*Pair
}

// Upgrade is how many bytes of chunks a release added to another.
type Upgrade struct {
	Base   digest.Sum `cbor:"1,keyasint"`
	Target digest.Sum `cbor:"2,keyasint"`
	Added  int64      `cbor:"3,keyasint"`
}

// Releases lists those that the ground must keep for the app.
func (a *App) Releases() []digest.Sum {
	releases := slices.Clone(a.Offered)
	for _, pair := range a.pairs {
		for _, holding := range pair.Holdings {
			releases = append(releases, holding.Release)
		}
	}
	slices.SortFunc(releases, digest.Sum.Compare)
	return slices.Compact(releases)
}

func (a *App) offer(release digest.Sum, measure Measure) {
	a.Offered = append(slices.DeleteFunc(a.Offered, func(r digest.Sum) bool { return r == release }), release)
	a.Offered = lastOf(a.Offered, offered)
	if len(measure.Added) == 0 {
		return
	}
	if least := slices.Min(measure.Added); least > 0 {
		a.Upgrades = lastOf(append(a.Upgrades, Upgrade{measure.Bases[slices.Index(measure.Added, least)], release, least}), offered)
	}
}

// App is nil for one that was never deployed.
func (l *Ledger) App(name string) *App { return l.apps[name] }

// Apps lists them in order of name.
func (l *Ledger) Apps() []*App { return sorted(l.apps) }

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
	Spec  spec.App            `cbor:"10,keyasint,omitzero"`
	Specs map[string]spec.App `cbor:"11,keyasint,omitempty"`
	Waves *Waves              `cbor:"12,keyasint,omitzero"`
}

// SpecOn is how a deploy runs on one of its clusters.
func (g Generation) SpecOn(cluster string) spec.App {
	if own, ok := g.Specs[cluster]; ok {
		return own
	}
	return g.Spec
}

// Generation reads one of an app's generations.
func (l *Ledger) Generation(app string, number uint64) (Generation, bool) {
	return get[Generation](l.state, generationKey(app, number))
}

// History yields an app's generations, newest first, from a number down.
func (l *Ledger) History(app string, from uint64) iter.Seq[Generation] {
	return scan[Generation](l.state, generationPrefix+app+"/", newestFirst(from))
}

func generationKey(app string, number uint64) string {
	return generationPrefix + app + "/" + newestFirst(number)
}
