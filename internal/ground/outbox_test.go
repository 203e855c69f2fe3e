package ground

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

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

func TestTheOutboxFollowsTheLedger(t *testing.T) {
	d, offered := lt.New(), board{}
	out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: offered, alias: strings.ToUpper, posted: map[ledger.Change][]slot{}, offers: map[ledger.Change]offers{}}
	var changes []ledger.Change
	d.Changed = func(change ledger.Change) { changes = append(changes, change) }
	want := func(slots ...string) {
		t.Helper()
		for _, change := range changes {
			out.update(change)
		}
		changes = nil
		successor := board{}
		(&outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: successor, alias: strings.ToUpper, posted: map[ledger.Change][]slot{}, offers: map[ledger.Change]offers{}}).update(ledger.Change{})
		if got := slices.Sorted(maps.Keys(offered)); !slices.Equal(got, slots) || !maps.Equal(offered, successor) {
			t.Fatalf("offering %q, and a new leader %v; want %q", got, successor, slots)
		}
	}
	d.Submit(lt.Deploy(1, "a", "b"))
	want("1 2 A/NAV/1", "1 3 B/NAV/1")
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Outcomes: []message.Outcome{{Generation: 1, State: message.Running}}}}})
	want("1 3 B/NAV/1", "4 2 ")
	d.Report("a", 1, message.Running, 1)
	d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "b", Body: message.EpochRequest{Nonce: 1}}})
	want("1 3 B/NAV/1", "4 2 ", "5 3 2")

	fleet := lt.Fleet()
	fleet.Clusters = fleet.Clusters[:1]
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet, Charter: &message.Charter{Version: 2}}})
	want("4 2 ")
}
