package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// withoutFourKeepers has lost too many machines for good, and returns their numbers.
func withoutFourKeepers(t *testing.T, powerCut bool) (*rig, []int) {
	s := installed(t, 12)
	s.Run(time.Hour)
	lost := s.report.Keepers.Machines.Members()[2:]
	if powerCut {
		s.powerCut()
		s.startAll()
	}
	for _, machine := range lost {
		s.machines[machine].powerOff()
	}
	s.Run(time.Hour)
	return s, lost
}

func (s *rig) retireFromTheGround(machines ...int) {
	for _, machine := range machines {
		s.tell(message.KindRequest, message.Request{ID: uint64(1 + machine), Action: message.Retire, Machine: machine})
	}
	s.Run(time.Hour)
}

func TestRetiringLostKeepersFromTheGroundEndsTheWait(t *testing.T) {
	t.Parallel()
	s, lost := withoutFourKeepers(t, false)
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	equal(t, "the generation before", s.status().Generation, 1)
	s.retireFromTheGround(lost...)
	s.expect(2, message.Running)
	equal(t, "the retired, the answers and the hooks", fmt.Sprint(s.report.Retired.Members(), len(s.answers), len(s.hooks)), fmt.Sprint(lost, 4, 2))
}

// The others are all unsure then, so the silent may alone know of a newer generation.
func TestAfterAPowerCutEveryLostKeeperMustBeRetiredAndTheGroundsFloorsApply(t *testing.T) {
	t.Parallel()
	s, lost := withoutFourKeepers(t, true)
	starts, floor := len(s.starts), message.Floor{Generation: 2, Reported: 1, Settled: 1}
	s.answerOverride(floor)
	s.retireFromTheGround(lost[1:]...)
	equal(t, "the answers", len(s.answers), 0)
	s.retireFromTheGround(lost[0])
	equal(t, "the retired, and the starts below the floor", fmt.Sprint(s.report.Retired.Members(), len(s.starts)), fmt.Sprint(lost, starts))
	s.answerOverride(floor)
	s.install(intent(3, "c"))
}

func TestAReplayedRetirementOverridesNoKeeper(t *testing.T) {
	t.Parallel()
	s := installed(t, 6)
	retire := message.Request{ID: 1, Action: message.Retire, Machine: 5}
	s.ask(retire)
	s.ask(message.Request{ID: 2, Action: message.Enlist, Machine: 5})
	for _, m := range s.machines[2:] {
		m.powerOff()
	}
	s.Run(time.Minute)
	s.tell(message.KindRequest, retire)
	s.Run(time.Hour)
	equal(t, "the override", s.report.Override.Reason, "")
}

func TestASiteThatIsPutBackBeginsAnEpochSaysSoAndRunsNoHookAgain(t *testing.T) {
	t.Parallel()
	for _, cue := range []string{"the ground's word", "a later epoch"} {
		t.Run(cue, func(t *testing.T) {
			s := installed(t, 1)
			var images []world.Snapshot
			for _, m := range s.members {
				images = append(images, m.Disk().Snapshot())
			}
			s.install(intent(2, "b"))
			s.holdAll("docking")
			heard := s.report
			s.powerCut()
			for i, m := range s.members {
				m.Disk().Restore(images[i])
			}
			clear(s.settled) // the older release starts until the ground is heard
			s.inbox = nil
			s.startAll()
			s.Run(time.Hour)
			receipt := message.Receipt{Epoch: heard.Epoch, WentBack: true}
			if cue == "a later epoch" {
				receipt = message.Receipt{Epoch: heard.Epoch + 1}
			}
			s.tell(message.KindReceipt, receipt)
			s.deploy(intent(2, "b"))
			s.expectWaiting(2, message.ForGround)
			equal(t, "the epoch", s.report.Epoch, receipt.Epoch+1)
			contains(t, s.losses(), "has gone back")
			answer := answerAfter(heard)
			answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 2, Reported: 2, Settled: 2}}
			s.tell(message.KindEpoch, answer)
			s.expectWaiting(2, message.ForCrew)
			s.holdAll("")
			s.expect(2, message.Running)
			equal(t, "the hooks and losses", fmt.Sprint(len(s.hooks), len(s.report.Losses)), "2 2")
			contains(t, s.losses(), "had forgotten the crew's hold (docking)")
		})
	}
}
