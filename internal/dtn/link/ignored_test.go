package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

type watching struct {
	*station
	ignored *bool
}

func (w watching) Ignored(_ contact.Node, ignored bool) { *w.ignored = ignored }

func TestASenderLearnsThatAPeerWhichItHearsDoesNotHearIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ hears, transmits, ignored bool }{{true, true, false}, {false, false, false}, {false, true, true}} {
		planned := contact.Schedule{Contacts: bothWays(ground, relay, time.Minute, 5*time.Hour, slowest, near), Period: 6 * time.Hour}
		r := newRig(t, 1, planned, emulator.Weather{})
		if !c.hears { // the radio has only the way back
			planned.Contacts = planned.Contacts[1:]
			r.radio = emulator.NewRadio(r.World, newRig(t, 1, planned, emulator.Weather{}).plan, emulator.Weather{})
		}
		a, b, ignored := r.station(ground, true), r.station(relay, c.transmits), false
		a.links.Start(watching{a, &ignored})
		a.send(relay, link.Control, 1, 100)
		b.send(ground, link.Control, 1, 100)
		if r.Run(time.Hour); ignored != c.ignored {
			t.Errorf("%+v: ignored is %v", c, ignored)
		}
	}
}
