package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/seating"
)

// computer is a member that may stand by, or share its number with another.
type computer struct {
	*member
	number  int
	address string
	seating *seating.Member
	old     []world.Snapshot
	// chosen is the one computer of each number that it would have a session with, as the real LAN admits one.
	chosen  [seating.Computers]*computer
	changes [seating.Computers]int
}

// reseating is a schedule in which places change hands.
type reseating struct {
	*schedule
	network   *world.Site
	computers []*computer
	// latest is the last Seating that anyone has taken up.
	latest  seating.Seating
	damaged *computer
	led     map[[2]uint64]*computer
}

var installed = []string{"a", "b", "c", "d"}

func newReseating(t *testing.T, seed uint64) *reseating {
	s := &reseating{schedule: &schedule{site: newBareSite(t, seed)}, led: map[[2]uint64]*computer{}}
	s.random, s.network = s.NewRand("schedule"), s.NewSite("ground")
	for number, address := range installed {
		if c := s.add(number, address); number < lan.Replicas {
			c.prepare = replica.Init
		}
	}
	s.rewire()
	for _, c := range s.computers {
		c.start()
	}
	s.RunUntil(10*time.Second, s.watch)
	return s
}

// add installs a computer that reaches nobody yet.
func (s *reseating) add(number int, address string) *computer {
	c := &computer{member: &member{}, number: number, address: address}
	addresses := s.latest.Locate(installed)
	addresses[number] = address
	c.Host = s.network.AddNamed(address, lan.Replica(number), func(p *world.Process) {
		c.prepareDisk(p)
		end := func(restartAfter time.Duration) {
			s.After(0, func() {
				if c.Process() == p {
					c.Kill()
					s.After(restartAfter, c.start)
				}
			})
		}
		var err error
		if c.seating, err = seating.Join(seating.Config{
			Loop: p, KV: p.KV(), Net: p.Net(), Number: number, Addresses: addresses[:],
			Restart: func() { end(s.pause()) }, Evicted: func() { end(1000 * time.Hour) },
		}); err != nil {
			s.t.Fatal(err)
		}
		c.Group = nil
		if place, holds := c.seating.Place(); holds {
			s.open(c.member, replica.Config{Loop: p, KV: p.KV(), Net: c.seating.Net(), Index: place})
			c.seating.Govern(c.Group, func() bool { return true })
			c.Group.Start()
		}
	})
	for _, other := range s.computers {
		world.Cut(c.Host, other.Host)
	}
	s.computers = append(s.computers, c)
	return c
}

// current is the computer that has a number.
func (s *reseating) current(number int) *computer {
	address := s.latest.Locate(installed)[number]
	return s.computers[slices.IndexFunc(s.computers, func(c *computer) bool { return c.address == address })]
}

// choose has one computer drop its session with a number, and then take one with another computer of that number.
func (s *reseating) choose(c, other *computer) {
	if was := c.chosen[other.number]; was != nil && was != other {
		world.Cut(c.Host, was.Host)
	}
	if c.number != other.number && c.chosen[other.number] != other {
		c.chosen[other.number] = other
		c.changes[other.number]++
		ours, theirs := c.changes[other.number], other.changes[c.number]
		s.After(2*world.ReplicaTimeout, func() {
			if ours == c.changes[other.number] && theirs == other.changes[c.number] && other.chosen[c.number] == c {
				world.Mend(c.Host, other.Host)
			}
		})
	}
}

func (s *reseating) pair(a, b *computer) {
	s.choose(a, b)
	s.choose(b, a)
}

// rewire connects the four computers that count.
func (s *reseating) rewire() {
	for a := range seating.Computers {
		for b := range a {
			s.pair(s.current(a), s.current(b))
		}
	}
}

func (s *reseating) any() *computer { return s.computers[s.random.IntN(len(s.computers))] }

func (c *computer) runs() bool { return c.Process() != nil && c.Group != nil }

func (s *reseating) holds(c *computer) bool {
	return s.latest.Place(c.number) >= 0 && s.current(c.number) == c
}

// watch runs after every event.
func (s *reseating) watch() bool {
	for _, c := range s.computers {
		if c.Process() == nil {
			continue
		}
		if next := c.seating.View().Seating; next.Stamp.After(s.latest.Stamp) {
			s.latest = next
			s.After(s.pause(), s.rewire)
		}
		if c.Group == nil {
			continue
		}
		status := c.Status()
		if c == s.damaged && status.Phase == replica.Running {
			s.damaged = nil
		}
		if term := [2]uint64{status.Epoch, status.Term}; status.Leading {
			if earlier := s.led[term]; earlier != nil && earlier != c {
				s.t.Fatalf("term %v had leaders %v and %v", term, earlier.Host, c.Host)
			}
			s.led[term] = c
		}
	}
	for place := range s.members {
		s.members[place] = s.current(s.latest.Holder(place)).member
	}
	return false
}

