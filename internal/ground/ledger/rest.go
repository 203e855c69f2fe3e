package ledger

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// A report has every app of its cluster, and most say what they said last time. Those pairs are at
// rest: the rules would change nothing in them, and nothing that is sent or shown for them changes.

// mostStepsAtRest is below the count at which time alone can change a pair, or its demand.
const mostStepsAtRest = 4

// succession is a report and the one that it replaces.
type succession struct {
	// changed has the apps whose statuses differ, or that only one lists.
	changed map[string]bool
	// lost are the releases that only last lists, and gained those that only next does.
	lost, gained []digest.Short
}

// successionOf is nil if something has changed that may bear on any pair of the site.
func successionOf(site *Site, next message.Report) *succession {
	last := site.Report
	if site.Moment == nil || site.RelayOrGround || site.Recovering != nil || len(next.Damage) > 0 || !reflect.DeepEqual(siteWide(last), siteWide(next)) {
		return nil
	}
	s := &succession{changed: changedApps(last.Apps, next.Apps)}
	for _, apps := range [][]message.AppStatus{last.Apps, next.Apps} {
		for i := range apps {
			if site.pairs[apps[i].App] == nil {
				return nil
			}
		}
	}
	if !slices.Equal(last.Held, next.Held) {
		was, is := slices.Sorted(slices.Values(last.Held)), slices.Sorted(slices.Values(next.Held))
		s.lost, s.gained = without(was, is), without(is, was)
	}
	return s
}

// changedApps takes two lists that are in order of name.
func changedApps(last, next []message.AppStatus) map[string]bool {
	changed := map[string]bool{}
	for len(last) > 0 || len(next) > 0 {
		switch {
		case len(next) == 0 || len(last) > 0 && last[0].App < next[0].App:
			changed[last[0].App], last = true, last[1:]
		case len(last) == 0 || next[0].App < last[0].App:
			changed[next[0].App], next = true, next[1:]
		default:
			if !last[0].Equal(&next[0]) {
				changed[next[0].App] = true
			}
			last, next = last[1:], next[1:]
		}
	}
	return changed
}

// siteWide leaves out the fields that bear on one pair, or on none. So a new field counts until it is listed here.
func siteWide(r message.Report) message.Report {
	r.Index, r.Confirmed, r.Time, r.Stored, r.Apps, r.Held, r.Logs, r.Answers = 0, 0, 0, 0, nil, nil, nil, nil
	return r
}

// without needs others to be in order.
func without(all, others []digest.Short) (rest []digest.Short) {
	for _, release := range all {
		if _, found := slices.BinarySearch(others, release); !found {
			rest = append(rest, release)
		}
	}
	return rest
}

// rests reports whether a pair has taken up the last report, waits for nothing, and is told nothing new by the next.
func (s *succession) rests(pair *Pair) bool {
	if s == nil || len(pair.Steps) > mostStepsAtRest || pair.Spilled != (Spilled{}) || pair.CarriedUntil != 0 || pair.Shown == nil || pair.Shown.Moment != nil {
		return false
	}
	for i := range pair.Steps {
		if step := &pair.Steps[i]; !step.Outcome.State.Settled() || step.Doubt != 0 {
			return false
		}
	}
	moved := func(release digest.Short) bool {
		return slices.Contains(s.lost, release) || slices.Contains(s.gained, release)
	}
	for i := range pair.Holdings {
		if holding := &pair.Holdings[i]; holding.Gone || moved(holding.Release.Short()) {
			return false
		}
	}
	return pair.Shown.Status.Generation == pair.Steps[len(pair.Steps)-1].Generation && !s.changed[pair.App]
}

// restless lists the pairs that do not rest, in order of name.
func (s *Site) restless(succession *succession) (pairs []*Pair) {
	for _, pair := range s.pairs {
		if !succession.rests(pair) {
			pairs = append(pairs, pair)
		}
	}
	slices.SortFunc(pairs, func(a, b *Pair) int { return strings.Compare(a.App, b.App) })
	return pairs
}

// OnlyConfirmedBy reports whether a report differs from the site's last in no more than which intents wait, and which outcomes it still lists.
func (s *Site) OnlyConfirmedBy(next message.Report) bool {
	last := s.Report
	if s.Moment == nil || len(next.Logs)+len(next.Answers) > 0 || !slices.Equal(last.Held, next.Held) || !reflect.DeepEqual(siteWide(last), siteWide(next)) {
		return false
	}
	for i := range next.Apps {
		is, was := next.Apps[i], cmp.Or(findStatus(last.Apps, next.Apps[i].App), &message.AppStatus{App: next.Apps[i].App})
		is.Waiting, is.Outcomes = was.Waiting, was.Outcomes
		if !is.Equal(was) {
			return false
		}
	}
	return len(next.Apps) >= len(last.Apps)
}
