package link_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"strconv"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
)

// overspent is the largest share of its budget that a bearer has billed in any period.
func (v *voyage) overspent(s service) (worst float64) {
	periods := map[int64]int64{}
	for _, bill := range v.radio.Bills() {
		for day, bytes := range bill.Days {
			if bill.Name == s.Name {
				periods[s.Budget.Period(day)] += bytes
			}
		}
	}
	for _, bytes := range periods {
		worst = max(worst, float64(bytes)/float64(s.Budget.Bytes))
	}
	return worst
}

func TestABudgetIsUsedUpAndRenewed(t *testing.T) {
	t.Parallel()
	s := lte()
	s.Budget = contact.Budget{Bytes: 20e6, Daily: true}
	v := sail(t, 1, s)
	v.shore[0].send(relay, link.Routine, 100, piece)
	v.Run(25 * time.Second)
	v.expectStates(link.Spent)
	if got := len(v.ship[0].received); got < 68 {
		t.Errorf("only %d pieces crossed in 25 s", got)
	}
	v.Run(24*time.Hour + 5*time.Minute)
	v.ship[0].expect(100)
	v.expectStates(link.Up)
	if worst := v.overspent(s); worst > 1 {
		t.Errorf("%.1f%% was used", 100*worst)
	}
}

func TestAGrantReachesASiteWhoseBudgetIsSpent(t *testing.T) {
	t.Parallel()
	s := lte()
	s.Budget = contact.Budget{Bytes: 50e6}
	v := sail(t, 1, s)
	v.shore[0].send(relay, link.Routine, 250, piece)
	v.Run(time.Hour)
	s.Grants = []contact.Grant{{Period: s.Budget.Period(world.Epoch), Bytes: 30e6}}
	v.shore[0].links.SetPlan(planWith(s))
	v.Run(2 * time.Hour)
	v.ship[0].expect(250)
}

// BUDGETS=5000 plays that many seeds.
func TestNoBudgetIsPassedThroughCrashesAndLostDisks(t *testing.T) {
	t.Parallel()
	seeds, _ := strconv.Atoi(cmp.Or(os.Getenv("BUDGETS"), "60"))
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if worst := playBudget(t, seed); worst > 1 {
				t.Errorf("%.2f%% was used", 100*worst)
			} else {
				t.Logf("%.2f%% was used", 100*worst)
			}
		})
	}
}

func playBudget(t *testing.T, seed uint64) (worst float64) {
	const length = 30 * time.Hour
	random := rand.New(rand.NewPCG(seed, 0))
	span := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	spells := func(count int) (spells []emulator.Spell) {
		for range random.IntN(count + 1) {
			start := span(length)
			spells = append(spells, emulator.Spell{Start: start, End: start + 1 + span(4*time.Hour)})
		}
		return spells
	}
	s := []service{lte(), certus()}[random.IntN(2)]
	s.Budget = contact.Budget{Bytes: 1e6 << random.IntN(5), Daily: random.IntN(2) == 0}
	s.real.Loss, s.real.Down, s.real.Deaf, s.real.NoUDP = random.Float64()/10, spells(2), spells(1), spells(1)
	services := []service{s}
	if random.IntN(2) == 0 { // behind a free one, which a router may choose
		best := lte()
		if best.Name, best.Via, best.real.Down = "leo", "eth1", append(spells(3), from(length/2)...); random.IntN(2) == 0 {
			best.Via, s.Via, best.real.Routed, s.real.Routed = "", "", true, true
			s.real.Address, s.SeenFrom = netip.MustParseAddr("198.51.100.7"), []string{"198.51.100.0/24"}
		}
		services = []service{best, s}
	}
	v := sail(t, seed, services...)
	ends, leaders, fragile := [2]*[3]*station{&v.shore, &v.ship}, [2]int{}, random.IntN(2)
	losses := 8 // a node that has lost its disk must call before it can know better
	for v.Now() < length {
		end := random.IntN(2)
		if s.real.Routed {
			end = 0 // what a ship has in flight when its router switches is beyond its control
		}
		ends[end][leaders[end]].send([]contact.Node{relay, ground}[end], link.Class(random.IntN(4)), 1+random.IntN(20), 100+random.IntN(60_000))
		v.Run(span([]time.Duration{3 * time.Second, time.Minute, 2 * time.Hour}[random.IntN(3)]))
		wipes := losses > 0 && random.IntN(8) == 0
		if wipes {
			losses--
		}
		// Either end may change its leader, or both at once. One of them also loses any of its disks.
		for _, end := range [][]int{{0}, {1}, {0, 1}}[random.IntN(3)] {
			all := random.IntN(3) == 0
			for i, replica := range ends[end] {
				if all || i == leaders[end] {
					if replica.host.Kill(); end == fragile && wipes {
						replica.host.Disk().Wipe()
					}
					replica.host.Start()
				}
			}
			leaders[end] = random.IntN(3)
		}
		v.Run(time.Second)
		for end, replicas := range ends {
			for i, replica := range replicas {
				replica.links.SetActive(i == leaders[end])
			}
		}
	}
	return v.overspent(s)
}

// loseDisks gives the share of a budget of 1 MB that is used, if its site loses them all so many times after spending it.
func loseDisks(t *testing.T, times int) float64 {
	s := lte()
	s.Budget = contact.Budget{Bytes: 1e6}
	v := sail(t, 1, s)
	v.shore[0].send(relay, link.Routine, 10, piece)
	for range times {
		v.Run(time.Minute)
		for _, replica := range v.ship {
			replica.host.Kill()
			replica.host.Disk().Wipe()
			replica.host.Start()
		}
		v.Run(time.Second)
		v.ship[0].links.SetActive(true)
	}
	return v.overspent(s)
}

func TestASpentBudgetOutlastsTwoHundredLostDisks(t *testing.T) {
	t.Parallel()
	if used := loseDisks(t, 200); used > 1 {
		t.Errorf("%.0f%% was used", 100*used)
	}
}