// replace asks any replica, even one that is out of date, to give any place to the standby or to a new computer.
func (s *reseating) replace() {
	c := s.any()
	if !c.runs() {
		return
	}
	c.Process().Post(func() {
		view, place := c.seating.View(), s.random.IntN(lan.Replicas)
		number := view.Standby()
		address := view.Addresses[number]
		if len(s.computers) < 8 && s.random.IntN(4) == 0 {
			if address = fmt.Sprint("new", len(s.computers)); s.random.IntN(3) > 0 {
				number = view.Holder(place)
			}
			s.After(s.pause(), s.add(number, address).start)
		}
		c.seating.Replace(place, number, address, func(error) {})
	})
}

// fault lets a computer with no place lose its disk at any time, and the others one at a time, even during a change.
func (s *reseating) fault() {
	c, other := s.current(s.random.IntN(seating.Computers)), s.any()
	undo := func(f func()) { s.After(s.pause(), f) }
	switch s.random.IntN(12) {
	case 0:
		c.Kill()
		undo(c.start)
	case 1:
		for _, c := range s.computers {
			c.PowerOff()
			undo(c.start)
		}
	case 2:
		c.Pause()
		undo(c.Resume)
	case 3:
		c.Partition()
		s.After(4*s.pause(), c.Heal)
	case 4:
		c.Disk().SetFull(true)
		undo(func() { c.Disk().SetFull(false) })
	case 5, 6:
		for number := range seating.Computers {
			if s.random.IntN(4) > 0 {
				s.pair(other, s.current(number))
			}
		}
		s.After(4*time.Second+4*s.pause(), func() { s.pair(c, s.current(other.number)) })
		s.After(10*time.Second+4*s.pause(), s.rewire)
	case 7, 8, 9:
		s.damage(other)
	}
}

func (s *reseating) damage(c *computer) {
	if s.holds(c) {
		if s.damaged != nil && s.holds(s.damaged) {
			return
		}
		s.damaged = c
	}
	if n := s.random.IntN(len(c.old) + 1); n < len(c.old) {
		c.Disk().Restore(c.old[n])
	} else if c.Disk().Wipe(); s.random.IntN(2) == 0 && slices.Contains(installed[:lan.Replicas], c.address) {
		c.prepare = replica.Init
	}
	s.After(s.pause(), c.start)
}

func (s *reseating) request() {
	if c := s.any(); c.runs() {
		s.requestOf(c.member)
	}
}

func (s *reseating) strike(faults int) {
	for range faults {
		wait := s.pause()
		within := func(f func()) { s.After(time.Duration(s.random.Int64N(int64(wait))), f) }
		within(s.replace)
		within(s.fault)
		for range 1 + s.random.IntN(24) {
			within(s.request)
		}
		s.RunUntil(wait+s.pause(), s.watch)
		c := s.any()
		c.old = append(c.old, c.Disk().Snapshot())
	}
}

// settle lets the faults end. An empty disk beside a new holder's stops the group, as any two do.
// A reform with all three in reach must then lose nothing.
func (s *reseating) settle() {
	s.RunUntil(time.Minute, s.watch)
	s.latest = seating.Seating{} // the only one to have taken it up may have crashed before its sync
	s.watch()
	s.rewire()
	for number := range seating.Computers {
		s.current(number).start()
	}
	s.RunUntil(time.Minute, s.watch)
	if first := s.members[0]; s.leading() == nil {
		if err := first.Reform(first.Status().HighestEpoch+100, nil); err != nil {
			s.t.Fatal(err)
		}
		s.RunUntil(time.Minute, s.watch)
	}
	s.leader()
}

func TestRandomReplacementsAreLinearizable(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newReseating(t, seed)
			for rounds := 0; rounds < 6 || s.latest.Stamp.Revision < 10; rounds++ {
				if rounds == 50 {
					t.Fatal("few places change hands")
				}
				s.strike(10)
				s.settle()
			}
			for range 60 {
				s.schedule.request()
			}
			if s.converge(); !porcupine.CheckOperations(registerModel, observed(s.history)) {
				t.Fatal("the history is not linearizable")
			}
		})
	}
}

func TestRandomReplacementsAndReformsEndInOneGroup(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newReseating(t, seed)
			for epoch := range uint64(8) {
				if s.strike(6); s.random.IntN(4) == 0 {
					s.RunUntil(time.Minute, s.watch)
				}
				if c := s.any(); c.runs() && c.seating.CheckReform(c.Status()) == nil {
					_ = c.Reform(epoch+2, nil) // it may be alone
				}
			}
			s.settle()
			s.converge()
		})
	}
}

