package planner

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

// The first parts of a patch are in the catalogue while the rest is made, so a new leader goes on shipping them.
// It has the patch made again, which at the same effort gives the same parts.

// has reports whether an edge, which may be nil, starts with all the parts of a patch.
func (e *edge) has(soFar message.Patch) bool {
	return e != nil && slices.ContainsFunc(e.Parts, func(part message.PatchPart) bool { return part.ID == soFar.ID })
}

// awaited is a patch that a plan has ordered for an intent.
type awaited struct {
	key    string
	intent int
}

// opening finds the first parts of a patch that will go on from the plan's path, and makes a job of them.
// It is no goal, and settles nothing, but has the rank that the whole will have.
func opening(w *planning) (*edge, []message.Job) {
	for _, ordered := range w.awaited {
		e, intent := w.begun[ordered.key], w.pair.Intents[ordered.intent]
		if e != nil && w.usable(e) && (e.From == 0 || w.have[e.From]) && !w.have[e.Patch.Target] {
			return e, []message.Job{{
				App: w.pair.App, Team: w.pair.Team, Priority: w.priority(ordered.intent), Since: intent.Saved.Unix(), Waiting: 1, Patches: e.Patch.Carried(),
			}}
		}
	}
	return nil, nil
}

// progressOf sums over a patch's parts.
func progressOf(node *custody.Node) func(contact.Node, message.Patch) custody.Progress {
	return func(to contact.Node, patch message.Patch) (sum custody.Progress) {
		for _, part := range patch.Carried() {
			one := node.Progress(to, part)
			sum.Lacking, sum.Unsent = sum.Lacking+one.Lacking, sum.Unsent+one.Unsent
			sum.Replaceable, sum.Doubted = sum.Replaceable+one.Replaceable, sum.Doubted+one.Doubted
		}
		return sum
	}
}

// opened is the patch to a guess's release so far, if that is being shipped.
func opened(p *Planner, guess custody.Guess) message.Patch {
	if one := p.cluster(guess.Cluster).pairs[guess.App]; one != nil && one.opening != nil && one.opening.Patch.Target == guess.Release.Short() {
		return one.opening.Patch
	}
	return message.Patch{}
}
