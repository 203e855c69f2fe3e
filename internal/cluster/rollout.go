package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// secondChance is how long a surplus instance of an unproven version, as a power
// cut can leave, has to prove it.
const secondChance = 30 * time.Second

// step takes an app as far as it can go now. It commits at most once, and the
// commit brings the next step.
func (c *Controller) step(a *tracked) {
	if c.role == order.Follower || c.broken != nil {
		return
	}
	if !c.established || a.committing && !c.canRecord() {
		c.ready()
		c.permitRestarts(a, c.publishAll(a))
		return
	}
	if a.committing || c.agree(a) {
		return
	}
	if c.machinesHeard {
		c.mark(a)
	}
	if len(a.requests) > 0 && c.serve(a) || !c.ready() {
		return
	}
	r, slots := a.Record, c.publishAll(a)
	c.endRetiredHooks(a, slots)
	if c.heedMachines(a, slots) || r.Hook != nil && c.followHook(a) || c.followRun(a) {
		return
	}
	if c.cancelStrayHooks(a, slots); c.trackHomes(a) {
		return
	}
	if intent, ok := c.next(a, r); ok {
		c.change(a, func(r *app.Record) { c.advance(a, r, intent) })
		return
	}
	if r.Phase == app.Unborn || r.Behind() {
		return
	}
	c.stopStrays(a, slots)
	for _, s := range slots {
		// While a purge is the newest generation, data of unknown age is older.
		if s.DataSince != 0 && s.DataSince < r.Purged || r.Phase == app.Removing && r.Purged == r.Generation && s.Purged < r.Purged {
			s.Purged = r.Purged
			c.order(a, s, order.Order{Stop: true, Purge: true, PurgedBy: r.Purged})
		}
	}
	for _, s := range slots {
		if c.awaitsJudging(s, r) {
			c.order(a, s, order.Order{})
		}
	}
	c.answerRestarts(a, slots)
	c.leaveOutside(a)
	switch target := r.Target(); {
	case c.keepFallback(a, slots):
	// The crew's hold must not keep a broken instance in a good one's place.
	case r.Phase == app.Rolling && c.failBroken(a, slots):
	case r.Phase.InProgress() && r.Phase != app.Reverting && c.controls.holds(a.Name) && !c.rolledOut(a, slots):
		c.heal(a, slots)
	case (r.Phase == app.Hooking || r.Phase == app.Rolling) && (c.failUnreadable(a) || c.failMisfit(a) || c.failHomeless(a) || c.failForgotten(a)):
	case r.Phase == app.Hooking:
		c.heal(a, slots)
		if r.Hook == nil && !a.committing {
			c.startHook(a, slots)
		}
	case r.Phase == app.Held:
		c.hold(a, slots)
	case target == nil:
		c.empty(a, slots)
	case target.Spec.Job:
		c.tendJob(a, target, slots)
	default:
		c.converge(a, target, slots)
	}
}

// publishAll keeps the addresses that an app uses up to date, and returns its slots in reach.
func (c *Controller) publishAll(a *tracked) []*place.Slot {
	slots := c.present(a)
	for _, s := range slots {
		if c.publish(s.Machine, s.Detail); s.Hook.State.Open() {
			c.publish(s.Machine, a.Record.Target())
		}
	}
	return slots
}

// keepFallback gives an app with no good version the one that a displaced rollout
// has proven on some machine. Otherwise a failure would stop an instance that has
// served for hours, and leave nothing. It reports whether it committed.
func (c *Controller) keepFallback(a *tracked, slots []*place.Slot) bool {
	r := a.Record
	if r.Good != nil || r.Phase != app.Hooking && r.Phase != app.Rolling {
		return false
	}
	for _, s := range slots {
		// Anything older has failed, or was removed.
		displaced := s.OrderedBy > max(a.Known.Verdict.Generation, r.Purged) && s.OrderedBy < r.Generation
		if displaced && s.Phase == order.Proven && s.Detail != nil {
			c.change(a, func(r *app.Record) { r.Good, r.Proven = s.Detail, s.OrderedBy })
			return true
		}
	}
	return false
}

// failUnreadable fails a generation whose secrets this cluster cannot open,
// before anything is stopped for it.
func (c *Controller) failUnreadable(a *tracked) bool {
	_, err := a.Record.Version.Spec.Unseal(a.Name, c.config.Unseal)
	if err != nil {
		c.change(a, func(r *app.Record) { r.Fail(err.Error(), c.now()) })
	}
	return err != nil
}

