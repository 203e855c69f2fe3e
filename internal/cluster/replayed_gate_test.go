package cluster

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func TestAGateThatANewerGenerationShutStaysShutAfterALostLog(t *testing.T) {
	back, unbuilt := intent(3, "a"), intent(3, "c")
	back.Rollback, back.Paused = true, true
	removal := message.Intent{App: web, Generation: 3, Remove: true, Paused: true}
	for name, newer := range map[string]message.Intent{"a rollback": back, "a removal": removal, "a wave": gatedIntent(3, 9), "a deploy": unbuilt} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			s.deploy(gatedIntent(2, 8))
			s.send(newer)
			s.hearSuccess(8, ticket)
			s.expectWaiting(2, message.ForResume)
			s.wipeControllers()
			s.deploy(gatedIntent(2, 8))
			s.hearSuccess(8, ticket)
			s.expectRunning("a a a")
			s.deploy(gatedIntent(4, 8))
			s.expect(4, message.Running)
		})
	}
}
