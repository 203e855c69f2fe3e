package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

// twoHubs is a ship that calls the ground by its best bearer, and the relay by its standby.
type twoHubs struct {
	voyage
	site, hub *station
}

func sailBetween(t *testing.T, best, standby service) twoHubs {
	best.Site, best.Hub, standby.Site, standby.Hub = cluster, ground, cluster, relay
	weather := emulator.Weather{IP: []emulator.IPSite{{Node: ground}, {Node: relay}, {Node: cluster}}}
	for _, s := range []service{best, standby} {
		s.real.Node, s.real.Name = cluster, s.Name
		weather.Bearers = append(weather.Bearers, s.real)
	}
	r := newRig(t, 1, contact.Schedule{}, weather)
	r.plan = new(contact.Plan).WithBearers([]contact.Bearer{best.Bearer, standby.Bearer})
	r.station(ground, true)
	v := twoHubs{voyage{rig: r}, r.station(cluster, true), r.station(relay, true)}
	v.Run(time.Minute)
	return v
}

func (v twoHubs) expectStandby(want link.State) {
	v.t.Helper()
	if atHub, atSite := v.hub.links.Ways(cluster)[0].State, v.site.links.Ways(relay)[0].State; atHub != want || atSite != want {
		v.t.Errorf("at %v the standby is %v at its hub and %v at its site, not %v", v.Now(), atHub, atSite, want)
	}
}

func (v twoHubs) expectSilentDay() {
	v.t.Helper()
	before := v.billed("certus")
	for range 48 {
		v.Run(30 * time.Minute)
		v.expectStandby(link.Standby)
	}
	if idle := v.billed("certus") - before; idle > 20_000 {
		v.t.Errorf("an idle day cost %d bytes", idle)
	}
}

func TestAStandbyToAnotherHubRestsUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{0, 5e6} {
		best, standby := lte(), certus()
		best.Budget.Bytes, standby.Budget.Bytes = 200e9, budget
		best.real.Down = []emulator.Spell{{Start: 25 * time.Hour, End: 26 * time.Hour}}
		v := sailBetween(t, best, standby)
		v.expectSilentDay()

		v.Run(25*time.Hour - v.Now())
		if took := v.latency(v.hub, v.site, cluster); took > 45*time.Second {
			t.Errorf("once the better bearer had failed, a notice took %v", took)
		}
		v.Run(30 * time.Minute)
		v.expectStandby(link.Up)

		v.Run(time.Hour)
		v.hub.host.Kill()
		v.hub.host.Start()
		v.expectSilentDay()
	}
}

func TestAStandbyToAnotherHubStaysAwakeForWhatTheBetterBearerRefuses(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(best, standby *service){
		"priority": func(best, _ *service) { best.Carries = contact.CarriesUrgent },
		"price":    func(best, standby *service) { best.Cost, standby.Cost = 1, 0 },
		"budget":   func(best, standby *service) { best.Budget.Bytes, standby.Budget.Bytes = 20e6, 50e6 },
	} {
		t.Run(name, func(t *testing.T) {
			best, standby := lte(), certus()
			change(&best, &standby)
			v := sailBetween(t, best, standby)
			v.Run(10 * time.Minute)
			v.expectStandby(link.Up)
		})
	}
}

func TestAProxyThatReturnsIsCededToAStandbyThatHadNeverAnswered(t *testing.T) {
	t.Parallel()
	free, dear := lte(), certus()
	for _, s := range []*service{&free, &dear} {
		s.real.NoUDP, s.real.Down = from(0), []emulator.Spell{{End: 10 * time.Minute}}
	}
	// The standby's calls are slow, to spare its budget, so the free bearer finds the proxy first.
	dear.Budget.Bytes = 50e6
	v := sail(t, 1, free, dear)
	v.RunUntil(time.Hour, func() bool { return v.ship[0].links.Ways(ground)[0].State == link.Up })
	v.Run(5 * time.Second)
	if !v.ship[0].links.CedesProxy(ground, free.ID()) {
		t.Errorf("the free bearer keeps the proxy, with the ways %+v", v.ship[0].links.Ways(ground))
	}
}
