package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func startEach(members ...*member) {
	for _, m := range members {
		m.Start()
	}
}

// overriddenOnOneRack has gone on without controller 2 and machines 1 and 2, which it returns.
func overriddenOnOneRack(s *rig) (missing []*member) {
	startEach(s.controllers[0].member, s.controllers[1].member, s.machines[0].member)
	s.Run(time.Hour)
	equal(s.t, "the refusal", s.overrideAt(0), nil)
	return []*member{s.controllers[2].member, s.machines[1].member, s.machines[2].member}
}

func TestAHookRunsOnceTheKeepersThatWereGivenUpAreBack(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		s := installed(t, 3)
		s.powerCut()
		for _, m := range overriddenOnOneRack(s) {
			if m.Start(); restarts { // each has caught up by the time that the last returns
				s.Run(time.Hour)
				s.powerCut()
				startEach(s.controllers[0].member, s.controllers[1].member, s.machines[0].member, m)
				s.Run(time.Hour)
			}
		}
		s.startAll()
		s.Run(time.Hour)
		s.deploy(intent(2, "b"))
		s.answerOverride(message.Floor{Generation: 2, Reported: 1, Settled: 1})
		s.expect(2, message.Running)
		equal(t, "the hooks and problems", fmt.Sprint(len(s.hooks), s.report.Problems), "2 []")
	}
}

func TestOnlyTheReturnOfEveryKeeperWithItsDiskEndsADoubt(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(s *rig, missing []*member){
		"one stays away": func(_ *rig, missing []*member) { startEach(missing[1:]...) },
		"they are empty": func(s *rig, missing []*member) {
			for _, m := range missing {
				m.wipe()
				m.Start()
			}
			s.Run(time.Hour)
			s.powerCut()
			s.startAll()
		},
		"a second override gave up only the survivors": func(s *rig, _ []*member) {
			s.controllers[1].PowerOff()
			s.Run(time.Hour)
			equal(t, "the second refusal", s.overrideAt(0), nil)
			s.controllers[1].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			s.powerCut()
			comeBack(s, overriddenOnOneRack(s))
			s.Run(time.Hour)
			s.deploy(intent(2, "b"))
			s.expectWaiting(2, message.ForGround)
		})
	}
}

// The survivors know only an old roster, and neither generation 2 nor its hook.
func TestKeepersThatReturnTellOfTheHookThatTheyRan(t *testing.T) {
	t.Parallel()
	s, _ := overriddenOnAnOldDisk(t)
	s.deploy(intent(2, "b"))
	s.expectWaiting(2, message.ForGround)
	s.startAll()
	s.expect(2, message.Running)
	s.install(intent(3, "c"))
	equal(t, "the hooks", len(s.hooks), 1)
}
