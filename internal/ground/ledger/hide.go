package ledger

import (
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A wiped node runs its installed package, which may be of any release from 2.0 on. Such a program,
// if it is below its site's level, can read only the upgrade that its site had settled on.

// settledUpgrade is the last step of Lodestar's own pair that ran, or nil if the site is on its installed program.
func settledUpgrade(pair *Pair) *Step {
	if first := &pair.Steps[0]; first.Outcome.State == message.Running {
		return first
	}
	return nil
}

// cannotRepeat reports whether an older program has said that only a later step can upgrade it.
func cannotRepeat(pair *Pair, settled Step) bool {
	reported := pair.Reported()
	inVain := reported.State.Settled() && reported.Release == 0
	return inVain || reported.Floor > settled.Generation
}

// hadBegun reports whether a site is known to have begun a step, at any time.
func hadBegun(pair *Pair, step Step) bool {
	if step.Settled() {
		return step.Outcome.State != message.Superseded
	}
	return pair.Shown != nil && pair.Shown.Status.Generation == step.Generation
}

// conceal gives an intent its form for a site of some level. A relay has no apps, calendar or crew, so nothing is kept from it.
func conceal(intent message.Intent, pair *Pair, step Step, site level.Level) message.Intent {
	switch {
	case pair.site.RelayOrGround:
		return intent
	case !message.Public(pair.App):
		return intent.Seal(site)
	}
	settled := settledUpgrade(pair)
	// A machine that has kept its disk may remember a later step, and an older program then begins nothing below that.
	// So once one has reported, it is shown those too, unless it would have to heed something that it may not know of.
	unrestrained := len(intent.Held)+len(intent.Calendar.Freezes) == 0 && intent.Spec.Rollout.Window == spec.Window{}
	switch {
	case settled != nil && settled.Generation == step.Generation, pair.site.Hidden && hadBegun(pair, step):
		// To repeat it changes nothing that a hold or a freeze protects, and all apps wait for it.
		intent.Held, intent.Calendar = nil, message.Calendar{}
	case settled == nil, pair.site.Hidden && (unrestrained || cannotRepeat(pair, *settled)):
	default:
		return intent.Seal(site)
	}
	return intent
}

// repeatsUpgrade reports whether a step is an upgrade that its site had begun, and that an older program there has forgotten.
func repeatsUpgrade(pair *Pair, step Step) bool {
	return pair.site.Hidden && message.Public(pair.App) && hadBegun(pair, step) && pair.Open(step)
}