func TestTheStandbyTakesThePlaceOfAReplicaThatStaysSilent(t *testing.T) {
	t.Parallel()
	s := newReseating(t, 1)
	for round := range 4 {
		dead := s.leader()
		standby := s.current(s.latest.Standby())
		s.put(dead, fmt.Sprint("k=", round))
		dead.PowerOff()
		if s.RunUntil(seating.Patience-time.Second, s.watch); s.holds(standby) {
			t.Fatal("the standby did not wait")
		}
		if s.RunUntil(15*time.Second, s.watch); !s.holds(standby) {
			t.Fatal("the standby has no place")
		}
		for _, m := range s.members { // it takes all three to start again
			m.Kill()
			m.start()
		}
		s.RunUntil(10*time.Second, s.watch)
		s.expect(standby.member, "k", fmt.Sprint(round))
		dead.start()
		s.RunUntil(time.Minute, s.watch)
	}
	s.converge()
}

func TestAReplicaThatOnePeerStillReachesKeepsItsPlace(t *testing.T) {
	t.Parallel()
	s := newReseating(t, 1)
	leader, follower, _ := s.roles()
	world.Cut(leader.Host, follower.Host)
	if s.RunUntil(time.Hour, s.watch); s.latest.Stamp.Revision != 0 {
		t.Errorf("it came to %+v", s.latest)
	}
}

func TestAPlaceIsNotGivenUpWhileAnotherReplicaIsDown(t *testing.T) {
	t.Parallel()
	s := newReseating(t, 1)
	s.computers[2].PowerOff()
	s.RunUntil(time.Minute, s.watch)
	if first := s.computers[0].seating; first.CheckReplace(1, 3, "d") == nil || first.CheckReplace(2, 3, "d") != nil {
		t.Errorf("the live one: %v; the dead one: %v", first.CheckReplace(1, 3, "d"), first.CheckReplace(2, 3, "d"))
	}
}

func TestReplacingAFollowerKeepsTheLeaderAndItsTerm(t *testing.T) {
	t.Parallel()
	s := newReseating(t, 1)
	before := s.leader().Status()
	s.computers[0].seating.Replace((before.Leader+1)%lan.Replicas, 3, "d", func(error) {})
	s.RunUntil(time.Minute, s.watch)
	if after := s.leader().Status(); !s.holds(s.computers[3]) || after.Term != before.Term {
		t.Errorf("it went from %+v to %+v, with %+v", before, after, s.latest)
	}
}

func TestAReplacementWaitsForAStandbyThatOnlySomeReplicasReach(t *testing.T) {
	t.Parallel()
	s := newReseating(t, 1)
	world.Cut(s.computers[1].Host, s.computers[3].Host)
	s.RunUntil(time.Minute, s.watch)
	for _, c := range s.computers[:lan.Replicas] {
		if err := c.seating.CheckReplace(2, 3, "d"); !errors.Is(err, seating.ErrBusy) {
			t.Errorf("%v gave %v", c.Host, err)
		}
	}
}

func TestASurvivorThatIsAwayForAMomentOnlyDelaysAReplacement(t *testing.T) {
	t.Parallel()
	s := newReseating(t, 1)
	first, away := s.computers[0].seating, s.computers[1]
	if s.computers[1].Group.Status().Leading {
		first, away = away.seating, s.computers[0]
	}
	possible := func() bool {
		err := first.CheckReplace(2, 3, "d")
		if err != nil && !errors.Is(err, seating.ErrBusy) {
			t.Fatalf("it is refused for good: %v", err)
		}
		return err == nil
	}
	away.Kill()
	s.RunUntil(3*time.Second, func() bool { possible(); return false })
	if possible() {
		t.Fatal("it is allowed with a survivor down")
	}
	away.start()
	if s.RunUntil(time.Minute, possible); !possible() {
		t.Error("it is not allowed with all three up")
	}
}

func TestAnEvictedComputerThatIsGivenItsNumberAgainRestarts(t *testing.T) {
	t.Parallel()
	w, restarts := world.New(1), 0
	var m *seating.Member
	host := w.NewSite("ground").Add(lan.Replica(3), func(p *world.Process) {
		m, _ = seating.Join(seating.Config{Loop: p, KV: p.KV(), Net: p.Net(), Number: 3, Addresses: installed, Restart: func() { restarts++ }, Evicted: func() {}})
	})
	host.Start()
	away, back := seating.Seating{Stamp: seating.Stamp{Revision: 2}}, seating.Seating{Stamp: seating.Stamp{Revision: 3}}
	away.Homes[3].Left = []string{"d"}
	for _, heard := range []seating.Seating{away, {Stamp: seating.Stamp{Revision: 1}}, back} {
		m.HearOfEviction(heard)
		if w.Run(time.Minute); (restarts > 0) != (heard.Stamp == back.Stamp) {
			t.Errorf("after revision %d, it has restarted %d times", heard.Stamp.Revision, restarts)
		}
	}
}
