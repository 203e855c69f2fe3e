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
	t.Parallel()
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
	t.Parallel()
	s := runningSite(t, 1)
	leader, slow, _ := s.roles()
	s.fill(leader, "k", 300, 10_000)
	slow.Disk().Wipe()
	slow.Disk().SetSyncTime(2 * time.Second)
	slow.start()
	s.await("copy", time.Minute, func() bool { return slow.get("k") == "filled" })
}

var anyPace = []time.Duration{2 * time.Second, 8 * time.Second, 12 * time.Second, 45 * time.Second, 10 * time.Minute}

// slowDown gives some of the disks a pace, a little different for each, and returns a patient site's limit.
func (s *site) slowDown(which int, each time.Duration) time.Duration {
	for index, m := range s.members {
		m.Disk().SetSyncTime((each + each*time.Duration(index)/7) * time.Duration(which>>index&1))
	}
	return time.Minute + 30*each
}

// commits reports whether a command is applied within a limit, whatever its proposer is told.
func (s *site) commits(key string, limit time.Duration) bool {
	for end := s.Now() + limit; s.Now() < end; s.Run(limit / 100) {
		if leader := s.leading(); leader != nil && leader.get(key) != "" {
			return true
		} else if leader != nil {
			leader.Propose(tag, []byte(key+"=+"), nil)
		}
	}
	return false
}

func forAnyPace(t *testing.T, test func(t *testing.T, s *site, slow int, each time.Duration)) {
	for _, each := range anyPace {
		for slow := 1; slow < 8; slow++ {
			t.Run(fmt.Sprintf("%v on %03b", each, slow), func(t *testing.T) { test(t, runningSite(t, uint64(slow)), slow, each) })
		}
	}
}

func TestDisksOfAnyPaceElectALeaderAndKeepIt(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		forAnyPace(t, func(t *testing.T, s *site, slow int, each time.Duration) {
			leader, limit := s.leader(), s.slowDown(slow, each)
			if leader.Kill(); restarts {
				leader.start()
			}
			if !s.commits("a", limit) {
				t.Fatal("nothing was committed")
			}
			term := s.leader().Status().Term
			if !s.commits("b", limit) || !s.commits("c", limit) || s.leader().Status().Term > term+2 {
				t.Fatal("the lead keeps changing")
			}
		})
	}
}

// A pair needs one call unless a sync takes minutes. Otherwise the first calls only show the pace.
func TestDisksOfAnyPaceBeginAnEpoch(t *testing.T) {
	t.Parallel()
	for _, pair := range []bool{false, true} {
		forAnyPace(t, func(t *testing.T, s *site, slow int, each time.Duration) {
			s.put(s.leader(), "k=kept")
			limit, calls := s.slowDown(slow, each), 6
			for _, m := range s.members {
				m.Kill()
			}
			s.members[0].start()
			s.members[1].start()
			if !pair {
				s.members[1].Kill()
				s.members[1].Disk().Wipe()
				s.members[2].Disk().Wipe()
				s.members[1].start()
				s.members[2].start()
			} else if each < 20*time.Second {
				calls = 1
			}
			s.Run(time.Second)
			for range calls {
				if err := s.members[0].Reform(s.members[0].Status().HighestEpoch+1, nil); err != nil {
					t.Fatal(err)
				}
				if s.commits("a", limit) {
					if got := s.leading().get("k"); got != "kept" {
						t.Errorf("the new epoch has k=%q", got)
					}
					return
				}
			}
			t.Errorf("nothing was committed after %d calls", calls)
		})
	}
}
