package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
)

func (s *rig) losses() (text string) {
	for _, loss := range s.report.Losses {
		text += loss.Text + "; "
	}
	return text
}

// doubts lists REPLICA@MACHINE KIND for each that the ground has heard of.
func (s *rig) doubts() (text string) {
	for _, doubt := range s.report.Doubts {
		text += fmt.Sprintf("%d@%d %v; ", doubt.Replica, doubt.Machine, doubt.Kind)
	}
	return text
}

// decide asks from the ground, and returns the answer's problem.
func (s *rig) decide(action message.Action, machine int, replica *int) string {
	s.t.Helper()
	defer s.runOnce(time.Hour)
	return s.ask(message.Request{ID: uint64(100 + len(s.answers)), Action: action, App: web, Machine: machine, Replica: replica}).Problem
}

// reinstall empties a machine's system disk. The app's data goes too, unless it has a disk of its own.
func (r *fakeRuntime) reinstall(ownDisk bool) {
	r.powerOff()
	r.wipe()
	if clear(r.tags); !ownDisk {
		r.loseData()
	}
	r.Host.Start()
}

func (r *fakeRuntime) loseData() {
	clear(r.data)
	r.writer = ""
}

func (r *fakeRuntime) crashAll() {
	for id := range r.programs {
		r.exit(id, 0, "killed")
	}
}

var dataLosses = map[string]func(*fakeRuntime){
	"a new disk":               func(m *fakeRuntime) { m.reinstall(false) },
	"a disk that is unmounted": func(m *fakeRuntime) { m.powerOff(); m.loseData(); m.Host.Start() },
	"a deletion as it runs":    func(m *fakeRuntime) { m.loseData(); m.crashAll() },
	"a new disk as it runs": func(m *fakeRuntime) {
		m.wipe()
		clear(m.tags)
		m.loseData()
		m.Host.Start()
		m.site.Run(time.Minute)
		m.crashAll()
	},
	"a new disk, and lost logs": func(m *fakeRuntime) {
		m.powerOff()
		m.site.Run(time.Hour)
		m.reinstall(false)
		m.site.Run(time.Hour)
		m.site.wipeControllers()
	},
}

func TestAReplicaThatLostItsDataWaitsForADecision(t *testing.T) {
	t.Parallel()
	for how, lose := range dataLosses {
		for kind, first := range map[string]message.Intent{"a service": stateful(1, 1), "a job": statefulJob(1, "*/30 * * * *")} {
			for _, action := range []message.Action{message.Adopt, message.Discard, message.Retire} {
				t.Run(fmt.Sprint(kind, ", ", how, ", ", action), func(t *testing.T) {
					s := newSite(t, 1, 4)
					s.install(first)
					s.Run(70 * time.Minute)
					starts := len(s.starts) + len(s.runs)
					lose(s.machines[0])
					s.build(first.Release)
					s.Run(3 * time.Hour)
					equal(t, "starts and runs", len(s.starts)+len(s.runs), starts)
					equal(t, "the doubts", s.doubts(), "0@0 missing; ")
					contains(t, s.status().Note, "machine 0 has lost its data")
					equal(t, "the problem", s.decide(action, 0, nil), "")
					equal(t, "it goes on", len(s.starts)+len(s.runs) > starts, true)
					equal(t, "the doubts and the note", s.doubts()+s.status().Note, "")
				})
			}
		}
	}
}

func TestAReplicaStartsOnceItsDiskIsMountedAndALateDiscardSparesIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	home, writer := s.machines[0], s.machines[0].writer
	dataLosses["a disk that is unmounted"](home)
	s.Run(time.Hour)
	home.data[web], home.writer = true, writer
	s.Run(5 * time.Minute)
	contains(t, s.decide(message.Discard, 0, nil), "not in doubt")
	equal(t, "what it found", s.instances(web)[0].found, writer)
}

