package custody

import (
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

func TestWhatWasSentByAClockThatRanAheadIsNotAwaitedUntilThen(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{6 * time.Hour, 365 * 24 * time.Hour} {
		for _, wiped := range []bool{false, true} {
			net := newNetwork(t, ample, []window{{a: 1, b: 10, start: 1, end: 500 * minutesADay, metered: true}})
			net.drop = func(_, _ contact.Node, b bundle.Bundle) bool {
				return !wiped && b.Destination.Service == transfer.PieceService && net.Now() < minutes(6)
			}
			net.runUntil(5)
			net.hosts[ground].Skew(ahead)
			patch := net.patch(mb / 10)
			net.ship(10, net.job("a", message.Routine, patch))
			net.runUntil(7)
			if net.hosts[ground].Skew(0); wiped {
				net.hosts[10].PowerOff()
				net.hosts[10].Disk().Wipe()
				net.hosts[10].Start()
				net.runUntil(8)
			}
			net.mustArrive(10, patch, 80)
		}
	}
}

func TestTheGroundTellsTheTimeHourlyToTheLeaderThatAsked(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: minutesADay}, {a: 2, b: 10, start: 1, end: minutesADay}})
	answers := map[time.Duration]bool{}
	net.radios[10].disputed = true
	net.radios[10].settle = func(asked time.Duration, heard time.Time) {
		if answers[asked] = true; heard.Before(world.Epoch.Add(asked)) || heard.After(world.Epoch.Add(net.Now())) {
			t.Errorf("the question of %v was answered at %v with %v", asked, net.Now(), heard)
		}
	}
	if net.runUntil(6 * 60); len(answers) < 3 || len(answers) > 6 {
		t.Fatalf("six hours brought %d answers", len(answers))
	}

	net.hosts[10].PowerOff()
	net.hosts[10].Start()
	net.radios[10].settle = func(time.Duration, time.Time) { t.Error("a new process took the answer to the last") }
	net.ship(10, net.job("a", message.Routine, net.patch(mb)))
	net.mustArrive(10, net.patch(mb), 7*60)
}

func TestAClusterAsksTheTimeAtOnceOnAnIdleLink(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: minutesADay}, {a: 2, b: 10, start: 1, end: minutesADay}})
	net.runUntil(10)
	radio, answered := net.radios[10], false
	radio.disputed, radio.settle = true, func(time.Duration, time.Time) { answered = true }
	radio.user.(link.Borrower).Borrowed()
	if net.runUntil(15); !answered {
		t.Fatal("five minutes brought no answer")
	}
}
