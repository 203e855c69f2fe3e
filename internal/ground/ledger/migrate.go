package ledger

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// A ledger below level 3 has records that still read as they are, but each replica applied its log, by other rules.
// Replicas that stopped at different places in that log would apply the rest by these, and come to differ.
// So the first command says what the leader has made of that log, and any replica that has
// made something else of it copies the leader's state.

// strayKey is set on a replica that must do so. The copy removes it.
const strayKey = "stray"

// Converted reports whether the ledger has been founded, and is past its Migration. Commands then go through Decide.
func (l *Ledger) Converted() bool { return l.meta.Format >= fourthFormat }

// Migration is the command that a ledger below level 3 must take before any other.
func (l *Ledger) Migration() (command Command, due bool) {
	if l.fleet == nil || l.Converted() {
		return command, false
	}
	return Command{Migrate: new(l.Digest())}, true
}

// Strayed reports whether this replica must copy the leader's state.
func (l *Ledger) Strayed() bool { return l.strayed }

func (u *update) migrate() {
	if u.Converted() {
		return
	}
	if u.Digest() != *u.Migrate {
		u.strayed = true
		u.put(strayKey, true)
	}
	if u.meta.Format >= thirdFormat {
		return
	}
	// Release 1.0 left a staged removal in force although a later generation had replaced it.
	for _, pair := range u.Touched(Change{}) {
		for i, step := range pair.Steps {
			staged := step.Removes() && !step.HeldBack() && !step.Settled()
			if staged && slices.ContainsFunc(pair.Steps[i+1:], func(later Step) bool { return later.Withdraws(step) }) {
				u.revise(pair, step.Generation, func(step *Step) { step.Paused = true })
			}
		}
	}
}

// beginRetention starts the retention's days. Until then, each replica let a purged app's releases go by its own clock.
func (u *update) beginRetention() {
	const grace = 14 * 24 * 60 * 60
	for _, app := range u.Apps() {
		if at, purged := purgedAt(u.Ledger, app); purged && u.Time >= at+grace {
			u.forgetReleases(app)
			u.saveApp(app)
		}
	}
	u.meta.RetainsFrom = u.Time
}

// purgedAt is when an app's was saved, if every cluster has reported its own.
func purgedAt(l *Ledger, app *App) (at int64, purged bool) {
	for pair := range l.pairsOf(app) {
		step := pair.Newest()
		if !step.Purge || step.Outcome.State != message.Removed {
			return 0, false
		}
		at = max(at, step.Saved)
	}
	return at, at != 0
}

// Shipped is Needed, and the staged steps that may run before a later one that has no Interim
// because it was saved at the first level. No release has converted those.
// It is for what is sent, and no rule may use it.
func (p *Pair) Shipped() []*Step {
	needed := p.Needed()
	if !slices.ContainsFunc(needed, func(s *Step) bool { return !s.Yields && s.NotBefore > p.Newest().Saved }) {
		return needed
	}
	var shipped []*Step
	// next is the later step that is due soonest.
	var next *Step
	for i := range slices.Backward(p.Steps) {
		step := &p.Steps[i]
		sooner := !step.HeldBack() && !step.Abandoned && (next == nil || step.NotBefore < next.NotBefore)
		if step.Among(needed) || sooner && next != nil && !next.Yields && next.NotBefore > p.Newest().Saved && !p.Begun(*next) && !step.Settled() {
			shipped = append(shipped, step)
		}
		if sooner {
			next = step
		}
	}
	slices.Reverse(shipped)
	return shipped
}

// Tell words an audited refusal for its caller. Below level 3 it named any cluster, though a label may have picked
// one that the caller cannot see.
func Tell(caller api.Caller, refusal string) string {
	subject, isDeployers := strings.CutPrefix(refusal, caller.Name+" is not a deployer of ")
	app, cluster, _ := strings.Cut(subject, " on ")
	if !isDeployers || cluster == "" || caller.May(api.Viewer, "", cluster) {
		return refusal
	}
	return caller.CheckTargets(app, []string{cluster}, nil).Message
}
