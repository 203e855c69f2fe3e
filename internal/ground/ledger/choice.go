package ledger

import (
	"iter"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Where the ground cannot tell what a cluster ran, it leaves a return to that cluster. The step still names the ground's own
// target, for the cluster may have skipped or forgotten it. The report of the outcome names what was chosen, and makes it an ordinary step.

// mostUndone bounds Step.Undone.
const mostUndone = 128

// choice is a return on one pair, at some time.
type choice struct {
	ledger *Ledger
	pair   *Pair
	now    int64
}

// wantsGood reports whether the step is a return to the last good release, which no report has named.
func (s Step) wantsGood() bool {
	return s.LastGood && s.Action == api.Rollback && s.Hotfix == nil && (len(s.Undone) == 0 || s.GoodBelow == s.Generation)
}

// goodBelow is the generation below which the cluster takes only what is good for the step, or 0.
func (s Step) goodBelow() uint64 {
	switch {
	case s.wantsGood():
		return s.Generation
	case s.LastGood:
		return s.GoodBelow
	}
	return 0
}

// mayLeave reports whether the step is an unsettled return for which the cluster may choose another release than one that ran.
func (s Step) mayLeave(ran Step, unproven bool) bool {
	return s.LastGood && s.retreats() && !s.Settled() && (s.lists(ran) || unproven && ran.Generation < s.goodBelow())
}

// runs gives the step the release and the settings of another.
func (s *Step) runs(other Step) {
	s.Origin, s.Release, s.Size, s.Lacks, s.Settings = other.Origin, other.Release, other.Size, other.Lacks, other.Settings
}

// runsAs reports whether another step is sure to have the same release and settings.
func (s Step) runsAs(other Step) bool {
	return !other.LastGood && other.Origin == s.Origin && other.Settings == s.Settings
}

// Certain is the step without the ground's target, if the cluster may choose another release.
func (s Step) Certain() Step {
	if s.LastGood {
		s.runs(Step{})
		s.Version = ""
	}
	return s
}

// aim makes a step return to a target.
func (c choice) aim(step *Step, target Step) {
	step.runs(target)
	if deployed, _ := c.ledger.Step(c.pair.Cluster, c.pair.App, target.Origin); !deployed.ran() && !target.ran() { // it may never have had what it needs
		step.Ties.Awaits = deployed.Ties.Awaits
	}
}

// leave has the cluster return to what it ran before the undone steps.
func (c choice) leave(way wayBack) (Step, *api.Error) {
	if c.pair.site.RelayOrGround { // which remembers too little
		return Step{}, api.Errorf(api.Conflict, "only %s knows what it ran before, and it cannot choose for itself; `rollback --to %d` returns to what is known%s",
			c.pair.Cluster, way.target.Generation, way.advice(c.now))
	}
	return c.step(way)
}

// step lists what the cluster must not return to, and names the target.
func (c choice) step(way wayBack) (Step, *api.Error) {
	l, pair := c.ledger, c.pair
	step := Step{LastGood: true, Tentative: way.target.Tentative || slices.ContainsFunc(way.unsure, func(s Step) bool { return s.Tentative })}
	wantsGood := way.goodBelow > pair.Newest().Generation
	if !wantsGood || len(way.undone) > 0 {
		step.GoodBelow, step.Undone = way.goodBelow, c.undone(way)
	}
	if len(step.Undone) > mostUndone {
		return Step{}, api.Errorf(api.Conflict, "over %d generations of %s have been undone since %s last reported; roll back with --to", mostUndone, pair.App, pair.Cluster)
	}
	target, sure := way.target, !wantsGood
	if at := slices.IndexFunc(way.unsure, Step.Removes); at >= 0 { // only a cluster that has not carried it out may go back past it
		target, sure = likeliest(l, pair, way.unsure[:at]), false
	} else if way.spared.Generation != 0 && way.target.ran() {
		target, sure = way.spared, false
	}
	if target.Origin != 0 && storesTargets(l.fleet, pair) && !l.forgotten(pair) && l.checkTarget(pair, target) == nil && l.Keeps(l.apps[pair.App], target.Release) {
		c.aim(&step, target)
		step.IfSpared = target.Generation == way.spared.Generation
		if sure {
			step.Sure = target.Generation
		}
	}
	return step, nil
}

// undone lists what a way back undoes, and what earlier retreats have undone that are not known
// to have run. The cluster may have run that, and skipped those.
func (c choice) undone(way wayBack) (generations []uint64) {
	add := func(step Step) {
		if !slices.Contains(generations, step.Generation) {
			generations = append(generations, step.Generation)
		}
	}
	for _, step := range way.undone {
		add(step)
	}
	if first := c.pair.Newest(); first.Hotfix != nil && first.Action == api.Rollback { // it only stands in until the target has arrived
		add(first)
	}
	var retreats []Step
	end, beyond := way.target.Generation, 0
	if !way.found() {
		end = c.pair.Steps[0].Generation
	}
	for step := range c.ledger.past(c.pair) {
		if step.Generation < end {
			beyond++
		}
		if beyond == undoneSearch || len(generations) > mostUndone {
			break
		}
		if by, barred := barringRetreat(retreats, step); barred && !by.ran() {
			add(step)
		}
		if step.retreats() && !step.deferred() {
			retreats = append(retreats, step)
		}
	}
	return generations
}

// overtaken is the Step.Overtakes of a step that is about to join the pair.
func (c choice) overtaken() message.Overtaken {
	if len(c.pair.Steps) == 0 {
		return message.Overtaken{}
	}
	switch last := c.pair.Newest(); {
	case last.Settled():
	case last.retreats() && !last.deferred():
		if undone := c.undone(wayBack{}); len(undone) > 0 {
			return message.Overtaken{Generation: last.Generation, Undone: undone}
		}
	case last.Action == api.Cancel && last.Removes() && len(c.pair.Steps) > 1:
		return message.Overtaken{Generation: last.Generation, Undone: []uint64{c.pair.Steps[len(c.pair.Steps)-2].Generation}}
	case !c.pair.Begun(last):
		return last.Overtakes
	}
	return message.Overtaken{}
}

// mostFallback bounds the bytes that Overtaken.Good adds to an intent.
const mostFallback = 16 << 10

// fallback is the Step.Fallback of a step that overtakes a return. A cluster remembers two good releases, so it needs none until two have followed.
func (c choice) fallback(back message.Overtaken) uint64 {
	if back.Generation == 0 {
		return 0
	}
	later := 0
	for step := range c.ledger.past(c.pair) {
		undone := slices.Contains(back.Undone, step.Generation) || slices.Contains(back.Undone, step.Origin)
		switch good := step.ran() && !step.Outcome.OnProbation; {
		case step.Outcome.State == message.Removed, later > mostUndone:
			return 0
		case step.Generation >= back.Generation:
		case !good || undone:
			later++
		case later < 2 || step.Origin == 0 && !step.ChangesSettings() || len(wire.Encode(c.goodAs(step))) > mostFallback:
			return 0
		default:
			return step.Generation
		}
	}
	return 0
}

// goodAs is a step that has run, as Overtaken.Good.
func (c choice) goodAs(step Step) *message.Intent {
	if step.ChangesSettings() {
		step, _ = c.ledger.asReturn(c.pair, step)
	}
	good := intentOf(c.pair, step, c.ledger.OriginOf(c.pair.Cluster, c.pair.App, step))
	return &message.Intent{Origin: step.Origin, Release: good.Release, Spec: good.Spec}
}

// barringRetreat is the one of some later retreats, newest first, that has undone a step. The
// newest that bears on it decides, since a rollback may return to what an earlier one undid.
func barringRetreat(retreats []Step, step Step) (Step, bool) {
	for _, retreat := range retreats {
		if barred := step.barredBy(retreat); barred || !retreat.LastGood && retreat.Origin == step.Origin {
			return retreat, barred
		}
	}
	return Step{}, false
}

// lastGood leads to the newest step that is known to be good, and is not undone. named is set if the cluster must be told that release.
func (c choice) lastGood() (way wayBack, named bool, refusal *api.Error) {
	l, pair := c.ledger, c.pair
	way.goodBelow = l.nextGeneration(pair.App)
	var retreats []Step
	removed := false
	for step, inEffect := range l.effects(pair, c.now) {
		good := step.ran() && !step.Outcome.OnProbation && !pair.reverts(step)
		mayPass := step.Outcome.OnProbation && pair.Reported().Generation == step.Generation
		mayBeGood := good || mayPass || step.Lost || step.MayHaveBegun(c.now)
		switch by, barred := barringRetreat(retreats, step); {
		case step.Removes():
			removed = removed || inEffect || step.awaitsUsers() && step.MayHaveBegun(c.now)
		case !mayBeGood:
		case barred:
			if !by.ran() {
				way.undone = append(way.undone, step)
			}
		case good && step.ChangesSettings():
			way.target, _ = l.asReturn(pair, step)
		case step.LastGood && !step.ChangesSettings(): // it keeps what some other step brought
		case good:
			way.target = step
		case !removed:
			way.unsure = append(way.unsure, step)
		case step.Action == api.Deploy && !step.Lost:
			refusal = api.Errorf(api.Conflict, "only %s knew whether generation %d of %s became good, and a removal makes it forget; roll back with --to", pair.Cluster, step.Generation, pair.App)
			return way, false, refusal
		}
		if way.found() {
			break
		}
		if inEffect && step.retreats() {
			retreats = append(retreats, step)
		}
	}
	way.unsure = slices.DeleteFunc(way.unsure, way.target.runsAs)
	mustBeTold := len(way.undone) > 0 && !takesTargets(l.fleet, pair)
	named = way.found() && len(way.unsure) == 0 && (removed || mustBeTold)
	if mustBeTold && !named {
		refusal = api.Errorf(api.Conflict, "%s may take generation %d of %s for good, since the rollback or cancellation of that has not been reported; roll back with --to",
			pair.Cluster, way.undone[0].Generation, pair.App)
	}
	return way, named, refusal
}

// steps yields the pair's, newest first, and whether the cluster may have gone back past each by itself. It may have
// run something else in place of a return that no report has named, so that is true of those too.
func (c choice) steps() iter.Seq2[Step, bool] {
	return func(yield func(Step, bool) bool) {
		var retreats []Step
		var undone []uint64
		for step := range c.ledger.past(c.pair) {
			chosen := step.LastGood && !step.ChangesSettings()
			if !yield(step, chosen || slices.Contains(undone, step.Generation) || slices.ContainsFunc(retreats, step.takenBackBy)) {
				return
			}
			if chosen && step.Hotfix != nil {
				undone = append(undone, step.Hotfix.Undone...)
			} else if chosen || step.retreats() && step.Tentative && !step.stoppedInHook() {
				step.Outcome = message.Outcome{} // on probation, it fails to the release before its own
				retreats = append(retreats, step)
			}
			undone = append(undone, step.Overtakes.Undone...)
		}
	}
}

// candidates lists the steps that the cluster may choose for a return, other than its target.
func (c choice) candidates(back Step) (steps []Step) {
	for step := range c.ledger.past(c.pair) {
		passed := step.Outcome.State == message.Failed || step.Outcome.State == message.Superseded && !step.Lost
		switch {
		case step.Generation <= back.Sure, step.Outcome.State == message.Removed:
			return steps
		case step.Generation >= back.Generation, step.Origin == 0, passed, back.lists(step):
		case step.ran():
			return append(steps, step)
		default:
			steps = append(steps, step)
		}
	}
	return steps
}

// note follows a step's outcome. If that does not name what the cluster chose, the target is dropped, since something else may have run.
func (c choice) note(step *Step) {
	l, pair, outcome := c.ledger, c.pair, step.Outcome
	if !step.LastGood || step.Hotfix != nil || outcome.State == message.Superseded || !storesTargets(l.fleet, pair) {
		return
	}
	deploy, _ := l.Step(pair.Cluster, pair.App, outcome.Origin)
	if deploy.Action != api.Deploy || deploy.Clashed {
		deploy = Step{}
	}
	if deploy.Origin != step.Origin {
		step.Stamp, step.Commits, step.Version, step.Resumes = deploy.Stamp, deploy.Commits, deploy.Version, false
		step.Ties.Group, step.Ties.Awaits, step.Ties.Excludes = nil, nil, nil
	}
	settings := outcome.Fix
	if settings == 0 && deploy.Origin != 0 {
		settings = c.unnamedFix(*step, deploy.Origin)
	}
	step.runs(deploy)
	step.Sure, step.IfSpared = 0, false
	if deploy.Origin != 0 {
		step.Settings, step.Sure, step.LastGood, step.Tentative = settings, step.Generation, false, deploy.Tentative
		origin := l.OriginOf(pair.Cluster, pair.App, *step)
		step.Team, step.Needs = origin.Spec.Team, len(origin.SpecOn(pair.Cluster).AllNeeds()) > 0 || !step.Ties.IsZero()
	}
}

// asSent moves the target of a return that the cluster chooses, or chose, to Intent.Otherwise. So its Hash never changes.
func asSent(intent message.Intent, step Step) message.Intent {
	if chosen := step.LastGood || step.Sure != 0; !chosen || step.Origin == 0 {
		return intent
	}
	ties := &intent.Ties
	intent.Otherwise = &message.Intent{
		Generation: step.Sure, Origin: intent.Origin, Release: intent.Release, Spec: intent.Spec, Resumes: intent.Resumes, Repeats: intent.Repeats,
		Ties: message.Ties{Rejoins: ties.Rejoins, Awaits: ties.Awaits, Excludes: ties.Excludes},
	}
	if step.IfSpared {
		intent.Otherwise.Generation, intent.Otherwise.GoodBelow = step.Origin, step.GoodBelow
	}
	intent.Keep = append(slices.Clone(intent.Keep), intent.Release.Short())
	intent.Origin, intent.Release, intent.Spec, intent.LastGood = 0, digest.Sum{}, spec.App{}, true
	intent.Resumes, intent.Repeats, ties.Rejoins, ties.Awaits, ties.Excludes = false, nil, nil, nil, nil
	return intent
}