// failBroken fails a generation if an instance of its version has failed.
func (c *Controller) failBroken(a *tracked, slots []*place.Slot) bool {
	s := failing(slots, a.Record.Version)
	if s != nil {
		c.change(a, func(r *app.Record) { c.fail(r, "the instance", s.Machine, s.Failure) })
	} else if at := slices.IndexFunc(slots, func(s *place.Slot) bool { return a.relapses[s.Machine] >= mostRelapses }); at >= 0 {
		failure := &order.Failure{Problem: fmt.Sprintf("exited %d times, each after minHealthy had passed", mostRelapses)}
		c.change(a, func(r *app.Record) { c.fail(r, "the instance", slots[at].Machine, failure) })
	}
	return a.committing
}

func failing(slots []*place.Slot, version *order.Version) *place.Slot {
	if at := slices.IndexFunc(slots, func(s *place.Slot) bool { return s.Version == version.ID && s.Failure != nil }); at >= 0 {
		return slots[at]
	}
	return nil
}

// rolledOut reports whether a rollout has proven every replica, and has nothing left to
// start or stop. If the crew's hold kept it from ending, each replica that is lost
// would come back with the release before, however long the new one had served.
func (c *Controller) rolledOut(a *tracked, slots []*place.Slot) bool {
	r := a.Record
	if r.Phase != app.Rolling || r.Version == nil || r.Version.Spec.Job {
		return false
	}
	p := c.choose(a, r.Version, slots)
	return len(p.chosen) > 0 && !p.short && len(p.spare) == 0 && p.proven(r.Version)
}

// hold leaves each machine with what it has, under the failed generation's number.
func (c *Controller) hold(a *tracked, slots []*place.Slot) {
	for _, s := range slots {
		if s.Version != 0 && c.replacedWhileAway(a, s, slots) {
			c.order(a, s, order.Order{Stop: true})
		} else if s.Detail != nil && s.OrderedBy < a.Record.Generation {
			c.order(a, s, order.Order{Run: s.Detail})
		}
	}
	c.permitRestarts(a, slots)
}

// empty stops every instance.
func (c *Controller) empty(a *tracked, slots []*place.Slot) {
	r := a.Record
	settled := order.Settled{Generation: r.Generation, Intent: r.Intent, State: message.Failed, Homes: r.Homes}
	if r.Phase == app.Removing || r.Phase == app.Removed {
		settled.State = message.Removed
	}
	for _, s := range slots {
		if s.Version != 0 || s.Fetch != 0 || s.Settled.Generation < r.Generation {
			c.order(a, s, order.Order{Stop: true, Settled: &settled})
		}
	}
	blocked := unpurged(slots)
	away := c.unpurgedAway(a)
	switch {
	case !r.Phase.InProgress():
	case cmp.Or(blocked, away) != "" && c.passed(a.Progressed, c.grace()):
		// The machine goes on trying, and starts nothing on the data meanwhile.
		c.change(a, func(r *app.Record) {
			r.Note = cmp.Or(r.Note, blocked, away)
			r.Settle(app.Failed, c.now())
		})
	case away == "" && !slices.ContainsFunc(slots, c.stopping) && c.anyPresent() && c.clearedOutside(a):
		c.finish(a)
	}
}

// unpurged names a machine that cannot delete the app's data, and says why.
func unpurged(slots []*place.Slot) string {
	if at := slices.IndexFunc(slots, func(s *place.Slot) bool { return s.PurgeFailed }); at >= 0 {
		return truncate(fmt.Sprintf("machine %d %s", slots[at].Machine, slots[at].Stuck), app.LongestNote)
	}
	return ""
}

// unpurgedAway is the same for the purge under way and a machine that has left since it said so, as in a restart.
func (c *Controller) unpurgedAway(a *tracked) string {
	var away []*place.Slot
	for index, m := range c.machines {
		if s := a.Slots[index]; s != nil && !m.Present && !c.controls.retired(index) && a.Record.Purged == a.Record.Generation {
			away = append(away, s)
		}
	}
	return unpurged(away)
}

func (c *Controller) anyPresent() bool {
	return slices.ContainsFunc(c.machines, func(m machine) bool { return m.Present })
}

func (c *Controller) finish(a *tracked) {
	left := app.Unreached{Generation: a.Record.Generation, Machines: c.unreached(a)}
	outlived := c.outlivedPurge(a)
	c.change(a, func(r *app.Record) {
		r.Unreached, r.Note = left, cmp.Or(r.Note, outlived)
		r.Finish(c.now())
	})
}

