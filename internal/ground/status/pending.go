package status

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// clusterWait is a wait as its cluster gives it.
func clusterWait(waiting message.Waiting) api.Wait {
	wait := api.Wait{Kind: api.WaitCluster, Reason: waiting.Reason}
	if waiting.Reason == message.ForRelease {
		wait.Percent = int(waiting.Percent)
	}
	wait.Halted = waiting.Reason == message.ForDecision || waiting.Reason == message.ForCrew
	return wait
}

// reportedWait corrects a clusterWait. A cluster takes any intent that the ground holds back for a paused one.
func (v View) reportedWait(pair *ledger.Pair, waiting message.Waiting) api.Wait {
	if waiting.Reason == message.ForResume {
		step, _ := v.Ledger.Step(pair.Cluster, pair.App, waiting.Generation)
		if by := v.Ledger.WithdrawnBy(pair, step); by != 0 {
			return api.Wait{Kind: api.WaitWithdrawn, Generation: by}
		} else if step.Queued && !step.Paused {
			return api.Wait{Kind: api.WaitWave}
		}
	}
	return clusterWait(waiting)
}

// either is the first of two waits, unless that is none.
func either(first, second api.Wait) api.Wait {
	if first.IsZero() {
		return second
	}
	return first
}

// awaitsUpgrade reports whether a pair's app is hidden from the program that its cluster runs.
func awaitsUpgrade(pair *ledger.Pair) bool { return pair.Site().Hidden && !message.Public(pair.App) }

// pending is what a step that has not begun waits for, as far as is known.
func (v View) pending(pair *ledger.Pair, step ledger.Step) api.Wait {
	switch by := v.Ledger.WithdrawnBy(pair, step); {
	case v.Mute != nil && v.Mute():
		return api.Wait{Kind: api.WaitGroundMute, Detail: v.Notice(), Halted: true}
	case pair.IsBelowFloor():
		return api.Wait{Kind: api.WaitBelowFloor, Halted: true}
	case awaitsUpgrade(pair):
		own := v.Ledger.Pair(pair.Cluster, spec.SelfApp)
		return api.Wait{Kind: api.WaitRepeatedUpgrade, Halted: own == nil || own.Newest().Removes()}
	case step.Paused && pair.ReportedRevision(step.Generation) > step.Revision:
		return api.Wait{Kind: api.WaitPauseOverruled}
	case by != 0 && (v.pauseRaces(pair, step) || len(step.Wave.Gate) > 0 && !pair.Confirmed(pair.Newest())):
		return api.Wait{Kind: api.WaitWithdrawing, Generation: by}
	case by != 0:
		return api.Wait{Kind: api.WaitWithdrawn, Generation: by, Halted: true}
	case step.Paused && v.pauseRaces(pair, step):
		return api.Wait{Kind: api.WaitPausing}
	case step.Paused:
		return api.Wait{Kind: api.WaitPaused, Halted: true}
	case step.Queued && openedByLost(pair, step):
		return api.Wait{Kind: api.WaitOpenedByLost}
	case step.Queued:
		generation, _ := v.Ledger.Generation(pair.App, step.Generation)
		wait := v.waveWait(pair.App, generation)
		if len(step.Wave.Gate) > 0 && !v.canariesWait(pair.App, generation) {
			return wait.And(api.Wait{Kind: api.WaitWaveMayBeOpen})
		}
		return wait
	case step.NotBefore > v.now.Unix() && step.Removes():
		return api.Wait{Kind: api.WaitStagedRemoval, Time: api.Unix(step.NotBefore)}
	case step.NotBefore > v.now.Unix():
		return api.Wait{Kind: api.WaitStaged, Time: api.Unix(step.NotBefore)}
	}
	app := v.specOf(pair, step, ledger.Generation{})
	known := v.obstacleOf(pair, step, app)
	for _, waiting := range pair.Reported().Waiting {
		// What holds up a required generation holds up all that follow it.
		if waiting.Reason == message.ForDecision && step.After != 0 && waiting.Generation <= step.After {
			return clusterWait(waiting)
		}
		if waiting.Generation != step.Generation || waiting.Revision < step.Revision {
			continue
		}
		if need := v.unmetNeed(pair, step); waiting.Reason == message.ForNeed && step.Removes() {
			return api.Wait{Kind: api.WaitUser, Halted: !need.IsZero()}
		} else if waiting.Reason == message.ForNeed && !need.IsZero() {
			return need
		}
		if v.Ledger.BehindLost(pair, step, waiting.Reason) {
			return api.Wait{Kind: api.WaitRequiredLost}
		}
		carried := waiting.Reason == message.ForRelease && v.Ledger.Courier(pair, v.Network).Holds(step)
		explains := !known.IsZero() && (waiting.Reason == message.ForGroup || waiting.Reason == message.ForRequired || carried)
		switch {
		case known.Halted, explains, waiting.Reason == message.ForTime && v.awaitsFetch(pair, step):
			return known.Wait
		case waiting.Reason == message.ForFreeze, waiting.Reason == message.ForWindow:
			return either(v.awaitedCalendar(pair, step, app), clusterWait(waiting))
		case waiting.Reason == message.ForRelease:
			if bearers := v.bearerWait(pair, step, v.foreseer(pair)); bearers != "" {
				return api.Wait{Kind: api.WaitBearer, Detail: bearers}
			}
			return clusterWait(waiting).And(relayWait(v.cutOffBy(pair.Cluster)))
		}
		return clusterWait(waiting)
	}
	if known.open || v.Ledger.Courier(pair, v.Network).Holds(step) {
		return known.Wait
	} else if known.until.After(v.now) {
		wait := known.or(v.calendarWait(pair, step, app, known.until)).Wait
		wait.Halted = known.Halted
		return wait
	}
	if bearers := v.bearerWait(pair, step, v.foreseer(pair)); bearers != "" {
		return api.Wait{Kind: api.WaitBearer, Detail: bearers}
	}
	if silent := v.cutOffBy(pair.Cluster); len(silent) > 0 {
		return relayWait(silent)
	}
	switch arrives, planned := v.intentArrival(pair, step); {
	case !planned:
		return api.Wait{Kind: api.WaitContact}
	case arrives.After(v.now):
		return api.Wait{Kind: api.WaitOnItsWay}.And(v.awaitedCalendar(pair, step, app))
	}
	return either(v.awaitedCalendar(pair, step, app), api.Wait{Kind: api.WaitFirstReport})
}

