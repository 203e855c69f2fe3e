package patch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/release"
)

// closer returns what puts a container of the target together.
func (f *forest) closer(n *node, memory *Budget) container.Closer {
	c := container.Closer{Version: f.version, Store: f.store}
	c.Tokens.Reserve = func(ctx context.Context, size int64) (func(), error) { return memory.take(ctx, size) }
	if n.guide != nil {
		c.Tokens.Base = n.guide.trace
	}
	return c
}

func blobsOf(nodes []*node) []scratch.Blob {
	blobs := make([]scratch.Blob, len(nodes))
	for i, n := range nodes {
		blobs[i] = n.blob
	}
	return blobs
}

// isUnsuitable tells a container that must go as it is from a failure.
func isUnsuitable(err error) bool {
	return errors.Is(err, container.ErrUnsuitable) && !errors.Is(err, release.ErrMissing)
}

// A recoding is a container of the target whose streams are sent as their text and tokens.
type recoding struct {
	*node
	// plain is what it would cost as it is, and fresh the percentage of its contents that is in no chunk of a base.
	plain, fresh int64
	// doubtful says that it may cost more than plain.
	doubtful bool
}

// A trial is some containers whose contents have units of their own, so that what they cost is known exactly.
type trial struct{ members []*recoding }

// newTrials gives each container a trial, but lets small ones share the last if there are many.
func newTrials(doubtful []*recoding) (trials []*trial) {
	const many, small = 16, 1 << 20
	slices.SortStableFunc(doubtful, func(a, b *recoding) int { return cmp.Compare(b.plain, a.plain) })
	for i, r := range doubtful {
		if i < many || doubtful[i-1].plain >= small {
			trials = append(trials, &trial{})
		}
		r.trial = trials[len(trials)-1]
		r.trial.members = append(r.trial.members, r)
	}
	return trials
}

func (t *trial) lost(spent account) bool {
	var saving int64
	for _, r := range t.members {
		saving += r.plain - spent.within(r.node)
	}
	return saving <= 0
}

// fillingFor returns the open units of a leaf's trial, or those of all that is in none.
func (p *planner) fillingFor(n *node) *[textures][2]openUnit {
	for n.trial == nil && n.parent != nil {
		n = n.parent
	}
	if p.filling[n.trial] == nil {
		p.filling[n.trial] = new([textures][2]openUnit)
	}
	return p.filling[n.trial]
}

const noGain = "re-coding it would save nothing"

// write writes the plan and the units. Where only coding a container's contents can
// tell whether opening it pays, it does so, and starts again without those that did not.
func (m *maker) write(w io.Writer, memory *Budget, tell func([]Cost)) error {
	for losers := map[digest.Sum]bool{}; ; {
		known, err := m.survey()
		if err != nil {
			return err
		}
		doubtful, err := m.recode(known, memory, losers)
		if err != nil {
			return err
		}
		trials, draft, out := newTrials(doubtful), m.store.NewWriter(), w
		if len(trials) > 0 {
			out = draft
		}
		spent, err := m.writePlanned(out, known, memory)
		if err != nil {
			return err
		}
		lost := slices.DeleteFunc(trials, func(t *trial) bool { return !t.lost(spent) })
		for _, t := range lost {
			for _, r := range t.members {
				losers[r.identity] = true
			}
		}
		if len(lost) > 0 {
			for i, root := range m.roots {
				m.roots[i] = newRoot(i, root.files.entries).filled()
			}
			continue
		}
		written, err := draft.Blob()
		if err == nil {
			err = scratch.Copy(w, written)
		}
		if err != nil || tell == nil {
			return err
		}
		costs, err := m.largest(spent)
		tell(costs)
		return err
	}
}

// within is about what a node and its parts cost.
func (a account) within(n *node) int64 {
	const inPlan = 3
	total := int64(a[n].Bytes)
	if n.method != copied {
		total += inPlan
	}
	for _, part := range n.parts {
		total += a.within(part)
	}
	return total
}

