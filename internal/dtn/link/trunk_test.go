package link_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

// service is one of a ship's bearers: what the fleet file says of it, and what it really does.
type service struct {
	contact.Bearer
	real emulator.Bearer
}

func lte() service {
	return service{contact.Bearer{Name: "lte", Via: "wwan0"}, emulator.Bearer{Rate: 8 * mbit, Delay: 0.025}}
}

func certus() service {
	return service{contact.Bearer{Name: "certus", Via: "eth2", Standby: true, Cost: 6}, emulator.Bearer{Rate: 352 * kbit, Delay: 0.45, Queue: time.Second}}
}

func from(start time.Duration) []emulator.Spell {
	return []emulator.Spell{{Start: start, End: 100 * week}}
}

func planWith(services ...service) *contact.Plan {
	var bearers []contact.Bearer
	for _, s := range services {
		s.Site, s.Hub = relay, ground
		bearers = append(bearers, s.Bearer)
	}
	return new(contact.Plan).WithBearers(bearers)
}

// sail starts a ship whose plan has no contacts.
func sail(t testing.TB, seed uint64, services ...service) *voyage {
	weather := emulator.Weather{IP: []emulator.IPSite{{Node: ground}, {Node: relay}}}
	for _, s := range services {
		s.real.Node, s.real.Name = relay, s.Name
		weather.Bearers = append(weather.Bearers, s.real)
	}
	r := newRig(t, seed, contact.Schedule{}, weather)
	r.plan = planWith(services...)
	return embark(r)
}

func (v *voyage) billed(name string) (bytes int64) {
	for _, bill := range v.radio.Bills() {
		for _, day := range bill.Days {
			if bill.Name == name {
				bytes += day
			}
		}
	}
	return bytes
}

func (v *voyage) expectStates(want ...link.State) {
	v.t.Helper()
	var got []link.State
	for _, way := range v.shore[0].links.Ways(relay) {
		got = append(got, way.State)
	}
	if !slices.Equal(got, want) {
		v.t.Errorf("at %v the shore finds the bearers %v, not %v", v.Now(), got, want)
	}
}

func TestAReleaseTakesTheBestBearerOnce(t *testing.T) {
	t.Parallel()
	v := sail(t, 1, lte(), certus())
	v.expectStates(link.Up, link.Standby)
	before := v.billed("certus")
	if took, cost := v.deliver(link.Routine, 20e6); cost > 1.08 || took > 25*time.Second || v.billed("certus") != before {
		t.Errorf("it took %v, cost %.2f times its size, and put %d bytes on the standby", took, cost, v.billed("certus")-before)
	}
}

func TestUrgentWorkChangesBearer(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 30*time.Second; offset += 1300 * time.Millisecond {
		best := lte()
		best.real.Down = from(5*time.Minute + offset)
		for busy, limit := range map[bool]time.Duration{true: 15 * time.Second, false: 40 * time.Second} {
			v := sail(t, 1, best, certus())
			if v.Run(4*time.Minute + offset - 3*time.Second); busy {
				v.shore[0].send(relay, link.Bulk, 100, piece)
			}
			v.Run(3*time.Second + time.Millisecond)
			if took := v.latency(v.shore[0], v.ship[0], relay); took > limit {
				t.Errorf("busy %v, %v into the keepalive: it took %v", busy, offset, took)
			}
			v.expectStates(link.Down, link.Up)
		}
	}
}

func TestADeadBearerIsSentOnlyCallsAndIsFoundAgain(t *testing.T) {
	t.Parallel()
	best := lte()
	best.real.Down = []emulator.Spell{{Start: 70 * time.Second, End: time.Hour}}
	v := sail(t, 1, best)
	v.shore[0].send(relay, link.Routine, 200, piece)
	v.Run(time.Minute)
	before := v.billed("lte")
	if v.Run(58 * time.Minute); v.billed("lte")-before > 150_000 {
		t.Errorf("it was sent %d bytes in an hour", v.billed("lte")-before)
	}
	v.Run(2 * time.Minute)
	v.ship[0].expect(200)
}

