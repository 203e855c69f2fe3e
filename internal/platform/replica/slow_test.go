package replica_test

import (
	"fmt"
	"testing"
	"time"
)

// saves reports whether some replica saves a command within a minute.
func (s *site) saves() (saved bool) {
	for range 12 {
		if leader := s.leading(); leader != nil {
			leader.Propose(tag, []byte("k=+"), func(_ any, err error) { saved = saved || err == nil })
		}
		s.Run(5 * time.Second)
	}
	return saved
}

func TestSlowDisksElectALeader(t *testing.T) {
	for _, each := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 1400 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		for slow := 1; slow < 8; slow++ {
			for _, returns := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v on %03b, old leader returns: %v", each, slow, returns), func(t *testing.T) {
					s := runningSite(t, uint64(slow))
					leader := s.leader()
					for index, m := range s.members {
						m.Disk().SetSyncTime(each * time.Duration(slow>>index&1))
					}
					leader.Partition()
					if s.Run(3 * time.Second); returns {
						leader.Heal()
					}
					if !s.saves() {
						t.Fatalf("nothing was saved: %+v", s.members[1].Status())
					}
					term := s.leader().Status().Term
					if !s.saves() || s.leader().Status().Term > term+1 {
						t.Fatalf("the lead keeps changing: term %d follows %d", s.leader().Status().Term, term)
					}
				})
			}
		}
	}
}

func TestAnEmptyDiskThatStallsAtEverySyncCatchesUp(t *testing.T) {
	s := runningSite(t, 1)
	leader, slow, _ := s.roles()
	s.fill(leader, "k", 300, 10_000)
	slow.Disk().Wipe()
	slow.Disk().SetSyncTime(2 * time.Second)
	slow.start()
	s.await("copy", time.Minute, func() bool { return slow.get("k") == "filled" })
}
