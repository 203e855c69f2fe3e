package link_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

// really has the link between the ground and the relay open for a stretch.
func really(w *emulator.Weather, start, end time.Duration, rate int64, delay time.Duration) {
	w.Actual = append(w.Actual,
		emulator.Opening{From: ground, To: relay, Start: start, End: end, Rate: rate, Delay: delay.Seconds()},
		emulator.Opening{From: relay, To: ground, Start: start, End: end, Rate: slowest, Delay: delay.Seconds()})
}

// carried is the share of so many bytes that has arrived in pieces.
func (s *station) carried(bytes float64) float64 { return float64(len(s.received)) * piece / bytes }

func TestAShortLinkFindsItsRateWithoutFlooding(t *testing.T) {
	t.Parallel()
	const planned, length = 100_000, 20 * time.Minute
	for _, speed := range []float64{0.1, 0.35, 0.9, 1, 2.8} {
		for _, sky := range [][2]float64{{0.01, 5}, {0.03, 25}, {0.05, 1}, {0.25, 2}} {
			t.Run(fmt.Sprint(speed, sky), func(t *testing.T) {
				var used, sent float64
				const seeds = 2
				for seed := range uint64(seeds) {
					weather := lossy(sky[0], sky[1])
					really(&weather, time.Minute, time.Minute+length, int64(planned*speed), near)
					r := newRig(t, seed, sixHourly(length, planned, near), weather)
					a, b := r.pair()
					a.send(relay, link.Routine, 5000, piece)
					r.Run(time.Hour)
					volume := planned * speed * length.Seconds() * seeds
					used, sent = used+b.carried(volume*(1-sky[0])), sent+float64(a.links.Stats(relay).Total())/volume
				}
				least := 0.82
				if sky[0] > 0.1 {
					least = 0.8 / max(1, math.Cbrt(speed)) // it loses many of the gauges too
				}
				if t.Logf("used %.3f, sent %.3f", used, sent); used < least || sent > 1.02+0.06/speed {
					t.Errorf("it delivered %.2f of what the link could, and sent %.2f", used, sent)
				}
			})
		}
	}
}

func TestAShortLinkFollowsARateThatChanges(t *testing.T) {
	t.Parallel()
	weather := lossy(0.01, 5)
	rates := []int64{100_000, 30_000, 200_000}
	for i, rate := range rates {
		really(&weather, time.Duration(i)*time.Hour, time.Duration(i+1)*time.Hour, rate, near)
	}
	r := newRig(t, 1, contact.Schedule{Contacts: bothWays(ground, relay, 0, 3*time.Hour, 100_000, near)}, weather)
	a, _ := r.pair()
	a.send(relay, link.Routine, 10_000, piece)
	for _, rate := range rates {
		r.Run(time.Hour - time.Minute)
		if got := float64(max(a.revised.Rate, 1)); rate != 100_000 && (got < 0.9*float64(rate) || got > 1.1*float64(rate)) {
			t.Errorf("at %v the rate is %.0f, not %d", r.Now(), got, rate)
		}
		r.Run(time.Minute)
	}
}

func TestContactsOutsideThePlanAreFoundAndSurveyed(t *testing.T) {
	t.Parallel()
	const rate, length = 100_000, 20 * time.Minute
	weather := lossy(0.01, 5)
	for window := time.Duration(0); window < 24*time.Hour; window += 6 * time.Hour {
		// Each opens five minutes late, lasts half as long again, and has half the rate.
		weather.Outages = append(weather.Outages, emulator.Outage{Start: window, End: window + 6*time.Minute})
		really(&weather, window+6*time.Minute, window+36*time.Minute, rate/2, near)
	}
	really(&weather, 9*time.Hour, 9*time.Hour+30*time.Minute, rate, near)
	r := newRig(t, 1, sixHourly(length, rate, near), weather)
	a, b := r.pair()
	a.send(relay, link.Routine, 5000, piece)
	r.Run(8 * time.Hour)
	b.send(ground, link.Control, 1, 500)
	r.Run(65 * time.Minute)
	a.expect(1)
	r.Run(14 * time.Hour)
	if used := b.carried(3 * rate * 1800); used < 0.85 {
		t.Errorf("it delivered %.2f of what the link could", used)
	}
	s, strays := a.links.Survey(relay)
	if !strays || s.Planned != 4 || s.Kept != 4 || s.Unplanned != 1 || s.Speed < 45 || s.Speed > 55 || s.Late < 280 || s.Late > 340 || s.Length < 140 || s.Length > 155 {
		t.Errorf("the survey is %+v", s)
	}
}

