package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// overriddenOnAnOldDisk has run generation 2, and then gone on from one disk that knows only of 1.
// It returns the nonce of the request from before the override.
func overriddenOnAnOldDisk(t *testing.T) (s *rig, earlier uint64) {
	s, old := leftBehind(t, 1)
	s.controllers[0].Disk().Restore(old)
	s.controllers[1].wipe()
	s.controllers[0].Start()
	s.controllers[1].Start()
	s.Run(time.Hour)
	// The older release starts, which the site's standing checks would refuse.
	s.starts, s.hooks, s.report = nil, nil, message.Report{}
	clear(s.settled)
	earlier = s.epochRequest.Nonce
	equal(t, "the refusal", s.startAnywayAt(0), nil)
	s.Run(time.Hour)
	s.expectRunning("a")
	return s, earlier
}

// answerOverride answers the latest request as the ground would.
func (s *rig) answerOverride(floor message.Floor) {
	floor.App = web
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Floors: []message.Floor{floor}})
	s.Run(time.Minute)
}

func TestOverrideWithOnlyAnOldDiskRunsNoHookAgain(t *testing.T) {
	t.Parallel()
	for outcome, floor := range map[message.State]message.Floor{
		message.Running: {Generation: 2, Reported: 2, Settled: 2},
		message.Failed:  {Generation: 2, Reported: 1, Settled: 1},
	} {
		s, _ := overriddenOnAnOldDisk(t)
		s.deploy(intent(2, "b"))
		s.Run(time.Hour)
		equal(t, "the hooks before the answer", len(s.hooks), 0)
		s.expectWaiting(2, message.ForGround)
		contains(t, fmt.Sprint(s.report.Problems), "until the ground has answered")
		s.answerOverride(floor)
		s.expect(2, outcome)
		equal(t, "the hooks after it", len(s.hooks), 0)
		s.install(intent(3, "c"))
		equal(t, "the hooks and problems", fmt.Sprint(len(s.hooks), s.report.Problems), "1 []")
	}
}

// The missing keepers may have gone on after the earlier request was answered.
func TestOnlyAnAnswerFromAfterTheOverrideLetsHooksRun(t *testing.T) {
	t.Parallel()
	s, earlier := overriddenOnAnOldDisk(t)
	s.tell(message.KindEpoch, message.Epoch{Nonce: earlier, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 1}}})
	s.deploy(intent(3, "c"))
	asked := s.epochRequest.Nonce
	for _, c := range s.controllers[:2] {
		c.Kill()
		c.Start()
	}
	s.expectWaiting(3, message.ForGround)
	equal(t, "the next leader's nonce", s.epochRequest.Nonce, asked)
	s.answerOverride(message.Floor{Generation: 2, Reported: 1, Settled: 1})
	s.expect(3, message.Running)
	equal(t, "the hooks", len(s.hooks), 1)
}

func TestAReleaseWithNoHookNeedsNoAnswerToTheOverride(t *testing.T) {
	t.Parallel()
	s, _ := overriddenOnAnOldDisk(t)
	plain := intent(3, "c")
	plain.Spec.Hooks.BeforeRollout = nil
	s.install(plain)
}

func TestAnUnansweredOverrideKeepsNothingFromHealing(t *testing.T) {
	t.Parallel()
	s, _ := overriddenOnAnOldDisk(t)
	s.deploy(intent(3, "c"))
	s.expectWaiting(3, message.ForGround)
	s.powerCut()
	for _, m := range []*member{s.controllers[0].member, s.controllers[1].member, s.machines[0].member} {
		m.Start()
	}
	s.expectWaiting(3, message.ForGround)
	s.expectRunning("a")
	s.send(message.Intent{App: web, Generation: 4, Remove: true})
	s.expect(4, message.Removed)
}

func TestARequiredHookThatAnOverrideBarsWaitsForADecision(t *testing.T) {
	t.Parallel()
	for _, onUnknown := range []spec.OnUnknown{spec.DefaultApp().Hooks.OnUnknown, spec.Continue} {
		s, _ := overriddenOnAnOldDisk(t)
		required := intent(2, "b")
		required.Required, required.Spec.Hooks.OnUnknown = true, onUnknown
		s.deploy(required)
		s.answerOverride(message.Floor{Generation: 2, Reported: 1, Settled: 1})
		if onUnknown == spec.Continue {
			s.expect(2, message.Running)
		} else {
			s.expectWaiting(2, message.ForDecision)
		}
		s.install(intent(3, "c"))
		equal(t, "the hooks", len(s.hooks), 1)
	}
}

func TestAnOverrideThatGivesUpNoRecordKeepsNoHookWaiting(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{3, 4} { // with three, the rest can still look
		s := installed(t, 5)
		if gone == 3 {
			s.controllers[(s.leader().place+1)%3].PowerOff()
		}
		for _, m := range s.machines[:gone] {
			m.powerOff()
		}
		s.Run(time.Hour)
		equal(t, "the refusal", s.overrideAt(s.leader().place), nil)
		s.install(intent(2, "b"))
		equal(t, "the hooks", len(s.hooks), 2)
	}
}

func TestAnOverrideRepeatsNoScheduledRun(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	s.install(job(1, "0 */6 * * *"))
	s.Run(7*time.Hour - s.Now())
	s.machines[0].powerOff()
	old := s.controllers[0].Disk().Snapshot()
	s.Run(6 * time.Hour)
	equal(t, "the runs", len(s.runs), 2)
	s.powerCut()
	s.controllers[0].Disk().Restore(old)
	s.controllers[1].wipe()
	for _, m := range []*member{s.controllers[0].member, s.controllers[1].member, s.machines[0].member} {
		m.Start()
	}
	s.Run(time.Hour)
	equal(t, "the refusal", s.startAnywayAt(0), nil)
	s.Run(time.Hour)
	equal(t, "the runs after the override", len(s.runs), 2)
	contains(t, s.status().Runs.Why, "may have been skipped")
	s.Run(4 * time.Hour)
	equal(t, "the runs after the next time", len(s.runs), 3)
}

func TestStatusSaysWhyNothingHealsBelowAFloor(t *testing.T) {
	t.Parallel()
	s, _ := overriddenOnAnOldDisk(t)
	s.answerOverride(message.Floor{Generation: 3, Reported: 2, Settled: 2})
	staged := intent(3, "c")
	staged.NotBefore = s.leader().now() + 7*24*3600
	s.deploy(staged)
	s.machines[0].crashAll()
	s.expectWaiting(3, message.ForTimeAfterLoss)
	s.expectRunning("")
	contains(t, s.status().Note, "nothing starts until generation 3")
}
