package ondisk

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
)

// cramp gives a member a disk of some size for its chunks, of which one MiB is the reserve.
func cramp(m *member, size int64) {
	m.Admission.room = func() siteRoom { return siteRoom{apps: size - m.Stored(), own: size - m.Stored(), reserve: 1 << 20} }
}

func TestAMachineTakesNoRoomForAReleaseThatDoesNotFit(t *testing.T) {
	t.Parallel()
	site, s, dir := newSite(t, 1), newSample(t, noise(1, 2<<20)), t.TempDir()+"/tree"
	agent := site[lan.Replicas]
	site[0].plant(t, s)
	cramp(agent, 2*s.Size())
	if err := agent.get(s.ID()); !errors.Is(err, syscall.ENOSPC) || agent.Stored() > 0 {
		t.Fatalf("it has fetched %d bytes: %v", agent.Stored(), err)
	}
	cramp(agent, 3*s.Size())
	ok(t, agent.get(s.ID()))
	cramp(agent, 2*s.Size())
	if err := agent.Install(s.ID(), dir, -1, -1); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("its tree may take the reserve: %v", err)
	}
	agent.Hurry(s.ID().Short())
	ok(t, agent.Install(s.ID(), dir, -1, -1))
}

func TestDamagedFilesAreMendedFromTheReserve(t *testing.T) {
	t.Parallel()
	agent, s, dir := newSite(t, 1)[lan.Replicas], newSample(t, noise(1, 2<<20)), t.TempDir()+"/tree"
	agent.plant(t, s)
	ok(t, errors.Join(agent.Install(s.ID(), dir, -1, -1), os.Truncate(dir+"/file0", 1)))
	cramp(agent, 2*s.Size())
	ok(t, agent.Install(s.ID(), dir, -1, -1))
}

func TestRoomIsPromisedOnceAndASmallFixPassesInsideTheReserve(t *testing.T) {
	agent := newSite(t, 1)[lan.Replicas]
	cramp(agent, 4<<20)
	admits := func(bytes int64) (func(), bool) {
		end, err := agent.Admission.Admit(digest.Sum{1}, bytes)
		return end, err == nil
	}
	end, first := admits(2 << 20)
	_, second := admits(2 << 20)
	end()
	end, third := admits(2 << 20)
	end()
	cramp(agent, 1000)
	if _, small := admits(500); !first || second || !third || !small {
		t.Errorf("the first passes: %v; one beside it: %v; one after it: %v; a small one: %v", first, second, third, small)
	}
}

func TestAMachineKeepsNothingOfADraftWhoseReleaseDoesNotFit(t *testing.T) {
	t.Parallel()
	site, s := newSite(t, 1), threeUnits(t)
	leader, agent, p := site[1], site[lan.Replicas], newTrickle(t, s)
	cramp(agent, 2*s.Size())
	applied := p.applyAt(leader, len(p.pieces)-1)
	agent.Retain(nil)
	agent.Expect(s.ID(), lan.Replica(1))
	eventually(t, "the agent has followed the draft", func() bool { return agent.Stored() >= s.Size()/2 })
	cramp(agent, s.Size())
	p.here.Add(1)
	ok(t, <-applied)
	if err := agent.get(s.ID()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the fetch ended with %v", err)
	}
	eventually(t, "it has freed what it followed", func() bool { return agent.Stored() == 0 })
}

func TestAControllerFreesWhatItHasOutgrownBeforeItAddsARelease(t *testing.T) {
	t.Parallel()
	site, old, next := newSite(t, 1), newSample(t, noise(1, 1<<20)), threeUnits(t)
	site[1].plant(t, next)
	for name, add := range map[string]func(*member) error{
		"a copy":  func(m *member) error { return m.get(next.ID()) },
		"a patch": func(m *member) error { p := newTrickle(t, next); return <-p.applyAt(m, len(p.pieces)) },
	} {
		controller := site[map[string]int{"a copy": 0, "a patch": 2}[name]]
		ForController(controller.Depot)
		controller.plant(t, old)
		controller.mu.Lock()
		controller.retained, controller.retainedAt = map[digest.Sum]bool{}, controller.store.Now() // as Retain, while the collector rests
		controller.mu.Unlock()
		if ok(t, add(controller)); controller.Stored() != next.Size() {
			t.Errorf("after %s it stores %d bytes of a release of %d", name, controller.Stored(), next.Size())
		}
	}
}
