package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/knownbug"
)

// grown is a site whose first machines share their computers with controllers. It gives each computer's nodes.
func grown(t *testing.T, machines, hosted int) (s *rig, computers [][]*member) {
	s = installed(t, machines)
	s.powerCut()
	s.hosted = hosted
	s.startAll()
	s.Run(time.Hour)
	for _, c := range s.controllers {
		computers = append(computers, []*member{c.member})
	}
	for i, m := range s.machines {
		if i < hosted {
			computers[i] = append(computers[i], m.member)
		} else {
			computers = append(computers, []*member{m.member})
		}
	}
	return s, computers
}

// Two computers are put back, and any one other returns late. The rig fails if the older generation starts.
func TestTwoComputersMayBePutBackThoughEachIsAControllerAndAMachine(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{1, 1}, {2, 1}, {2, 2}, {3, 2}, {4, 2}} {
		for late := 2; late < 3+size[0]-size[1]; late++ {
			t.Run(fmt.Sprint(size, late), func(t *testing.T) {
				s, computers := grown(t, size[0], size[1])
				putBack := slices.Concat(computers[:2]...)
				var images []world.Snapshot
				for _, m := range putBack {
					images = append(images, m.Disk().Snapshot())
				}
				s.install(intent(2, "b"))
				s.powerCut()
				for i, m := range putBack {
					m.Disk().Restore(images[i])
				}
				for _, m := range slices.Concat(slices.Delete(slices.Clone(computers), late, late+1)...) {
					m.Start()
				}
				s.Run(time.Hour)
				s.startAll()
				s.Run(time.Hour)
				equal(t, "the instances of each generation", fmt.Sprint(len(s.instancesOf("a")), len(s.instancesOf("b"))), fmt.Sprint(0, min(3, size[0])))
			})
		}
	}
}

func TestAGrownSiteOfFourComputersGoesOnWithoutItsFirst(t *testing.T) {
	t.Parallel()
	s, computers := grown(t, 2, 1)
	equal(t, "the machines that are keepers", fmt.Sprint(s.report.Keepers.Machines.Members()), "[1]")
	s.machines[0].powerOff()
	computers[0][0].PowerOff()
	s.install(intent(2, "b"))
}

func TestKnownBugTwoOfThreeComputersMayBePutBackPastWhatTheThirdMissed(t *testing.T) {
	t.Parallel()
	s, computers := grown(t, 2, 2)
	putBack := slices.Concat(computers[:2]...)
	var images []world.Snapshot
	for _, m := range putBack {
		images = append(images, m.Disk().Snapshot())
	}
	computers[2][0].PowerOff()
	s.install(intent(2, "b"))
	s.powerCut()
	broken := s.breaches()
	for i, m := range putBack {
		m.Disk().Restore(images[i])
	}
	s.startAll()
	s.Run(time.Hour)
	knownbug.Shows(t, broken)
}