// before lists what is still to start while a pair's newest step is staged or paused. A pause of that one does not stop them.
func (v View) before(pair *ledger.Pair) (earlier []api.Earlier) {
	newest := pair.Newest()
	if newest.NotBefore <= v.now.Unix() && !newest.Paused {
		return nil
	}
	needed := pair.Needed()
	for i := range pair.Steps[:len(pair.Steps)-1] {
		step := &pair.Steps[i]
		open := !pair.Begun(*step) && !step.Settled() && !step.Abandoned && v.Ledger.WithdrawnBy(pair, *step) == 0
		if open && (step.Among(needed) || step.Paused && step.NotBefore < newest.NotBefore) {
			earlier = append(earlier, api.Earlier{Generation: step.Generation, Paused: step.Paused})
		}
	}
	return earlier
}

// relayWait is the wait for some silent relays, if there are any.
func relayWait(silent []string) api.Wait {
	if len(silent) == 0 {
		return api.Wait{}
	}
	return api.Wait{Kind: api.WaitRelay, Relays: silent}
}

// pauseRaces reports whether the cluster may have, or may first get, a version
// of the intent that lets it begin.
func (v View) pauseRaces(pair *ledger.Pair, step ledger.Step) bool {
	if step.Revision == 0 || pair.Confirmed(step) || step.Queued && step.Wave.Ticket == (message.Ticket{}) && step.Generation > v.Ledger.Reformed() {
		return false
	}
	arrived := slices.ContainsFunc(pair.Reported().Waiting, func(w message.Waiting) bool { return w.Generation == step.Generation })
	if arrived || step.Generation <= pair.Carried {
		return true
	}
	// A pause that is saved before any contact opens replaces the intent on the ground.
	plan, ground := v.Network.Plan(), v.Ledger.Fleet().Spec.Ground.Node
	return slices.ContainsFunc(plan.Neighbours(ground), func(to contact.Node) bool {
		next, planned := plan.Next(ground, to, api.Unix(step.Saved))
		return planned && next.Start.Unix() <= step.Revised && (to == v.Ledger.Fleet().Node(pair.Cluster) || v.isRelay(to))
	})
}