// converge moves the instances to the target version, a few at a time.
func (c *Controller) converge(a *tracked, target *order.Version, slots []*place.Slot) {
	r := a.Record
	noteUnfit(r, slots)
	// If the last good one fails too, or is lost, that is the outcome. The revert goes on where it can.
	if r.Phase == app.Reverting && (failing(slots, target) != nil || stuck(slots) != "" && c.passed(a.Progressed, c.grace())) {
		c.finish(a)
		return
	}
	if c.settleHomes(a, target) || c.noteFelled(a, target) {
		return
	}
	p := c.choose(a, target, slots)
	if len(p.chosen) == 0 && r.Phase == app.Rolling {
		c.heal(a, slots)
		return
	}
	if r.NothingTried() {
		c.prepareTrial(a, p.chosen, slots)
		return
	}
	if c.noteLosses(a, target) {
		return
	}
	provenSomewhere := slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Version == target.ID && s.Phase == order.Proven })
	suspect, trying := c.suspected(a, target), false
	switch {
	case suspect && !provenSomewhere:
		c.retry(a, target, slots)
		return
	case suspect:
		c.change(a, func(r *app.Record) { r.Passed = true })
		return
	case r.Phase != app.Rolling || r.Passed || r.Good == nil || r.Good.Spec.Job || r.Good.ID == target.ID:
		most := len(p.chosen)
		if !provenSomewhere && !p.short { // a machine that has just left keeps its turn
			most -= c.restarting(a, target)
		}
		c.replace(a, target, p.chosen, slots, most)
	case provenSomewhere:
		c.change(a, func(r *app.Record) { r.Passed = true })
		return
	default:
		trying = true
		c.try(a, target, p.chosen, slots)
		c.healLeftBehind(a)
	}
	proven := p.proven(target)
	surplus, needed := surplusOf(r.Good, slots, p.spare), c.stillNeeded(a, target, p)
	for _, s := range p.spare {
		if trying && (surplus < 0 || r.Good.Spec.Replicas == spec.All) && s.Version == r.Good.ID && c.leftBehind(a, s.Machine) {
			c.permitStart(a, s)
		} else if extra := surplus > 0 && s.Version == r.Good.ID; proven || extra || s.Phase < order.Healthy && !c.unchecked(s) || r.Phase != app.Rolling && s.Version != target.ID && !needed[s] {
			surplus -= oneIf(extra && s.Phase >= order.Healthy)
			c.order(a, s, order.Order{Stop: true})
		}
	}
	for _, s := range p.chosen {
		if s.Version == target.ID {
			c.permitStart(a, s)
		}
		// An instance that can stay counts only once its machine has answered.
		if s.Version == target.ID && s.Generation < r.Generation {
			c.order(a, s, order.Order{Run: target})
		}
	}
	lingering := slices.ContainsFunc(slots, func(s *place.Slot) bool {
		return s.Version == 0 && s.Busy && !s.PurgeFailed && c.stopping(s) || s.Clearing || s.Version != 0 && !s.Acknowledged()
	})
	if r.Phase.InProgress() && proven && !lingering && c.restarting(a, target) == 0 && (!p.short || c.absencesCertain()) {
		c.finish(a)
	}
}

// stillNeeded has the spare instances that serve while a revert or a restart has yet to prove their
// replacements. A stateful replica stands in for no other, and two releases must not share Kubernetes.
func (c *Controller) stillNeeded(a *tracked, target *order.Version, p placement) map[*place.Slot]bool {
	if a.Record.Phase == app.Rolling || len(p.spare) == 0 {
		return nil
	}
	needed, missing := map[*place.Slot]bool{}, len(p.chosen)
	for _, s := range p.chosen {
		missing -= oneIf(s.Serves(target))
	}
	for _, s := range p.spare {
		if missing <= 0 || s.Detail == nil || s.Failure != nil || app.RunsOutside(s.Detail) || app.IsStateful(s.Detail) && target.Spec.Stateful || !s.Serves(target) && !c.unchecked(s) {
			continue
		}
		if id := a.Known.Restarted(s.Detail).ID; id == target.ID || id == app.IDOf(a.Record.Version) && !c.controls.excused(s.Machine) {
			needed[s] = true
			missing--
		}
	}
	return needed
}

// surplusOf counts a version's healthy instances beyond its replicas. Restarts with no
// leader can leave some, which would stay for as long as a rollout is stuck. One that is
// to take a spare one's place counts only once it is proven.
func surplusOf(version *order.Version, slots, spare []*place.Slot) (surplus int) {
	if version == nil || version.Spec.Replicas == spec.All {
		return 0
	}
	for _, s := range slots {
		surplus += oneIf(s.Version == version.ID && (s.Phase == order.Proven || s.Phase == order.Healthy && slices.Contains(spare, s)))
	}
	return surplus - int(version.Spec.Replicas)
}

