package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ahead"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/growth"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// crowd gives commands to all the sites of a fleet.
type crowd struct {
	*lt.Wide
	t       *testing.T
	reports uint64
	// check is shown each operator's command before it is decided.
	check func(ledger.Command)
}

// newCrowd has version 1 running on every site.
func newCrowd(t *testing.T, sites int) *crowd {
	c := &crowd{Wide: lt.NewEmptyWide(sites), t: t, check: func(ledger.Command) {}}
	c.submit(lt.Deploy(1, c.Names...))
	c.run(c.Names)
	return c
}

func (c *crowd) do(command ledger.Command) {
	c.t.Helper()
	command.Caller = &lt.Admin
	c.check(command)
	c.Commit(c.t, command)
}

func (c *crowd) submit(submission api.Submission) {
	c.t.Helper()
	c.do(submitting(submission))
}

func (c *crowd) change(submits ...ledger.Submit) {
	c.t.Helper()
	c.do(ledger.Command{Batch: &ledger.Batch{Submits: submits}})
}

func (c *crowd) undo() {
	c.t.Helper()
	batch := &ledger.Batch{Undoes: c.NextBatch() - 1}
	submissions, refusal := c.Undoing(lt.Admin, api.Undo{Change: batch.Undoes, Abandon: true}, "")
	equal(c.t, "the undo's refusal", refusal, nil)
	for _, submission := range submissions {
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: submission})
	}
	c.do(ledger.Command{Batch: batch})
}

func (c *crowd) reuse(generation uint64, clusters []string) {
	c.t.Helper()
	deploy := lt.Deploy(0, clusters...)
	deploy.Release, deploy.ReleaseOf, deploy.Running = digest.Sum{}, generation, generation == 0
	deploy, refusal := c.Reuse(deploy, clusters)
	equal(c.t, "the refusal to take a release", refusal, nil)
	c.do(ledger.Command{Submit: &ledger.Submit{Submission: deploy, Running: generation == 0}})
}

// run has some sites report that they run their newest generations.
func (c *crowd) run(clusters []string) { c.report(clusters, message.Running) }

func (c *crowd) report(clusters []string, state message.State) {
	c.reports++
	for _, cluster := range clusters {
		report := message.Report{Epoch: 1, Index: c.reports, Machines: 3, Program: c.Fleet().Level(cluster)}
		for _, pair := range c.Site(cluster).Pairs() {
			step := pair.Newest()
			report.Apps = append(report.Apps, message.AppStatus{App: pair.App, Generation: step.Generation, Intent: step.Hash, State: state, Release: step.Release.Short(), Healthy: 1, Replicas: 1})
			report.Held = append(report.Held, step.Release.Short())
		}
		c.Commit(c.t, ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster, Body: report}})
	}
}

func (c *crowd) halves() (first, second []string) {
	return c.Names[:len(c.Names)/2], c.Names[len(c.Names)/2:]
}

func (c *crowd) inWaves(deploy api.Submission) api.Submission {
	first, _ := c.halves()
	deploy.Waves = &api.Waves{First: []api.Targets{lt.On(first...)}}
	return deploy
}

