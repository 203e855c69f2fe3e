package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAStandbyKeepsTheFallbackAndTheFilesOfEachVersion(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, -1)
	standby := s.controllers[1]
	standby.Kill()
	s.deploy(filesOf(model, 1, "m1"))
	s.install(using(intent(1, "a"), model))
	s.deploy(using(onProbation(2, "b", 2), model))
	s.Run(5 * time.Minute)
	s.send(message.Intent{App: model, Generation: 2, Remove: true})
	s.Run(time.Minute)
	standby.Start()
	s.Run(5 * time.Minute)
	for _, release := range []string{"a", "b", "m1"} {
		equal(t, "the standby has "+release, standby.Has(releaseOf(release)), true)
	}
}
