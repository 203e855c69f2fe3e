package ground

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// receipts keeps the last that was posted.
type receipts struct {
	board
	last message.Receipt
}

func (r *receipts) Post(kind message.Kind, _ contact.Node, _ string, body []byte) {
	if kind == message.KindReceipt {
		r.last, _ = wire.Decode[message.Receipt](body)
	}
}

func TestAClusterIsToldOnlyIfItHasGoneBackUnawares(t *testing.T) {
	running := func(generation uint64) []message.AppStatus {
		return []message.AppStatus{{App: lt.App, Generation: generation, State: message.Running}}
	}
	for name, c := range map[string]struct {
		report message.Report
		term   uint64
		told   bool
	}{
		"an earlier report that comes late":     {message.Report{Epoch: 1, Index: 5, Apps: running(1)}, 1, false},
		"a later report":                        {message.Report{Epoch: 1, Index: 15, Apps: running(2)}, 3, false},
		"a new leader with a shorter log":       {message.Report{Epoch: 1, Index: 5, Apps: running(2)}, 3, true},
		"a log that has grown past its old end": {message.Report{Epoch: 1, Index: 15, Apps: running(1)}, 3, true},
		"a new epoch that claims to remember":   {message.Report{Epoch: 2, Remembers: true}, 3, true},
		"a new epoch after a declaration":       {message.Report{Epoch: 2}, 3, false},
	} {
		d, posted := lt.New(), &receipts{board: board{}}
		out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: posted, alias: strings.ToUpper}
		out.forget()
		hear := func(term uint64, report message.Report) {
			heard := &ledger.Heard[message.Report]{Cluster: "a", Stamp: message.Stamp{Epoch: report.Epoch, Term: term}, Body: report}
			out.weigh(heard)
			d.Do(ledger.Command{Report: heard})
			out.updateSite("a")
		}
		d.Submit(lt.Deploy(1, "a"))
		d.Submit(lt.Deploy(2, "a"))
		hear(2, message.Report{Epoch: 1, Index: 10, Apps: running(2)})
		if hear(c.term, c.report); posted.last.WentBack != c.told {
			t.Errorf("after %s, the receipt is %+v", name, posted.last)
		}
		if hear(1, message.Report{Epoch: 3, Apps: running(1)}); posted.last.WentBack {
			t.Errorf("after %s, it is still told once it has begun an epoch", name)
		}
	}
}

func TestAFloorSaysThatItsGenerationFailed(t *testing.T) {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	failure := message.Outcome{Generation: 1, State: message.Failed, Cause: message.InHook, Note: "exit status 1"}
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Failed, Outcomes: []message.Outcome{failure}}}})
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	site := d.Site("a")
	if floor := d.Epoch(site, site.Offers[0]).Floors[0]; floor.State != message.Failed || floor.Cause != failure.Cause || floor.Note != failure.Note {
		t.Errorf("the floor is %+v", floor)
	}
}

func TestAClusterThatGoesBackWithinTheEpochOfADeclarationIsToldUntilItsNext(t *testing.T) {
	d, posted := lt.New(), &receipts{board: board{}}
	out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: posted, alias: strings.ToUpper}
	out.forget()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	for _, c := range []struct {
		epoch, index, generation uint64
		told                     bool
	}{{2, 10, 2, false}, {2, 5, 1, false}, {2, 15, 1, true}, {2, 20, 2, true}, {3, 1, 1, false}} {
		report := message.Report{Epoch: c.epoch, Index: c.index, Apps: []message.AppStatus{{App: lt.App, Generation: c.generation, State: message.Running}}}
		heard := &ledger.Heard[message.Report]{Cluster: "a", Stamp: message.Stamp{Epoch: c.epoch, Term: 1}, Body: report}
		out.weigh(heard)
		d.Do(ledger.Command{Report: heard})
		if out.updateSite("a"); posted.last.WentBack != c.told {
			t.Errorf("after %+v, the receipt is %+v", c, posted.last)
		}
	}
}

func TestAClusterThatOnlyLacksAnAppIsToldThatItHasGoneBack(t *testing.T) {
	for state, told := range map[message.State]bool{message.Running: true, message.Removed: false} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		for _, report := range []message.Report{{Epoch: 2, Index: 10, Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: state}}}, {Epoch: 2, Index: 15}} {
			d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Stamp: message.Stamp{Epoch: 2, Term: 1}, Body: report}})
		}
		if receipt, _ := d.Receipt(d.Site("a")); receipt.WentBack != told {
			t.Errorf("once an app that was %v is absent, the receipt is %+v", state, receipt)
		}
		pair := d.Pair("a", lt.App)
		if intent := d.IntentToSend(pair, pair.Newest()).Unseal(); (intent.WentBack == 2) != told {
			t.Errorf("once an app that was %v is absent, an intent says %d", state, intent.WentBack)
		}
	}
}

