package ledger

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Carry records an export: until a report says otherwise, the releases of these
// generations are left to it. Their intents cross the links all the same.
type Carry struct {
	Cluster string `cbor:"1,keyasint"`
	// Generations has the newest that was exported of each app.
	Generations map[string]uint64 `cbor:"2,keyasint"`
	// Until is when the import should have been reported, in Unix seconds. Zero leaves nothing to any export.
	Until int64 `cbor:"3,keyasint"`
}

// clockSlack is how many seconds the replicas' clocks may differ by, with none wrong.
const clockSlack = 60

// underWay reports whether a time lies within an export's journey. One before the export
// shows that a clock was wrong, and the links would stay idle for as long as its error.
func (p *Pair) underWay(now int64) bool {
	return now >= p.CarriedFrom-clockSlack && now <= p.CarriedUntil
}

func (u *update) carry() Result {
	site := u.sites[u.Carry.Cluster]
	if site == nil || site.RelayOrGround {
		return Result{Refusal: u.fleet.unknown(u.Carry.Cluster)}
	}
	for _, pair := range site.Pairs() {
		if u.Carry.Generations[pair.App] != pair.Newest().Generation || pair.Begun(pair.Newest()) {
			continue
		}
		pair.Carried, pair.CarriedUntil = pair.Newest().Generation, u.Carry.Until
		pair.CarriedFrom = u.Time
		for i, holding := range pair.Holdings {
			if slices.ContainsFunc(pair.Needed(), func(s *Step) bool { return s.Release == holding.Release }) {
				pair.Holdings[i].Carried = true
			}
		}
		u.savePair(pair)
	}
	return Result{}
}

// Exported reports whether a file that is under way has the step's intent as it now stands.
func (p *Pair) Exported(step Step) bool {
	return p.CarriedUntil != 0 && step.Generation <= p.Carried && (step.Revision == 0 || step.Revised < p.CarriedFrom)
}

// Retains reports whether the cluster has a release, and will still when a step
// arrives, whichever of the earlier ones it gets first.
func (p *Pair) Retains(step Step) bool {
	holding, _ := p.Holding(step.Release)
	// After a restore, and until a report, what it held then may have been deleted since.
	return holding.Whole && !p.cleared(step.Release) && (p.site.Moment != nil || step.Settled()) && len(p.lenders(step.Release)) == 0 && !slices.ContainsFunc(p.Steps, func(s Step) bool {
		return s.Generation < step.Generation && p.Open(s) && (s.Removes() || !s.keeps(step.Release))
	})
}

func (s Step) keeps(release digest.Sum) bool {
	return s.Release == release || slices.Contains(s.Keep, release.Short())
}

// borrows reports whether an open step needs a release that the cluster has had no word to keep for this app.
func (p *Pair) borrows(release digest.Sum) bool {
	if p.Reported().Release == release.Short() {
		return false
	}
	needed := false
	for _, step := range slices.Backward(p.Steps) {
		if !p.Open(step) {
			needed = needed && !step.keeps(release)
			break
		}
		needed = needed || step.Release == release && !p.Confirmed(step)
	}
	return needed
}

// lenders are the other apps for whose sake the cluster may have a release that this one borrows, in any order.
func (p *Pair) lenders(release digest.Sum) []*Pair {
	if !p.borrows(release) {
		return nil
	}
	var lenders []*Pair
	for app, other := range p.site.pairs {
		if _, holds := other.Holding(release); holds && app != p.App {
			lenders = append(lenders, other)
		}
	}
	return lenders
}

// Stays reports whether the latest report lists a release, and no intent since lets it go before it is wanted.
// The one that ran at the report counts even so, since the cluster keeps it while the patches start from there.
func (p *Pair) Stays(holding Holding) bool {
	first := p.Steps[0]
	ran := first.Release == holding.Release && !p.Open(first) || p.Reported().Release == holding.Release.Short()
	return holding.Whole && !p.cleared(holding.Release) && (ran || !p.Recalls(holding.Release)) && !p.losing(holding.Release)
}

// cleared reports whether a removal that has begun lets a release go, and nothing that the cluster is known
// to have had since keeps it. The report may list it all the same, as the start of a patch that is being recalled.
func (p *Pair) cleared(release digest.Sum) bool {
	for i, step := range p.Steps {
		if !p.Begun(step) {
			break
		}
		if step.Removes() && !slices.ContainsFunc(p.Steps[i:], func(s Step) bool { return s.keeps(release) && p.Confirmed(s) }) {
			return p.Reported().Release != release.Short()
		}
	}
	return false
}

