package draw_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
)

// playStory plays some commands, each an hour after the last unless it has a time, on one cluster that is always in contact.
func playStory(t *testing.T, commands ...usage.Command) *usage.Log {
	t.Helper()
	var at time.Duration
	for i := range commands {
		if commands[i].At != 0 {
			at = commands[i].At
		} else if i == 0 || !commands[i-1].Leads {
			at += time.Hour
		}
		commands[i].At, commands[i].Clusters = at, []string{"pole"}
	}
	story := &draw.Case{Script: sim.Script{Seed: 1, Near: true, Commands: commands}, Files: scenario.Files{
		"fleet.yaml":         []byte("ground: {node: 1}\nclusters: [{name: pole, node: 2, machines: 3, quota: 2GB}]"),
		"contacts.ionrc":     []byte("a contact +0 +360000 1 2 1000000\na contact +0 +360000 2 1 100000\na range +0 +360000 1 2 1"),
		"scenario.yaml":      []byte("name: story\nseed: 1\nduration: 12h\ndrain: 48h"),
		scenario.WeatherFile: []byte("links: []"), scenario.OpsFile: {}, "faults.jsonl": {},
	}}
	var err error
	if story.Scenario, err = story.Files.Parse("story"); err != nil {
		t.Fatal(err)
	}
	outcome, err := story.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(outcome.Usage.Trace())
		}
	})
	if outcome.Err() != nil {
		t.Error(outcome.Report())
	}
	return outcome.Usage
}

func deployOf(app string, version int, settings usage.Settings) usage.Command {
	return usage.Command{Verb: usage.Deploy, App: app, Version: version, Settings: settings}
}

func leading(command usage.Command) usage.Command {
	command.Leads = true
	return command
}

// instancesAt lists those of Web.
func instancesAt(log *usage.Log, at time.Duration) []*usage.Process {
	return slices.DeleteFunc(slices.Clone(log.Processes), func(p *usage.Process) bool { return p.App != usage.Web || p.Once || p.From > at || p.To <= at })
}

func TestAnAppThatAwaitsAFailedMigrationRestartsAfterEachLoss(t *testing.T) {
	t.Parallel()
	job, user, loss := usage.Settings{Job: true}, usage.Settings{Needs: true}, usage.Command{Verb: usage.LoseDisks, App: usage.Web, For: time.Minute}
	log := playStory(t,
		leading(deployOf(usage.DB, 1, job)), deployOf(usage.Web, 1, user),
		leading(deployOf(usage.DB, 2, usage.Settings{Job: true, Program: usage.Fails})), deployOf(usage.Web, 2, user),
		loss, loss)
	for _, at := range []time.Duration{4*time.Hour - time.Minute, 4*time.Hour + 30*time.Minute} {
		if live := instancesAt(log, at); len(live) != 1 || live[0].Version != 1 {
			t.Errorf("at %v there run %v", at, live)
		}
	}
}