// intents keeps the last that was posted.
type intents struct {
	board
	last message.Intent
}

func (i *intents) PostWithPriority(_ message.Kind, _ contact.Node, _ string, body []byte, _ message.Priority) {
	guarded, _ := wire.Decode[message.Intent](body)
	i.last = guarded.Unseal()
}

func TestAnIntentCarriesAHoldUntilTheCrewHasLiftedIt(t *testing.T) {
	d, posted := lt.New(), &intents{board: board{}}
	out := outbox{ledger: d.Ledger, node: posted, alias: strings.ToUpper}
	out.forget()
	d.Submit(lt.Deploy(1, "a"))
	at := func(revision uint64) message.Change { return message.Change{Epoch: 1, Revision: revision} }
	lift := func(id uint64) []message.CrewAction { return []message.CrewAction{{ID: id, Action: "release"}} }
	for _, c := range []struct {
		what   string
		report message.Report
		holds  int
	}{
		{"an earlier lift", message.Report{Controls: at(1), Crew: lift(1)}, 0},
		{"the hold", message.Report{Controls: at(2), Hold: "docking"}, 1},
		{"another history of the same length", message.Report{Controls: at(2), Crew: lift(1)}, 1},
		{"a longer one", message.Report{Controls: at(3)}, 1},
		{"its return", message.Report{Controls: at(4), Hold: "docking"}, 1},
		{"its end, before the log has that", message.Report{Controls: at(5)}, 1},
		{"the lift", message.Report{Controls: at(5), Crew: lift(2)}, 0},
	} {
		d.Hear("a", c.report)
		if out.updatePair(ledger.Change{Cluster: "a", App: lt.App}, false); len(posted.last.Held) != c.holds {
			t.Errorf("after %s, the intent has %v", c.what, posted.last.Held)
		}
	}
}

func TestAReceiptNamesAHoldThatHasReturnedSinceItWasLifted(t *testing.T) {
	d := lt.New()
	at := func(revision uint64) message.Change { return message.Change{Epoch: 1, Revision: revision} }
	did := func(id uint64, action string) []message.CrewAction {
		return []message.CrewAction{{ID: id, Action: action}}
	}
	for _, c := range []struct {
		what          string
		report        message.Report
		lifted, holds int
	}{
		{"the hold", message.Report{Controls: at(1), Hold: "docking", Crew: did(1, "hold")}, 0, 1},
		{"its loss", message.Report{}, 0, 1},
		{"its rightful return", message.Report{Controls: at(2), Hold: "docking"}, 0, 1},
		{"the lift", message.Report{Controls: at(3), Crew: did(2, "release")}, 0, 0},
		{"its return with an old copy", message.Report{Controls: at(1), Hold: "docking"}, 1, 1},
		{"the site has heard so", message.Report{Controls: at(2)}, 0, 0},
		{"a new hold", message.Report{Controls: at(3), Hold: "docking", Crew: did(3, "hold")}, 0, 1},
		{"the loss of that", message.Report{Controls: at(2)}, 0, 1},
	} {
		d.Hear("a", c.report)
		site := d.Site("a")
		if receipt, _ := d.Receipt(site); len(receipt.Lifted) != c.lifted || len(d.Holds(site)) != c.holds {
			t.Errorf("after %s, the receipt lifts %v, and the holds are %v", c.what, receipt.Lifted, d.Holds(site))
		}
	}
}

func TestAReceiptNamesAReturnedHoldHoweverManyWereLiftedSince(t *testing.T) {
	d := lt.New()
	report := func(revision uint64, action, app, hold string) message.Report {
		return message.Report{
			Controls: message.Change{Epoch: 1, Revision: revision}, Apps: []message.AppStatus{{App: app, Hold: hold}},
			Crew: []message.CrewAction{{ID: revision, Action: action, App: app}},
		}
	}
	for i := range uint64(65) {
		d.Hear("a", report(2*i+1, "hold", fmt.Sprint("app-", i), "docking"))
		d.Hear("a", report(2*i+2, "release", fmt.Sprint("app-", i), ""))
	}
	d.Hear("a", report(1, "hold", "app-0", "docking"))
	if receipt, _ := d.Receipt(d.Site("a")); len(receipt.Lifted) != 1 {
		t.Errorf("the receipt lifts %v", receipt.Lifted)
	}
}