func TestNoHookRunsOnLostDataAndAPurgeEndsTheDoubt(t *testing.T) {
	t.Parallel()
	for how, lose := range dataLosses {
		t.Run(how, func(t *testing.T) {
			s := newSite(t, 1, 4)
			s.install(stateful(1, 1))
			s.send(message.Intent{App: web, Generation: 2, Remove: true})
			s.expect(2, message.Removed)
			lose(s.machines[0])
			s.deploy(stateful(3, 1))
			s.Run(time.Hour)
			equal(t, "hooks, stuck and doubts", fmt.Sprint(len(s.hooks), s.status().Stuck, s.doubts()), "1 true0@0 missing; ")
			s.send(message.Intent{App: web, Generation: 4, Remove: true, Purge: true})
			s.expect(4, message.Removed)
			s.install(stateful(5, 1))
		})
	}
}

func TestAReplicaWhoseDirectoryWasEmptiedStartsAndTheGroundIsToldForADay(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	s.machines[0].data[web] = false
	s.machines[0].crashAll()
	s.Run(3 * known.ShowLossesFor)
	equal(t, "the replicas", s.replicas(), "0=0 ")
	contains(t, s.losses(), "replica 0 found its data directory on machine 0 empty")
	s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Losses: message.SumOf(s.report.Losses)})
	s.Run(known.ShowLossesFor / 2)
	equal(t, "the losses after half a day", len(s.report.Losses), 1)
	s.Run(known.ShowLossesFor)
	equal(t, "the losses after more", s.losses(), "")
}

func TestDataWithoutTagsWaitsForADecision(t *testing.T) {
	t.Parallel()
	for _, purged := range []bool{false, true} {
		for _, action := range []message.Action{message.Adopt, message.Discard} {
			s := newSite(t, 1, 1)
			s.install(stateful(1, 1))
			home, writer := s.machines[0], s.machines[0].writer
			if home.powerOff(); purged {
				s.Run(time.Hour)
				next := stateful(3, 1)
				next.Purged = 2
				s.deploy(next)
			}
			home.reinstall(true)
			s.Run(time.Hour)
			equal(t, "the replicas and doubts", s.replicas()+s.doubts(), "0@0 untagged; ")
			equal(t, "the problem", s.decide(action, 0, nil), "")
			equal(t, "it found the data", s.instances(web)[0].found == writer, action == message.Adopt)
			equal(t, "it was set aside", len(home.aside) == 1, action == message.Discard)
		}
	}
}

func TestNoOtherReplicaStartsOnDataWithoutTags(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	s.machines[0].reinstall(true)
	s.assign(message.Retire, 1)
	s.runOnce(time.Hour)
	equal(t, "the replicas and doubts", s.replicas()+s.doubts(), "2=0 1@0 untagged; ")
	contains(t, s.decide(message.Adopt, 0, nil), "--replica")
	equal(t, "the problem", s.decide(message.Discard, 0, nil), "")
	equal(t, "the replicas, and what the new one found", s.replicas()+s.instances(web)[0].found, "0=1 2=0 ")
}

func TestFilesThatAwaitAnAppsFirstStartAreNotInDoubt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.machines[0].data[web], s.machines[0].writer = true, "a person"
	s.install(stateful(1, 1))
	equal(t, "what it found", s.instances(web)[0].found, "a person")
}

func TestAdoptingTakesAReplicaBackToTheMachineThatWasRetiredByMistake(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	left := s.machines[0].writer
	contains(t, s.decide(message.Adopt, 1, new(0)), "is the home of replica 1")
	s.tell(message.KindRequest, message.Request{ID: 200, Action: message.Adopt, App: web, Replica: new(0)})
	s.runOnce(time.Hour)
	equal(t, "the replicas, and what number 0 found", s.replicas()+s.instances(web)[0].found, "0=0 1=1 "+left)
}