func TestAStandbyGoesQuietWhenTheBetterBearerIsBack(t *testing.T) {
	t.Parallel()
	best := lte()
	best.real.Down = []emulator.Spell{{Start: 2 * time.Minute, End: 10 * time.Minute}}
	v := sail(t, 1, best, certus())
	v.Run(10 * time.Minute)
	v.expectStates(link.Up, link.Standby)
	before, standby := v.billed("lte"), v.billed("certus")
	v.Run(24 * time.Hour)
	v.expectStates(link.Up, link.Standby)
	if before, standby = v.billed("lte")-before, v.billed("certus")-standby; before > 500_000 || standby > 20_000 {
		t.Errorf("an idle day cost %d bytes, and %d on the standby", before, standby)
	}
	t.Log(before, standby)
}

func TestASummonedStandbyWakesAndRestsAgain(t *testing.T) {
	t.Parallel()
	v := sail(t, 1, lte(), certus())
	v.Run(time.Hour) // its NAT has forgotten the hub
	v.shore[0].links.Summon(relay, certus().ID())
	v.Run(5 * time.Second)
	v.expectStates(link.Up, link.Up)
	v.Run(time.Minute)
	before := v.billed("certus")
	v.expectStates(link.Up, link.Standby)
	if v.Run(time.Hour); v.billed("certus") != before {
		t.Errorf("it spent %d bytes in the next hour", v.billed("certus")-before)
	}
}

func TestAStandbyThatHasDiedIsFoundOut(t *testing.T) {
	t.Parallel()
	standby := certus()
	standby.real.Down = from(time.Hour)
	v := sail(t, 1, lte(), standby)
	v.Run(6 * time.Hour)
	v.expectStates(link.Up, link.Down)
}

func TestABearerThatPassesOnlyOneWayIsNamed(t *testing.T) {
	t.Parallel()
	best := lte()
	best.real.Deaf = from(5 * time.Minute)
	v := sail(t, 1, best, certus())
	v.Run(6 * time.Minute)
	v.expectStates(link.OneWay, link.Up)
}

func TestFreeBearersAddUp(t *testing.T) {
	t.Parallel()
	second := lte()
	second.Name, second.Via = "leo", "eth1"
	if took, _ := sail(t, 1, lte(), second).deliver(link.Routine, 60e6); took > 36*time.Second {
		t.Errorf("two bearers of 1 MB/s took %v over 60 MB", took)
	}
}

func TestALimitBoundsTheRate(t *testing.T) {
	t.Parallel()
	limited := lte()
	limited.Limit = 100_000
	if took, _ := sail(t, 1, limited).deliver(link.Urgent, 5e6); took < 50*time.Second || took > 60*time.Second {
		t.Errorf("5 MB at 100 kB/s took %v", took)
	}
}

func TestTheBearerThatARouterChoseIsKnownByItsAddress(t *testing.T) {
	t.Parallel()
	best, other := lte(), certus()
	best.Via, best.real.Routed, best.real.Down = "", true, []emulator.Spell{{Start: 5 * time.Minute, End: 20 * time.Minute}}
	other.Via, other.real.Routed, other.real.Address, other.SeenFrom = "", true, netip.MustParseAddr("198.51.100.7"), []string{"198.51.100.0/24"}
	v := sail(t, 1, best, other)
	v.Run(5 * time.Minute)
	v.expectStates(link.Down, link.Up)
	v.deliver(link.Urgent, 1e6)
	if counted := v.shore[0].links.Ways(relay)[1].Used; counted < v.billed("certus")-16<<10 {
		t.Errorf("it counted %d of %d bytes", counted, v.billed("certus"))
	}
	v.Run(15 * time.Minute)
	if ways := v.shore[0].links.Ways(relay); ways[0].State != link.Up {
		t.Errorf("once the router has gone back, the ways are %+v", ways)
	}
}

func TestABearerThatItsRouterSendsOverAnotherIsDown(t *testing.T) {
	t.Parallel()
	for _, fails := range []time.Duration{0, 5 * time.Minute} {
		best, other := lte(), certus()
		best.real.Routed, best.real.Down = true, from(fails)
		other.real.Routed, other.real.Address, other.SeenFrom = true, netip.MustParseAddr("198.51.100.7"), []string{"198.51.100.0/24"}
		v := sail(t, 1, best, other)
		v.Run(10 * time.Minute)
		v.expectStates(link.Down, link.Up)
	}
}

