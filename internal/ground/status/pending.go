package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

func waitingReason(waiting message.Waiting) string {
	if waiting.Reason == message.ForRelease && waiting.Percent > 0 {
		return fmt.Sprintf("%d%% of its release has arrived", waiting.Percent)
	}
	return waiting.Reason.String()
}

// reportedWait words a wait that a cluster has reported. A cluster takes any intent that the ground holds back for a paused one.
func (v View) reportedWait(pair *ledger.Pair, waiting message.Waiting) string {
	if waiting.Reason == message.ForResume {
		step, _ := v.Ledger.Step(pair.Cluster, pair.App, waiting.Generation)
		if by := v.Ledger.WithdrawnBy(pair, step); by != 0 {
			return fmt.Sprint(api.WithdrawnBy, by)
		} else if step.Queued && !step.Paused {
			return "its wave has not opened"
		}
	}
	return waitingReason(waiting)
}

const belowFloor = "nothing starts, since both the ground and the cluster may have lost a later generation; deploy what is wanted again, or remove the app"

// pending says what a step that has not begun waits for, as far as is known.
func (v View) pending(pair *ledger.Pair, step ledger.Step) (reason string, halted bool) {
	switch by := v.Ledger.WithdrawnBy(pair, step); {
	case v.Mute != nil && v.Mute():
		return v.Notice(), true
	case pair.IsBelowFloor():
		return belowFloor, true
	case v.Ledger.AwaitsUpgrade(pair, step):
		return "waiting for the cluster to repeat its upgrade of Lodestar, since release 3.0 would load a dump over the app's volumes", false
	case step.Paused && pair.ReportedRevision(step.Generation) > step.Revision:
		return "the cluster has had a later order than this pause, which the ground has lost; pause it again, or resume it", false
	case by != 0 && (v.pauseRaces(pair, step) || len(step.Wave.Gate) > 0 && !pair.Confirmed(pair.Newest())):
		return fmt.Sprint(api.WithdrawnBy, by, ", but it may begin before that arrives"), false
	case by != 0:
		return fmt.Sprint(api.WithdrawnBy, by), true
	case step.Paused && v.pauseRaces(pair, step):
		return "pause on its way: it may begin before that arrives", false
	case step.Paused:
		return "paused", true
	case step.Queued && openedByLost(pair, step):
		return "its wave was opened by an order that the ground has lost, so it waits for no other cluster; pause it, or promote it again", false
	case step.Queued:
		generation, _ := v.Ledger.Generation(pair.App, step.Generation)
		reason, halted = v.waveReason(pair.App, generation, v.Ledger.Progress(pair.App, generation))
		if len(step.Wave.Gate) > 0 && !v.canariesWait(pair.App, generation) {
			reason += "; its wave may have opened without the ground"
		}
		return reason, halted
	case step.NotBefore > v.now.Unix() && step.Removes():
		return stagedUntil(step) + " as a removal", false
	case step.NotBefore > v.now.Unix():
		return stagedUntil(step), false
	}
	app := v.specOf(pair, step, ledger.Generation{})
	wait := v.obstacleOf(pair, step, app)
	for _, waiting := range pair.Reported().Waiting {
		// What holds up a required generation holds up all that follow it.
		if waiting.Reason == message.ForDecision && step.After != 0 && waiting.Generation <= step.After {
			return waitingReason(waiting), true
		}
		if waiting.Generation == step.Generation && waiting.Revision >= step.Revision {
			if need := v.unmetNeed(pair, step); waiting.Reason == message.ForNeed && step.Removes() {
				return "it stays while another app runs, or may go back to, a release that needs it", need != ""
			} else if waiting.Reason == message.ForNeed && need != "" {
				return need, true
			}
			if v.Ledger.BehindLost(pair, step, waiting.Reason) {
				return "a required generation that the ground has lost must settle first, unless --abandon waives it", false
			}
			if wait.halted || waiting.Reason == message.ForGroup && wait.reason != "" || v.awaitsFetch(pair, step) && waiting.Reason == message.ForTime {
				return wait.reason, wait.halted
			}
			if wait.reason != "" && (waiting.Reason == message.ForRequired || waiting.Reason == message.ForRelease && v.Ledger.Courier(pair, v.Network).Holds(step)) {
				return wait.reason, wait.halted
			}
			if waiting.Reason == message.ForFreeze || waiting.Reason == message.ForWindow {
				return cmp.Or(v.awaitedCalendar(pair, step, app), waitingReason(waiting)), false
			}
			if waiting.Reason == message.ForRelease {
				if bearers := v.bearerWait(pair, step, v.foreseer(pair)); bearers != "" {
					return bearers, false
				}
			}
			if silent := v.cutOffBy(pair.Cluster); waiting.Reason == message.ForRelease && len(silent) > 0 {
				return waitingReason(waiting) + "; " + silenceText(silent), false
			}
			return waitingReason(waiting), waiting.Reason == message.ForDecision || waiting.Reason == message.ForCrew
		}
	}
	if wait.open || v.Ledger.Courier(pair, v.Network).Holds(step) {
		return wait.reason, wait.halted
	} else if wait.until.After(v.now) {
		return wait.or(v.calendarWait(pair, step, app, wait.until)).reason, wait.halted
	}
	if bearers := v.bearerWait(pair, step, v.foreseer(pair)); bearers != "" {
		return bearers, false
	}
	if silent := v.cutOffBy(pair.Cluster); len(silent) > 0 {
		return silenceText(silent), false
	}
	switch arrives, planned := v.intentArrival(pair, step); {
	case !planned:
		return "no contact is planned", false
	case arrives.After(v.now):
		return strings.TrimSuffix("on its way; "+v.awaitedCalendar(pair, step, app), "; "), false
	}
	return cmp.Or(v.awaitedCalendar(pair, step, app), "no report of it yet"), false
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

func silenceText(relays []string) string {
	return "relay " + strings.Join(relays, " and relay ") + " on the way has gone silent"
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

// unmetNeed says which app a step needs, directly or through others, that is not on its way to the generation needed.
func (v View) unmetNeed(pair *ledger.Pair, step ledger.Step) string {
	return v.unmetNeedPast(pair, step, map[string]bool{})
}

func (v View) unmetNeedPast(pair *ledger.Pair, step ledger.Step, seen map[string]bool) string {
	origin, _ := v.Ledger.Generation(pair.App, step.Origin)
	needs := step.NeedsWith(origin)
	seen[pair.App] = true
	for _, app := range slices.Sorted(maps.Keys(needs)) {
		other := v.Ledger.Pair(pair.Cluster, app)
		if app == pair.App || v.isMet(other, needs[app]) {
			continue
		}
		switch next, hopeless := provider(other, needs[app]); {
		case hopeless != "":
			return needText(app, needs[app]) + ", which " + hopeless
		case seen[app] || step.Removes() || other.Begun(next) || next.Generation != other.Newest().Generation: // a later one may need less
		case strings.HasSuffix(v.unmetNeedPast(other, next, seen), api.FailedPartner), v.partnerHasFailed(other, next):
			return needText(app, needs[app]) + ", which waits for an app that " + api.FailedPartner
		}
	}
	return ""
}

func (v View) waveReason(app string, generation ledger.Generation, progress ledger.Progress) (reason string, halted bool) {
	switch waves, stranded := generation.Waves, v.heldCanaries(app, generation).stranded; {
	case len(progress.Failed) > 0:
		return api.HaltedWave + "it failed on " + v.canaries(app, progress.Failed), true
	case len(progress.Ailing) > 0 && len(progress.TakenBack) == 0:
		return api.HaltedWave + "it was last seen unhealthy on " + v.canaries(app, progress.Ailing), true
	case len(progress.TakenBack) > 0:
		return api.HaltedWave + "an operator took it back on " + v.canaries(app, progress.TakenBack), true
	case len(progress.Skipped) > waves.Tolerate || !progress.Proven && len(progress.Skipped) > 0 && len(progress.Skipped) == len(progress.Silent):
		return api.HaltedWave + "a newer generation superseded it on " + v.canaries(app, progress.Skipped), true
	case len(stranded) > waves.Tolerate || !progress.Proven && len(stranded) > 0 && len(stranded) == len(progress.Silent):
		return api.HaltedWave + "it waits for an app that has failed on " + v.canaries(app, stranded), true
	case !progress.Proven && len(progress.Silent) == 0:
		return api.HaltedWave + fmt.Sprintf("%s was retired untried, so wave %d waits for an operator to promote it", v.canaries(app, progress.Retired), waves.Open+1), true
	case waves.Manual && progress.Proven && len(progress.Silent) <= waves.Tolerate:
		return fmt.Sprintf("wave %d waits for an operator to promote it", waves.Open+1), true
	case len(progress.Unproven) > 0 && len(progress.Unproven) == len(progress.Silent) && (generation.Spec.Rollout.Probation > 0 || generation.Spec.IsFiles()):
		return "it waits for the end of its probation on " + v.canaries(app, progress.Unproven), false
	case len(progress.Unproven) > 0 && len(progress.Unproven) == len(progress.Silent):
		return "it waits for a successful run on " + v.canaries(app, progress.Unproven), false
	}
	return "an earlier wave has not reported success on " + v.canaries(app, progress.Silent), false
}

// openedByLost reports whether the cluster has a later revision of a step than the ledger, which lets it begin.
func openedByLost(pair *ledger.Pair, step ledger.Step) bool {
	return slices.ContainsFunc(pair.Reported().Waiting, func(w message.Waiting) bool {
		return w.Generation == step.Generation && w.Revision > step.Revision && w.Reason != message.ForResume
	})
}
