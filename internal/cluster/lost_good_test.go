package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAReturnToALastGoodReleaseThatNoDiskHasReportsItsLoss(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for _, m := range s.members {
		delete(m.whole, releaseOf("a"))
		m.changed()
	}
	s.deploy(message.Intent{App: web, Generation: 2, Rollback: true, LastGood: true})
	s.wipeControllers()
	s.Run(time.Hour)
	equal(t, "the loss is reported", fmt.Sprint(s.report.Damage), fmt.Sprint([]message.Damage{{Release: releaseOf("a")}}))
}
