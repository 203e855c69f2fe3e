package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestARollbackDoesNotMeetANeedForWhatItUndid(t *testing.T) {
	db := func(generation uint64, settings ...string) message.Intent {
		next := intent(generation, "db", settings...)
		next.App = "db"
		return next
	}
	named := db(3)
	named.Rollback, named.Origin = true, 1
	for _, back := range []message.Intent{named, {App: "db", Generation: 3, Rollback: true, LastGood: true}} {
		s, user := newSite(t, 1, 4), intent(1, "a")
		user.Spec.Needs = map[string]uint64{"db": 2}
		for _, next := range []message.Intent{db(1), db(2, "APP=crash"), user, back} {
			s.deploy(next)
			s.Run(10 * time.Minute)
		}
		equal(t, "what db has proven", s.leader().apps["db"].record.Proven, 3)
		s.expectWaiting(1, message.ForNeed)
		s.deploy(db(4))
		s.expect(1, message.Running)
	}
}
