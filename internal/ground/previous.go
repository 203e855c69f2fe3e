package ground

import (
	"lodestar/internal/content/patch/version"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func mayRunPrevious(book *ledger.Ledger, cluster string) bool {
	return book.Fleet().Level(cluster) < level.Third
}

// readableBy takes out of a spec what release 2.0 would skip, while a cluster may run that.
func (g *Ground) readableBy(cluster string, app spec.App) spec.App {
	if mayRunPrevious(g.ledger, cluster) {
		app.Derived, app.Signature = spec.Derived{}, nil
	}
	return app
}

// keepsSignatures is false for a cluster that readableBy takes them out for.
func (g *Ground) keepsSignatures(cluster string) bool {
	return g.ledger.Fleet().Level(cluster) >= level.Third
}

// knowsSendAhead is false for a cluster that would drop what it is sent ahead, and that refuses the key rollout.sendAhead.
func knowsSendAhead(fleet *ledger.Fleet, cluster string) bool {
	return fleet.Level(cluster) >= level.Third
}

// storable takes out of a file's description what a replica on release 2.0 would not store.
func (g *Ground) storable(file message.File) *message.File {
	file.Growing = file.Growing && g.ledger.Fleet().Level(spec.GroundName) >= level.Third
	return &file
}

// patchFormat is the newest that a site is sure to read. A wiped node runs its installed package until
// it has been upgraded, and an upgrade is not encrypted. That may be release 1.0 on a relay that has not reported.
func patchFormat(reported version.Number, site level.Level, encrypted bool) version.Number {
	switch {
	case !encrypted && reported <= version.First:
		return version.First
	case !encrypted || site < level.Third:
		return version.Second
	}
	return version.Third
}

// guardWaves is for a new leader, which may follow one of release 3.0.
func (g *Ground) guardWaves() {
	if rollouts := g.ledger.BehindStanding(); len(rollouts) > 0 {
		g.record(ledger.Command{Guard: rollouts}, g.leading, func() {})
	}
}
