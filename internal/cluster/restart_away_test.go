package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
)

func TestARestartIsNotDoneWhileAnInstanceIsOutOfReach(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		s := installed(t, 3)
		s.machines[2].Kill()
		s.Run(5 * time.Second)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
		s.Run(time.Minute)
		equal(t, "the answer so far", s.answers[1].ID, 0)
		if returns {
			s.machines[2].Host.Start()
		}
		s.await("an answer", func() bool { return s.answers[1].ID != 0 })
		if returns {
			equal(t, "the problem", s.answers[1].Problem, "")
			equal(t, "the starts", len(s.starts), 6)
		} else {
			contains(t, s.answers[1].Problem, "[2] are out of reach")
		}
	}
}

func TestANewLeaderTooNamesTheInstanceThatARestartMissed(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.machines[2].Kill()
	s.leader().Kill()
	s.Run(time.Minute)
	contains(t, s.ask(message.Request{ID: 1, Action: message.Restart, App: web}).Problem, "[2] are out of reach")
}

func TestARestartOutlastsAHiccupOfEveryMachine(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		s := installed(t, 3)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
		s.await("the first restart", func() bool { return len(s.starts) > 3 })
		for _, m := range s.machines {
			m.Kill()
		}
		s.Run(place.Hiccup / 2)
		for _, m := range s.machines {
			if returns {
				m.Host.Start()
			}
		}
		s.await("an answer", func() bool { return s.answers[1].ID != 0 })
		if returns {
			equal(t, "the problem", s.answers[1].Problem, "")
		} else {
			contains(t, s.answers[1].Problem, "no machine in reach")
		}
	}
}