// widePlays are named after a field of Command, and then after how they use it.
var widePlays = map[string]func(c *crowd){
	"Submit/and go back": func(c *crowd) {
		for _, action := range []api.Action{api.Cancel, api.Rollback, api.Remove} {
			c.submit(lt.Deploy(2, c.Names...))
			c.submit(lt.Act(action, c.Names...))
		}
	},
	"Submit/an earlier release": func(c *crowd) {
		first, second := c.halves()
		c.reuse(0, c.Names)
		c.submit(lt.Deploy(2, first...))
		c.reuse(3, second)
		c.reuse(1, c.Names)
	},
	"Submit/own releases": func(c *crowd) {
		for _, version := range []int{2, 3, 2} {
			c.submit(allAt(version, c.Names...))
		}
		c.reuse(3, c.Names)
		c.submit(lt.Act(api.Rollback, c.Names...))
		c.Commit(c.t, ledger.Command{Expire: &ledger.Expiring{App: lt.App}})
	},
	"Submit/a hotfix": func(c *crowd) {
		first, _ := c.halves()
		c.submit(lt.Deploy(2, first...))
		c.run(first)
		for _, fix := range []*api.Hotfix{{}, {Release: lt.Release(9)}, {Release: lt.Release(10), BuiltOn: 2}} {
			deploy := c.inWaves(lt.Deploy(3, c.Names...))
			deploy.Hotfix = fix
			c.submit(deploy)
		}
		c.run(c.Names)
	},
	"Batch/a group": func(c *crowd) {
		c.change(member("db", 1, c.Names), member(lt.App, 2, c.Names, "db"))
		c.run(c.Names)
		c.change(member("db", 2, c.Names), member(lt.App, 3, c.Names, "db"))
		c.change(member(lt.App, 4, c.Names, "db"))
		c.undo()
	},
	"Batch/a job": func(c *crowd) {
		job := member("schema", 1, c.Names)
		job.Submission.Spec.Job, job.Submission.Required = true, true
		c.change(job, member(lt.App, 2, c.Names, "schema"))
		c.undo()
	},
	"Batch/a prune that waits": func(c *crowd) {
		c.change(member("db", 1, c.Names), member(lt.App, 2, c.Names, "db"))
		c.run(c.Names)
		c.change(member(lt.App, 3, c.Names), ledger.Submit{Submission: api.Submission{Action: api.Remove, App: "db", Targets: lt.On(c.Names...)}})
		c.change(member("db", 2, c.Names))
		c.undo()
	},
	"Batch/a prune": func(c *crowd) {
		prune := ledger.Submit{Submission: lt.Act(api.Remove, c.Names...)}
		c.change(claimed("shops", member(lt.App, 2, c.Names)))
		c.change(claimed("shops", member("db", 1, c.Names)), prune)
		c.undo()
		c.change(prune)
		c.submit(lt.Act(api.Rollback, c.Names...))
		c.change(prune)
		c.change(claimed("shops", member(lt.App, 3, c.Names)))
		c.submit(lt.Act(api.Cancel, c.Names...))
	},
	"Steer": func(c *crowd) {
		deploy := c.inWaves(lt.Deploy(2, c.Names...))
		deploy.Waves.Manual = true
		c.submit(deploy)
		for _, verb := range []api.Verb{api.Pause, api.Resume, api.Reprioritise, api.BreakFreeze, api.NextWave} {
			c.do(ledger.Command{Steer: &api.Steering{Verb: verb, App: lt.App, Priority: new(message.Bulk)}})
		}
	},
	"Claims": func(c *crowd) {
		for _, set := range []string{"one", "one", "another"} {
			c.do(ledger.Command{Claims: &api.Claims{Claims: []api.Claim{{App: lt.App, Set: set, Targets: lt.On(c.Names...)}}}})
		}
	},
	"Freeze": func(c *crowd) {
		c.do(ledger.Command{Freeze: &api.Freezing{Targets: lt.On(c.Names...), From: time.Unix(60, 0), Until: time.Unix(3600, 0)}})
		c.do(ledger.Command{Freeze: &api.Freezing{Lift: 1}})
	},
	"Ask": func(c *crowd) {
		c.do(ledger.Command{Ask: &api.OneOff{Action: "restart", App: lt.App, Targets: lt.On(c.Names...)}})
	},
	"SendingAhead": func(c *crowd) {
		build := ahead.Build{Release: lt.Release(2)}
		for _, name := range c.Names {
			build.Clusters = append(build.Clusters, c.Fleet().Node(name))
		}
		c.do(ledger.Command{SendingAhead: &ledger.SendingAhead{App: lt.App, Builds: []ahead.Build{build}}})
		c.submit(lt.Deploy(2, c.Names...))
	},
	"Amend": func(c *crowd) {
		fleet := c.Fleet().Spec
		fleet.Clusters = slices.Clone(fleet.Clusters[:len(fleet.Clusters)/2])
		fleet.Retention = spec.Retention{Releases: 1}
		c.do(ledger.Command{Amend: &ledger.Amendment{Revision: c.Fleet().Revision, Fleet: fleet}})
	},
	"Report": func(c *crowd) {
		c.submit(c.inWaves(lt.Deploy(2, c.Names...)))
		c.run(c.Names)
	},
	"Report/of failures": func(c *crowd) {
		c.submit(lt.Deploy(2, c.Names...))
		c.report(c.Names, message.Failed)
		c.submit(lt.Deploy(2, c.Names...))
		c.submit(lt.Act(api.Rollback, c.Names...))
	},
	"Batch/a requirement again": func(c *crowd) {
		for range 2 {
			c.change(ledger.Submit{Submission: required(lt.Deploy(2, c.Names...))})
		}
	},
	"Guard": func(c *crowd) {
		first, second := c.halves()
		c.submit(lt.Deploy(2, first...))
		deploy := c.inWaves(lt.Deploy(2, second...))
		deploy.Waves.Standing = first
		c.submit(deploy)
		c.Commit(c.t, ledger.Command{Guard: c.BehindStanding()})
		c.run(first)
	},
	"Expire": func(c *crowd) { c.Commit(c.t, ledger.Command{Expire: &ledger.Expiring{App: lt.App, Due: 1 << 40}}) },
	"Found":  func(*crowd) {}, // each play has one
}

