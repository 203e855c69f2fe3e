package replica_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
)

func (s *site) expectWaiting(m *member, peers ...*member) {
	s.t.Helper()
	var want []int
	for index, other := range s.members {
		if slices.Contains(peers, other) {
			want = append(want, index)
		}
	}
	s.Run(time.Minute)
	if got := m.Status(); got.Phase != replica.Waiting || !slices.Equal(got.WaitingFor, want) {
		s.t.Fatalf("%v is at %+v, want it waiting for %v", m.Host, got, want)
	}
}

// A command is on the leader and one follower. The leader dies, and that
// follower forgets it. Stock Raft would elect one of the two that lack it.
func TestOldDiskCannotOutvoteASavedCommand(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"old", "empty", "marker"} {
		for seed := range uint64(10) {
			s := runningSite(t, seed)
			leader, forgetful, behind := s.roles()
			s.put(leader, "k=old")
			s.Run(time.Second)
			old := forgetful.Disk().Snapshot()
			behind.Partition()
			s.Run(5 * time.Second)
			s.put(leader, "k=saved")
			leader.Kill()
			if forgetful.Disk().Wipe(); loss == "old" {
				forgetful.Disk().Restore(old)
			} else if loss == "marker" {
				forgetful.prepare = replica.Init
			}
			forgetful.start()
			behind.Heal()

			s.expectWaiting(forgetful, leader)
			if s.leading() != nil {
				t.Fatalf("%s disk: a leader was elected without the saved command", loss)
			}
			if got := forgetful.get("k"); loss == "old" && got != "old" {
				t.Fatalf("the unconfirmed state has %q", got)
			}
			leader.start()
			s.converge()
			s.expect(behind, "k", "saved")
		}
	}
}

// The leader's Match for a member never falls, so stock Raft would panic.
func TestOldDiskRejoinsALiveLeader(t *testing.T) {
	t.Parallel()
	for _, commands := range []int{1, 5000} {
		s := runningSite(t, 1)
		leader, forgetful, other := s.roles()
		old := forgetful.Disk().Snapshot()
		s.fill(leader, "k", commands, 10)
		s.Run(time.Second)
		forgetful.Disk().Restore(old)
		forgetful.start()
		s.Run(time.Second)
		other.Kill()
		s.put(leader, "k=after")
		s.expect(forgetful, "k", "after")
	}
}

// A leader's entry is stored by a follower that then forgets it, and its
// acknowledgement is used only later. Copying up to the commit index is too little.
func TestOldDiskKeepsItsUnusedAcknowledgements(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, forgetful, behind := s.roles()
	old := forgetful.Disk().Snapshot()
	behind.Disk().SetFull(true)
	s.put(leader, "k=old")
	s.Run(5 * time.Second)

	leader.Disk().SetFull(true)
	saved := false
	leader.Propose(tag, []byte("k=saved"), func(_ any, err error) { saved = err == nil })
	s.Run(100 * time.Millisecond)
	forgetful.Disk().Restore(old)
	forgetful.start()
	s.Run(500 * time.Millisecond)
	leader.Disk().SetFull(false)
	s.await("commit", time.Second, func() bool { return saved })
	leader.Kill()
	behind.Disk().SetFull(false)
	s.leader()
	s.expect(behind, "k", "saved")
}

// A candidate holds a vote, but cannot count its own until its disk has room.
// The voter loses its disk, and a second candidate asks for the same term.
func TestForgottenVoteIsNotCastAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	first, second, voter := s.members[0], s.members[1], s.members[2]
	s.startAll()
	for _, m := range []*member{first, second} {
		s.await("start", time.Second, func() bool { return m.Status().Phase == replica.Running })
	}
	world.Cut(first.Host, second.Host)
	first.Disk().SetFull(true)
	second.Pause()
	term := first.Status().Term + 1
	s.await("vote", time.Second, func() bool { return voter.Status().Term == term })
	s.Run(20 * time.Millisecond)

	voter.Disk().Wipe()
	second.Resume()
	voter.start()
	s.await("catching up", time.Second, func() bool { return voter.Status().Epoch != 0 })
	first.Pause()
	if got := s.leader().Status(); got.Term <= term {
		t.Fatalf("the voter chose two leaders for term %d: %+v", term, got)
	}
}

func TestEmptyDisksNeverStartAGroup(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	s.put(s.members[0], "k=saved")
	for _, m := range s.members[:2] {
		m.Disk().Wipe()
	}
	s.startAll()
	s.expectWaiting(s.members[0]) // the two may have held what the third lacks
	s.members[2].Disk().Wipe()
	s.startAll()
	for _, m := range s.members {
		s.expectWaiting(m)
	}
}

// One replica, or all three, die after every number of events of a commit, an election and
// a recovery from an empty disk in turn.
func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, victims := range [][]int{{0}, {1}, {2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(victims), func(t *testing.T) {
			t.Parallel()
			for step, ended := uint64(0), false; !ended; step++ {
				s := runningSite(t, 1)
				leader, proposer, _ := s.roles()
				saved, began := 0, s.Events()
				var write func()
				write = func() {
					proposer.Propose(tag, fmt.Appendf(nil, "k%d=saved", saved), func(_ any, err error) {
						if err == nil {
							saved++
						}
						if saved == 2 && err == nil {
							leader.Disk().Wipe()
							s.After(0, leader.start)
						}
						if saved < 4 {
							write()
						}
					})
				}
				write()
				s.RunUntil(time.Minute, func() bool { return s.Events() >= began+step })
				ended = s.Events() < began+step
				for _, index := range victims {
					s.members[index].Kill()
				}
				s.startAll()
				s.converge()
				for i := range saved {
					s.expect(leader, fmt.Sprint("k", i), "saved")
				}
			}
		})
	}
}

func TestMarkerIsUsedOnceItsEffectIsDurable(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, 1), t.TempDir()
	if err := replica.WriteMarker(dir); err != nil {
		t.Fatal(err)
	}
	epoch := func(p *world.Process, kv disk.KV) uint64 {
		if err := replica.UseMarker(p, dir, kv, false); err != nil {
			t.Fatal(err)
		}
		group, err := replica.New(replica.Config{Loop: p, KV: kv})
		if err != nil {
			t.Fatal(err)
		}
		return group.Status().Epoch
	}
	var epochs []uint64
	host := s.NewHost("h", func(p *world.Process) { epochs = append(epochs, epoch(p, p.KV())) })
	host.Start()
	host.Disk().Wipe() // as a crash before the sync may
	host.Start()
	s.Run(time.Second)
	host.Disk().Wipe()
	host.Start()
	left, _ := os.ReadDir(dir)
	if !slices.Equal(epochs, []uint64{1, 1, 0}) || len(left) != 0 {
		t.Fatalf("started in epochs %v, leaving %v", epochs, left)
	}
}
