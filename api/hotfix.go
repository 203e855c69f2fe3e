package api

import (
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// Hotfix makes a deploy or a rollback save two generations, or none. The first is urgent, and waits for no earlier
// version's bytes. The second is the submission as it stands.
//
// A deploy's first generation has its settings on the release that each cluster runs when it arrives. A rollback's
// returns to the newest good release that each cluster has, other than the one being undone.
type Hotfix struct {
	// Release, if it is set, is a fix that was built on the running release. It replaces that and older ones, never a newer one.
	Release digest.Sum `json:"release,omitzero" cbor:"1,keyasint,omitzero"`
	// Releases takes its place for targets that get different ones. A target that it leaves out gets only the second generation.
	Releases map[string]digest.Sum `json:"releases,omitempty" cbor:"2,keyasint,omitempty"`
	// BuiltOn is the generation whose release the fix was built on, and Bases takes its place for some targets. With
	// neither, a fix is taken to be built on the oldest release that its targets have reported running.
	BuiltOn uint64            `json:"builtOn,omitempty" cbor:"3,keyasint,omitempty"`
	Bases   map[string]uint64 `json:"bases,omitempty" cbor:"4,keyasint,omitempty"`
}

// AllReleases lists the distinct releases of a hotfix, which may be nil.
func (h *Hotfix) AllReleases() []digest.Sum {
	if h == nil {
		return nil
	}
	all := slices.AppendSeq([]digest.Sum{h.Release}, maps.Values(h.Releases))
	slices.SortFunc(all, digest.Sum.Compare)
	return slices.DeleteFunc(slices.Compact(all), digest.Sum.IsZero)
}

// ReleaseFor is the fix for one target, or zero.
func (h *Hotfix) ReleaseFor(cluster string) digest.Sum {
	if h == nil {
		return digest.Sum{}
	}
	if len(h.Releases) > 0 {
		return h.Releases[cluster]
	}
	return h.Release
}

func (s Submission) checkHotfix() error {
	fixes := s.Hotfix.AllReleases()
	switch {
	case s.Hotfix == nil:
		return nil
	case s.Action != Deploy && s.Action != Rollback:
		return Errorf(Invalid, "only a deploy or a rollback has a hotfix")
	case s.App == spec.SelfApp:
		return Errorf(Invalid, "an upgrade of Lodestar has no hotfix")
	case s.Spec.RunsOnce():
		return Errorf(Invalid, "a job with no schedule has no hotfix, which would run its old release again")
	case s.Spec.IsFiles():
		return Errorf(Invalid, "kind: Files has no hotfix; deploy it with --priority urgent")
	case s.LastGood:
		return Errorf(Invalid, "a rollback to the last good release needs no bytes, and so no hotfix")
	case s.Action == Rollback && len(fixes) > 0:
		return Errorf(Invalid, "the hotfix of a rollback names no release")
	case !s.Hotfix.Release.IsZero() && len(s.Hotfix.Releases) > 0:
		return Errorf(Invalid, "a hotfix has release or releases, not both")
	case len(fixes) == 0 && (s.Hotfix.BuiltOn != 0 || len(s.Hotfix.Bases) > 0):
		return Errorf(Invalid, "only a hotfix with an artifact of its own is built on a generation")
	}
	return nil
}

// Sends reports whether either of a deploy's generations takes a release to a target.
func (s Submission) Sends(cluster string, release digest.Sum) bool {
	return s.ReleaseFor(cluster) == release || s.Hotfix != nil && s.Hotfix.ReleaseFor(cluster) == release
}

// SpecOf is what one of Uploads is checked against. A fix keeps the commands of the version that it replaces, which only its cluster knows.
func (s Submission) SpecOf(release digest.Sum) spec.App {
	if slices.Contains(s.AllReleases(), release) {
		return s.Spec
	}
	return s.Spec.WithoutCommands()
}
