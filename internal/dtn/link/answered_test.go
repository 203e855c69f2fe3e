package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

func TestAPeerThatIsOnlyHeardHasNotAnswered(t *testing.T) {
	t.Parallel()
	for _, transmits := range []bool{true, false} {
		r := newRig(t, 1, sixHourly(10*time.Minute, slowest, far), emulator.Weather{})
		a, b := r.station(ground, true), r.station(relay, transmits)
		a.send(relay, link.Control, 1, 100)
		b.send(ground, link.Control, 1, 100)
		r.Run(8 * time.Hour)
		if b.expect(1); b.links.Stats(ground).Unanswered == transmits {
			t.Errorf("transmitting is %v, and so is Unanswered", transmits)
		}
	}
}

func TestNoAnswerIsAwaitedWhereNothingCanBeSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, contact.Schedule{Contacts: oneWay(ground, relay, time.Minute, time.Hour, slowest, near), Period: 6 * time.Hour}, emulator.Weather{})
	a, b := r.pair()
	a.send(relay, link.Control, 1, 100)
	r.Run(time.Hour)
	if b.expect(1); b.links.Stats(ground).Unanswered {
		t.Error("the relay awaits an answer")
	}
}
