package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A relay or the ground runs no app but Lodestar itself, for
// which the ledger treats it as a cluster. It has a Site from its first upgrade on.

const (
	// relayShare of a relay's storage is its quota. With the copies that a
	// trial unpacks, programs then take at most about half.
	relayShare  = 4
	groundQuota = units.Size(1e12)
)

func (f *Fleet) indexRelaysAndGround() {
	ground := spec.Cluster{Site: f.Spec.Ground, Machines: lan.Replicas, Quota: groundQuota}
	ground.Name = spec.GroundName
	f.relaysAndGround = map[string]spec.Cluster{ground.Name: ground}
	for _, relay := range f.Spec.Relays {
		f.relaysAndGround[relay.Name] = spec.Cluster{Site: relay.Site, Machines: 1, Quota: relay.Storage / relayShare}
	}
}

// IsRelayOrGround reports whether a name is a relay's or the ground's.
func (f *Fleet) IsRelayOrGround(name string) bool {
	_, is := f.relaysAndGround[name]
	return is
}

// siteFor is a stand-in for a relay or the ground that has none yet.
func (l *Ledger) siteFor(name string) *Site {
	if site := l.sites[name]; site != nil {
		return site
	}
	return &Site{Name: name, RelayOrGround: true, pairs: map[string]*Pair{}}
}

// Reporter is the site that a report is recorded for, or nil. A relay that tells of
// an upgrade has one, even if the ledger is from a backup taken before its first.
func (l *Ledger) Reporter(name string, report message.Report) *Site {
	if l.sites[name] == nil && l.fleet != nil && l.fleet.IsRelayOrGround(name) && len(report.Apps) > 0 && l.meta.Reformed != 0 {
		return l.siteFor(name)
	}
	return l.sites[name]
}

func (l *Ledger) checkRelaysAndGround(submit Submit, sites []string) *api.Error {
	at, app := slices.IndexFunc(sites, l.fleet.IsRelayOrGround), submit.Submission.Spec
	switch {
	case at < 0:
	case !submit.RelayOrGround:
		// An older replica proposed it, and refused it.
		return l.fleet.unknown(sites[at])
	case submit.Submission.Action == api.Deploy && (app.Runtime != spec.Self || len(app.Hooks.BeforeRollout) > 0):
		return api.Errorf(api.Invalid, "%s is not a cluster, so it takes only the runtime %s, with no hook", sites[at], spec.Self)
	}
	return nil
}

// Standing is where a pair stands, in the terms that its site would keep.
type Standing struct {
	// Index is that of the report which gave Status.
	Index  uint64
	Status message.AppStatus
	// Current has begun, and Good was the last to prove itself.
	Current, Good message.Intent
	Waiting       []message.Intent
	// Floor may have begun since the backup that the ledger came from, so nothing older does.
	Floor uint64
	// Releases are all that the site may hold.
	Releases []digest.Sum
}

// Standing lets the ground follow its own pair with no state beside the ledger.
func (l *Ledger) Standing(pair *Pair) Standing {
	s := Standing{Index: pair.site.Report.Index, Status: pair.Reported()}
	// A restore makes status unknown, but keeps outcomes. A good program that began
	// again as new would be given up if one replica's trial of it failed.
	if last, _ := l.lastOutcome(pair); last.Generation > s.Status.Generation {
		s.Status = message.AppStatus{App: pair.App, Generation: last.Generation, Intent: last.Hash, State: last.Outcome.State, Note: last.Outcome.Note, Replicas: lan.Replicas}
	}
	for step := range l.past(pair) {
		if s.Floor == 0 && step.Generation <= l.meta.RestoreBoundary && step.wasFree(pair.site) {
			s.Floor = step.Generation
		}
		if step.Generation > s.Status.Generation && step.Generation >= s.Floor {
			s.Waiting = slices.Insert(s.Waiting, 0, l.Intent(pair, step))
		} else if step.Generation == s.Status.Generation {
			s.Current = l.Intent(pair, step)
		}
		if step.Outcome.State == message.Running && !step.LastGood {
			s.Good = l.Intent(pair, step)
			break
		} else if step.Outcome.State == message.Removed {
			break
		}
	}
	for _, intent := range append([]message.Intent{s.Good, s.Current}, s.Waiting...) {
		if !intent.Release.IsZero() && !slices.Contains(s.Releases, intent.Release) {
			s.Releases = append(s.Releases, intent.Release)
		}
	}
	return s
}

// wasFree reports whether nothing but earlier generations can have kept a relay or the ground from beginning a step.
func (s Step) wasFree(site *Site) bool {
	return (!s.HeldBack() || s.Revision > 0) && (s.NotBefore == 0 || site.Moment != nil && s.NotBefore <= site.Moment.Received)
}
