package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const model = "model"

func (r *fakeRuntime) PrepareUsed(app string, release digest.Sum, done func(error)) {
	r.Prepare(app, release, done)
}

func filesOf(name string, generation uint64, release string) message.Intent {
	files := spec.DefaultApp()
	files.Runtime = spec.OnlyFiles
	return message.Intent{App: name, Generation: generation, Release: releaseOf(release), Spec: files}
}

func using(in message.Intent, names ...string) message.Intent {
	in.Spec.Uses = names
	return in
}

func withModel(t *testing.T, user message.Intent) *rig {
	s := newSite(t, 1, 3)
	s.deploy(using(user, model))
	s.Run(time.Hour)
	equal(t, "what a user waits for", s.status().Waiting[0].Reason, message.ForNeed)
	first := filesOf(model, 1, "m1")
	first.Spec.Signature = user.Spec.Signature
	s.deploy(first)
	s.await("the user's success", func() bool { return s.status().State == message.Running && !s.status().Probation.Open() })
	return s
}

// modelsOf names the model of each of some programs.
func modelsOf(programs []*program) string {
	var names []string
	for _, p := range programs {
		for _, name := range []string{"m1", "m2", "m3", "m4"} {
			if p.Spec.Used[model] == releaseOf(name) {
				names = append(names, name)
			}
		}
	}
	return strings.Join(names, " ")
}

func (s *rig) models() string { return modelsOf(s.instances(web)) }

func TestNewFilesReplaceOneInstanceAtATimeWithNoHookOrOutage(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		user := intent(1, "a")
		user.Spec.Replicas = spec.Replicas(replicas)
		s := withModel(t, user)
		hooks := len(s.hooks)
		s.deploy(filesOf(model, 2, "m2"))
		s.await("the model's success", func() bool {
			if healthy := slices.DeleteFunc(s.instances(web), func(p *program) bool { return !p.healthy }); len(healthy) < replicas-1 {
				t.Fatalf("%d instances are healthy", len(healthy))
			}
			return s.statusOf(model).Generation == 2 && s.statusOf(model).State == message.Running
		})
		equal(t, "the models", s.models(), strings.TrimSpace(strings.Repeat("m2 ", replicas)))
		s.Run(time.Hour)
		equal(t, "hooks", len(s.hooks), hooks)
		equal(t, "the last outage", s.status().LastDown, 0)

		starts := len(s.starts)
		s.wipeControllers()
		s.Run(time.Hour)
		equal(t, "starts after a lost log", len(s.starts), starts)
	}
}

func TestFilesOpenNoWaveUntilTheirUserHasServedItsProbationOnThem(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		user := onProbation(1, "a", 2)
		user.Wave = message.Wave{}
		s := withModel(t, user)
		s.deploy(asCanary(filesOf(model, 2, "m2")))
		equal(t, "a wave opened early", s.live(30*time.Minute), false)
		equal(t, "the fallback", s.statusOf(model).Probation.Fallback, 1)
		if equal(t, "whether the user is on probation", s.status().Probation.Open(), false); lost {
			s.wipeControllers()
		}
		equal(t, "a wave opened within the hour", s.live(29*time.Minute) || !s.statusOf(model).Unproven, false)
		// As for any app, the ticket goes with the log, and the ground then opens the wave.
		equal(t, "a ticket was sent", s.live(15*time.Minute), !lost)
		equal(t, "whether it is still unproven", s.statusOf(model).Unproven, false)
	}
}

func TestFilesWaitForTheCrewsHoldOnTheirUser(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "a"))
	hold := func(reason string) {
		leader := s.leader()
		leader.loop.Post(func() { CrewOf(leader.Controller, 0).Hold(web, reason, func(error) {}) })
		s.Run(time.Hour)
	}
	hold("docking")
	s.deploy(filesOf(model, 2, "m2"))
	s.Run(time.Hour)
	equal(t, "on hold", s.models(), "m1 m1 m1")
	contains(t, s.statusOf(model).Note, "web, which uses it, and which the crew holds")
	equal(t, "its code", s.statusOf(model).About, message.NoteAwaitsUser)
	hold("")
	equal(t, "afterwards", s.models(), "m2 m2 m2")
}

