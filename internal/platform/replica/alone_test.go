package replica_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/replica"
)

func loneSite(t *testing.T, seed uint64) (*site, *member) {
	s := newSite(t, seed)
	for _, m := range s.members {
		m.prepare = nil
	}
	m := s.members[0]
	m.alone, m.prepare = true, replica.InitAlone
	m.start()
	return s, s.leader()
}

func TestAGroupOfOneKeepsWhatItHasConfirmedThroughPowerCuts(t *testing.T) {
	t.Parallel()
	s, m := loneSite(t, 1)
	for round := range 50 {
		s.put(m, fmt.Sprint("k=", round))
		m.PowerOff()
		m.start()
		s.expect(m, "k", fmt.Sprint(round)) // asked before it has found out what it had committed
	}
}

func TestAGroupOfOneWaitsForAReformIfItIsEmptyOrWasOneOfThree(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{"empty": "", "one of three": "v"} {
		s := runningSite(t, 1)
		s.put(s.leader(), "k=v")
		s.converge()
		for _, m := range s.members {
			m.Kill()
		}
		m := s.members[0]
		if m.alone = true; name == "empty" {
			m.Disk().Wipe()
		}
		m.start()
		if s.Run(time.Minute); m.Status().Phase != replica.Waiting {
			t.Fatalf("%s: it runs unasked: %+v", name, m.Status())
		}
		if err := m.Reform(2, nil); err != nil {
			t.Fatal(err)
		}
		s.expect(s.leader(), "k", want)
	}
}

func TestAGroupOfOneGrowsToThreeWithItsLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s, m := loneSite(t, seed)
		s.fill(m, "before", int(seed)*100, 10)
		old := m.Disk().Snapshot()
		s.startAll()
		s.put(m, "k=while the others wait")
		m.Kill()
		m.alone = false
		m.start()
		s.put(s.leader(), "later=v")
		s.converge()

		m.Kill()
		m.Disk().Restore(old)
		s.expect(s.leader(), "k", "while the others wait")
		m.start()
		s.converge()
		s.expect(m, "later", "v")
	}
}
