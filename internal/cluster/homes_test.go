package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func (r *fakeRuntime) useData(p *program) {
	if p.App == web {
		p.found = r.writer
		r.writer = cmp.Or(r.writer, fmt.Sprintf("replica %s since %v", p.Env[order.ReplicaVariable], r.site.Now()))
	}
}

func (r *fakeRuntime) Contents(app string) agent.Contents {
	folders := map[string]agent.Folder{}
	if files, exists := r.data[app]; exists {
		folders[agent.DataFolder] = agent.Folder{Identity: crc32.ChecksumIEEE([]byte(app + r.writer)), Files: files, Apart: r.apart}
	}
	if r.volume.Identity != 0 {
		folders["-volume"] = r.volume
	}
	return agent.Contents{Folders: folders, Disks: r.disks}
}

func (r *fakeRuntime) Store(name string, value uint64, done func(bool)) {
	r.Set(name, value)
	if r.tags[name] == value {
		r.Process().Post(func() { done(true) })
	}
}

func (r *fakeRuntime) SetAside(app string, done func(error)) {
	if r.undeletable {
		r.Process().Post(func() { done(errors.New("device or resource busy")) })
		return
	}
	r.aside, r.writer = append(r.aside, r.writer), ""
	delete(r.data, app)
	r.Process().Post(func() { done(nil) })
}

func stateful(generation uint64, replicas spec.Replicas, settings ...string) message.Intent {
	next := intent(generation, fmt.Sprint(generation), settings...)
	next.Spec.Stateful, next.Spec.Replicas = true, replicas
	return next
}

func stateless(generation uint64, replicas spec.Replicas) message.Intent {
	next := stateful(generation, replicas)
	next.Spec.Stateful = false
	return next
}

// replicas lists MACHINE=REPLICA for each instance.
func (s *rig) replicas() (text string) {
	for _, p := range s.instances(web) {
		text += fmt.Sprintf("%d=%s ", p.machine, p.Env[order.ReplicaVariable])
	}
	return text
}

func (s *rig) assign(action message.Action, machine int) {
	s.t.Helper()
	equal(s.t, "the crew's word", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Assign(machine, action, done) }), nil)
}

// runOnce lets time pass, during which no replica may run twice.
func (s *rig) runOnce(d time.Duration) {
	s.t.Helper()
	s.RunUntil(d, func() bool {
		var numbers []string
		for _, p := range s.instances(web) {
			if slices.Contains(numbers, p.Env[order.ReplicaVariable]) {
				s.t.Fatalf("a replica runs twice: %s", s.replicas())
			}
			numbers = append(numbers, p.Env[order.ReplicaVariable])
		}
		return false
	})
}

// vacated has two replicas on machines 2 and 1. Machine 0 is in service, with the data that replica 0 left.
func vacated(t *testing.T) *rig {
	s := newSite(t, 1, 3)
	s.install(stateful(1, 2))
	s.assign(message.Retire, 0)
	s.runOnce(time.Hour)
	s.assign(message.Enlist, 0)
	s.runOnce(time.Hour)
	equal(t, "after a retirement", s.replicas(), "1=1 2=0 ")
	return s
}

func TestReplicaNeverStartsOnDataThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*rig){
		"another replica": func(s *rig) { s.assign(message.Retire, 1) },
		"the same one":    func(s *rig) { s.assign(message.Retire, 2) },
		"a new one":       func(s *rig) { s.deploy(stateful(2, 3)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := vacated(t)
			left := s.machines[0].writer
			move(s)
			s.runOnce(time.Hour)
			equal(t, "the first instance's machine and data", fmt.Sprint(s.instances(web)[0].machine, s.instances(web)[0].found), "0")
			equal(t, "set aside", fmt.Sprint(s.machines[0].aside), fmt.Sprint([]string{left}))
			equal(t, "healthy", s.status().Healthy, s.status().Replicas)
		})
	}
}

func TestMovedReplicaPrefersAMachineWithNoData(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateful(1, 1))
	s.assign(message.Retire, 0)
	s.runOnce(time.Hour)
	s.assign(message.Enlist, 0)
	s.assign(message.Retire, 1)
	s.runOnce(time.Hour)
	equal(t, "replicas and set aside", fmt.Sprint(s.replicas(), s.machines[0].aside), "2=0 []")
}

func TestReplicaWaitsWhileLeftDataCannotBeSetAside(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	s.machines[0].undeletable = true
	s.assign(message.Retire, 1)
	s.runOnce(10 * time.Minute)
	equal(t, "replicas", s.replicas(), "2=0 ")
	equal(t, "a reason is given", s.status().Note != "", true)
	s.machines[0].undeletable = false
	s.runOnce(time.Hour)
	equal(t, "replicas", s.replicas(), "0=1 2=0 ")
}

