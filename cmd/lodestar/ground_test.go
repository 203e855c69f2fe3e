package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

// station is a fleet as init writes it, with no lab: the ground, a cluster moon
// that is always in contact, and a cluster mars that never answers.
type station struct {
	t      *testing.T
	dir    string
	env    []string
	ground [3]command
	clock  config.Clock
}

func addresses() string { return fmt.Sprintf("[%s, %s, %s]", loopback(), loopback(), loopback()) }

func newStation(t *testing.T) *station {
	t.Helper()
	return newStationOf(t, "1MB")
}

func newStationOf(t *testing.T, quota string) *station {
	t.Helper()
	return newStationAtRate(t, quota, 100_000)
}

func newStationAtRate(t *testing.T, quota string, rate int) *station {
	t.Helper()
	home := t.TempDir()
	var plan string
	for _, link := range []string{"1 2", "2 1", "1 3", "3 1"} {
		plan += fmt.Sprintf("a contact +0 +864000 %s %d\na range +0 +864000 %s 0\n", link, rate, link)
	}
	write(t, filepath.Join(home, "contacts.ionrc"), plan)
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(`ground: {node: 1, addresses: %s}
clusters:
  - {name: moon, node: 2, machines: 1, quota: %[4]s, labels: {ring: canary}, addresses: %[2]s}
  - {name: mars, node: 3, machines: 1, quota: %[4]s, labels: {ring: main}, addresses: %[3]s}
`, addresses(), addresses(), addresses(), quota))
	// Reports are most of a minute apart in fleet time.
	return install(t, home, 100)
}

// install runs init on the fleet.yaml in a directory, and starts the ground.
func install(t *testing.T, home string, speed float64) *station {
	t.Helper()
	s := prepare(t, home, speed)
	s.foundGround()
	return s
}

// foundGround starts the three replicas, and waits until each is ready. A command's
// success would not show that, since a client turns to whichever replica answers.
func (s *station) foundGround() {
	s.t.Helper()
	for index := range s.ground {
		s.launchGround(index)
	}
	for index, target := range three("ground") {
		node := s.node(target)
		eventually(s.t, target+" to be ready", func() bool { return stage.Health(node).Ready || s.ground[index].Gone() })
		if s.ground[index].Gone() {
			s.t.Fatalf("%s has stopped", target)
		}
	}
}

// prepare is install with nothing started.
func prepare(t *testing.T, home string, speed float64) *station {
	t.Helper()
	s := &station{t: t, dir: filepath.Join(home, "fleet")}
	s.init()
	s.clock = config.Clock{Epoch: time.Now(), Start: time.Now(), Speed: speed}
	s.env = append(environment(s.dir), "XDG_CONFIG_HOME="+home)
	return s
}

func (s *station) init() {
	start(s.t, nil, "init", "-f", filepath.Join(s.dir, "..", "fleet.yaml"), "--out", s.dir).exits(0)
}

// config gives a node the station's clock, and returns its file.
func (s *station) config(target string) string {
	node := must(config.Read(filepath.Join(s.dir, target, config.FileName)))
	node.Clock = s.clock
	if err := node.Write(); err != nil {
		s.t.Fatal(err)
	}
	return node.Path()
}

func (s *station) launchGround(index int) {
	s.ground[index] = start(s.t, s.env, "ground", "--config", s.config(fmt.Sprint("ground/", index)))
}

// startGround waits until a replica listens or has stopped. It may be waiting for the others.
func (s *station) startGround(index int) {
	s.t.Helper()
	s.launchGround(index)
	s.ground[index].awaitListening(s.node(fmt.Sprint("ground/", index)))
}

func (s *station) killGround(index int) { s.ground[index].kill() }

// awaitReplicas waits until the three accounts satisfy a condition. A replica has only seconds to give one.
func (s *station) awaitReplicas(what string, holds func([]api.Replica) bool) (replicas []api.Replica) {
	s.t.Helper()
	client := s.client()
	eventually(s.t, what, func() bool {
		replicas, _ = client.Replicas(s.t.Context())
		return len(replicas) == len(s.ground) && holds(replicas)
	})
	return replicas
}

func allHealthy(replicas []api.Replica) bool {
	return !slices.ContainsFunc(replicas, func(r api.Replica) bool { return !r.Healthy })
}

// client begins with the first replica.
func (s *station) client() *api.Client { return s.dial(false) }

func (s *station) dial(spread bool) *api.Client {
	variables := map[string]string{}
	for _, variable := range s.env {
		name, value, _ := strings.Cut(variable, "=")
		variables[name] = value
	}
	client := must(api.NewClient(api.ClientConfig{
		URLs: strings.Split(variables["LODESTAR_ADDR"], ","), Token: variables["LODESTAR_TOKEN"],
		CACert: must(os.ReadFile(variables["LODESTAR_CACERT"])), Patience: patience, Spread: spread,
	}))
	s.t.Cleanup(client.Close)
	return client
}