// forgetAll empties every system disk, and keeps the data and its tags. The ground last heard some report.
func (s *rig) forgetAll(heard message.Report, current message.Intent, off ...int) {
	s.t.Helper()
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	for _, machine := range off {
		s.machines[machine].powerOff()
	}
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer, generation := answerAfter(heard), current.Generation
	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: generation, Reported: generation, Settled: generation, Good: &current}}
	answer.Floors[0].Homes, answer.Floors[0].Disks = len(heard.Homes[web].Members()), heard.OwnDisks[web]
	s.tell(message.KindEpoch, answer)
	s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
	s.deploy(current)
	s.Run(time.Hour)
}

func TestAfterALossNoReplicaIsGuessedToBeAtAHomeThatItLeft(t *testing.T) {
	t.Parallel()
	s, one := newSite(t, 1, 3), unhooked(stateful(1, 1))
	s.install(one)
	heard := s.report
	s.machines[0].powerOff()
	s.assign(message.Retire, 0)
	s.Run(time.Hour)
	latest := s.machines[1].writer
	s.forgetAll(heard, one, 1)
	equal(t, "the replicas", s.replicas(), "")
	contains(t, s.status().Note, "waits for machine 1")
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "the replicas and doubts", s.replicas()+s.doubts(), "0@0 rival; 0@1 rival; ")
	equal(t, "the problem", s.decide(message.Adopt, 1, nil), "")
	equal(t, "the replica, what it found, and what is amiss", s.replicas()+s.instances(web)[0].found+s.doubts()+s.losses(), "1=0 "+latest)
}

func TestAfterALossDataThatAReplicaWasSeenToLeaveRaisesNoDoubt(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	s.install(unhooked(stateful(2, 2)))
	s.forgetAll(s.report, unhooked(stateful(2, 2)))
	equal(t, "the replicas, and what is amiss", s.replicas()+s.doubts()+s.losses(), "1=1 2=0 ")
}

func TestAReplicaThatStartsEmptyAfterEveryDiskWasLostIsNamed(t *testing.T) {
	t.Parallel()
	s, one := newSite(t, 1, 3), unhooked(stateful(1, 2))
	s.install(one)
	s.powerCut()
	clear(s.machines[0].tags)
	s.machines[0].loseData()
	s.forgetAll(s.report, one)
	equal(t, "the replicas", s.replicas(), "0=0 1=1 ")
	contains(t, s.losses(), "any data of replicas [0], so they start empty")
}

func TestAStoppedReplicaWhoseDataWasLostWithEveryDiskIsNamed(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		s, fewer := newSite(t, 1, 3), unhooked(stateful(2, 1))
		s.install(unhooked(stateful(1, 2)))
		s.install(fewer)
		if s.powerCut(); lost {
			clear(s.machines[1].tags)
			s.machines[1].loseData()
		}
		s.forgetAll(s.report, fewer)
		if s.install(unhooked(stateful(3, 3))); lost {
			contains(t, s.losses(), "any data of replicas [1], so they start empty")
		} else {
			equal(t, "the losses", s.losses(), "")
		}
	}
}

func TestAReplicaThatStartsEmptyIsNamedThoughItsAppWasRemovedOrNeverReported(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		s, floor := newSite(t, 1, 3), message.Floor{App: web, Generation: 1}
		s.install(unhooked(stateful(1, 2)))
		removal := message.Intent{App: web, Generation: 2, Remove: true}
		if removed {
			floor.Generation = 2
			s.send(removal)
			s.expect(2, message.Removed)
		}
		s.loseAllButMachine1(floor)
		if s.machines[1].Host.Start(); removed {
			s.send(removal)
			s.expect(2, message.Removed)
		}
		s.deploy(unhooked(stateful(3, 2)))
		s.Run(time.Hour)
		s.decide(message.Adopt, 1, nil)
		s.expect(3, message.Running)
		contains(t, s.losses(), "any data of replicas [0], so they start empty")
	}
}