func TestABearerWorksInTheNetworkOfAnothersSeenFrom(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		down []emulator.Spell
		want []link.State
	}{
		{nil, []link.State{link.Up, link.Standby}},
		{from(0), []link.State{link.Up, link.Down}},
	} {
		best, other := lte(), certus()
		other.real.Address, other.real.Down, other.SeenFrom = netip.MustParseAddr("198.51.100.7"), c.down, []string{"198.51.100.0/24"}
		best.real.Address = other.real.Address.Next()
		v := sail(t, 1, best, other)
		v.Run(10 * time.Minute)
		v.expectStates(c.want...)
	}
}

func TestAStandbyIsKnownToWorkOnlyOnceItHasAnswered(t *testing.T) {
	t.Parallel()
	for _, works := range []bool{true, false} {
		standby := certus()
		if !works {
			standby.real.Down = from(0)
		}
		v := sail(t, 1, lte(), standby)
		if v.Run(3 * time.Hour); v.shore[0].links.Ways(relay)[1].Answered != works {
			t.Errorf("the ways are %+v", v.shore[0].links.Ways(relay))
		}
	}
}

func TestOnlyTheStrictestBearerThatTunnelsHasTheNodesProxy(t *testing.T) {
	t.Parallel()
	for _, blocked := range [][]emulator.Spell{nil, from(0)} {
		free, dear := lte(), certus()
		free.real.NoUDP, dear.real.NoUDP, dear.Standby = from(0), blocked, false
		v := sail(t, 1, free, dear)
		v.Run(time.Minute)
		cedes := func(s service) bool {
			return v.ship[0].links.CedesProxy(ground, s.ID())
		}
		if cedes(free) != (blocked != nil) || cedes(dear) {
			t.Errorf("with the dear one's UDP blocked in %v, the free one cedes: %v, and the dear one: %v", blocked, cedes(free), cedes(dear))
		}
	}
}

func TestTLSStandsInForUDPAndGivesWayAgain(t *testing.T) {
	t.Parallel()
	best := lte()
	best.real.NoUDP = []emulator.Spell{{Start: 65 * time.Second, End: 10 * time.Minute}}
	v := sail(t, 1, best)
	if took, _ := v.deliver(link.Routine, 20e6); took > 35*time.Second || !v.shore[0].links.Ways(relay)[0].TLS {
		t.Errorf("20 s of bytes took %v, over %+v", took, v.shore[0].links.Ways(relay))
	}
	v.Run(13*time.Minute - v.Now())
	if ways := slices.Concat(v.shore[0].links.Ways(relay), v.ship[0].links.Ways(ground)); ways[0].TLS || ways[1].TLS {
		t.Errorf("three minutes after UDP passes, the ways are %+v", ways)
	}
}

func TestANewLeaderAtEitherEndFindsTheBearers(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"shore", "ship"} {
		v := sail(t, 1, lte(), certus())
		shore, ship := v.shore[0], v.ship[0]
		if end == "shore" {
			shore.host.Kill()
			shore = v.shore[1]
			shore.links.SetActive(true)
		} else {
			ship.host.Kill()
			ship = v.ship[1]
			ship.links.SetActive(true)
		}
		if took := v.latency(shore, ship, relay); took > 30*time.Second {
			t.Errorf("with a new leader on the %s, a notice took %v", end, took)
		}
	}
}