// Recalls reports whether an open step wants a release that an earlier one let go. A cluster keeps what its
// newest intent says, so those before the newest that it has reported can let nothing more go.
func (p *Pair) Recalls(release digest.Sum) bool {
	steps := p.Steps
	for i := range slices.Backward(steps) {
		if p.Confirmed(steps[i]) {
			steps = steps[i:]
			break
		}
	}
	at := slices.IndexFunc(steps, func(s Step) bool { return p.Open(s) && !s.keeps(release) })
	return at >= 0 && slices.ContainsFunc(steps[at:], func(s Step) bool { return s.keeps(release) })
}

// losing reports whether the cluster has a release only for other apps, each of which has been told to let it go.
func (p *Pair) losing(release digest.Sum) bool {
	lenders := slices.DeleteFunc(p.lenders(release), func(other *Pair) bool { return other.borrows(release) })
	return len(lenders) > 0 && !slices.ContainsFunc(lenders, func(other *Pair) bool {
		return !slices.ContainsFunc(other.Steps, func(s Step) bool { return other.Open(s) && !s.keeps(release) })
	})
}

// Lost lists the releases that a cluster has had, reports that it needs again, and the ground still keeps.
func (l *Ledger) Lost(pair *Pair) []digest.Sum {
	report, current, missing := pair.site.Report, pair.Reported().Release, l.Missing(pair)
	return slices.DeleteFunc(slices.Clone(l.Releases(l.apps[pair.App])), func(release digest.Sum) bool {
		if pair.Removed() {
			return !slices.ContainsFunc(missing, func(s Step) bool { return s.Release == release })
		}
		_, holding := pair.Holding(release)
		damaged := slices.ContainsFunc(report.Damage, func(d message.Damage) bool { return d.Release == release })
		return slices.Contains(report.Held, release.Short()) || release.Short() != current && (!holding || !damaged)
	})
}

// Arrivals says when a message that leaves at some time should arrive.
type Arrivals interface {
	Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool)
}

// Courier is what the links leave to carried media.
type Courier struct {
	// Releases are not sent.
	Releases []digest.Sum
	// Base is set if patches may start from them, and so wait for them.
	Base bool

	pair *Pair
}

// Courier leaves out nothing that an urgent step waits for, unless the plan's first
// contact for it comes after the journey. A later release builds on
// what is carried only if most of those bytes would otherwise cross the links.
// A step that was saved after the journey takes the media to have arrived, until a report says otherwise.
func (l *Ledger) Courier(p *Pair, plan Arrivals) Courier {
	courier := Courier{Base: true, pair: p}
	if p.CarriedUntil == 0 {
		return courier
	}
	needed := slices.DeleteFunc(p.Needed(), func(s *Step) bool { return p.Begun(*s) || s.Saved > p.CarriedUntil })
	sooner := func(step *Step) bool {
		arrives, planned := plan.Arrival(l.fleet.Spec.Ground.Node, l.fleet.Node(p.Cluster), time.Unix(max(step.Saved, p.CarriedFrom), 0))
		return !planned || arrives.Unix() < p.CarriedUntil
	}
	for _, holding := range p.Holdings {
		hurried := slices.ContainsFunc(needed, func(urgent *Step) bool {
			return urgent.Priority == message.Urgent && slices.ContainsFunc(needed, func(s *Step) bool {
				return s.Release == holding.Release && (s == urgent || s.binding() && s.Generation < urgent.Generation)
			}) && sooner(urgent)
		})
		if holding.Carried && !hurried && (!holding.Whole || p.Doomed()) {
			courier.Releases = append(courier.Releases, holding.Release)
		}
	}
	for _, step := range needed {
		if holding, ok := p.Holding(step.Release); ok && !holding.Whole && !slices.Contains(courier.Releases, step.Release) {
			courier.Base = courier.Base && step.Priority != message.Urgent && p.buildsOnCarried(step.Release)
		}
	}
	return courier
}

// buildsOnCarried goes by the least that a release can share with what the last carried one added.
func (p *Pair) buildsOnCarried(release digest.Sum) bool {
	var carried Holding
	var since int64
	for _, holding := range p.Holdings {
		since += holding.Added
		if holding.Release == release {
			shared := holding.Size - since - (carried.Size - carried.Added)
			return carried.Carried && shared > max(carried.Added/2, since)
		} else if holding.Carried && !holding.Whole {
			carried, since = holding, 0
		}
	}
	return false
}

// Holds reports whether a step cannot begin before the media arrive.
func (c Courier) Holds(step Step) bool {
	if len(c.Releases) == 0 || step.Saved > c.pair.CarriedUntil {
		return false
	}
	holding, ok := c.pair.Holding(step.Release)
	return slices.Contains(c.Releases, step.Release) || c.Base && ok && !holding.Whole || slices.ContainsFunc(c.pair.Steps, func(s Step) bool {
		return s.binding() && s.Generation < step.Generation && slices.Contains(c.Releases, s.Release)
	})
}
