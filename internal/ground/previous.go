package ground

import (
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// readableBy takes out of a spec what release 2.0 would skip, while a cluster may run that.
func (g *Ground) readableBy(cluster string, app spec.App) spec.App {
	if g.ledger.Fleet().Level(cluster) < level.Third {
		app.Derived = spec.Derived{}
	}
	return app
}

// storable takes out of a file's description what a replica on release 2.0 would not store.
func (g *Ground) storable(file message.File) *message.File {
	file.Growing = file.Growing && g.ledger.Fleet().Level(spec.GroundName) >= level.Third
	return &file
}
