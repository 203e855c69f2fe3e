package status_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// tell plays lines such as "deploy a 2 GAIN=3", "rollback a" and "fails a", and gives one kind of the last one's warnings.
func tell(t *testing.T, script string, kind api.WarningKind) (said string) {
	d, generation := lt.New(), uint64(0)
	for line := range strings.SplitSeq("deploy a,b 1, runs a, runs b, "+script, ", ") {
		words := strings.Fields(line)
		submission := lt.Act(api.Rollback, strings.Split(words[1], ",")...)
		switch words[0] {
		case "runs", "fails":
			d.Report(words[1], generation, map[string]message.State{"runs": message.Running, "fails": message.Failed}[words[0]])
			continue
		case "dies", "idles":
			status := message.AppStatus{App: lt.App, Generation: generation, State: message.Running, Replicas: 1}
			if words[0] == "idles" {
				status.Replicas, status.Unproven = 0, true
			}
			d.Hear(words[1], message.Report{Machines: 3, Apps: []message.AppStatus{status}})
			continue
		case "freeze":
			d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: submission.Targets, Until: d.Now.Add(time.Hour)}})
			continue
		case "pause":
			command, _ := d.Pin(lt.Admin, api.Steering{Verb: api.Pause, App: lt.App, Targets: submission.Targets})
			d.Do(command)
			continue
		case "cancel":
			submission.Action = api.Cancel
		case "purge", "stage-purge":
			submission.Action, submission.Purge = api.Remove, true
		case "last-good":
			submission.LastGood = true
		case "deploy", "canary", "stage":
			submission = lt.Deploy(int(words[2][0]-'0'), submission.Targets.Clusters...)
			submission.Spec.Env, submission.Spec.Files = map[string]string{}, map[string]spec.File{}
			for _, setting := range words[3:] {
				name, value, _ := strings.Cut(setting, "=")
				if strings.HasSuffix(name, ".conf") {
					submission.Spec.Files[name] = spec.File{Text: value}
				} else {
					submission.Spec.Env[name] = value
				}
			}
			if words[0] == "canary" {
				submission.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
			}
		}
		if strings.HasPrefix(words[0], "stage") {
			submission.NotBefore = d.Now.Add(time.Hour)
		}
		submission.BreakFreeze = strings.HasSuffix(line, "break")
		result := d.Submit(submission)
		if generation = result.Number; result.Refusal != nil {
			t.Fatalf("%s: %v", line, result.Refusal)
		}
	}
	for _, warning := range view(d, lt.Admin).Saved(lt.App, generation).Warnings {
		if warning.Kind == kind {
			said += fmt.Sprint(warning.Clusters, " ", warning.Message)
		}
	}
	return said
}

func expectWarnings(t *testing.T, kind api.WarningKind, scripts map[string]string) {
	for script, want := range scripts {
		if got := tell(t, script, kind); !strings.HasPrefix(got, want) || (got == "") != (want == "") {
			t.Errorf("%s: got %q, want %q", script, got, want)
		}
	}
}

func TestARollbackSaysWhereTheReleaseStays(t *testing.T) {
	t.Parallel()
	release := "release " + lt.Release(2).String()[:12]
	expectWarnings(t, api.WarnReleaseStays, map[string]string{
		"deploy a,b 2, deploy b 2 GAIN=3, rollback a,b":        "[b] " + release + " stays, and only its settings go back (env.GAIN)",
		"deploy a 2, deploy a 2, rollback a":                   "[a] " + release + " stays",
		"deploy a 2, deploy a 3, rollback a, rollback a":       "[a] nothing changes",
		"deploy a 2, runs a, last-good a":                      "[a] generation 2 is already the last good one",
		"deploy a 2, runs a, last-good a, runs a, last-good a": "[a] generation 2 is already the last good one",
		"deploy a,b 2, fails a, runs b, last-good a,b":         "[b] generation 2 is already",
		"deploy a 2, last-good a":                              "[a] if generation 2 succeeds",
		"deploy a 2, runs a, rollback a":                       "",
		"deploy a 2, fails a, last-good a":                     "",
	})
}

