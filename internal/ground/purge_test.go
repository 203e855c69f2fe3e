package ground

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestAPurgeIsRefusedWhileAFileOfItsAppIsOnTheWay(t *testing.T) {
	s, purge := newTrio(t, 3), lt.Act(api.Remove, "a")
	s.save(lt.Deploy(1, "a"))
	s.leader().ground.Ask(lt.Admin, api.OneOff{Action: "fetch", App: lt.App, Targets: lt.On("a"), Path: "dump"}, func(api.Request, error) {})
	s.Run(time.Second)
	purge.Purge = true
	if _, err := s.submit(purge); api.KindOf(err) != api.Conflict {
		t.Error(err)
	}
}
