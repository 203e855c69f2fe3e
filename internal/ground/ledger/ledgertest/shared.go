package ledgertest

import (
	"bytes"
	"fmt"
	"strings"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/wire"
)

// The check is left out of a ledger with more records, or of a longer generation, so that it adds nothing to what a test of growth counts.
const mostChecked, longestChecked = 64, 2048

// checkShared panics if a rule or a reader has written to a generation, whose maps and slices all callers share.
func (d *Fixture) checkShared() {
	if len(d.State) > mostChecked {
		return
	}
	for key, data := range d.State {
		rest, isGeneration := strings.CutPrefix(key, "gen/")
		if !isGeneration || len(data) > longestChecked {
			continue
		}
		app, _, _ := strings.Cut(rest, "/")
		stored, err := wire.DecodeOwn[ledger.Generation](data)
		if err != nil { // a test has damaged it
			continue
		}
		if shared, found := d.Generation(app, stored.Number); found && !bytes.Equal(wire.Encode(shared), wire.Encode(stored)) {
			panic(fmt.Sprintf("generation %d of %s has been changed in memory", stored.Number, app))
		}
	}
}