func TestAContactThatEndsUnannouncedGivesItsBundlesBack(t *testing.T) {
	t.Parallel()
	var weather emulator.Weather
	really(&weather, 0, 10*time.Minute, 100_000, near)
	really(&weather, 20*time.Minute, time.Hour, 100_000, near)
	r := newRig(t, 1, sixHourly(time.Minute, 100_000, near), weather)
	a, b := r.pair()
	a.send(relay, link.Routine, 500, piece)
	r.Run(15 * time.Minute)
	if last := a.events[len(a.events)-1]; len(a.lost) == 0 || !strings.HasPrefix(last, "closed") {
		t.Errorf("%d bundles were given back; %q", len(a.lost), a.events)
	}
	r.Run(40 * time.Minute)
	if len(b.received) != 500 {
		t.Errorf("%d bundles have arrived since it came back", len(b.received))
	}
}

func TestAMeteredLinkKeepsToItsPlan(t *testing.T) {
	t.Parallel()
	var weather emulator.Weather
	really(&weather, 0, 5*time.Hour, 1_000_000, near)
	s := sixHourly(10*time.Minute, 100_000, near)
	s.Metered = []contact.Link{{From: ground, To: relay}}
	r := newRig(t, 1, s, weather)
	a, b := r.pair()
	a.send(relay, link.Routine, 5000, piece)
	r.Run(5 * time.Hour)
	stats, taken := a.links.Stats(relay), r.radio.Bytes()[contact.Link{From: ground, To: relay}]
	if stats.Total() != taken || taken > 600*100_000 || stats.Probes+b.links.Stats(ground).Probes > 0 {
		t.Errorf("sent %+v, of which the radio took %d", stats, taken)
	}
}

func TestALongLinkIsUsedOutsideThePlanOnceItHasLasted(t *testing.T) {
	t.Parallel()
	for length, want := range map[time.Duration]int{15 * time.Minute: 0, 3 * time.Hour: 1} {
		var weather emulator.Weather
		really(&weather, 2*time.Hour, 2*time.Hour+length, 100_000, far)
		r := newRig(t, 1, sixHourly(30*time.Minute, 100_000, far), weather)
		a, b := r.pair()
		r.Run(time.Hour)
		a.send(relay, link.Routine, 1, piece)
		r.Run(4 * time.Hour)
		if b.expect(want); len(a.given) != want {
			t.Errorf("open for %v: %d bundles were sent", length, len(a.given))
		}
	}
}

func TestEverythingCrossesTheLeastMTU(t *testing.T) {
	t.Parallel()
	const ipv6Extra = 20
	weather := emulator.Weather{Links: []emulator.LinkWeather{{Loss: 0.1, Burst: 2, MTU: 1280 - ipv6Extra}}}
	r := newRig(t, 1, sixHourly(time.Hour, 1_000_000, near), weather)
	a, b := r.pair()
	a.send(relay, link.Routine, 1000, piece)
	a.send(relay, link.Control, 1, link.MaxBundle)
	r.Run(time.Hour)
	b.expect(1001)
}

func TestFittingTheLeastMTUCostsAFullLinkUnderTwoPercent(t *testing.T) {
	t.Parallel()
	// These are what the same calls give at 1.0, whose datagrams fill 1,500 bytes.
	for i, before := range []float64{0.9185, 0.8689, 0.9095, 0.8648, 0.9565, 0.9331} {
		if goodput, _ := hops[i].saturate(t, link.Adaptive, 2, 8); goodput < 0.98*before {
			t.Errorf("%v: the goodput is %.4f, and was %.4f", hops[i], goodput, before)
		}
	}
}

func TestALinkThatIsMostlyDeadStillDelivers(t *testing.T) {
	t.Parallel()
	const length = 30 * time.Minute
	for _, delay := range []time.Duration{near, far} {
		// Each is the seconds alive, the period, and the pieces to send.
		for _, alive := range [][3]int{{10, 20, 2}, {10, 20, 40}, {5, 60, 40}, {1, 10, 20}} {
			weather := lossy(0.01, 5)
			for window := time.Minute; window < 4*24*time.Hour; window += 6 * time.Hour {
				for t := window; t < window+length; t += time.Duration(alive[1]) * time.Second {
					weather.Outages = append(weather.Outages, emulator.Outage{Start: t, End: t + time.Duration(alive[1]-alive[0])*time.Second})
				}
			}
			r := newRig(t, 1, sixHourly(length, 125_000, delay), weather)
			a, b := r.pair()
			a.send(relay, link.Routine, alive[2], piece)
			r.RunUntil(4*24*time.Hour, func() bool { return len(b.received) == alive[2] })
			if len(b.received) != alive[2] {
				t.Errorf("delay %v, alive for %d s in %d: %d bundles arrived", delay, alive[0], alive[1], len(b.received))
			}
		}
	}
}