// run runs a command line, and checks its exit code and some words of its output.
func (s *station) run(line string, code int, words ...string) string {
	s.t.Helper()
	printed := start(s.t, s.env, strings.Fields(line)...).exits(code)
	for _, word := range words {
		if !strings.Contains(printed, word) {
			s.t.Fatalf("%s printed no %q:\n%s", line, word, printed)
		}
	}
	return printed
}

func (s *station) shows(line string, words ...string) {
	s.t.Helper()
	shows(s.t, s.env, strings.Fields(line), words...)
}

// with is the station as someone with another environment sees it.
func (s *station) with(variables ...string) *station {
	other := *s
	other.env = slices.Concat(s.env, variables)
	return &other
}

// tinyDeploy uploads a release, and returns a submission of it.
func tinyDeploy(t *testing.T, client *api.Client, app, content string, clusters ...string) api.Submission {
	t.Helper()
	artifact := must(release.Open(t.Context(), filepath.Dir(write(t, filepath.Join(t.TempDir(), "file"), content))))
	defer artifact.Close()
	submission := api.Submission{Action: api.Deploy, App: app, Targets: api.Targets{Clusters: clusters}, Release: artifact.ID(), Spec: spec.DefaultApp()}
	submission.Spec.Command = []string{"cat", "file"}
	must(client.Deploy(t.Context(), submission, artifact, nil))
	return submission
}

func TestNoSubmissionIsLostDoubledOrSlowWhenTheLeaderFails(t *testing.T) {
	const perSecond, count, apps = 100, 500, 20
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			s := newStation(t)
			client := s.client()
			first := tinyDeploy(t, client, "first", "one", "mars")
			leader := s.awaitReplicas("three healthy replicas", allHealthy)[0].Leader
			// The clients begin on the leader, which is the worst case.
			urls := strings.Split(strings.TrimPrefix(s.env[0], "LODESTAR_ADDR="), ",")
			client = s.with("LODESTAR_ADDR=" + strings.Join(slices.Concat(urls[leader:], urls[:leader]), ",")).client()

			waits, answers, errs := make([]time.Duration, count), make([]api.Saved, count), make([]error, count)
			var operators sync.WaitGroup
			pace := time.NewTicker(time.Second / perSecond)
			defer pace.Stop()
			for i := range count {
				if <-pace.C; i == perSecond {
					s.ground[leader].Signal(signal)
				}
				operators.Go(func() {
					submission, began := first, time.Now()
					submission.App, submission.Message = fmt.Sprint("app", i%apps), fmt.Sprint(i)
					answers[i], errs[i] = client.Submit(t.Context(), submission)
					waits[i] = time.Since(began)
				})
			}
			operators.Wait()

			saved := 0
			for app := range apps {
				saved += len(must(client.History(t.Context(), fmt.Sprint("app", app), api.Page{})))
			}
			for i, answer := range answers {
				if errs[i] != nil {
					t.Fatal(errs[i])
				}
				if found := must(client.History(t.Context(), answer.App, api.Page{From: answer.Generation, Limit: 1})); found[0].Message != fmt.Sprint(i) {
					t.Fatalf("submission %d was told generation %d, which is %+v", i, answer.Generation, found[0])
				}
			}
			slices.Sort(waits)
			t.Logf("%d saved; the median wait was %v and the longest %v", saved, waits[count/2], waits[count-1])
			if saved != count || (waits[count-1] > 3*time.Second && !raceDetector()) {
				t.Fail()
			}
		})
	}
}

