package cluster

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugAMachineThatRestartsWithNoControllerInReachStartsItsApps(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for _, c := range s.controllers {
		c.Partition()
	}
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	knownbug.ShowsIf(t, s.running() != "a a a", "its instance is down")
}

func TestKnownBugAFrozenMachineAndASplitControllerStopNoStartAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.powerCut()
	s.controllers[0].SetSplit(true)
	s.startAll()
	s.machines[0].Pause()
	s.Run(time.Hour)
	knownbug.ShowsIf(t, s.running() == "", "nothing runs")
}

// Release 3.0 does not read an answer's Newest.
func TestKnownBugASiteThatIsReinstalledFromAnEarlierPackageLoadsNoOlderDump(t *testing.T) {
	t.Parallel()
	loads := func(readsNewest bool) string {
		s, db := newRestoringSite(t), restoring(1)
		s.install(db)
		monday := s.leader().node.Now()
		s.Run(time.Minute)
		s.dump("tuesday")
		answer := answerAfter(s.report)
		answer.Floors = []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1, Good: &db, Homes: 1}}
		if readsNewest {
			answer.Newest = s.leader().keeper.Site().Crates
		}
		s.powerCut()
		for _, m := range s.machines {
			clear(m.data)
			clear(m.tags)
		}
		for _, m := range s.members {
			m.wipe()
		}
		s.startAll()
		s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
		s.dumpAt("monday", monday)
		answer.Nonce = s.epochRequest.Nonce
		s.tell(message.KindEpoch, answer)
		s.Run(time.Hour)
		s.deploy(db)
		s.Run(time.Hour)
		return strings.TrimPrefix(s.loaded(), "monday ") + s.doubts()
	}
	contains(t, loads(true), "outdated")
	knownbug.ShowsIf(t, loads(false) == "monday ", "it has loaded Monday's dump, though Tuesday's had come home")
}
