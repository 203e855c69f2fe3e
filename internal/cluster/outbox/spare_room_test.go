package outbox

import (
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

// crowdedDisk has no room until a machine on the same computer has made some.
type crowdedDisk struct {
	depot.Crates
	freed *bool
}

func (c crowdedDisk) Room() depot.Room {
	if *c.freed {
		return c.Crates.Room()
	}
	return depot.Room{Size: 1 << 30}
}

type crowdedFolders struct {
	Folders
	machine *testMachine
	freed   *bool
}

func (c crowdedFolders) Pack(order Packing, done func(digest.Sum, error)) {
	if *c.freed {
		c.Folders.Pack(order, done)
		return
	}
	c.machine.process.Post(func() { done(digest.Sum{}, syscall.ENOSPC) })
}

func TestAFileIsTakenThoughSpareTreesHoldItsRoom(t *testing.T) {
	crowd := func(place int) func(*testSite, *bool) {
		return func(s *testSite, freed *bool) {
			s.docks[place].stock.depot = crowdedDisk{Crates: s.docks[place].stock.depot, freed: freed}
		}
	}
	for name, fill := range map[string]func(*testSite, *bool){
		"the leader's disk": crowd(0),
		"a follower's":      crowd(1),
		"the machine's": func(s *testSite, freed *bool) {
			s.machines[0].config.Folders = crowdedFolders{s.machines[0].config.Folders, s.machines[0], freed}
		},
	} {
		s, freed := newSite(t, 3, 1), false
		s.put(0, "first")
		s.Run(time.Hour)
		s.machines[0].config.MakeRoom = func() { freed = true }
		fill(s, &freed)
		s.put(0, "second")
		if s.Run(2 * time.Hour); len(s.docks[1].stock.all()) != 2 {
			t.Errorf("on %s: a follower has %d crates", name, len(s.docks[1].stock.all()))
		}
	}
}
