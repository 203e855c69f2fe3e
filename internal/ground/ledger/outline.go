package ledger

import (
	"iter"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// outline is what one cluster's step needs to know of a generation that may have gone to others. A generation's record is
// as large as it has targets, and so is not read again for each.
type outline struct {
	Number   uint64   `cbor:"1,keyasint"`
	Clusters []string `cbor:"9,keyasint"`
	Hotfix   bool     `cbor:"290,keyasint,omitempty"`
	Reach    []string `cbor:"320,keyasint,omitempty"`
	// samples has its step on one cluster of each kind of processor. Clusters is dropped once they are read.
	samples []Step
}

// stepWith finds a step that brought a release: the pair's own, or else another cluster's.
func (o *outline) stepWith(l *Ledger, pair *Pair, release digest.Sum) (Step, bool) {
	steps := o.samples
	if own := pair.step(o.Number); own != nil {
		steps = append([]Step{*own}, steps...)
	} else if (Generation{Reach: o.Reach}).hasOwnReleases() {
		own, _ := l.Step(pair.Cluster, pair.App, o.Number)
		steps = []Step{own}
	}
	at := slices.IndexFunc(steps, func(step Step) bool { return step.Origin != 0 && step.Release == release })
	return steps[max(at, 0)], at >= 0
}

// keptCode reports whether it gave a pair no other release than one. If it was only for other clusters, they may have had any of alike.
func (o *outline) keptCode(l *Ledger, pair *Pair, release digest.Sum, alike []digest.Sum) bool {
	if own, sent := l.Step(pair.Cluster, pair.App, o.Number); sent {
		return o.Hotfix || own.Origin == 0 || own.Release == release
	}
	return o.Hotfix || slices.ContainsFunc(o.samples, func(step Step) bool {
		return step.Origin == 0 || step.Release == release || slices.Contains(alike, step.Release)
	})
}

// recentOutlines yields up to vintageSearch of an app's generations, newest first, from a number down.
func recentOutlines(l *Ledger, app string, from uint64) iter.Seq[*outline] {
	return func(yield func(*outline) bool) {
		for range vintageSearch {
			next := l.memo.outlineFrom(l, Rollout{app, from})
			if next == nil || !yield(next) {
				return
			}
			from = next.Number - 1
		}
	}
}

// outlineFrom is of the newest generation up to a number, or nil.
func (m *memo) outlineFrom(l *Ledger, from Rollout) *outline {
	m.Lock()
	defer m.Unlock()
	found, known := m.outlines[from]
	if known {
		return found
	}
	for o := range scan[outline](l.state, generationPrefix+from.App+"/", newestFirst(from.Generation)) {
		sampled := map[spec.Architectures]bool{}
		for _, cluster := range o.Clusters {
			if kind := l.sites[cluster].architectures(); !sampled[kind] {
				step, _ := l.Step(cluster, from.App, o.Number)
				sampled[kind], o.samples = true, append(o.samples, step)
			}
		}
		o.Clusters, found = nil, &o
		break
	}
	if len(m.outlines) == mostMemoGenerations {
		clear(m.outlines)
	}
	m.outlines[from] = found
	return found
}

// architectures is zero if they are unknown. The site may be nil.
func (s *Site) architectures() spec.Architectures {
	if s == nil {
		return 0
	}
	return s.Report.Architectures
}
