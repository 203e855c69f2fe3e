package sim

import (
	"fmt"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/protocol/spec"
)

// Workshop replaces a scenario's computers and builders.
type Workshop struct {
	scenario.Computers
	// Builders has, for each, the changes in its condition.
	Builders [][]Spell
	// Lenders is simdepot.Catalog.Lenders.
	Lenders []simdepot.Condition `json:",omitempty"`
	// Retention is the fleet's.
	Retention spec.Retention `json:",omitzero"`
	// SmallParts is simdepot.Catalog.SmallParts.
	SmallParts bool `json:",omitempty"`
}

// Spell is a builder's condition from some time on.
type Spell struct {
	At        time.Duration
	Condition simdepot.Condition
}

func (w *Workshop) replace(s *scenario.Scenario) *scenario.Scenario {
	if w == nil {
		return s
	}
	s = new(*s)
	s.Computers, s.Fleet.Builders, s.Fleet.Retention = w.Computers, nil, w.Retention
	for i := range w.Builders {
		s.Fleet.Builders = append(s.Fleet.Builders, spec.Address{Host: fmt.Sprint("builder-", i), Port: spec.DefaultPort})
	}
	return s
}

func (r *run) addBuilders(depots *simdepot.Site) {
	for i, address := range r.scenario.Fleet.BuilderAddresses() {
		builder := depots.AddBuilder(r.world, address)
		if r.workshop == nil {
			continue
		}
		for _, spell := range r.workshop.Builders[i] {
			r.world.At(spell.At, func() {
				r.world.Logger("lab").Info("a builder's condition changes", "builder", i, "condition", spell.Condition)
				builder.Set(spell.Condition)
			})
		}
	}
}
