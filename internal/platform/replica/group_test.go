package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

func TestAnyReplicaWritesAndReads(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	for i, m := range s.members {
		s.put(m, fmt.Sprint("k=", i))
		s.expect(s.members[(i+1)%3], "k", fmt.Sprint(i))
	}
	if err := s.try(s.members[0], strings.Repeat("x", replica.MaxCommand+1)); !errors.Is(err, replica.ErrTooLarge) {
		t.Errorf("an oversized command gave %v", err)
	}
	s.put(s.members[0], "k="+strings.Repeat("x", replica.MaxCommand-2))
	s.converge()
}

func TestProposalsKeepTheirOrderAndShareSyncs(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	_, follower, _ := s.roles()
	began, answers := s.Now(), 0
	for i := range 1000 {
		follower.Propose(tag, fmt.Append(nil, "k=", i+1), func(old any, err error) {
			if answers++; err != nil || i > 0 && old != fmt.Sprint(i) {
				t.Fatalf("command %d followed %v (%v)", i+1, old, err)
			}
		})
	}
	s.await("answers", time.Minute, func() bool { return answers == 1000 })
	if took := s.Now() - began; took > 20*time.Millisecond {
		t.Errorf("took %v, which is more than two syncs", took)
	}
}

func TestLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name  string
		fault func(*member)
		limit time.Duration
	}{
		{"killed", (*member).Kill, 500 * time.Millisecond},
		{"frozen", (*member).Pause, 2 * time.Second},
		{"cut off", (*member).Partition, 2 * time.Second},
		{"full", func(m *member) { m.Disk().SetFull(true) }, 2 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			var times []time.Duration
			for seed := range uint64(100) {
				s := runningSite(t, seed)
				old, first, second := s.roles()
				first.Propose(tag, []byte("k=1"), nil)
				s.Run(time.Duration(seed) * 10 * time.Microsecond)
				test.fault(old)
				first.Propose(tag, []byte("k=2"), nil)
				began := s.Now()
				s.await("new leader", test.limit, func() bool { return first.Status().Leading || second.Status().Leading })
				times = append(times, s.Now()-began)
				s.put(first, "k=3")
				if old.Process() != nil && !old.Paused() && old.Status().Leading {
					s.await("resignation", 500*time.Millisecond, func() bool { return !old.Status().Leading })
				}
			}
			slices.Sort(times)
			t.Logf("median %v, worst %v", times[len(times)/2], times[len(times)-1])
		})
	}
}

func TestErrorsSayWhetherACommandMayApply(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader := s.leader()
	leader.Partition()
	began := s.Now()
	if err := s.try(leader, "k=1"); !errors.Is(err, replica.ErrUnknown) || s.Now()-began > 2*time.Second {
		t.Errorf("a cut-off leader gave %v after %v", err, s.Now()-began)
	}
	if err := s.try(leader, "k=2"); !errors.Is(err, replica.ErrUnavailable) {
		t.Errorf("a lone replica gave %v", err)
	}
	var read error
	leader.Barrier(func(err error) { read = err })
	if s.Run(5 * time.Second); !errors.Is(read, replica.ErrUnavailable) {
		t.Errorf("a lone replica's barrier gave %v", read)
	}
	leader.Heal()
	s.converge()
	s.expect(leader, "k", "")
}

func TestRejoiningLeavesTheLeaderAlone(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, follower, _ := s.roles()
	term := leader.Status().Term
	world.Cut(leader.Host, follower.Host)
	s.Run(time.Minute)
	s.put(leader, "k=1")
	world.Mend(leader.Host, follower.Host)
	s.Run(time.Second)
	follower.Kill()
	follower.start()
	s.converge()
	if got := leader.Status(); !got.Leading || got.Term != term {
		t.Errorf("the leader of term %d is now at %+v", term, got)
	}
}

func TestFullFollowerStallsNobody(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, full, other := s.roles()
	full.Disk().SetFull(true)
	s.fill(leader, "a", 100, 10)
	s.Run(2 * time.Second)
	if err := s.try(full, "k=1"); !errors.Is(err, replica.ErrUnavailable) || !full.Status().Stalled {
		t.Errorf("a full replica gave %v at %+v", err, full.Status())
	}
	other.Kill()
	other.start()
	s.Run(time.Second)
	s.fill(other, "b", 3000, 10)
	full.Disk().SetFull(false)
	s.converge()
}

func TestLogIsCompactedAndALaggardGetsACopy(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, laggard, _ := s.roles()
	s.fill(leader, "k", 3000, 1000)
	laggard.Partition()
	s.Run(time.Minute)
	for range 3 {
		s.fill(leader, "k", 2000, 1001)
	}
	laggard.Heal()
	for i := range 400 { // the copy must be of one moment, though keys come and go
		leader.Propose(tag, fmt.Appendf(nil, "k%d=", i*7), nil)
		leader.Propose(tag, fmt.Appendf(nil, "k%d=+", i*7+1), nil)
		leader.Propose(tag, fmt.Appendf(nil, "new%d=+", i), nil)
		s.put(leader, "z=+")
	}
	s.converge()
	s.put(leader, "z=+") // the log was kept for the copy until now
	if laggard.loads != 2 {
		t.Errorf("the laggard loaded %d times, want at its start and after one copy", laggard.loads)
	}
	for _, m := range s.members {
		stored := 0
		m.Process().KV().Scan("", func(string, []byte) bool { stored++; return true })
		if extra := stored - len(m.all()); extra > 2000 {
			t.Errorf("%v keeps %d keys besides its state", m.Host, extra)
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	host := world.New(1).NewHost("h", func(p *world.Process) {
		var b disk.Batch
		b.Set("replica/meta", wire.Encode(map[int]int{1: 2}))
		p.KV().Write(&b)
		if _, err := replica.New(replica.Config{Loop: p, KV: p.KV()}); err == nil || !strings.Contains(err.Error(), "format 2") {
			t.Errorf("got %v", err)
		}
	})
	host.Start()
}
