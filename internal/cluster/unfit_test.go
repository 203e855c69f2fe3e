package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// revertPast has the crew revert release b, once no release can start on some machines.
// It returns the fewest instances that served at any moment.
func revertPast(t *testing.T, machines int, spoilt ...int) (s *rig, fewest int) {
	s = installed(t, machines)
	next := intent(2, "b")
	next.Keep = append(next.Keep, releaseOf("a").Short())
	s.install(next)
	for _, index := range spoilt {
		s.machines[index].data[web+" is spoilt"] = true
	}
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 2, "it is slow", done) }), nil)
	fewest = 3
	s.RunUntil(6*time.Hour, func() bool {
		fewest = min(fewest, len(s.instances(web)))
		return false
	})
	equal(t, "the state", s.status().State, message.Failed)
	return s, fewest
}

func TestRevertGetsPastAMachineOnWhichTheGoodReleaseFails(t *testing.T) {
	t.Parallel()
	for machines, spoilt := range map[int][]int{4: {0}, 6: {0, 3, 4}} {
		s, fewest := revertPast(t, machines, spoilt...)
		s.expectRunning("a a a")
		equal(t, "the healthy instances", s.status().Healthy, 3)
		equal(t, "the fewest instances", fewest, 2)
	}
}

func TestRevertWithNowhereToGoKeepsMaxUnavailableUntilTheMachineIsDrained(t *testing.T) {
	t.Parallel()
	for machines, spoilt := range map[int][]int{3: {0}, 5: {0, 3, 4}} {
		s, fewest := revertPast(t, machines, spoilt...)
		contains(t, s.status().Note, "the revert is blocked on machine")
		equal(t, "the fewest instances", fewest, 2)
		equal(t, "the failed release still serves", len(s.instancesOf("b")) > 0, true)
		for at, index := range spoilt {
			s.ask(message.Request{ID: uint64(at + 1), Action: message.Drain, Machine: index})
		}
		s.Run(time.Hour)
		s.expectRunning("a a")
	}
}

func TestAMachineThatWasMendedKeepsItsReplicaThroughACrash(t *testing.T) {
	t.Parallel()
	s, _ := revertPast(t, 3, 0)
	delete(s.machines[0].data, web+" is spoilt")
	s.Run(time.Hour)
	s.expectRunning("a a a")
	for _, slot := range s.leader().Controller.apps[web].Slots {
		equal(t, "what is held against a machine", slot.Unfit, 0)
	}
}
