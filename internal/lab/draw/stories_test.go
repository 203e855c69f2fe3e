package draw_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
)

// playStory plays some commands, each an hour after the last unless it has a time, on one cluster that is always in contact.
func playStory(t *testing.T, commands ...usage.Command) *usage.Log {
	t.Helper()
	return playStoryWith(t, nil, commands...)
}

func playStoryWith(t *testing.T, outboxes []sim.Outbox, commands ...usage.Command) *usage.Log {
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
	story := &draw.Case{Script: sim.Script{Seed: 1, Near: true, Commands: commands, Outboxes: outboxes}, Files: scenario.Files{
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

func modelOf(version int, flaw usage.Conduct) usage.Command {
	return deployOf(usage.Model, version, usage.Settings{Program: flaw})
}

// pairsAt gives the version of each instance's code, and of its model.
func pairsAt(log *usage.Log, at time.Duration) string {
	var pairs []string
	for _, p := range instancesAt(log, at) {
		pairs = append(pairs, fmt.Sprint(p.Version, "+", p.Model))
	}
	return strings.Join(pairs, " ")
}

func TestAModelIsJudgedByItsUser(t *testing.T) {
	t.Parallel()
	for flaw, want := range map[usage.Conduct]string{"": "1+2 1+2", usage.Fails: "1+1 1+1", usage.Sick: "1+1 1+1", usage.Leaks: "1+1 1+1", usage.Errs: "1+1 1+1"} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			next := modelOf(2, flaw)
			next.At = 4 * time.Hour
			log := playStory(t, modelOf(1, ""), deployOf(usage.Web, 1, usage.Settings{Uses: true, Replicas: 2, Probation: time.Hour, Rule: true}), next)
			if got := pairsAt(log, 5*time.Hour-time.Minute); got != want {
				t.Errorf("there run %s, want %s", got, want)
			}
			if outcome := log.Ground.History[usage.Model][0].Clusters[0]; (outcome.State == api.StateFailed) != (flaw != "") {
				t.Errorf("the model's outcome is %+v", outcome)
			}
		})
	}
}

func TestCodeAndModelThatChangeTogetherNeverMix(t *testing.T) {
	t.Parallel()
	user := usage.Settings{Uses: true, Replicas: 3}
	log := playStory(t, modelOf(1, ""), deployOf(usage.Web, 1, user),
		leading(modelOf(2, usage.Fails)), deployOf(usage.Web, 2, user),
		leading(modelOf(3, "")), deployOf(usage.Web, 3, user),
		usage.Command{Verb: usage.Rollback, App: usage.Web},
		leading(modelOf(4, "")), deployOf(usage.Web, 4, user),
		usage.Command{Verb: usage.LoseDisks, App: usage.Web, For: time.Minute})
	for hour, want := range map[int]string{3: "1+1 1+1 1+1", 4: "3+3 3+3 3+3", 5: "1+1 1+1 1+1", 6: "4+4 4+4 4+4", 7: "4+4 4+4 4+4"} {
		if got := pairsAt(log, time.Duration(hour)*time.Hour+29*time.Minute); got != want {
			t.Errorf("after hour %d there run %s, want %s", hour, got, want)
		}
	}
	for _, p := range log.Processes {
		if p.Model != 0 && p.Model != p.Version {
			t.Errorf("%v had model %d", p, p.Model)
		}
	}
}

func TestABadModelThatArrivesDuringALossIsStillReverted(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{false, true} {
		user, bad := usage.Settings{Uses: true}, modelOf(2, usage.Fails)
		bad.At, bad.Leads = 3*time.Hour+time.Minute, together
		commands := []usage.Command{modelOf(1, ""), deployOf(usage.Web, 1, user), {Verb: usage.LoseDisks, App: usage.Web, For: 5 * time.Minute}, bad}
		if together {
			commands = append(commands, deployOf(usage.Web, 2, user))
		}
		if got := pairsAt(playStory(t, commands...), 3*time.Hour+29*time.Minute); got != "1+1" {
			t.Errorf("with its user %v: there runs %s", together, got)
		}
	}
}

