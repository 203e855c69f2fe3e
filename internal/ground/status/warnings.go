package status

import (
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/spec"
)

// lateAfter is how long past its time a staged generation may begin with no warning.
const lateAfter = time.Minute

func warning(kind api.WarningKind, format string, args ...any) []api.Warning {
	return []api.Warning{{Kind: kind, Message: fmt.Sprintf(format, args...)}}
}

// SpecWarnings are those that hold whatever the targets are.
func (v View) SpecWarnings(app spec.App) (warnings api.Warnings) {
	for i, override := range app.Overrides {
		targets := api.Targets{Clusters: override.Clusters, Labels: override.Labels}
		picked := slices.ContainsFunc(v.Ledger.Fleet().Spec.Clusters, func(c spec.Cluster) bool { return targets.Picks(c.Name, c.Labels) })
		if len(override.Labels) > 0 && !picked {
			warnings = append(warnings, warning(api.WarnOverride, "spec.overrides[%d], for %s, matches no cluster", i, api.LabelText(override.Labels))...)
		}
	}
	return warnings
}

// warnings lists all that is known to keep a step that has not begun from doing what was asked. app is what it runs.
func (v View) warnings(pair *ledger.Pair, step ledger.Step, app spec.App, target api.Target, forecast planner.Forecast) []api.Warning {
	warnings := slices.Concat(v.machineWarnings(pair, step, app), v.userWarnings(pair, step), v.stayWarnings(pair, step, target), v.timeWarnings(pair, step, app, target, forecast))
	warnings = slices.Concat(warnings, v.purgeWarnings(pair, step), undoneWarnings(pair, step), misfitWarnings(pair, step), v.addressWarnings(pair, app))
	if target.FailedBefore {
		warnings = append(warnings, warning(api.WarnFailedBefore, "generation %d is known to have failed there", target.Restores)...)
	}
	return warnings
}

func (v View) machineWarnings(pair *ledger.Pair, step ledger.Step, app spec.App) []api.Warning {
	if step.Origin == 0 || pair.App == spec.SelfApp || app.IsFiles() {
		return nil
	}
	if why := v.misfit(pair, step, app); why != "" {
		return warning(api.WarnNoMachine, "%s", why)
	}
	wanted := v.placeable(pair, app)
	if wanted < int(app.Replicas) {
		return warning(api.WarnFewMachines, "only %d of its %d replicas can run, since each needs a machine of its own that fits and is in service", wanted, app.Replicas)
	}
	if _, warnings := v.roomFor(pair, app, wanted); warnings != nil || app.Port == 0 {
		return warnings
	}
	free := v.inService(pair.Site())
	for _, other := range pair.Site().Pairs() {
		if theirs := v.specOf(other, other.Newest(), ledger.Generation{}); other.App != pair.App && theirs.Port == app.Port && v.knowsFit(other, theirs) {
			free -= v.placeable(other, theirs)
		}
	}
	if free < wanted && v.knowsFit(pair, app) {
		return warning(api.WarnFewMachines, "other apps leave port %d free on %d machines, and it needs %d", app.Port, max(0, free), wanted)
	}
	return nil
}

// userWarnings names the apps on a cluster that use what a step takes away.
func (v View) userWarnings(pair *ledger.Pair, step ledger.Step) (warnings []api.Warning) {
	if step.Action == api.Deploy || step.LastGood {
		return nil
	}
	for _, other := range pair.Site().Pairs() {
		theirs, user, visible := v.wantedSpec(other), "another app", ""
		if v.sees(other.App, pair.Cluster) {
			user, visible = other.App, other.App
		}
		var text string
		switch need, needs := theirs.Needs[pair.App]; {
		case other.App == pair.App:
		case needs && step.Removes():
			text = fmt.Sprintf("%s needs %s", user, pair.App)
		case needs && !step.Meets(need):
			text = fmt.Sprintf("%s needs generation %d of %s, and this returns to generation %d", user, need, pair.App, step.Origin)
		case step.Removes() && slices.Contains(theirs.Discover, pair.App):
			text = fmt.Sprintf("%s uses the addresses of %s", user, pair.App)
		}
		if text != "" {
			warnings = append(warnings, api.Warning{Kind: api.WarnNeeded, App: visible, Message: text})
		}
	}
	return warnings
}

// wantedSpec is that of the newest step. For a return to the last good release, or a removal
// that is not due yet, it is that of the last success.
func (v View) wantedSpec(pair *ledger.Pair) spec.App {
	step := pair.Newest()
	notDue := step.HeldBack() || step.NotBefore > v.now.Unix()
	if step.LastGood || step.Removes() && notDue && !step.Settled() {
		return v.servingSpec(pair)
	}
	return v.specOf(pair, step, ledger.Generation{})
}

func (v View) timeWarnings(pair *ledger.Pair, step ledger.Step, app spec.App, target api.Target, forecast planner.Forecast) []api.Warning {
	wait, staged := v.obstacleOf(pair, step, app), api.Unix(step.NotBefore)
	arrives, routed := v.arrival(pair, step, forecast)
	begins := slices.MaxFunc([]time.Time{arrives, wait.until, v.requiredEnd(pair, step)}, time.Time.Compare)
	switch frozen := v.calendarWait(pair, step, app, slices.MaxFunc([]time.Time{begins, staged}, time.Time.Compare)); {
	case wait.open:
		return []api.Warning{{Kind: api.WarnBlocked, App: wait.need, Message: "it will wait: " + wait.String()}}
	case routed && !frozen.IsZero():
		return warning(api.WarnFrozen, "%s, unless you use --break-freeze, or `rollout break-freeze` once it is saved", frozen.Wait)
	case len(target.Forecast.Silent) > 0:
		return warning(api.WarnNoRoute, "%s, so there is no time for it", relayWait(target.Forecast.Silent))
	case target.Forecast.Bearers != "":
		// The forecast says it.
	case !routed:
		return warning(api.WarnNoRoute, "no planned contact can bring it")
	case step.NotBefore != 0 && begins.Sub(staged) > lateAfter:
		return warning(api.WarnLate, "it cannot begin at %s, and will be %v late", staged.Format(time.RFC3339), begins.Sub(staged).Round(time.Minute))
	}
	return nil
}
