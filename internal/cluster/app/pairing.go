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

// memberWith is the generation of a user that changed with a deploy of these Files, or 0.
func (r *Record) memberWith(user string, deploy uint64) uint64 {
	for _, p := range r.Pairing.Past {
		if p.Generation == deploy {
			return p.Group[user]
		}
	}
	return 0
}

// precedes reports whether the code of a version, which some deploy brought, is from before a generation.
func precedes(version *order.Version, origin, member uint64) bool {
	return origin < member || version.Spec.Lacks.Has(member)
}

// goodIsLater reports whether Good is not the present generation's, and changed with later code of a user than a version's.
func (r *Record) goodIsLater(user string, version *order.Version, origin uint64) bool {
	return r.Phase != Running && precedes(version, origin, r.memberWith(user, r.GoodOrigin()))
}

// lastBefore is the last deploy of these Files, no older than own, that follows no commit of later code than a version's.
// It is nil if the site lacks that.
func (r *Record) lastBefore(user string, version *order.Version, origin, own uint64, has func(digest.Sum) bool) *order.Version {
	var last known.PastFiles
	past, later := r.Pairing.Past, false
	if prior := r.originOf(r.PriorProven); len(past) > 0 && len(past) < mostPastFiles && prior < past[0].Generation { // release 3.0 began it
		last = known.PastFiles{Generation: prior, Version: r.Prior}
	}
	for _, p := range past {
		if member := p.Group[user]; member != 0 {
			later = precedes(version, origin, member)
		}
		if !later {
			last = p
		}
	}
	if !IsFiles(last.Version) || last.Generation < own || !has(last.Version.Release) {
		return nil
	}
	return last.Version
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

// suited is the version of these Files for code that the present generation leavesOut, or nil if the site has none.
// origin is that code's deploy, and own the generation of the Files that it awaits, or 0.
// makeshift is set if it is another commit's, and so only for code that cannot wait.
func (r *Record) suited(user string, version *order.Version, origin, own uint64, has func(digest.Sum) bool) (files *order.Version, makeshift bool) {
	earlier, brought := r.earlier()
	if own >= r.TargetOrigin() { // it is earlier code under a later number
		own = 0
	}
	undone := brought > r.TargetOrigin()
	if undone { // only the code of that commit may have it again
		earlier, brought = r.Version, r.TargetOrigin()
	}
	// rulesOut is true of a deploy which shows that earlier is another commit's.
	rulesOut := func(p known.PastFiles) bool {
		member := p.Group[user]
		switch {
		case p.Generation <= brought:
			return p.Generation == brought && precedes(version, origin, member)
		case undone:
			return member == origin
		}
		return p.Generation < r.TargetOrigin() && member != 0 && !precedes(version, origin, member)
	}
	parts := func(p known.PastFiles) bool { return rulesOut(p) || p.Generation < brought && p.Group[user] > origin }
	if !IsFiles(earlier) || brought < own {
		earlier = nil
	} else if !slices.ContainsFunc(r.Pairing.Past, parts) {
		return earlier, false
	}
	for _, p := range slices.Backward(r.Pairing.Past) {
		if (p.Generation == own || p.Group[user] == origin) && has(p.Version.Release) {
			return p.Version, false
		}
	}
	// Code that changed alone suits the last files from before the next commit of both.
	if last := r.lastBefore(user, version, origin, own, has); last != nil {
		return last, false
	}
	return earlier, earlier != nil && slices.ContainsFunc(r.Pairing.Past, rulesOut)
}

// droppedFor is the release that changed with some code, if a later generation has dropped it unproven, and Good is older.
func (r *Record) droppedFor(user string, origin uint64) digest.Sum {
	for _, p := range slices.Backward(r.Pairing.Past) {
		if p.Group[user] == origin && r.Proven < p.Generation && p.Generation < r.Generation {
			return p.Version.Release
		}
	}
	return digest.Sum{}
}

// Withholds reports whether a user's intent must wait, since a later generation has met its need for these Files, and it could not have its own.
// A required one goes on regardless, since the code that suits the present Files could never follow it.
func (r *Record) Withholds(user *Record, intent message.Intent, has func(digest.Sum) bool) bool {
	own, origin, version := intent.Ties.Awaits[r.App], cmp.Or(intent.Origin, intent.Generation), &order.Version{Spec: intent.Spec}
	switch {
	case intent.LastGood || intent.Required || !IsFiles(r.Version):
		return false
	case !r.leavesOut(intent.App, version, origin):
		onlyLater := r.goodIsLater(intent.App, version, origin) && r.lastBefore(intent.App, version, origin, 0, has) == nil
		return onlyLater || r.Phase == Rolling && r.Rollback && r.TargetOrigin() < own
	case r.Phase.TurnedBack():
		return own != 0 && r.undoesWith(intent.App)
	}
	files, makeshift := r.suited(intent.App, version, origin, own, has)
	if files != nil {
		return makeshift
	}
	// Code that runs apart from these Files already passes its own on.
	good := user.Good
	inherits := good != nil && !good.Spec.Used[r.App].IsZero() && r.leavesOut(user.App, good, user.GoodOrigin())
	return !inherits || own != 0 && own < r.TargetOrigin()
}

// undoesWith reports whether the generation is a rollback that some of a user's code has no part in.
func (r *Record) undoesWith(user string) bool { return len(r.Ties.Excludes[user]) > 0 }

// takesBack reports whether the generation goes back past the only deploys of a release, and those did not change with a user.
func (r *Record) takesBack(user string, release digest.Sum) (taken bool) {
	for _, p := range r.Pairing.Past {
		if p.Version.Release != release {
			continue
		}
		taken = p.Generation > r.TargetOrigin() && p.Group[user] == 0
		if !taken {
			break
		}
	}
	return taken && !r.Phase.TurnedBack()
}