func TestCorrectedRetirementRunsEachReplicaOnce(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, time.Second, 5 * time.Second} {
		s := newSite(t, 1, 3)
		s.install(stateful(1, 2))
		s.assign(message.Retire, 0)
		s.runOnce(pause)
		s.assign(message.Enlist, 0)
		s.assign(message.Retire, 1)
		s.runOnce(time.Hour)
		equal(t, "instances", len(s.instances(web)), 2)
	}
}

func TestRetiredMachineRunsNoReplicaWhateverHoldsTheApp(t *testing.T) {
	t.Parallel()
	held := stateful(2, 1, "HOOK=fail")
	held.Spec.Rollout.OnFailure = spec.Hold
	slow := stateful(2, 1, "HOOK=slow")
	slow.Spec.Hooks.Timeout = spec.Duration(time.Hour)
	for _, next := range []message.Intent{held, slow} {
		for _, rebooted := range []bool{true, false} {
			s := newSite(t, 1, 3)
			s.install(stateful(1, 1))
			if s.machines[0].Partition(); rebooted {
				s.machines[0].powerOff()
			}
			s.assign(message.Retire, 0)
			s.Run(time.Minute)
			s.deploy(next)
			s.Run(time.Minute)
			s.machines[0].Heal()
			if rebooted {
				s.machines[0].Host.Start()
			}
			s.Run(time.Minute)
			equal(t, "replicas", s.replicas(), "1=0 ")
		}
	}
}

func TestDataNamesItsReplicaWhenAllElseIsForgotten(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	writers := fmt.Sprint(s.machines[1].writer, s.machines[2].writer)
	s.assign(message.Retire, 0)
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.machines[0].tags = map[string]uint64{}
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	s.tell(message.KindEpoch, message.Epoch{Epoch: 9, Nonce: s.epochRequest.Nonce, Floors: []message.Floor{{App: web, Generation: 1, Settled: 1}}})
	s.Run(time.Hour)
	s.install(stateful(2, 2))
	equal(t, "replicas", s.replicas(), "1=1 2=0 ")
	equal(t, "data", fmt.Sprint(s.machines[1].writer, s.machines[2].writer), writers)
}

func TestGenerationFailsIfAReplicasHomeCannotTakeIt(t *testing.T) {
	t.Parallel()
	for why, edit := range map[string]func(*spec.App){
		"lacks the labels":           func(app *spec.App) { app.Machines = map[string]string{"odd": "true"} },
		"has given port 80 to rival": func(app *spec.App) { app.Port = 80 },
	} {
		s := newSite(t, 1, 3)
		s.install(stateful(1, 1))
		rival := intent(1, "rival")
		rival.App, rival.Spec.Port = "rival", 80
		s.deploy(rival)
		s.Run(time.Minute)
		next, starts, hooks := stateful(2, 1), len(s.starts), len(s.hooks)
		edit(&next.Spec)
		s.deploy(next)
		s.expect(2, message.Failed)
		contains(t, s.outcomes[2].Note, "machine 0, which "+why)
		equal(t, "starts and hooks", fmt.Sprint(len(s.starts), len(s.hooks)), fmt.Sprint(starts, hooks))
		s.expectRunning("1")
	}
}

func TestHomeThatWasAwayStartsNothingThatItsLabelsForbid(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 2))
	s.machines[0].powerOff()
	s.Run(time.Minute)
	odd := stateful(2, 2)
	odd.Spec.Machines = map[string]string{"odd": "true"}
	s.install(odd)
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "replicas", s.replicas(), "1=1 ")
	contains(t, s.status().Note, "machine 0, which lacks the labels")
}

func TestBecomingStatefulAgainTakesNothingFromTheGoodRelease(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	s.install(intent(2, "b"))
	s.fewest = 3
	s.deploy(stateful(3, 3, "APP=crash"))
	s.expect(3, message.Failed)
	s.expectRunning("b b b")
	equal(t, "fewest healthy, and set aside", fmt.Sprint(s.fewest, s.machines[0].aside), "2 []")
}

func TestRolloutSaysWhichHomeItWaitsFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateful(1, 1))
	s.machines[0].powerOff()
	s.Run(time.Minute)
	s.deploy(stateful(2, 1))
	s.Run(2 * time.Hour)
	contains(t, s.status().Note, "replica 0 waits for machine 0")
}

func TestPurgeReachesDataThatWasSetAsideOnAMachineThatWasAway(t *testing.T) {
	t.Parallel()
	s := vacated(t)
	cleared := s.machines[0]
	s.assign(message.Retire, 1)
	s.await("data that is set aside", func() bool { return len(cleared.aside) > 0 })
	s.Run(time.Millisecond)
	cleared.Partition()
	s.Run(time.Minute)
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	cleared.Heal()
	s.Run(time.Hour)
	equal(t, "set aside", len(cleared.aside), 0)
}