func TestAModelFallsBackToOneThatItsUsersCodeHasRunOn(t *testing.T) {
	t.Parallel()
	user, slow, watched := usage.Settings{Uses: true}, usage.Settings{Uses: true, Hook: usage.Slow}, usage.Settings{Uses: true, Probation: 2 * time.Hour}
	soon := func(command usage.Command) usage.Command {
		command.At = 3*time.Hour + 5*time.Minute
		return command
	}
	for name, c := range map[string]struct {
		commands []usage.Command
		want     string
	}{
		"after two bad commits":              {[]usage.Command{leading(modelOf(2, usage.Sick)), deployOf(usage.Web, 2, slow), soon(leading(modelOf(3, usage.Fails))), deployOf(usage.Web, 3, user)}, "1+1"},
		"after a commit and a model":         {[]usage.Command{leading(modelOf(2, "")), deployOf(usage.Web, 2, watched), soon(modelOf(3, usage.Fails))}, "2+2"},
		"after a bad commit and a bad model": {[]usage.Command{leading(modelOf(2, usage.Fails)), deployOf(usage.Web, 2, slow), soon(modelOf(3, usage.Fails))}, "1+1"},
		"after a leak and a bad model":       {[]usage.Command{leading(modelOf(2, usage.Leaks)), deployOf(usage.Web, 2, usage.Settings{Uses: true, Replicas: 3, Probation: time.Hour}), soon(modelOf(3, usage.Fails))}, "1+1"},
		"after a commit and a loss":          {[]usage.Command{leading(modelOf(2, usage.Fails)), deployOf(usage.Web, 2, slow), soon(usage.Command{Verb: usage.LoseDisks, For: time.Minute})}, "1+1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := playStory(t, append([]usage.Command{modelOf(1, ""), deployOf(usage.Web, 1, user)}, c.commands...)...)
			if got := pairsAt(log, 3*time.Hour+29*time.Minute); got != c.want {
				t.Errorf("there runs %s, want %s", got, c.want)
			}
		})
	}
}

func TestAModelWaitsForItsUsersWindow(t *testing.T) {
	t.Parallel()
	next := modelOf(2, "")
	next.At = usage.WindowPeriod + usage.WindowLength + time.Minute
	late := usage.Command{At: 3 * usage.WindowPeriod, Verb: usage.Logs, App: usage.Web}
	log := playStory(t, modelOf(1, ""), deployOf(usage.Web, 1, usage.Settings{Uses: true, Window: true}), next, late)
	if before, after := pairsAt(log, 2*usage.WindowPeriod-time.Minute), pairsAt(log, 2*usage.WindowPeriod+time.Minute); before != "1+1" || after != "1+2" {
		t.Errorf("there ran %s before the window, and %s in it", before, after)
	}
}

func TestANewModelLetsARestoreFinish(t *testing.T) {
	t.Parallel()
	copies := sim.Outbox{Cluster: "pole", Name: sim.RestoreBox, Drops: []sim.Drop{{At: 150 * time.Minute, Files: 1, Size: 100}}}
	wipe, next := usage.Command{Verb: usage.Strike, Fault: scenario.Wipe, App: usage.Web, Machine: usage.Host, For: time.Second}, modelOf(2, "")
	next.At = 3*time.Hour + 8*time.Second
	log := playStoryWith(t, []sim.Outbox{copies}, modelOf(1, ""), deployOf(usage.Web, 1, usage.Settings{Uses: true, Stateful: true, Restores: true}), wipe, next)
	if got := pairsAt(log, 3*time.Hour+10*time.Minute); got != "1+2" || len(log.Loads) != 1 {
		t.Errorf("there runs %s, after the restores %v", got, log.Loads)
	}
}

func TestAModelThatWentBackToItsLastGoodReleaseIsSentAgainAfterALoss(t *testing.T) {
	t.Parallel()
	log := playStory(t, modelOf(1, ""), deployOf(usage.Web, 1, usage.Settings{Uses: true}),
		usage.Command{Verb: usage.Rollback, App: usage.Model, LastGood: true}, usage.Command{Verb: usage.LoseDisks, For: time.Minute})
	if got := pairsAt(log, 4*time.Hour+29*time.Minute); got != "1+1" {
		t.Errorf("there runs %q", got)
	}
}
