package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

func (s *site) expectLeader(want *member, why string) {
	s.t.Helper()
	if s.Run(time.Minute); s.leader() != want {
		s.t.Fatalf("%s, %v leads and not %v", why, s.leader().Host, want.Host)
	}
	s.put(want, "k=+")
}

func TestALeaderThatCannotStoreGivesWayToOneThatCan(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, alsoFull, sound := s.roles()
	index := leader.Status().Leader
	leader.NoteStored(errors.New("no peer has it"))
	s.expectLeader(leader, "after an error that was not the disk's")

	alsoFull.NoteStored(world.ErrFull)
	s.Run(time.Second)
	leader.NoteStored(world.ErrFull)
	s.expectLeader(sound, "with two full disks")
	if got := sound.TroubleOf(index); got != replica.DiskFailing {
		t.Errorf("the old leader's trouble is %q", got)
	}
	sound.NoteStored(world.ErrFull)
	s.expectLeader(sound, "with three full disks")
	leader.NoteStored(nil)
	s.expectLeader(leader, "once one has room")
	s.Run(time.Hour)
	s.converge()
}

func TestALeaderGoesOnIfItsSuccessorFails(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, alsoFull, successor := s.roles()
	alsoFull.NoteStored(world.ErrFull)
	s.Run(time.Second)
	successor.Partition()
	leader.NoteStored(world.ErrFull)
	s.expectLeader(leader, "with the only fitter replica cut off")
}

func TestALeaderThatIsDeafToALinkGivesWay(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	s.Run(time.Hour)
	leader, alsoDeaf, hears := s.roles()
	for _, m := range s.members {
		m.NoteHeard(7, 0)
	}
	s.Run(time.Hour)
	leader.NoteHeard(8, 0) // through a gateway
	s.expectLeader(leader, "while it hears all")
	index := leader.Status().Leader

	hears.NoteHeard(7, 0)
	s.expectLeader(hears, "when only one hears")
	if got := alsoDeaf.TroubleOf(index); got != replica.Deaf {
		t.Errorf("the old leader's trouble is %q", got)
	}
	leader.NoteHeard(7, 0)
	if s.Run(time.Second); hears.TroubleOf(index) != replica.Sound {
		t.Errorf("once it hears again, its trouble is %q", hears.TroubleOf(index))
	}
}

func TestALeaderThatReachesFewerMachinesGivesWay(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, _, reaches := s.roles()
	reaches.Sessions().Up(lan.Machine(0))
	s.Run(5 * time.Second)
	reaches.Sessions().Down(lan.Machine(0))
	s.expectLeader(leader, "after a machine that died was noticed late")
	index := leader.Status().Leader
	reaches.Sessions().Up(lan.Machine(0))
	s.expectLeader(reaches, "when only one reaches the machine")
	if got := reaches.TroubleOf(index); got != replica.CutOffFromMachines {
		t.Errorf("the old leader's trouble is %q", got)
	}
}

func TestEachReplicaGetsATurnWhileANeighbourHearsNoLeader(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	led := map[*member]bool{}
	for range 3 {
		led[s.leader()] = true
		s.leader().NoteIgnored(7, true)
		s.Run(time.Minute)
	}
	last := s.leader()
	if s.expectLeader(last, "once all have tried"); len(led) != 3 {
		t.Fatalf("%d replicas have led", len(led))
	}
	last.NoteIgnored(7, false)
	s.Run(3 * time.Hour)
	s.expectLeader(last, "once it is heard")
}

func TestAFollowerIsNotCalledDeafForOneBundleOfALinkThatItNeverHeard(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	s.Run(time.Hour)
	leader, misses, hears := s.roles()
	index := slices.Index(s.members[:], misses)
	for _, want := range []replica.Trouble{replica.Sound, replica.Deaf} {
		leader.NoteHeard(7, 0)
		hears.NoteHeard(7, 0)
		s.Run(2 * time.Minute)
		if got := leader.TroubleOf(index); got != want {
			t.Errorf("its trouble is %q, not %q", got, want)
		}
	}
}

func TestALeaderWithManyLinksGivesWayOnlyForLastingDeafness(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	s.Run(time.Hour)
	leader, alsoHears, hears := s.roles()
	missOne := func() {
		for neighbour := range uint64(100) {
			leader.NoteHeard(100+neighbour, 0)
		}
		hears.NoteHeard(7, 0)
		alsoHears.NoteHeard(7, 0)
		s.Run(2 * time.Minute)
	}
	for range 3 {
		missOne()
		s.expectLeader(leader, "after one lost bundle")
		leader.NoteHeard(7, 0)
		s.Run(time.Minute)
	}
	missOne()
	missOne()
	if s.leader() == leader {
		t.Error("it leads after missing a neighbour twice in a row")
	}
}

func TestALeaderWithManyLinksGivesWayAtOnceIfItHearsNone(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, _, hears := s.roles()
	for neighbour := range uint64(100) {
		leader.NoteHeard(1+neighbour, 0)
	}
	s.Run(time.Hour)
	hears.NoteHeard(7, 0)
	s.Run(5 * time.Second)
	if s.leader() == leader {
		t.Error("it still leads")
	}
}

func TestAFollowerThatIsBehindCallsNoLeaderDeaf(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	s.Run(time.Hour)
	leader, _, behind := s.roles()
	leader.NoteHeard(7, 0)
	s.Run(20 * time.Second)
	behind.NoteHeard(7, 20*time.Second)
	s.Run(time.Minute)
	s.expectLeader(leader, "after a follower was late")
}

func TestAColdReplicaLeavesTheElectionToAWarmOne(t *testing.T) {
	t.Parallel()
	for which := range 2 {
		s := runningSite(t, 1)
		leader, first, second := s.roles()
		cold, warm := []*member{first, second}[which], []*member{second, first}[which]
		cold.NoteCold(true)
		s.Run(time.Second)
		leader.Partition()
		if next := s.leader(); next != warm {
			t.Errorf("%v was elected, and not %v", next.Host, warm.Host)
		}
	}
}

func TestAColdReplicaThatAloneHasTheLogIsElectedAndGivesWaySoon(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, cold, warm := s.roles()
	cold.NoteCold(true)
	warm.Partition()
	s.put(leader, "k=1")
	leader.Partition()
	warm.Heal()
	if s.leader() != cold {
		t.Fatal("a replica without the last entry was elected")
	}
	s.await("handover", 2*time.Second, func() bool { return s.leading() == warm })
	s.expect(warm, "k", "1")
}

func TestALeaderThatReadsANewFleetFirstKeepsTheLead(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader := s.leader()
	leader.NoteCold(true)
	s.expectLeader(leader, "while its peers have yet to apply that")
}

func TestReplicasThatWarmUpTogetherKeepTheirLeader(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, first, second := s.roles()
	for _, cold := range []bool{true, false} {
		for _, m := range []*member{first, second, leader} {
			m.NoteCold(cold)
			s.Run(300 * time.Millisecond)
		}
	}
	s.expectLeader(leader, "after all three had read a new fleet")
}
