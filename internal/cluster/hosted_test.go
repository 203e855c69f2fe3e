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
				images := imagesOf(putBack)
				s.install(intent(2, "b"))
				s.powerCut()
				restore(putBack, images)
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

// putBackPastADeploy leaves a site switched off, with two of its three computers as they were before a deploy that the third missed.
// Without deploys, there was none, and this is a plain power cut.
func putBackPastADeploy(t *testing.T, deploys bool) (s *rig, putBack []*member) {
	s, computers := grown(t, 2, 2)
	putBack = slices.Concat(computers[:2]...)
	images := imagesOf(putBack)
	computers[2][0].PowerOff()
	if deploys {
		s.install(intent(2, "b"))
	}
	s.powerCut()
	if deploys {
		restore(putBack, images)
	}
	return s, putBack
}

func imagesOf(members []*member) (images []world.Snapshot) {
	for _, m := range members {
		images = append(images, m.Disk().Snapshot())
	}
	return images
}

func restore(members []*member, images []world.Snapshot) {
	for i, m := range members {
		m.Disk().Restore(images[i])
	}
}

// Every disk is as after a plain power cut, so whatever starts then starts here too.
func TestKnownBugTwoOfThreeComputersMayBePutBackPastWhatTheThirdMissed(t *testing.T) {
	t.Parallel()
	s, _ := putBackPastADeploy(t, true)
	plain, _ := putBackPastADeploy(t, false)
	for i, m := range s.members {
		if !m.Disk().Snapshot().Equal(plain.members[i].Disk().Snapshot()) {
			t.Errorf("the disk of node %d could tell", i)
		}
	}
	broken := s.breaches()
	s.startAll()
	s.Run(time.Hour)
	knownbug.Shows(t, broken)
}

// The rig fails if the older generation starts.
func TestNothingOlderStartsOnImagesOfWhichEachNodeWasTold(t *testing.T) {
	t.Parallel()
	tell := func(s *rig, members []*member) {
		for _, m := range members {
			m.Disk().DamageKV()
		}
		s.startAll()
		s.Run(time.Hour)
		equal(t, "the older generation's instances", len(s.instancesOf("a")), 0)
	}
	tell(putBackPastADeploy(t, true))
	for _, size := range [][2]int{{2, 0}, {4, 0}, {2, 2}} {
		s, _ := grown(t, size[0], size[1])
		images := imagesOf(s.members)
		s.install(intent(2, "b"))
		s.powerCut()
		restore(s.members, images)
		tell(s, s.members)
	}
}
