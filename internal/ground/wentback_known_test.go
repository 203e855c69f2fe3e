package ground

import (
	"errors"
	"strings"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugANewLeaderForgetsThatAClusterWentBackAfterADeclaration(t *testing.T) {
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
		out.update(ledger.Change{})
	}
	hear(10, 2)
	if hear(15, 1); !posted.last.WentBack {
		t.Fatal("the first leader does not tell the cluster")
	}
	out.forget()
	knownbug.Shows(t, func() error {
		if hear(16, 1); !posted.last.WentBack {
			return errors.New("the next leader's receipt does not say that the cluster went back")
		}
		return nil
	})
}
