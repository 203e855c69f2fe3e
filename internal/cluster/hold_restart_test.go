package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestARestartWaitsForTheEndOfAHold(t *testing.T) {
	t.Parallel()
	for _, held := range []string{web, ""} {
		s := installed(t, 3)
		hold := func(reason string) {
			equal(t, "the hold", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold(held, reason, done) }), nil)
		}
		hold("spacewalk")
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
		s.Run(time.Hour)
		s.restartLeader()
		s.Run(time.Hour)
		equal(t, "the starts and answers under the hold", fmt.Sprint(len(s.starts), len(s.answers)), "3 0")
		hold("")
		s.Run(5 * time.Minute)
		equal(t, "the starts, answers and problem after it", fmt.Sprint(len(s.starts), len(s.answers), s.answers[1].Problem), "6 1")
	}
}

func TestAHoldStopsARestartThatIsUnderWay(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
	s.await("the first new instance", func() bool { return len(s.starts) == 4 })
	s.holdWeb("spacewalk")
	s.Run(time.Hour)
	equal(t, "the starts, and the healthy", fmt.Sprint(len(s.starts), s.status().Healthy), "4 3")
	s.machines[(s.starts[3].machine+1)%3].powerOff() // one that was not restarted
	s.Run(time.Hour)
	equal(t, "the same once a replica has been healed", fmt.Sprint(len(s.starts), s.status().Healthy), "5 3")
	s.holdWeb("")
	s.Run(5 * time.Minute)
	equal(t, "the starts after the hold", len(s.starts), 6)
}
