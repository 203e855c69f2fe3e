package cluster

import (
	"testing"
	"time"
)

func TestTheCrewCanRevertToWhatRanThoughTheGroundKeepsAnother(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(stateless(1, 1))
	next := stateless(3, 1)
	next.Keep = append(next.Keep[:0], releaseOf("2").Short())
	s.install(next)
	s.Run(time.Hour)
	equal(t, "the revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) }), nil)
	s.Run(time.Hour)
	s.expectRunning("1")
}
