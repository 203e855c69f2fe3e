package ledgertest

import (
	"strings"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Unstamp leaves the ledger as release 3.1 would have stored it.
func (d *Fixture) Unstamp() {
	for key, value := range d.State {
		var record any
		if step, err := wire.Decode[ledger.Step](value); strings.HasPrefix(key, "step/") && err == nil {
			step.Stamp, step.Commits = spec.Stamp{}, nil
			record = step
		} else if pair, err := wire.Decode[ledger.Pair](value); strings.HasPrefix(key, "pair/") && err == nil {
			for i := range pair.Steps {
				pair.Steps[i].Stamp, pair.Steps[i].Commits = spec.Stamp{}, nil
			}
			record = pair
		}
		if record != nil {
			d.State[key] = wire.Encode(record)
		}
	}
	d.Load(d.State)
}