// The charter that tells a site of a change must cross by the ways that it still knows.
func TestEndsThatDisagreeOnTheBearersStayInTouch(t *testing.T) {
	t.Parallel()
	renamed := lte()
	renamed.Name = "5g"
	v := sail(t, 1, lte())
	v.shore[0].links.SetPlan(planWith(renamed))
	if v.Run(time.Hour); v.latency(v.shore[0], v.ship[0], relay) > time.Second {
		t.Error("a notice did not cross a bearer that the shore has dropped")
	}

	b := bearer{rate: 2 * mbit, roundTrip: leo, ship: nat}
	b.weather.Bearers = []emulator.Bearer{{Node: relay, Name: "lte", Rate: mbit}}
	v = b.start(t)
	with := v.plan.WithBearers(planWith(lte()).AllBearers())
	v.shore[0].links.SetPlan(with)
	if v.Run(time.Hour); v.latency(v.shore[0], v.ship[0], relay) > time.Second {
		t.Error("a notice did not cross the planned link to a ship that knows no bearer")
	}
	if way := v.shore[0].links.Ways(relay)[0]; !way.Uncounted {
		t.Errorf("the planned link is %+v", way)
	}
	v.ship[0].links.SetPlan(with)
	v.Run(time.Minute)
	planned := v.bytes() - v.billed("lte")
	if v.deliver(link.Routine, 1e6); v.bytes()-v.billed("lte") != planned {
		t.Error("the planned link is still used, and so goes uncounted")
	}
}

func TestAPlannedLinkThatHasDiedGetsOnlyATrickle(t *testing.T) {
	t.Parallel()
	b := bearer{rate: 8 * mbit, roundTrip: leo}
	b.weather.Outages = []emulator.Outage{{Start: 70 * time.Second, End: 12 * time.Minute}}
	v := b.start(t)
	v.shore[0].send(relay, link.Routine, 2000, piece)
	v.Run(time.Minute)
	v.expectStates(link.Down)
	before := v.bytes()
	if v.Run(10 * time.Minute); v.bytes()-before > 600*mbit*11/10 {
		t.Errorf("it was sent %d bytes in ten minutes", v.bytes()-before)
	}
	v.Run(12 * time.Minute)
	v.expectStates(link.Up)
	v.ship[0].expect(2000)
}

func TestASlowBearerThatIsPaidForIsNotOverrun(t *testing.T) {
	t.Parallel()
	slow := certus()
	slow.real.Rate, slow.real.Queue = 88*kbit, 200*time.Millisecond
	if _, cost := sail(t, 1, slow).deliver(link.Urgent, 660_000); cost > 1.15 {
		t.Errorf("it cost %.2f times its size", cost)
	}
}

func TestAnOutageKeepsItsAgeUnderANewLeader(t *testing.T) {
	t.Parallel()
	outage := []emulator.Spell{{Start: 70 * time.Second, End: 7 * time.Hour}}
	dead, deaf, standby, planned := lte(), lte(), certus(), bearer{rate: mbit, roundTrip: leo}
	dead.real.Down, deaf.real.Deaf, standby.real.Down = outage, outage, outage
	planned.weather.Outages = []emulator.Outage{{Start: outage[0].Start, End: outage[0].End}}
	for name, v := range map[string]*voyage{"dead": sail(t, 1, dead), "deaf": sail(t, 1, deaf), "standby": sail(t, 1, lte(), standby), "planned": planned.start(t)} {
		v.Run(6 * time.Hour)
		known := v.shore[0].links.Ways(relay)
		last := len(known) - 1
		v.shore[0].links.SetActive(false)
		v.shore[1].links.SetActive(true)
		v.shore[1].links.Inherit(relay, known)
		for range 300 {
			if way := v.shore[1].links.Ways(relay)[last]; !way.State.Failed() || way.State != known[last].State || way.Since != known[last].Since {
				t.Fatalf("%s: at %v the new leader has %+v, and the old had %+v", name, v.Now(), way, known[last])
			}
			v.Run(time.Second)
		}
		if v.Run(4 * time.Hour); v.shore[1].links.Ways(relay)[last].State.Failed() {
			t.Errorf("%s: the outage has not ended", name)
		}
	}
}

type callee struct {
	*station
	calls *int
}

func (c callee) Called(contact.Node) { *c.calls++ }

// The site may not know the leader's address. Its calls are then all that shows the leader to be deaf.
func TestAReplicaThatDoesNotLeadIsToldOfASitesCalls(t *testing.T) {
	t.Parallel()
	v, calls := sail(t, 1, lte()), 0
	v.shore[0].host.Kill()
	v.shore[1].links.Start(callee{v.shore[1], &calls})
	if v.Run(5 * time.Minute); calls == 0 {
		t.Error("it was told of none")
	}
}
