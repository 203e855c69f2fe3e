package app

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Good and Prior are not always the Files that some code goes with. If commits 2 and 3 arrive
// together, the Files skip from 1 to 3, and code 2 suits neither. So the record of Files keeps more of their past.

// mostPastFiles bounds Pairing.Past.
const mostPastFiles = 8

// NotePairing follows Begin. inUse gives the release of these Files that each user has.
func (r *Record) NotePairing(before *Record, inUse func() map[string]digest.Sum) {
	if !IsFiles(r.Version) {
		r.Pairing = known.Pairing{}
		return
	}
	past := slices.Clone(before.Pairing.Past)
	for _, w := range before.Waiting {
		if w.Generation <= r.Generation && !w.Rollback && w.Spec.IsFiles() && !w.Release.IsZero() {
			past = append(past, known.PastFiles{Generation: w.Generation, Version: order.NewVersion(w.Release, w.Spec, 0), Group: changedWith(w.Ties)})
		}
	}
	past = slices.DeleteFunc(past, func(p known.PastFiles) bool {
		return p.Generation == before.originOf(before.Generation) && before.Phase.TurnedBack() && before.Cause != message.WithGroup
	})
	r.Pairing = known.Pairing{Past: past[max(0, len(past)-mostPastFiles):], Remnants: before.remnants()}
	// The ground tied this deploy to code that it took to be waiting. If that has passed on Good, it must judge the new files.
	for _, p := range past {
		if p.Generation == r.GoodOrigin() && !r.Rollback {
			r.Ties.Group = maps.Clone(r.Ties.Group)
			users := inUse()
			maps.DeleteFunc(r.Ties.Group, func(user string, member uint64) bool {
				return p.Group[user] == member && users[user] == p.Version.Release
			})
		}
	}
	if !IsFiles(before.Version) && !IsFiles(r.Good) {
		r.Pairing.Remnants = inUse()
	} else if IsFiles(r.Good) {
		r.noteApart(before, inUse())
	}
}

func (r *Record) noteApart(before *Record, inUse map[string]digest.Sum) {
	var apart []digest.Sum
	for _, release := range inUse {
		if release != r.Good.Release && (before.Version == nil || release != before.Version.Release) {
			apart = append(apart, release)
		}
	}
	if len(apart) == 0 && (r.Rollback || r.Proven < before.Generation) {
		apart = before.Pairing.Apart
	}
	r.Pairing.Apart = slices.Compact(slices.SortedFunc(slices.Values(apart), digest.Sum.Compare))
}

// changedWith has the generation of each app that was in one commit with some Files.
func changedWith(ties message.Ties) map[string]uint64 {
	members := maps.Clone(ties.Group)
	for name, member := range members {
		members[name] = cmp.Or(ties.Suits[name], member)
	}
	return members
}

// remnants stand in for a fallback, until some generation has passed since the removal.
func (r *Record) remnants() map[string]digest.Sum {
	if r.Phase == Running && !r.OnProbation() {
		return nil
	}
	return r.Pairing.Remnants
}

// remnant is the release that a user has in place of an offer, since that is none, or has not passed.
func (r *Record) remnant(user string, offered *order.Version) (digest.Sum, bool) {
	release, kept := r.remnants()[user]
	return release, kept && (r.Phase.TurnedBack() || IDOf(offered) != IDOf(r.Version))
}

// earlier is the version that was good before the present generation, and the deploy that brought it.
func (r *Record) earlier() (*order.Version, uint64) {
	if r.Phase == Running {
		return r.Prior, r.originOf(r.PriorProven)
	}
	return r.Good, r.GoodOrigin()
}