func TestAnAppThatBecomesStatefulWaitsForItsDataHoweverLong(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]message.Intent{"with a hook": stateful(3, 1), "with none": unhooked(stateful(3, 1))} {
		for _, removed := range []bool{false, true} {
			for _, newLeader := range []bool{false, true} {
				t.Run(fmt.Sprint(name, removed, newLeader), func(t *testing.T) {
					s := newSite(t, 1, 5)
					s.install(stateless(1, 1))
					s.moveOff(0)
					before := s.data()
					if removed {
						s.send(message.Intent{App: web, Generation: 2, Remove: true})
						s.expect(2, message.Removed)
					}
					if s.machines[1].powerOff(); newLeader {
						leader := s.leader()
						leader.Kill()
						leader.Start()
					}
					s.Run(10 * time.Second)
					s.deploy(next)
					s.Run(24 * time.Hour)
					s.machines[1].Host.Start()
					s.expect(3, message.Running)
					equal(t, "its data", s.data(), before)
				})
			}
		}
	}
}

func TestDataThatGoesJustAfterASlowFirstStartIsMissed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	home := s.machines[0]
	home.full = true
	s.After(time.Hour, func() { home.full = false })
	s.deploy(unhooked(stateful(1, 1)))
	s.await("a start", func() bool { return len(s.starts) == 1 })
	s.Run(time.Second)
	dataLosses["a deletion as it runs"](home)
	s.Run(time.Hour)
	equal(t, "the doubts", s.doubts(), "0@0 missing; ")
}

func TestAFailedStatelessDeployEndsNoDoubt(t *testing.T) {
	t.Parallel()
	for how, lose := range dataLosses {
		for _, failure := range []string{"HOOK=fail", "APP=crash"} {
			t.Run(how+", "+failure, func(t *testing.T) {
				s := newSite(t, 1, 4)
				s.install(stateful(1, 1))
				for machine := 1; machine < 4; machine++ {
					s.assign(message.Drain, machine)
				}
				lose(s.machines[0])
				s.build(releaseOf("1"))
				s.Run(time.Hour)
				broken := stateful(2, 1, failure)
				broken.Spec.Stateful = false
				s.deploy(broken)
				s.Run(time.Hour)
				equal(t, "hooks, replicas and doubts", fmt.Sprint(len(s.hooks), s.replicas(), s.doubts()), "20@0 missing; ")
			})
		}
	}
}

func TestAReplicasDataIsFoundAfterALossThoughAStatelessHookHasRunOnIt(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]message.Intent{"a service": unhooked(stateful(1, 1)), "a job": statefulJob(1, "0 1 1 1 *")} {
		t.Run(name, func(t *testing.T) {
			s, broken := newSite(t, 1, 1), stateless(2, 1)
			s.install(first)
			s.Run(2 * time.Hour)
			broken.Spec.Env["HOOK"] = "fail"
			s.deploy(broken)
			s.expect(2, message.Failed)
			s.Run(time.Minute)
			first.Generation = 3
			s.forgetAll(s.report, first)
			if first.Spec.Job { // it has not run since, so nothing has tagged its data again
				equal(t, "the doubts", s.doubts(), "0@0 untagged; ")
				equal(t, "the problem", s.decide(message.Adopt, 0, nil), "")
			}
			equal(t, "what is amiss", s.doubts()+s.losses(), "")
		})
	}
}

func (r *fakeRuntime) whileOff(change func()) {
	r.powerOff()
	change()
	r.Host.Start()
	r.site.Run(time.Hour)
}

func TestAReplicaStartsOnNoHalfRestoredFilesWhenItsAgentRestarts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	home := s.machines[0]
	home.whileOff(home.loseData)
	home.whileOff(func() { home.data[web], home.writer = true, "a restore" })
	equal(t, "the replicas and doubts", s.replicas()+s.doubts(), "0@0 missing; ")
	equal(t, "the problem", s.decide(message.Adopt, 0, nil), "")
	home.whileOff(func() {})
	equal(t, "the doubts, and what it found", s.doubts()+s.instances(web)[0].found, "a restore")
}

