package ledger

import (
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
	last, next message.Report
	// lost are the releases that only last lists, and gained those that only next does.
	lost, gained []digest.Short
}

// successionOf is nil if something has changed that may bear on any pair of the site.
func successionOf(site *Site, next message.Report) *succession {
	last := site.Report
	if site.Moment == nil || site.RelayOrGround || site.Recovering != nil || len(next.Damage) > 0 || !reflect.DeepEqual(siteWide(last), siteWide(next)) {
		return nil
	}
	unrecorded := func(status message.AppStatus) bool { return site.pairs[status.App] == nil }
	if slices.ContainsFunc(last.Apps, unrecorded) || slices.ContainsFunc(next.Apps, unrecorded) {
		return nil
	}
	s := &succession{last: last, next: next}
	if !slices.Equal(last.Held, next.Held) {
		was, is := slices.Sorted(slices.Values(last.Held)), slices.Sorted(slices.Values(next.Held))
		s.lost, s.gained = without(was, is), without(is, was)
	}
	return s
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
	return pair.Shown.Status.Generation == pair.Steps[len(pair.Steps)-1].Generation && reflect.DeepEqual(findStatus(s.last.Apps, pair.App), findStatus(s.next.Apps, pair.App))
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
