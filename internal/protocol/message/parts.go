package message

import (
	"slices"

	"lodestar/internal/content/digest"
)

// A large patch may be cut into parts, so that the first can leave while the rest is being made. To links
// and relays each is a patch of its own. A cluster joins them again, and reads them as one run of pieces.

// PatchPart is a stretch of a patch's bytes. All but a patch's last are whole pieces.
type PatchPart struct {
	_    struct{} `cbor:",toarray"`
	ID   digest.Sum
	Size int64
	Key  PatchKey
}

// With is the patch with one more part.
func (p Patch) With(part PatchPart, more bool) Patch {
	p.Parts = append(slices.Clip(p.Parts), part)
	p.ID, p.Size, p.More = part.ID, p.Size+part.Size, more
	return p
}

// Encrypted reports whether it needs a key. Parts always do.
func (p Patch) Encrypted() bool { return !p.Key.IsZero() || len(p.Parts) > 0 }

// Carried lists what links carry for the patch: its parts, or else itself.
func (p Patch) Carried() []Patch {
	if len(p.Parts) == 0 {
		return []Patch{p}
	}
	carried := make([]Patch, len(p.Parts))
	for k, part := range p.Parts {
		carried[k] = Patch{ID: part.ID, Size: part.Size, Target: p.Target, Bases: p.Bases, Key: part.Key, More: p.More || k < len(carried)-1}
	}
	return carried
}

// Joined has each patch in the place of its parts.
func (s Shipment) Joined() Shipment {
	s.Jobs = slices.Clone(s.Jobs)
	for i, job := range s.Jobs {
		if slices.ContainsFunc(job.Patches, func(p Patch) bool { return p.More }) {
			s.Jobs[i].Patches = joined(job.Patches)
		}
	}
	return s
}

func joined(carried []Patch) (patches []Patch) {
	for _, p := range carried {
		part, last := PatchPart{ID: p.ID, Size: p.Size, Key: p.Key}, len(patches)-1
		switch {
		case last >= 0 && patches[last].More:
			patches[last] = patches[last].With(part, p.More)
		case p.More:
			patches = append(patches, Patch{Target: p.Target, Bases: p.Bases}.With(part, true))
		default:
			patches = append(patches, p)
		}
	}
	return patches
}

// continued lists the patches that another part follows.
func (s Shipment) continued() (ids []digest.Short) {
	for _, job := range s.Jobs {
		for _, patch := range job.Patches {
			if patch.More {
				ids = append(ids, patch.ID.Short())
			}
		}
	}
	return ids
}
