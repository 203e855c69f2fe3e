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

func TestAStandbyThatHasTakenOverKeepsTheFallback(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	second := s.controllers[1]
	s.deploy(onProbation(2, "b", 1))
	s.Run(time.Minute)
	s.powerCut()
	second.Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	second.seat.TakePlace(func(error) {})
	s.Run(time.Minute)
	equal(t, "the override", s.overrideAt(1), nil)
	s.Run(10 * time.Minute)
	equal(t, "whether it has the fallback", second.Has(releaseOf("a")), true)
}
