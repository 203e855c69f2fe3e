package ground

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// alertOn is what the leader's alerts say of a replica, or "".
func (s *trio) alertOn(m *member) (text string) {
	s.t.Helper()
	Read(s.leader().ground, lt.Admin, status.View.Alerts, func(alerts []api.Alert, err error) {
		if err != nil {
			s.t.Error(err)
		}
		for _, alert := range alerts {
			if alert.Kind == api.ReplicaDown && alert.Subject == fmt.Sprint("ground/", m.ground.config.Index) {
				text = alert.Message
			}
		}
	})
	s.Run(time.Minute)
	return text
}

func TestADeafReplicaIsNamedUntilItHears(t *testing.T) {
	s := newTrio(t, 3)
	deaf := s.leader()
	for _, m := range s.members {
		if m != deaf {
			m.ground.group.NoteHeard(2, 0)
		}
	}
	s.Run(time.Minute)
	if text, health := s.alertOn(deaf), deaf.ground.Health(); text != "it does not hear a link that the others do" || !health.Deaf || health.Healthy {
		t.Errorf("its alert is %q, and its health %+v", text, health)
	}
	deaf.ground.group.NoteHeard(2, 0)
	s.Run(time.Minute)
	if text, health := s.alertOn(deaf), deaf.ground.Health(); text != "" || health.Deaf || !health.Healthy {
		t.Errorf("once it hears, its alert is %q, and its health %+v", text, health)
	}
}

func TestAGroundLeaderThatCannotStoreAFetchedFileGivesWay(t *testing.T) {
	s := newTrio(t, 3)
	submission, full := lt.Deploy(1, "a"), s.leader()
	s.save(submission)
	var request api.Request
	full.ground.Ask(lt.Admin, api.OneOff{Action: "fetch", App: submission.App, Targets: lt.On("a"), Path: "f"}, func(asked api.Request, err error) {
		if request = asked; err != nil {
			t.Error(err)
		}
	})
	s.Run(time.Minute)
	full.host.Disk().SetFull(true)
	part := message.Part{Request: request.ID, File: message.File{Packed: 7, Parts: 1}, Data: []byte{1}}
	full.ground.files.store.Take(lt.Fleet().Clusters[0].Node, wire.Encode(part), func(bool) {})
	full.host.Disk().SetFull(false) // so that its log does not stall, as with a real one's ballast
	s.Run(time.Minute)
	if text := s.alertOn(full); s.leader() == full || !strings.Contains(text, "its disk may be full") {
		t.Errorf("it still leads: %v; its alert is %q", s.leader() == full, text)
	}
}
