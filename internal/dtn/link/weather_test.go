package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

// The plan has a way back, but nothing comes by it.
func TestAnUnansweredSenderForgetsAStormThatHasPassed(t *testing.T) {
	t.Parallel()
	const storm = link.Weather(8<<8 | 3) // half is lost
	r := newRig(t, 1, sixHourly(10*time.Minute, 250_000, far), emulator.Weather{})
	sender := r.station(ground, true)
	after := func(told link.Weather) float64 {
		sender.links.SetWeather(relay, told)
		r.Run(6 * time.Hour)
		return sender.links.Goodput(relay)
	}
	r.Run(time.Hour)
	if before, during, since := after(0), after(storm), after(0); during >= before || since != before {
		t.Errorf("the goodput was %.2f, then %.2f in the storm, and %.2f after it", before, during, since)
	}
}