func TestAFixForAStuckUserMayAwaitTheFilesThatWaitForIt(t *testing.T) {
	t.Parallel()
	s, stuck, fix := withModel(t, intent(1, "a")), using(intent(2, "b"), model), using(intent(3, "c"), model)
	stuck.Spec.Machines, fix.Ties.Awaits = map[string]string{"gpu": "none has"}, spec.Needs{model: 2}
	s.deploy(stuck)
	s.deploy(filesOf(model, 2, "m2"))
	s.Run(time.Hour)
	equal(t, "whether the model is stuck too", s.statusOf(model).Stuck, true)
	s.install(fix)
	s.Run(time.Hour)
	equal(t, "the models", s.models(), "m2 m2 m2")
	equal(t, "the model", s.statusOf(model).State, message.Running)
}

func TestTwoFilesOfOneGroupReachTheirUserAtOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(filesOf(model, 1, "m1"))
	s.deploy(filesOf("words", 1, "w1"))
	s.install(using(intent(1, "a"), model, "words"))
	starts, weights, words := len(s.starts), filesOf(model, 2, "m2"), filesOf("words", 2, "w2")
	weights.Ties.Group, words.Ties.Group = spec.Needs{"words": 2}, spec.Needs{model: 2}
	s.deploy(weights)
	s.Run(time.Hour)
	s.deploy(words)
	s.Run(time.Hour)
	equal(t, "starts", len(s.starts)-starts, 3)
	for _, p := range s.instances(web) {
		equal(t, "its files", [2]digest.Sum{p.Spec.Used[model], p.Spec.Used["words"]}, [2]digest.Sum{weights.Release, words.Release})
	}
}

func TestAUserOutlivesTheRemovalOfItsFiles(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "a"))
	s.send(message.Intent{App: model, Generation: 2, Remove: true})
	s.Run(time.Hour)
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	equal(t, "the models", s.models(), "m1 m1 m1")
	contains(t, s.status().Note, "it keeps the last files of model")
}

func TestOnlyAScheduledJobRunsOnNewFiles(t *testing.T) {
	t.Parallel()
	for schedule, want := range map[spec.Schedule]string{"": "m1", "*/10 * * * *": "m2"} {
		job := intent(1, "a")
		job.Spec.Job, job.Spec.Schedule, job.Spec.Replicas, job.Spec.Hooks.BeforeRollout = true, schedule, 1, nil
		s := withModel(t, job)
		s.deploy(filesOf(model, 2, "m2"))
		s.Run(time.Hour)
		equal(t, "the model", s.statusOf(model).State, message.Running)
		runs := s.hooks
		s.await("a run", func() bool {
			for _, m := range s.machines {
				runs = slices.AppendSeq(runs, maps.Values(m.programs))
			}
			return len(runs) > 0
		})
		equal(t, "that of the last run", modelsOf(runs), want)
	}
}

func TestAPrivilegedUserIsGivenOnlySignedFiles(t *testing.T) {
	t.Parallel()
	user := intent(1, "a")
	user.Spec.Devices, user.Spec.Signature = []string{"/dev/null"}, []byte("good")
	s := withModel(t, user)
	for _, c := range s.controllers {
		c.config.CheckSigned = func(_ string, _ digest.Sum, app spec.App) error {
			return map[bool]error{false: errors.New("it is not signed")}[string(app.Signature) == "good"]
		}
	}
	s.deploy(filesOf(model, 2, "m2"))
	s.Run(time.Hour)
	equal(t, "the unsigned model", s.statusOf(model).State, message.Failed)
	forged := using(user, model)
	forged.Generation, forged.Spec.Used = 2, map[string]digest.Sum{model: releaseOf("m2"), "other": releaseOf("m2")}
	s.install(forged)
	equal(t, "the models", s.models(), "m1 m1 m1")
	equal(t, "how many files it has", len(s.instances(web)[0].Spec.Used), 1)
	signed := filesOf(model, 3, "m3")
	signed.Spec.Signature = user.Spec.Signature
	s.deploy(signed)
	s.Run(time.Hour)
	equal(t, "the models", s.models(), "m3 m3 m3")
}

func TestFilesWaitForTheVerdictOnACommitUnlessItsFixNeedsThem(t *testing.T) {
	t.Parallel()
	s, files, stuck, fix := withModel(t, intent(1, "a")), filesOf(model, 2, "m2"), using(intent(2, "b"), model), using(intent(3, "c"), model)
	files.Ties.Group, stuck.Ties = spec.Needs{web: 2}, message.Ties{Awaits: spec.Needs{model: 2}, Group: spec.Needs{model: 2}}
	stuck.Spec.Machines, fix.Ties.Awaits = map[string]string{"gpu": "none has"}, spec.Needs{model: 3}
	s.deploy(files)
	s.deploy(stuck)
	s.Run(time.Minute)
	s.deploy(filesOf(model, 3, "m3"))
	s.Run(time.Hour)
	equal(t, "the model's generation", s.statusOf(model).Generation, 2)
	s.install(fix)
	s.Run(time.Hour)
	equal(t, "the models", s.models(), "m3 m3 m3")
}

