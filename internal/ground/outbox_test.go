package ground

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/message"
)

// board is the slots that a node would be offering.
type board map[string]bool

func (b board) Post(kind message.Kind, to contact.Node, key string, _ []byte) {
	b[fmt.Sprint(kind, " ", to, " ", key)] = true
}

func (b board) Withdraw(kind message.Kind, to contact.Node, key string) {
	delete(b, fmt.Sprint(kind, " ", to, " ", key))
}

func TestTheOutboxFollowsTheLedger(t *testing.T) {
	d, offered := lt.New(), board{}
	out := outbox{ledger: d.Ledger, node: offered, posted: map[ledger.Change][]slot{}}
	var changes []ledger.Change
	d.Changed = func(change ledger.Change) { changes = append(changes, change) }
	want := func(slots ...string) {
		t.Helper()
		for _, change := range changes {
			out.update(change)
		}
		changes = nil
		successor := board{}
		(&outbox{ledger: d.Ledger, node: successor, posted: map[ledger.Change][]slot{}}).update(ledger.Change{})
		if got := slices.Sorted(maps.Keys(offered)); !slices.Equal(got, slots) || !maps.Equal(offered, successor) {
			t.Fatalf("offering %q, and a new leader %v; want %q", got, successor, slots)
		}
	}
	d.Submit(lt.Deploy(1, "a", "b"))
	want("1 2 nav/1", "1 3 nav/1")
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Outcomes: []message.Outcome{{Generation: 1, State: message.Running}}}}})
	want("1 3 nav/1", "4 2 ")
	d.Report("a", 1, message.Running, 1)
	d.Do(ledger.Command{Plea: &ledger.Heard[message.Plea]{Cluster: "b", Body: message.Plea{Nonce: 1}}})
	want("1 3 nav/1", "5 3 2")

	fleet := lt.Fleet()
	fleet.Clusters = fleet.Clusters[:1]
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet, Charter: &message.Charter{Version: 2}}})
	want("3 0 ")
}

func TestDemand(t *testing.T) {
	d := lt.New()
	want := func(held []digest.Sum, intents ...planner.Intent) {
		t.Helper()
		got := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App))
		if !reflect.DeepEqual(got.Intents, intents) || !slices.Equal(got.Held, held) {
			t.Fatalf("got %+v\nwant %+v, holding %v", got, intents, held)
		}
	}
	intent := func(version int, needed, open bool) planner.Intent {
		return planner.Intent{Release: lt.Release(version), Priority: message.Routine, Saved: d.Now, Needed: needed, Open: open}
	}
	first := []digest.Sum{lt.Release(1)}
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	migration := lt.Deploy(2, "a")
	migration.Required = true
	d.Submit(migration)
	d.Submit(lt.Deploy(3, "a"))
	d.Submit(lt.Deploy(4, "a"))
	want(first, intent(1, false, false), intent(2, true, true), intent(3, false, true), intent(4, true, true))

	remove := lt.Act(api.Remove, "a")
	d.Submit(remove)
	want(first, intent(2, true, true))
	remove.Abandon = true
	d.Submit(remove)
	d.Submit(lt.Deploy(5, "a"))
	want(nil, intent(5, true, true))
}
