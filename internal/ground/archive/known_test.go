package archive

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/logbook"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugALeadersOwnEventOutlivesIt(t *testing.T) {
	t.Parallel()
	r := newRig(1, 1<<30)
	r.sampleFor(15, 1)
	r.binders[0].Note(logbook.Event{Kind: logbook.MachineDown, Source: "machine/1"})
	r.Run(time.Second)
	restart(r.controllers[0], false)
	r.leader = 1
	r.binders[1].Lead(true)
	r.connect()
	r.sampleFor(60, 1)
	knownbug.Shows(t, func() error {
		if len(r.ask(0, r.question()).Events) == 0 {
			return errors.New("the ground has neither the event nor a gap")
		}
		return nil
	})
}
