package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// smallSite runs generation 1.
func smallSite(t *testing.T, controllers, machines int) *rig {
	s := newSiteWith(t, 1, machines, controllers-lan.Replicas)
	s.install(intent(1, "a"))
	return s
}

func TestOneControllerNeedsNoOtherComputerAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for controllers := 1; controllers <= 2; controllers++ {
		s := smallSite(t, controllers, 3)
		equal(t, "the keepers", fmt.Sprint(s.report.Keepers.Controllers.Members(), s.report.Keepers.Machines.Members(), s.report.Alone), "[0] [] true")
		if controllers == 2 { // or it could have taken over
			s.assign(message.Retire, 1)
		}
		s.powerCut()
		s.controllers[0].Start()
		s.machines[0].Host.Start()
		s.Run(20 * time.Second)
		s.expectRunning("a")
		s.install(intent(2, "b"))
		equal(t, "the epoch, and an epoch request", fmt.Sprint(s.report.Epoch, s.epochRequest.Nonce), "1 0")
	}
}

func TestOneControllerWithAnEmptyDiskStartsNothingUntilTheGroundAnswers(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 1)
	s.install(intent(2, "b"))
	answer := answerAfter(s.report)
	s.powerCut()
	s.controllers[0].wipe()
	s.startAll()
	s.deploy(intent(1, "a")) // as a relay may replay it
	s.Run(time.Hour)
	s.expectRunning("")
	contains(t, fmt.Sprint(s.overrideAt(0)), "no keeper in reach remembers")

	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 2, Reported: 2, Settled: 2}}
	s.tell(message.KindEpoch, answer)
	s.Run(time.Minute)
	s.install(intent(3, "c"))
	equal(t, "the hooks", len(s.hooks), 3)
}

func TestAMachineShowsThatTheOnlyControllerWasPutBack(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 2)
	image := s.controllers[0].Disk().Snapshot()
	for range 2 {
		s.restartLeader()
	}
	s.install(intent(2, "b"))
	s.controllers[0].Kill()
	s.controllers[0].Disk().Restore(image)
	s.controllers[0].Start()
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	contains(t, s.losses(), "gone back to an earlier state")
	equal(t, "the hooks", len(s.hooks), 2)
}

func TestTheStandbyOfOneControllerTakesOverOnlyOnTheCrewsWord(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	first, second := s.controllers[0], s.controllers[1]
	votes := func() bool { _, votes := second.seat.Place(); return votes }
	offer := func() {
		second.seat.TakePlace(func(error) {})
		s.Run(time.Minute)
	}
	first.SetSplit(true)
	s.Run(time.Hour)
	offer()
	equal(t, "whether it votes while the machines hear the first", votes(), false)

	s.powerCut()
	second.Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "whether it votes unasked", votes(), false)
	offer()
	s.expectRunning("")
	equal(t, "the override", s.startAnywayAt(1), nil)
	s.expectRunning("a")

	s.deploy(intent(2, "b"))
	s.expectWaiting(2, message.ForGround)
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.expect(2, message.Running)
	first.SetSplit(false)
	s.startAll()
	s.install(intent(3, "c"))
	equal(t, "the voter and the keepers, once the first is back", fmt.Sprint(s.leader().keeper.Seats().All(), s.report.Keepers.Controllers.Members()), "[1] [1]")
}

func TestTheStandbyOfOneControllerKeepsWhatMayStartAndNoMore(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 1)
	second := s.controllers[1]
	held := func() string { return fmt.Sprint(second.Has(releaseOf("a")), second.Has(releaseOf("b"))) }
	s.Run(time.Second)
	equal(t, "what it holds", held(), "true false")

	second.full = true
	s.install(intent(2, "b"))
	second.full = false
	s.Run(time.Minute)
	equal(t, "what it holds once its disk has room", held(), "true true")
	s.install(intent(3, "c"))
	s.Run(time.Minute)
	equal(t, "what it holds once no revert leads to the first", held(), "false true")

	s.deploy(message.Intent{App: web, Generation: 4, Remove: true})
	s.Run(time.Minute)
	equal(t, "what it holds after a removal", held(), "false false")
}

