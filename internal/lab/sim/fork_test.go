package sim_test

import (
	"math"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/message"
)

// playOverOpenLink has an app of 400 MB, of which half takes over half an hour to cross.
func playOverOpenLink(t *testing.T, ops string) *sim.Outcome {
	t.Helper()
	files := scenario.Files{}
	for name, text := range map[string]string{
		"fleet.yaml":     "{ground: {node: 1}, clusters: [{name: a, node: 3, machines: 1, quota: 10GB}]}",
		"scenario.yaml":  "{name: fork, seed: 1, duration: 1h, drain: 3h, apps: [{name: web, size: 400000000, kind: model, replicas: 1, preinstalled: [a]}]}",
		"contacts.ionrc": "a contact +0 +20000 1 3 100000\na range +0 +20000 1 3 3\na contact +0 +20000 3 1 100000\na range +0 +20000 3 1 3\n",
		"weather.yaml":   "{links: [], outages: []}", "faults.jsonl": "",
		"ops.jsonl": ops,
	} {
		files[name] = []byte(text)
	}
	s, err := files.Parse("fork")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1}})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	return outcome
}

func TestFixesPassAnUpgradeWhichCrossesOnlyOnce(t *testing.T) {
	t.Parallel()
	outcome := playOverOpenLink(t, `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 0.5, clusters: [a], priority: bulk}
{at: 12m, operator: o, op: deploy, app: web, version: 2, change: 0.0001, clusters: [a], priority: bulk, hotfix: true}
{at: 22m, operator: o, op: deploy, app: web, version: 3, change: 0.0001, clusters: [a], priority: bulk, hotfix: true}`)
	if outcome.Traffic.Arrived > 205e6 {
		t.Fatal(outcome.Report())
	}
	fixes := 0
	for _, delay := range outcome.Delays {
		if delay.Op.Priority == message.Urgent && delay.Lateness() < 180 {
			fixes++
		}
	}
	if fixes != 2 {
		t.Errorf("%d fixes ran within three minutes:\n%s", fixes, outcome.Report())
	}
}

func TestTheFirstForecastOfAFixLeavesOutTheUpgradeThatItPasses(t *testing.T) {
	t.Parallel()
	outcome := playOverOpenLink(t, `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 0.5, clusters: [a], priority: bulk}
{at: 5m, operator: o, op: deploy, app: web, version: 2, change: 0.0001, clusters: [a], priority: urgent, builtOn: 0}`)
	fix := outcome.Delays[1]
	if fix.Op.Version != 2 || fix.Lateness() > 180 {
		t.Fatal(outcome.Report())
	}
	if fix.ETA > fix.Done+300 {
		t.Errorf("it ran at %.0f s, and was forecast for %.0f s", fix.Done, fix.ETA)
	}
}

func TestAForecastCountsAnEarlierPatchThatIsNotMadeYet(t *testing.T) {
	t.Parallel()
	outcome := playOverOpenLink(t, `{at: 60s, operator: o, op: deploy, app: web, version: 1, change: 0.5, clusters: [a]}
{at: 60s, operator: o, op: deploy, app: web, version: 2, change: 0.0001, clusters: [a]}`)
	if second := outcome.Delays[1]; second.Op.Version != 2 || second.ETA < second.Done-300 {
		t.Errorf("version %d ran at %.0f s, and was forecast for %.0f s", second.Op.Version, second.Done, second.ETA)
	}
}

func TestTwoFixesInARowAreForecastBeforeEitherHasItsPatch(t *testing.T) {
	t.Parallel()
	for _, required := range []string{"false", "true"} {
		outcome := playOverOpenLink(t, `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 0.5, clusters: [a], required: `+required+`}
{at: 5m, operator: o, op: deploy, app: web, version: 2, change: 0.1, clusters: [a], builtOn: 0}
{at: 5m, operator: o, op: deploy, app: web, version: 3, change: 0.0001, clusters: [a]}`)
		for _, fix := range outcome.Delays[1:3] {
			if math.Abs(fix.ETA-fix.Done) > 180 {
				t.Errorf("with required: %s, version %d ran at %.0f s, and was forecast for %.0f s", required, fix.Op.Version, fix.Done, fix.ETA)
			}
		}
	}
}

func TestAReleaseBuiltOnAPassedUpgradeUsesWhatHasCrossed(t *testing.T) {
	t.Parallel()
	outcome := playOverOpenLink(t, `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 0.5, clusters: [a]}
{at: 20m, operator: o, op: deploy, app: web, version: 2, change: 0.0001, clusters: [a], builtOn: 0}
{at: 1205s, operator: o, op: deploy, app: web, version: 3, change: 0.0001, clusters: [a], builtOn: 1}`)
	if outcome.Traffic.Arrived > 220e6 {
		t.Errorf("%d bytes crossed, for a change of 200 MB", outcome.Traffic.Arrived)
	}
}
