package ledger

import "slices"

// Release 1.0 stored records that still read as they are, but it had other rules. Replicas
// that stopped at different places in its log would apply the rest by these, and come to differ.
// So the first command says what the leader has made of that log, and any replica that has
// made something else of it copies the leader's state.

// strayKey is set on a replica that must do so. The copy removes it.
const strayKey = "stray"

// Migration is the command that a ledger of the first level must take before any other.
func (l *Ledger) Migration() (command Command, due bool) {
	if l.fleet == nil || l.meta.Format >= thirdFormat {
		return command, false
	}
	return Command{Migrate: new(l.Digest())}, true
}

// Strayed reports whether this replica must copy the leader's state.
func (l *Ledger) Strayed() bool {
	_, strayed := l.state.Get(strayKey)
	return strayed
}

func (u *update) migrate() {
	if u.meta.Format >= thirdFormat {
		return
	}
	if u.Digest() != *u.Migrate {
		u.put(strayKey, true)
	}
	// That release left a staged removal in force although a later generation had replaced it.
	for _, pair := range u.Touched(Change{}) {
		for i, step := range pair.Steps {
			staged := step.Removes() && !step.HeldBack() && !step.Settled()
			if staged && slices.ContainsFunc(pair.Steps[i+1:], func(later Step) bool { return later.Withdraws(step) }) {
				u.revise(pair, step.Generation, func(step *Step) { step.Paused = true })
			}
		}
	}
}