func TestAReplicaReturnsToADirectoryThatItLeftOnlyIfThatIsAdopted(t *testing.T) {
	t.Parallel()
	for _, adopted := range []bool{false, true} {
		s := newSite(t, 1, 3)
		s.install(stateful(1, 1))
		home, original := s.machines[0], s.machines[0].writer
		home.whileOff(func() { home.writer = "a copy on a larger disk" })
		equal(t, "after the move", s.replicas()+s.doubts(), "0=0 ")
		home.whileOff(func() { home.writer = original })
		equal(t, "with that disk unmounted", s.replicas()+s.doubts(), "0@0 missing; ")
		if adopted {
			equal(t, "the problem", s.decide(message.Adopt, 0, nil), "")
		} else {
			home.writer = "a copy on a larger disk"
		}
		home.whileOff(func() {})
		equal(t, "in the end", s.replicas()+s.doubts()+s.losses(), "0=0 ")
	}
}

func TestFilesInOneFolderHideNoLossOfAnother(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*fakeRuntime)
		want   string
	}{
		"the data directory goes": {(*fakeRuntime).loseData, "0@0 missing; 0"},
		"a volume goes":           {func(m *fakeRuntime) { m.volume = agent.Folder{} }, "0@0 missing; 0"},
		"a volume is unmounted":   {func(m *fakeRuntime) { m.volume = agent.Folder{Identity: 9} }, "0@0 missing; 0"},
		"a volume is emptied":     {func(m *fakeRuntime) { m.volume.Files = false }, "0=0 1"},
		"a volume is moved":       {func(m *fakeRuntime) { m.volume.Identity = 9 }, "0=0 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			home := s.machines[0]
			home.volume = agent.Folder{Identity: 7, Files: true}
			s.install(stateful(1, 1))
			home.whileOff(func() { c.change(home) })
			equal(t, "replicas, doubts and losses", fmt.Sprint(s.replicas(), s.doubts(), len(s.report.Losses)), c.want)
		})
	}
}

func TestAnAgentsRestartFindsNoLossInWhatARunningReplicaHasEmptied(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	home := s.machines[0]
	home.data[web] = false
	home.Kill()
	home.Host.Start()
	s.Run(time.Hour)
	equal(t, "the losses", s.losses(), "")
	home.whileOff(func() {})
	equal(t, "the losses once it starts on nothing", len(s.report.Losses), 1)
}

func TestAPurgedAppWaitsForNoMachineThatHadItsData(t *testing.T) {
	t.Parallel()
	for _, skipped := range []bool{false, true} {
		s, next := newSite(t, 1, 5), unhooked(stateful(3, 2))
		s.install(stateless(1, 2))
		if s.machines[0].powerOff(); !skipped {
			s.Run(30 * time.Second)
			s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
		}
		s.Run(time.Minute)
		next.Purged = 2
		s.deploy(next)
		s.Run(time.Hour)
		equal(t, "the replicas", s.replicas(), "1=0 2=1 ")
	}
}

func TestALossIsShownForADayThoughTheSiteRestartsAndMoreFollow(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 1))
	for range 5 {
		s.powerCut()
		s.machines[0].data[web] = false
		s.startAll()
		s.Run(time.Hour)
		s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Losses: message.SumOf(s.report.Losses)})
		s.Run(9 * time.Hour)
	}
	equal(t, "the losses of the last day", len(s.report.Losses), 2)
}

func TestAnAppThatBecomesStatefulKeepsItsDataThoughAnOldHomeWasRetired(t *testing.T) {
	t.Parallel()
	story, err := parseStory("deploy replicas=2 on=even +3m; deploy replicas=2 stateful on=even hook=fail +3m; off 0 +30s; retire 0 +30m; " +
		"deploy replicas=2 on=even hook=ok +45s; deploy stateful on=even hook=ok +30m")
	equal(t, "the error", err, nil)
	h := playStory(t, story)
	equal(t, "what is broken", h.broken, brokenRule{})
	equal(t, "the replicas, and what was set aside", fmt.Sprint(h.replicas(), h.machines[2].aside), "2=0 []")
}