// pauseMissed reports whether a step began although an operator had paused it.
func pauseMissed(pair *ledger.Pair, step ledger.Step) bool {
	if step.PauseMissed {
		return true
	}
	if step.Settled() {
		return step.Paused && step.Outcome.State != message.Superseded
	}
	return step.Paused && pair != nil && pair.Reported().Generation == step.Generation
}

// unmetNeed is the wait for an app that a step needs, directly or through others, and that is not on its way to the generation needed.
func (v View) unmetNeed(pair *ledger.Pair, step ledger.Step) api.Wait {
	return v.unmetNeedPast(pair, step, map[string]bool{})
}

func (v View) unmetNeedPast(pair *ledger.Pair, step ledger.Step, seen map[string]bool) api.Wait {
	origin, _ := v.Ledger.Generation(pair.App, step.Origin)
	needs := step.NeedsWith(origin, pair.Cluster)
	seen[pair.App] = true
	for _, app := range slices.Sorted(maps.Keys(needs)) {
		other := v.Ledger.Pair(pair.Cluster, app)
		if app == pair.App || v.isMet(other, needs[app]) {
			continue
		}
		switch next, hopeless := provider(other, needs[app]); {
		case hopeless != "":
			return api.Wait{Kind: hopeless, App: app, Generation: needs[app], Halted: true, Reapply: leftBehind(other, pair.App, step)}
		case seen[app] || step.Removes() || other.Begun(next) || next.Generation != other.Newest().Generation: // a later one may need less
		case v.unmetNeedPast(other, next, seen).IsForFailure(), v.partnerHasFailed(other, next):
			return api.Wait{Kind: api.WaitNeedStranded, App: app, Generation: needs[app], Halted: true}
		}
	}
	return api.Wait{}
}

// waveWait is what keeps a generation's next wave shut.
func (v View) waveWait(app string, generation ledger.Generation) api.Wait {
	waves, progress, stranded := generation.Waves, v.Ledger.Progress(app, generation), v.heldCanaries(app, generation).stranded
	on := func(kind api.WaitKind, canaries []string) api.Wait {
		wait := api.Wait{Kind: kind, Wave: waves.Open + 1}
		wait.Clusters, wait.Others = v.canaries(app, canaries)
		wait.Halted = wait.WaveIsHalted()
		return wait
	}
	brief := slices.DeleteFunc(slices.Clone(progress.Unproven), func(cluster string) bool {
		pair := v.Ledger.Pair(cluster, app)
		return pair == nil || !pair.Reported().Brief
	})
	areAll := func(canaries []string) bool { return len(canaries) > 0 && len(canaries) == len(progress.Silent) }
	tooMany := func(canaries []string) bool {
		return len(canaries) > waves.Tolerate || !progress.Proven && areAll(canaries)
	}
	switch {
	case len(progress.Failed) > 0:
		return on(api.WaitCanaryFailed, progress.Failed)
	case len(progress.TakenBack) > 0:
		return on(api.WaitCanaryTakenBack, progress.TakenBack)
	case len(progress.Ailing) > 0:
		return on(api.WaitCanaryUnhealthy, progress.Ailing)
	case tooMany(progress.Skipped):
		return on(api.WaitCanarySuperseded, progress.Skipped)
	case tooMany(stranded):
		return on(api.WaitCanaryStranded, stranded)
	case !progress.Proven && len(progress.Silent) == 0:
		return on(api.WaitCanaryRetired, progress.Retired)
	case waves.Manual && progress.Proven && len(progress.Silent) <= waves.Tolerate:
		return api.Wait{Kind: api.WaitPromotion, Wave: waves.Open + 1, Halted: true}
	case tooMany(brief):
		return on(api.WaitCanaryBrief, brief)
	case areAll(progress.Unproven) && (generation.Spec.Rollout.Probation > 0 || generation.Spec.IsFiles()):
		return on(api.WaitCanaryProbation, progress.Unproven)
	case areAll(progress.Unproven):
		return on(api.WaitCanaryRun, progress.Unproven)
	}
	return on(api.WaitCanary, progress.Silent)
}

// openedByLost reports whether the cluster has a later revision of a step than the ledger, which lets it begin.
func openedByLost(pair *ledger.Pair, step ledger.Step) bool {
	return slices.ContainsFunc(pair.Reported().Waiting, func(w message.Waiting) bool {
		return w.Generation == step.Generation && w.Revision > step.Revision && w.Reason != message.ForResume
	})
}
