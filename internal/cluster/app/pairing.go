package app

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Good and Prior are not always the Files that some code goes with. If commits 2 and 3 arrive
// together, the Files skip from 1 to 3, and code 2 suits neither. So the record of Files keeps more of their past.

// mostPastFiles bounds Pairing.Past.
const mostPastFiles = 8

// Pairing is what Files remember for the sake of their users.
type Pairing struct {
	// Past has their latest deploys, oldest first, whether those ran or were skipped. Those that failed are left out.
	Past []PastFiles `cbor:"1,keyasint,omitempty"`
	// Remnants has the release that each user ran on with after their removal. Read it through remnant.
	Remnants map[string]digest.Sum `cbor:"2,keyasint,omitempty"`
}

// PastFiles is one deploy of Files.
type PastFiles struct {
	Generation uint64            `cbor:"1,keyasint"`
	Version    *order.Version    `cbor:"2,keyasint"`
	Group      map[string]uint64 `cbor:"3,keyasint,omitempty"`
}

// NotePairing follows Begin. inUse gives the release of these Files that each user has.
func (r *Record) NotePairing(before *Record, inUse func() map[string]digest.Sum) {
	if !IsFiles(r.Version) {
		r.Pairing = Pairing{}
		return
	}
	past := slices.Clone(before.Pairing.Past)
	for _, w := range before.Waiting {
		if w.Generation <= r.Generation && !w.Rollback && w.Spec.IsFiles() && !w.Release.IsZero() {
			past = append(past, PastFiles{w.Generation, order.NewVersion(w.Release, w.Spec, 0), w.Ties.Group})
		}
	}
	past = slices.DeleteFunc(past, func(p PastFiles) bool {
		return p.Generation == before.originOf(before.Generation) && before.Phase.TurnedBack() && before.Cause != message.WithGroup
	})
	r.Pairing = Pairing{Past: past[max(0, len(past)-mostPastFiles):], Remnants: before.remnants()}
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
	}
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
func (r *Record) suited(user string, origin, own uint64, has func(digest.Sum) bool) *order.Version {
	earlier, brought := r.earlier()
	if own >= r.TargetOrigin() { // it is earlier code under a later number
		own = 0
	}
	undone := brought > r.TargetOrigin()
	if undone { // only the code of that commit may have it again
		earlier, brought = r.Version, r.TargetOrigin()
	}
	parts := func(p PastFiles) bool {
		if p.Generation > brought {
			return undone && p.Group[user] == origin
		}
		return p.Group[user] > origin
	}
	if !IsFiles(earlier) || brought < own {
		earlier = nil
	} else if !slices.ContainsFunc(r.Pairing.Past, parts) {
		return earlier
	}
	for _, p := range slices.Backward(r.Pairing.Past) {
		if (p.Generation == own || p.Group[user] == origin) && has(p.Version.Release) {
			return p.Version
		}
	}
	return earlier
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
func (r *Record) Withholds(intent message.Intent, has func(digest.Sum) bool) bool {
	own, origin := intent.Ties.Awaits[r.App], cmp.Or(intent.Origin, intent.Generation)
	switch {
	case own == 0 || intent.Required || !IsFiles(r.Version):
		return false
	case !r.leavesOut(intent.App, &order.Version{Spec: intent.Spec}, origin):
		return r.Phase == Rolling && r.Rollback && r.TargetOrigin() < own
	case r.Phase.TurnedBack():
		return r.undoesWith(intent.App)
	}
	return own < r.TargetOrigin() && r.suited(intent.App, origin, own, has) == nil
}

// undoesWith reports whether the generation is a rollback that some of a user's code has no part in.
func (r *Record) undoesWith(user string) bool { return len(r.Ties.Excludes[user]) > 0 }

// takesBack reports whether the generation goes back past the only deploys of a release, and those did not change with a user.
func (r *Record) takesBack(user string, release digest.Sum) (taken bool) {
	for _, p := range r.Pairing.Past {
		if p.Version.Release != release {
			continue
		}
		if taken = p.Generation > r.TargetOrigin() && p.Group[user] == 0; !taken {
			break
		}
	}
	return taken && !r.Phase.TurnedBack()
}