// contents counts the bytes of a node's leaves, and those of them that no base holds.
func (v *survey) contents(n *node) (all, missing int64) {
	if n.parts == nil {
		return n.size, v.missing(n.chunks) * int64(bit(v.wanted[n.identity] == n, 1))
	}
	for _, part := range n.parts {
		a, m := v.contents(part)
		all, missing = all+a, missing+m
	}
	return all, missing
}

// recode codes the tokens of the target's streams, and shuts the containers that had better go as they are.
// It returns those that may turn out so, unless a trial has found losers already.
func (m *maker) recode(v *survey, memory *Budget, losers map[digest.Sum]bool) (doubtful []*recoding, err error) {
	var all []*recoding
	var texts []*node
	var collect func(n *node)
	collect = func(n *node) {
		// Even what lies in a loser is coded, since an equal node elsewhere may take over its parts.
		for _, part := range n.parts {
			collect(part)
		}
		if losers[n.identity] {
			n.shut(noGain)
		} else if n.format == container.Recoded {
			size, missing := v.contents(n)
			all, texts = append(all, &recoding{node: n, plain: v.missing(n.chunks), fresh: 100 * missing / max(size, 1)}), append(texts, n.parts[container.TextPart])
		}
	}
	collect(m.roots[0])
	if len(all) == 0 {
		return nil, nil
	}
	if err := m.newPairing(v).chooseGuides(texts); err != nil {
		return nil, err
	}
	if err := each(m.ctx, all, func(r *recoding) error { return m.recodeOne(r, memory) }); err != nil {
		return nil, err
	}
	for _, r := range all {
		if r.parts != nil {
			recipe := r.parts[container.RecipePart]
			v.wanted[recipe.identity] = cmp.Or(v.wanted[recipe.identity], recipe)
		}
	}
	return slices.DeleteFunc(all, func(r *recoding) bool { return !r.doubtful || len(losers) > 0 }), nil
}

// chooseGuides finds for each text the one of the bases that most likely has the same tokens.
func (p *pairing) chooseGuides(texts []*node) error {
	var candidates, doubtful []*node
	for _, n := range p.nodes {
		if n.trace != nil {
			candidates = append(candidates, n)
		}
	}
	for _, text := range texts {
		partner, sure := p.byName(text)
		if partner != nil && partner.trace != nil {
			text.parent.guide = partner
		}
		if text.parent.guide == nil || !sure {
			doubtful = append(doubtful, text)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	similar, err := p.resemblances(doubtful, candidates)
	for i, partner := range similar {
		if partner != nil {
			doubtful[i].parent.guide = partner
		}
	}
	return err
}

func (m *maker) recodeOne(r *recoding, memory *Budget) error {
	// New text may cost half as much again as it did in the stream: the coder may be a quick one, and new text is often denser than old.
	const dearer = 150
	const hurried = "too much of it is new to re-code in a hurry"
	if m.effort != Best && r.guide == nil && r.fresh*dearer/100 >= 100 {
		r.shut(hurried)
		return nil
	}
	c, trace := m.closer(r.node, memory), r.parts[container.TextPart].trace
	c.Tokens.Depth = map[Effort]lz.Depth{Best: lz.Thorough, Quick: lz.Shallow, Fast: lz.NoFinder, Rough: lz.NoFinder}[m.effort]
	recipe, novel, err := c.Recode(m.ctx, m.blobOf(extent{node: r.node}), blobsOf(r.parts), trace)
	if isUnsuitable(err) {
		r.shut(container.Reason(err))
		return nil
	} else if err != nil {
		return err
	}
	fresh := min(r.fresh, 100*int64(novel)/max(trace.Text.Size(), 1))
	switch sure := recipe.Size()+r.size*fresh/100*dearer/100 < r.plain; {
	case recipe.Size() >= r.plain:
		r.shut(noGain)
	case !sure && m.effort != Best && (r.guide == nil || recipe.Size() > r.size/100):
		r.shut(hurried)
	default:
		part := r.parts[container.RecipePart]
		part.blob, part.size, r.doubtful = recipe, recipe.Size(), !sure
		part.shut("")
		err = part.cut()
		part.identify()
	}
	return err
}

// shut makes an opened node a leaf again.
func (n *node) shut(why string) { n.parts, n.format, n.guide, n.why = nil, container.None, nil, why }
