package ground

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// board is the slots that a node would be offering.
type board map[string]bool

func (b board) Post(kind message.Kind, to contact.Node, key string, _ []byte) {
	b[fmt.Sprint(kind, " ", to, " ", key)] = true
}

func (b board) PostWithPriority(kind message.Kind, to contact.Node, key string, body []byte, _ message.Priority) {
	b.Post(kind, to, key, body)
}

func (b board) Withdraw(kind message.Kind, to contact.Node, key string) {
	delete(b, fmt.Sprint(kind, " ", to, " ", key))
}

// tap has the leader post on a new board, as it would just after its election.
func (s *trio) tap() board {
	g, offered := s.leader().ground, board{}
	g.outbox.node, g.outbox.alias = offered, strings.ToUpper
	g.outbox.forget()
	g.follower.lead()
	s.Run(time.Second)
	return offered
}

func (s *trio) commit(command ledger.Command) {
	s.leader().ground.commit(command, func(_ uint64, err error) {
		if err != nil {
			s.t.Error(err)
		}
	})
	s.Run(time.Second)
}

func TestTheOutboxFollowsTheLedger(t *testing.T) {
	s := newTrio(t, 3)
	offered := s.tap()
	want := func(slots ...string) {
		t.Helper()
		s.Run(time.Second)
		last := offered
		if offered = s.tap(); !slices.Equal(slices.Sorted(maps.Keys(last)), slots) || !maps.Equal(last, offered) {
			t.Fatalf("offering %v, and a new leader %v; want %q", last, offered, slots)
		}
	}
	s.save(lt.Deploy(1, "a", "b"))
	want("1 2 A/NAV/1", "1 3 B/NAV/1")
	running := message.AppStatus{App: lt.App, Generation: 1, State: message.Running, Outcomes: []message.Outcome{{Generation: 1, State: message.Running}}}
	s.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: message.Report{Epoch: 1, Index: 1, Apps: []message.AppStatus{running}}}})
	want("1 3 B/NAV/1", "4 2 ")
	s.commit(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "b", Body: message.EpochRequest{Nonce: 1}}})
	want("1 3 B/NAV/1", "4 2 ", "5 3 2")

	fleet := lt.Fleet()
	fleet.Clusters = fleet.Clusters[:1]
	s.commit(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
	want("4 2 ")
}
