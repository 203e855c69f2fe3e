package keeper

import "lodestar/internal/content/digest"

// Runs is what a standby says of its program. It takes an upgrade only once that has settled, so no generation can wait for it.
type Runs struct {
	// Proven is set unless its program is on trial. Release is then that program's, or 0 for the installed one.
	Proven  bool         `cbor:"1,keyasint,omitempty"`
	Release digest.Short `cbor:"2,keyasint,omitempty"`
	// ByAgent is set if its process is an agent's too, which is upgraded with the machines.
	ByAgent bool `cbor:"3,keyasint,omitempty"`
}

// Lags reports whether the standby has yet to run some release.
func (r Runs) Lags(release digest.Short) bool {
	return !r.ByAgent && (!r.Proven || r.Release != release)
}

// SetRuns tells the other controllers, if that is news.
func SetRuns(k *Keeper, runs Runs) {
	if k.runs != runs {
		k.runs = runs
		k.announce()
	}
}