// try gives an unproven version to no more machines than can be spared. Other
// replicas that are lost meanwhile come back with the last good version.
func (c *Controller) try(a *tracked, target *order.Version, chosen, slots []*place.Slot) {
	away := c.restarting(a, target)
	good, most := a.Record.Good, target.Spec.Rollout.Batch(len(chosen)+away)-away
	c.replace(a, target, chosen, slots, most)
	proving := slices.ContainsFunc(chosen, func(s *place.Slot) bool { return s.Version == target.ID && s.Phase == order.Healthy })
	// A proof that comes soon saves starting the old version once more. A long one must not keep the app down.
	if proving && !c.passed(a.Progressed, c.grace()) {
		return
	}
	anew := target.Spec.Rollout.OnFailure != spec.Hold && !app.UndoesOutside(good, target)
	missing := missingOf(good, slots)
	for _, s := range chosen {
		switch {
		case s.Version == target.ID && (most > 0 || s.Ran && !c.passed(s.Ordered, secondChance)):
			most--
		case s.Version == good.ID:
			c.permitStart(a, s)
		case anew && s.Phase < order.Healthy && (s.Version != 0 || missing > 0) && c.mayPlace(a, good, s.Machine):
			missing -= oneIf(s.Version == 0)
			c.order(a, s, order.Order{Run: good})
		}
	}
}

// replace gives the target to as many chosen machines as can be spared, until
// most of them have it.
func (c *Controller) replace(a *tracked, target *order.Version, chosen, slots []*place.Slot, most int) {
	away := c.restarting(a, target)
	spareable := target.Spec.Rollout.Batch(len(chosen)+away) - len(chosen) - away
	for _, s := range slots {
		spareable += oneIf(s.Serves(target))
		// An agent that cannot run a program is up on its last one, and must not keep the others from it.
		spareable += oneIf(target.Spec.Runtime == spec.Self && s.Version == target.ID && s.Failure != nil && s.Phase < order.Healthy)
	}
	// Even a first upgrade of Lodestar takes an agent down, although its slot was empty.
	if target.Spec.Runtime == spec.Self && a.Record.Phase == app.Rolling {
		turns := target.Spec.Rollout.Batch(len(chosen)+away) - away
		for _, s := range chosen {
			turns += oneIf(s.Version == target.ID && s.Phase == order.Proven)
		}
		most = min(most, turns)
	}
	for _, s := range chosen {
		most -= oneIf(s.Version == target.ID)
	}
	var serving []*place.Slot
	// An instance that has only just started may be all that is left, so idle machines go first.
	for _, s := range slices.SortedStableFunc(slices.Values(chosen), func(x, y *place.Slot) int { return oneIf(x.Phase != order.Idle) - oneIf(y.Phase != order.Idle) }) {
		switch {
		case s.Version == target.ID:
		case s.Phase < order.Healthy && most > 0 && !c.unchecked(s): // nothing is lost by replacing it
			c.order(a, s, order.Order{Run: target})
			most--
		default:
			c.prefetch(a, s, target)
			serving = append(serving, s)
		}
	}
	// What a displaced rollout left behind goes before the last good version.
	if good := a.Record.Good; good != nil {
		slices.SortStableFunc(serving, func(x, y *place.Slot) int { return oneIf(x.Version == good.ID) - oneIf(y.Version == good.ID) })
	}
	for _, s := range serving {
		if s.Fetched && spareable > 0 && most > 0 && !c.awaitsServices(a, target) {
			c.order(a, s, order.Order{Run: target})
			spareable, most = spareable-1, most-1
		}
	}
}

func (c *Controller) prefetch(a *tracked, s *place.Slot, version *order.Version) {
	if s.Fetch != version.Release.Short() {
		c.order(a, s, order.Order{Fetch: &order.Fetch{Release: version.Release, Runtime: version.Spec.Runtime}})
	}
}

// mark tells the machines how the generation settled, and ends needless fetches.
// It comes before the next generation can begin.
func (c *Controller) mark(a *tracked) {
	r, target, slots := a.Record, a.Record.Target(), c.present(a)
	if r.Phase != app.Running && r.Phase != app.Failed || target == nil || r.Behind() {
		return
	}
	settled := order.Settled{Generation: r.Generation, Intent: r.Intent, State: r.Phase.State(), Good: target.ID, Homes: r.Homes}
	for _, s := range slots {
		marked := s.Settled.Generation == r.Generation && s.Settled.Good == target.ID && slices.Equal(s.Settled.Homes, r.Homes)
		if s.Version == target.ID && !marked {
			c.order(a, s, order.Order{Run: target, Settled: &settled})
		} else if s.Version == 0 && s.Fetch != 0 && (!app.Scheduled(target) || s.Fetch != target.Release.Short()) {
			c.order(a, s, order.Order{Stop: true})
		}
	}
}