// raceDetector reports whether this binary runs many times slower than a release.
func raceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestAWatchOutlivesItsReplica(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	submission := tinyDeploy(t, s.client(), "hello", "one", "mars")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	err := s.client().Watch(ctx, api.Query{App: "hello"}, func(update api.Update) error {
		if len(update.Rows) == 0 {
			return nil
		}
		if update.Rows[0].Desired.Generation == 2 {
			return api.ErrStop
		}
		s.killGround(0)
		submission.RequestID = "second"
		_, err := s.client().Submit(ctx, submission)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAGroundRestoredFromAnOldBackupGoesOn(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	file := filepath.Join(t.TempDir(), "backup")
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	s.run("wait hello", 0)
	s.run("backup "+file, 0, "1 releases")
	s.run("deploy --cluster moon -f "+writeApp(t, 2), 0, "generation 2")
	s.run("wait hello", 0)
	s.awaitReplicas("three healthy replicas", allHealthy)
	s.run("replicas vouch", 3, "not waiting")

	restore := " --config " + s.config("ground/0")
	s.run("restore "+file+restore, 1, "another process")
	for index := range s.ground {
		s.killGround(index)
	}
	s.run("restore "+file+restore, 1, "already has state")
	for index := range s.ground {
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("ground/", index), "data")); err != nil {
			t.Fatal(err)
		}
	}
	whole := must(os.ReadFile(file))
	s.run("restore "+write(t, file+".cut", string(whole[:len(whole)-9]))+restore, 1, "truncated")
	s.run("restore "+file+restore, 0)
	s.startGround(1)
	s.startGround(2)
	client := s.client()
	eventually(t, "the refusal to go on from nothing", func() bool { return strings.Contains(fmt.Sprint(client.Vouch(t.Context())), "are empty") })
	s.startGround(0)
	eventually(t, "a vouching", func() bool { return client.Vouch(t.Context()) == nil })

	// The cluster is ahead of the backup, and nothing older may show meanwhile.
	eventually(t, "a fresh report", func() bool {
		seen := must(client.Status(t.Context(), api.Query{}))[0].Observed
		if seen != nil && seen.Generation != 2 {
			t.Fatalf("generation %d is shown after 2", seen.Generation)
		}
		return seen != nil
	})
	saved := must(client.Submit(t.Context(), api.Submission{Action: api.Rollback, App: "hello", To: 1, Targets: api.Targets{Clusters: []string{"moon"}}}))
	if saved.Generation < 1_000_000 {
		t.Fatalf("generation %d may have been used", saved.Generation)
	}
	s.run("wait hello -o json", 0, "running", saved.Release)
	s.run("deploy --cluster moon -f "+writeApp(t, 3), 0)
	s.run("wait hello", 0, "running")
	s.awaitReplicas("every replica's copy of the releases", allHealthy)
}

func TestSurvivorsWaitUntilSomeoneVouchesForThem(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client := s.client()
	tinyDeploy(t, client, "hello", "one", "mars")
	s.awaitReplicas("every replica's copy", allHealthy)
	s.killGround(2)
	s.killGround(1)
	s.startGround(1)
	s.shows("replicas", "waits for [2]")
	eventually(t, "a vouching", func() bool { return client.Vouch(t.Context()) == nil })
	s.run("audit", 0, "vouch")
	tinyDeploy(t, client, "hello", "two", "mars")
	if history := must(client.History(t.Context(), "hello", api.Page{})); len(history) != 2 || history[0].Generation < 1_000_000 {
		t.Fatalf("%+v", history)
	}
}

func TestARetriedPlanIsToldItsChangesAndWarningsAgain(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	plan := api.NewPlan{Name: "plan", RequestID: "once", File: []byte("a contact +0 +720000 1 2 50000\na range +0 +720000 1 2 0\n")}
	first := must(s.client().ApplyPlan(t.Context(), plan))
	s.killGround(0)
	again := must(s.client().ApplyPlan(t.Context(), plan))
	if !again.Applied || len(first.Changes) == 0 || !slices.Equal(again.Changes, first.Changes) || !slices.Equal(again.Warnings, first.Warnings) {
		t.Fatalf("the first answer was %+v, and the second %+v", first, again)
	}
}

func TestRacingChangesOfTheFleetAreEachAppliedOnce(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	const racers = 6
	var group sync.WaitGroup
	// Each is sent twice, as by a client that has tired of waiting for one replica.
	for i := range 2 * racers {
		plan := api.NewPlan{Name: "plan", RequestID: fmt.Sprint("racer-", i/2), File: fmt.Appendf(nil, "a contact +0 +720000 1 2 %d\na range +0 +720000 1 2 0\n", 50000+i/2)}
		group.Go(func() {
			if told, err := s.client().ApplyPlan(t.Context(), plan); err != nil || !told.Applied {
				t.Errorf("%s: %+v, %v", plan.RequestID, told, err)
			}
		})
	}
	group.Wait()
	if audit := s.run("audit", 0); strings.Count(audit, "amend-fleet") != racers {
		t.Fatal(audit)
	}
}

func TestARepeatOfAPlanThatChangedNothingUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	client := newStation(t).client()
	applied := func(id string, rate int) bool {
		return must(client.ApplyPlan(t.Context(), api.NewPlan{Name: "plan", RequestID: id, File: fmt.Appendf(nil, "a contact +0 +720000 1 2 %d\na range +0 +720000 1 2 0\n", rate)})).Applied
	}
	if got := fmt.Sprint(applied("a", 1000), applied("b", 1000), applied("c", 2000), applied("b", 1000), applied("d", 2000)); got != "true false true false false" {
		t.Error(got)
	}
}