func TestADeploySaysThatItSpreadsAFailure(t *testing.T) {
	t.Parallel()
	release := "[b] release " + lt.Release(2).String()[:12] + " failed on a, as generation 2"
	expectWarnings(t, api.WarnFailedElsewhere, map[string]string{
		"canary a,b 2, fails a, deploy a,b 2 LOG=debug":                     release,
		"deploy a 2, fails a, deploy b 2":                                   release,
		"canary a,b 2, fails a, rollback a,b, runs a, deploy a,b 2 LOG=1":   release,
		"canary a,b 1 GAIN=9, fails a, deploy a,b 1 GAIN=9 LOG=debug":       "[b] this change to env.GAIN failed on a",
		"deploy a 1 GAIN=9, fails a, rollback a, runs a, deploy b 1 GAIN=9": "[b] this change to env.GAIN failed on a",

		"deploy a 1 site.conf=a, runs a, deploy a 1 site.conf=a app.conf=bad, fails a, deploy b 1 site.conf=b app.conf=bad": "[b] this change to files.app.conf failed on a",
		"deploy a 1 site.conf=a, runs a, deploy a 1 site.conf=a app.conf=bad, fails a, deploy b 1 site.conf=b app.conf=new": "",

		"canary a,b 1 GAIN=9, fails a, deploy a,b 1 GAIN=2":                 "",
		"canary a,b 1 GAIN=9, fails a, deploy a,b 1":                        "",
		"canary a,b 2, fails a, deploy a,b 3":                               "",
		"canary a,b 2, fails a, canary a,b 2 LOG=debug":                     "",
		"canary a,b 2, fails a, deploy a 2 FIX=1, runs a, deploy b 2 FIX=1": "",
		"deploy a,b 2, fails a, deploy a,b 2 FIX=1":                         "",
	})
}

func TestACanaryThatSucceededAndThenDiedHasFailed(t *testing.T) {
	t.Parallel()
	release := "[b] release " + lt.Release(2).String()[:12] + " failed on a, as generation 2"
	expectWarnings(t, api.WarnFailedElsewhere, map[string]string{
		"canary a,b 2, dies a, deploy a,b 2 LOG=1":                               release,
		"canary a,b 2, dies a, rollback a,b, runs a, runs b, deploy a,b 2 LOG=1": release,
		"canary a,b 2, fails a, deploy a 2 FIX=1, dies a, deploy b 2 FIX=1":      release,
		"canary a,b 2, dies a, deploy a 2 FIX=1, idles a, deploy b 2 FIX=1":      release,

		"canary a,b 2, dies a, runs a, deploy a,b 2 LOG=1":                 "",
		"canary a,b 2, dies a, deploy a 2 FIX=1, runs a, deploy b 2 FIX=1": "",
		"canary a,b 2, runs a, runs b, dies a, deploy c 2":                 "",
	})
}

func TestACancellationSaysWhatElseItUndoes(t *testing.T) {
	t.Parallel()
	expectWarnings(t, api.WarnAlsoUndone, map[string]string{
		"stage a 2, deploy a,b 3, cancel a,b": "[a] staged generation 2",

		"canary a,b 2, stage b 3, cancel b":                      "[b] waiting generation 2 stays superseded",
		"deploy a 2, pause a, stage a 3, cancel a":               "[a] waiting generation 2 stays superseded",
		"freeze a, deploy a 2, deploy a 3 break, cancel a break": "[a] waiting generation 2 stays superseded",
		"freeze a, deploy a 2, deploy a 3, cancel a break":       "",

		"deploy a 2, last-good a, deploy a 3, cancel a":          "",
		"stage a 2, cancel a":                                    "",
		"stage a 2, cancel a, deploy a 3, cancel a":              "",
		"deploy a 2, deploy a 3, cancel a":                       "",
		"deploy a 2, rollback a, deploy a 3, cancel a":           "",
		"deploy a 2, runs a, last-good a, deploy a 3, cancel a":  "",
		"deploy a 2, fails a, last-good a, deploy a 3, cancel a": "",
	})
}

func TestGoingBackSaysThatAPurgeStays(t *testing.T) {
	t.Parallel()
	expectWarnings(t, api.WarnPurgeStays, map[string]string{
		"purge a, rollback a":           "[a] generation 2 still deletes the data",
		"purge a, last-good a":          "[a] generation 2 still deletes the data",
		"purge a, deploy a 2, cancel a": "[a] generation 2 still deletes the data",

		"stage-purge a, rollback a": "",
		"purge a, deploy a 2":       "",
	})
}

func TestGoingBackInKubernetesSaysThatAStuckPurgeIsCalledOff(t *testing.T) {
	t.Parallel()
	for runtime, want := range map[spec.Runtime]bool{spec.Kubernetes: true, spec.Process: false} {
		d := lt.New()
		install, purge, rollback := lt.Deploy(1, "a"), lt.Act(api.Remove, "a"), lt.Act(api.Rollback, "a")
		if install.Spec.Runtime, purge.Purge, rollback.Abandon = runtime, true, true; want {
			install.Spec.Command = nil
		}
		if refusal := d.Submit(install).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
		d.Report("a", 1, message.Running)
		d.Submit(purge)
		d.Report("a", 2, message.RollingOut)
		generation := d.Submit(rollback).Number
		if said := fmt.Sprint(view(d, lt.Admin).Saved(lt.App, generation).Warnings); strings.Contains(said, "calls it off") != want {
			t.Errorf("the warnings for %s: %s", runtime, said)
		}
	}
}
