package planner

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

// Unbooked guesses, for each app, the bytes that a cluster waits for and that no booking has yet.
// Their patches are being made, or are put off while the cluster is away.
func (p *Planner) Unbooked(node contact.Node) (guesses []custody.Guess) {
	p.Finish(node)
	c := p.clusters[node]
	if c == nil || len(c.busy)+len(c.deferred) == 0 {
		return nil
	}
	waiting := maps.Clone(c.busy)
	maps.Copy(waiting, c.deferred)
	for one := range waiting {
		guess := custody.Guess{Cluster: node, App: one.App, Priority: message.Routine}
		if last := len(one.Intents) - 1; last >= 0 && one.Until.IsZero() {
			guess.Priority = one.Intents[last].Priority
		}
		guess.Bytes = p.unbuiltBefore(guess) + one.Deferred
		if guess.Bytes > 0 {
			guesses = append(guesses, guess)
		}
	}
	slices.SortFunc(guesses, func(a, b custody.Guess) int { return cmp.Compare(a.App, b.App) })
	return guesses
}

func (c *cluster) noteDeferral(one *pair) {
	if one.Until.IsZero() {
		delete(c.deferred, one)
	} else {
		c.deferred[one] = true
	}
}