// commit is a user and its model of the same generation, as one apply ties them.
func commit(user message.Intent) (files, code message.Intent) {
	both := user.Generation
	files, code = filesOf(model, both, fmt.Sprint("m", both)), using(user, model)
	files.Ties.Group, code.Ties = spec.Needs{web: both}, message.Ties{Awaits: spec.Needs{model: both}, Group: spec.Needs{model: both}}
	code.Wave = message.Wave{}
	return files, code
}

func (s *rig) deployAll(intents ...message.Intent) {
	for _, in := range intents {
		s.deploy(in)
	}
}

// mismatch is an error unless web runs, and each instance has the model that its release is named after.
func (s *rig) mismatch() error {
	if s.running() == "" || s.running() != s.models() {
		return fmt.Errorf("the code for %q runs on %q", s.running(), s.models())
	}
	return nil
}

func TestAFailedCommitLeavesCodeOnItsOwnModelHoweverSoonItFollowsAnother(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*message.Intent){
		"plain":     func(*message.Intent) {},
		"required":  func(in *message.Intent) { in.Required = true },
		"probation": func(in *message.Intent) { in.Spec.Rollout.Probation = spec.Duration(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for gap := time.Second; gap < 2*time.Minute; gap += 10 * time.Second {
				// The other user makes each model take a while, in which the earlier commit's code could pass.
				s, other, sound, flawed := withModel(t, intent(1, "m1")), using(intent(1, "o"), model), intent(2, "m2"), intent(3, "m3", "APP=crash")
				other.App = "other"
				s.deploy(other)
				s.Run(10 * time.Minute)
				if change(&sound); sound.Required {
					flawed.After = 2
				}
				s.deployAll(commit(sound))
				s.expect(2, message.RollingOut)
				s.Run(gap)
				s.deployAll(commit(flawed))
				s.expect(3, message.Failed)
				s.Run(10 * time.Minute)
				if err := s.mismatch(); err != nil {
					t.Errorf("after a gap of %v, %v", gap, err)
				}
			}
		})
	}
}

func TestCodeOnProbationKeepsItsModelWhenAThirdAppFailsTheNextCommit(t *testing.T) {
	t.Parallel()
	s, db := withModel(t, intent(1, "m1")), intent(1, "db", "APP=crash")
	s.deployAll(commit(onProbation(2, "m2", 3)))
	s.expect(2, message.Running)
	files, code := commit(intent(3, "m3"))
	db.App, db.Ties.Group = "db", spec.Needs{web: 3, model: 3}
	files.Ties.Group["db"], code.Ties.Group["db"], code.Ties.Awaits["db"] = 1, 1, 1
	s.deployAll(files, code, db)
	s.Run(3 * time.Hour)
	equal(t, "the model", s.statusOf(model).Cause, message.WithGroup)
	equal(t, "the mismatch", s.mismatch(), nil)
}

func TestAUserThatLacksAReplicaStillSaysWhichFilesItKeeps(t *testing.T) {
	t.Parallel()
	user := intent(1, "a")
	user.Spec.Replicas, user.Spec.Stateful = 4, true
	s := withModel(t, user)
	s.send(message.Intent{App: model, Generation: 2, Remove: true})
	s.Run(time.Hour)
	contains(t, s.status().Note, "replica 3 waits for a machine")
	contains(t, s.status().Note, "it keeps the last files of model")
}

// Seed 92200245 had more replicas than machines, which is no cause that a note gives.
func TestAUserThatLacksAMachineStillSaysWhichFilesItKeeps(t *testing.T) {
	t.Parallel()
	user := intent(1, "a")
	user.Spec.Replicas = 4
	s := withModel(t, user)
	s.leader().SetLevel(level.Top)
	s.send(message.Intent{App: model, Generation: 2, Remove: true})
	s.Run(time.Hour)
	status := s.status()
	equal(t, "healthy replicas", status.Healthy, 3)
	contains(t, status.Note, "it keeps the last files of model")
	equal(t, "whether that is the cause", status.GivesCause(), false)
}