func TestOneControllerGrowsToThreeAndCannotGoBack(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 2)
	first := s.controllers[0]
	s.listed = lan.Replicas
	s.addController(false)
	s.addController(false)
	s.startAll()
	s.Run(time.Hour)
	s.install(intent(2, "b"))
	equal(t, "the epoch while the new ones wait", s.report.Epoch, 1)
	contains(t, fmt.Sprint(s.controllers[1].problems()), "controller 0 still votes alone")

	first.Kill()
	first.Start()
	s.Run(time.Hour)
	first.PowerOff()
	s.install(intent(3, "c"))
	equal(t, "an epoch request, and whether it is alone", fmt.Sprint(s.epochRequest.Nonce, s.report.Alone), "0 false")
	epoch := s.report.Epoch

	s.listed = 1
	first.Start()
	s.Run(time.Hour)
	contains(t, fmt.Sprint(first.problems()), "node.yaml lists fewer")
	s.install(intent(4, "d"))
	equal(t, "the epoch beside its old node.yaml", s.report.Epoch, epoch)
}

// A site that has grown has a controller and a machine on its first computer.
func TestALeaderThatTooFewKeepersAnswerSoonTellsTheGround(t *testing.T) {
	t.Parallel()
	for machines := 1; machines <= 2; machines++ {
		s := newSite(t, 1, machines)
		s.install(intent(1, "a"))
		for _, c := range s.controllers {
			c.SetLevel(level.Top)
		}
		first := s.leader()
		first.PowerOff()
		s.machines[0].PowerOff()
		s.Run(time.Minute)
		equal(t, "its word, and the nonce", fmt.Sprint(s.epochRequest.Stalled, s.epochRequest.Nonce), "true 0")
		contains(t, fmt.Sprint(s.epochRequest.Report.Problems), "too few keepers")
		s.startAll()
		s.install(intent(2, "b"))
		equal(t, "the epoch", s.report.Epoch, 1)
	}
}

func TestAPurgeIsRepeatedOnADiskFromBeforeItThoughNoIntentComes(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 1)
	equal(t, "whether there is data", s.machines[0].data[web], true)
	s.lostUnder(message.Floor{App: web, Generation: 2, Reported: 2, Settled: 2, Purge: 2})
	equal(t, "whether there is data afterwards", s.machines[0].data[web], false)
}

func TestAControllerKeepsWhatTheAgentOnItsDepotNeeds(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 1)
	c := s.controllers[0]
	c.SharedDepot().Retain([]digest.Sum{releaseOf("a")})
	for generation, release := range []string{"b", "c", "d"} {
		s.install(intent(uint64(generation+2), release))
	}
	s.Run(time.Hour)
	equal(t, "whether it is kept", c.Has(releaseOf("a")), true)
	c.SharedDepot().Retain(nil)
	s.Run(time.Minute)
	equal(t, "whether it is kept afterwards", c.Has(releaseOf("a")), false)
}

// lostUnder gives a lone controller an empty disk, and then the ground's floor.
func (s *rig) lostUnder(floor message.Floor) {
	answer := answerAfter(s.report)
	s.powerCut()
	s.controllers[0].wipe()
	s.startAll()
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{floor}
	s.tell(message.KindEpoch, answer)
	s.Run(time.Hour)
}

func TestAPurgeBelowTheFloorEndsThoughNothingNewerComes(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 1)
	s.lostUnder(message.Floor{App: web, Generation: 3, Reported: 1, Settled: 1})
	s.deploy(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	equal(t, "whether there is data", s.machines[0].data[web], false)
}

// Lodestar's own upgrade follows Target, and not an agent's permit.
func TestAStandbysOldRecordIsNoTarget(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.lostUnder(message.Floor{App: web, Generation: 3, Reported: 3, Settled: 3})
	if version, generation, ok := s.controllers[0].Target(web); ok {
		t.Errorf("the target is %v, of generation %d", version, generation)
	}
}
