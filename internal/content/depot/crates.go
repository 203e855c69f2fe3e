package depot

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Labeller reads crates.
type Labeller interface {
	// Label reads that of a crate which is here. It wraps crate.ErrMalformed for any other release.
	Label(crate digest.Sum, done func(message.Crate, error))
}

// Crates is a second depot of a controller or an agent, which holds what apps have put
// in their outboxes. It counts towards no quota, and no report lists what it holds.
// Its methods are as those of Ground.
type Crates interface {
	Depot
	Labeller
	// Give makes a crate whole and durable on the controller that has some place.
	Give(crate digest.Sum, place int, done func(error))
	Build(order Order, done func(Built, error)) Job
	Piece(patch digest.Sum, index int) (message.Piece, bool)
	RetainPatches(patches []digest.Sum)
	Room() Room
}
