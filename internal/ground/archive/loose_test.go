package archive

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/logbook"
)

func TestAControllersOwnEventOutlivesIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig){
		"it restarts":       func(r *rig) { restart(r.controllers[0], false) },
		"it loses its disk": func(r *rig) { restart(r.controllers[0], true) },
		"it never returns":  func(r *rig) { r.controllers[0].Kill() },
		"all die at once": func(r *rig) {
			for _, h := range r.controllers {
				restart(h, false)
			}
		},
		"each loses its disk in turn": func(r *rig) {
			for _, h := range slices.Backward(r.controllers[:]) {
				restart(h, true)
				r.Run(time.Minute)
			}
		},
	} {
		r := newRig(1, 1<<30)
		r.sampleFor(15, 1)
		r.binders[0].Note(logbook.Event{Kind: logbook.MachineDown, Source: "machine/1"})
		r.Run(time.Second)
		fault(r)
		r.leader = 1
		r.binders[1].Lead(true)
		r.connect()
		r.sampleFor(60, 1)
		if got := texts(r.ask(0, r.question())); !slices.Equal(got, []string{"out of reach"}) {
			t.Errorf("if %s, the ground has %q", name, got)
		}
	}
}
