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
	// Salvage makes a new crate of the sound files of a damaged one, if it has any. That is kept until the next Retain.
	Salvage(crate digest.Sum, done func(Salvaged, error))
	// Apply is that of Cluster, for a crate that the ground sends back.
	Apply(patch message.Patch, read PieceReader, done func(error))
	Build(order Order, done func(Built, error)) Job
	Piece(patch digest.Sum, index int) (message.Piece, bool)
	RetainPatches(patches []digest.Sum)
	Room() Room
}

// Salvaged is what could be read of a damaged crate.
type Salvaged struct {
	// Label is the damaged crate's. It is zero if that or its index is what was damaged.
	Label message.Crate
	// Lost names the files that the new crate lacks.
	Lost []string
}
