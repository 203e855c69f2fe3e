package ground

import (
	"strings"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestANewLeaderKnowsThatAClusterWentBackAfterADeclaration(t *testing.T) {
	d, posted := lt.New(), &receipts{board: board{}}
	out := outbox{arrived: func(*ledger.Site) []message.Arrived { return nil }, ledger: d.Ledger, node: posted, alias: strings.ToUpper}
	out.forget()
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	hear := func(index, generation uint64) {
		report := message.Report{Epoch: 2, Index: index, Apps: []message.AppStatus{{App: lt.App, Generation: generation, State: message.Running}}}
		heard := &ledger.Heard[message.Report]{Cluster: "a", Stamp: message.Stamp{Epoch: 2, Term: 1}, Body: report}
		out.weigh(heard)
		d.Do(ledger.Command{Report: heard})
		out.updateSite("a")
	}
	hear(10, 2)
	if hear(15, 1); !posted.last.WentBack {
		t.Fatal("the first leader does not tell the cluster")
	}
	out.forget()
	if hear(16, 1); !posted.last.WentBack {
		t.Fatal("the next leader's receipt does not say that the cluster went back")
	}
	if stored, _ := wire.Decode[ledger.Site](wire.Encode(d.Site("a"))); stored.Regressed != 2 {
		t.Fatal("a replica that restarts would forget it")
	}
}