// narrowFields are no operations, or are about one site or none.
var narrowFields = []string{
	"Format", "Time", "Caller", "Request", "SuspendedClient", "Again", "Pressing", "Part", "Migrate",
	"Issue", "Revoke", "Configure", "Open", "Backup", "Resume", "BackedUp", "Alerting", "Filing",
	"Carry", "Log", "EpochRequest", "Answer", "Fetched", "Discard", "Crate", "Unbox",
}

// playWide gives the bytes that a play has read of the key space.
func playWide(t *testing.T, name string, sites int) int64 {
	c := newCrowd(t, sites)
	before := c.State.Read.Load()
	widePlays[name](c)
	return c.State.Read.Load() - before
}

func TestEveryKindOfCommandIsPlayedInAWideFleet(t *testing.T) {
	t.Parallel()
	for field := range reflect.TypeFor[ledger.Command]().Fields() {
		played := slices.ContainsFunc(slices.Collect(maps.Keys(widePlays)), func(name string) bool { return strings.Split(name, "/")[0] == field.Name })
		if played == slices.Contains(narrowFields, field.Name) {
			t.Errorf("Command.%s must be in either widePlays or narrowFields", field.Name)
		}
	}
}

func TestNoCommandsWorkGrowsFasterThanItsSites(t *testing.T) {
	t.Parallel()
	growth.Check(t, 64, []string{"."}, func(sites int) {
		for name := range widePlays {
			playWide(t, name, sites)
		}
	})
}

// A wide generation is one record, so to read it for each site is one statement.
func TestNoCommandReadsMoreForEachSiteOfAWiderFleet(t *testing.T) {
	t.Parallel()
	for name := range widePlays {
		t.Run(name, func(t *testing.T) {
			if few, many := playWide(t, name, 64), playWide(t, name, 256); many > 5*few {
				t.Errorf("%d bytes were read for 64 sites, and %d for 256", few, many)
			}
		})
	}
}

func TestEveryWideSubmissionIsDecidedOffTheLoopAndAlike(t *testing.T) {
	t.Parallel()
	for name, play := range widePlays {
		c := newCrowd(t, 4)
		c.check = func(command ledger.Command) {
			if command.Submit == nil && command.Batch == nil {
				return
			}
			undecided, state := ledger.Undecided{Command: command.Encode()}, lt.State{}
			c.State.Scan("", func(key string, value []byte) bool {
				state[key] = value
				return true
			})
			c.Load(c.State)
			snapshot := ledger.Next(nil, c.TakeNews(), state, ledger.Mark{})
			before := snapshot.Memory()
			onLoop, _ := c.Decide([]ledger.Undecided{undecided})
			apart, _ := ledger.DecideApart(snapshot, undecided)
			if !ledger.IsWide(c.Ledger, undecided.Command, 1) || !slices.EqualFunc(apart, onLoop, bytes.Equal) || snapshot.Memory() != before {
				t.Errorf("%s: a command stays on the loop, is decided otherwise, or has changed the snapshot", name)
			}
		}
		play(c)
	}
}

func TestAWaveOpensHoweverManyWaitForOneCanary(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 40)
	canary, shops := c.Names[:1], c.Names[1:]
	c.submit(lt.Deploy(2, canary...))
	for _, shop := range slices.Concat(shops, shops) { // the second of each withdraws the first
		deploy := lt.Deploy(2, shop)
		deploy.Waves = &api.Waves{First: []api.Targets{lt.On(canary...)}, Standing: canary}
		c.submit(deploy)
	}
	equal(t, "how many the canary guards", len(c.Pair(canary[0], lt.App).Newest().Guards), len(shops))
	c.run(canary)
	for _, shop := range shops {
		equal(t, "whether it waits on "+shop, c.Pair(shop, lt.App).Newest().Queued, false)
	}
}

func TestTheWidestChangeTakesItsGroupAlong(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, api.MaxChangePairs/100)
	c.change(member("db", 1, c.Names))
	c.run(c.Names)
	c.change(member("db", 2, c.Names), member(lt.App, 2, c.Names, "db"))
	members := []ledger.Submit{member(lt.App, 3, c.Names, "db")}
	for len(members) < 100 {
		members = append(members, member(fmt.Sprint("other", len(members)), 1, c.Names))
	}
	c.change(members...)
	equal(t, "the generation that db repeats", c.Pair(c.Names[0], "db").Newest().Repeated(), 2)
}
