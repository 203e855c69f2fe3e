package ledger

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// Until the ground's level is raised, a replica may run release 25c844c, or go back to it.
// Each replica then applies the log itself, so every command must have the effect that it
// has in that release. This is the only file that knows of the difference.

// rules are the decisions that release 25c844c makes otherwise. A check that the
// proposer makes before the log is none of them.
type rules interface {
	// admit takes out of a command what these rules do not act on.
	admit(Command) Command
	// reviewCanary notes what a report says against a step's opening a wave.
	reviewCanary(u *update, pair *Pair, step *Step, justSettled bool) (changed bool)
	// purged is called once a cluster has carried out a purge.
	purged(u *update, pair *Pair, purge Step)
}

// current has this release's rules. Each method is in the file of its subject.
type current struct{}

// previous has those of release 25c844c. Its methods are all here.
type previous struct{}

func (l *Ledger) rules() rules {
	if l.Format() < fourthFormat {
		return previous{}
	}
	return current{}
}

func (current) admit(command Command) Command { return command }

func (previous) admit(command Command) Command {
	if command.Submit != nil && command.Submit.Submission.Claim != nil {
		command.Submit = new(*command.Submit)
		command.Submit.Submission.Claim = nil
	}
	if command.Report != nil {
		dropCauses(command.Report.Body.Apps)
	}
	return command
}

func dropCauses(apps []message.AppStatus) {
	for i := range apps {
		apps[i].Cause = 0
		for j := range apps[i].Outcomes {
			apps[i].Outcomes[j].Cause = 0
		}
	}
}

// Shipped is Needed, and the staged steps that may run before a later one that has no Meanwhile
// because it was saved at the first level. Release 25c844c did not convert those, so neither can
// a replica beside it. It is for what is sent, and no rule may use it.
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

// purged ends the fetches, finished or not, that were asked for before the purge.
func (previous) purged(u *update, pair *Pair, purge Step) {
	u.dropFiles(pair.site, "the app was purged", func(id uint64) bool {
		asked, _ := get[OneOff](u.state, oneOffPrefix+newestFirst(id))
		return asked.Request.App == pair.App && asked.Saved <= purge.Saved
	})
}

// reviewCanary leaves waves to go by outcomes alone.
func (previous) reviewCanary(*update, *Pair, *Step, bool) bool { return false }
