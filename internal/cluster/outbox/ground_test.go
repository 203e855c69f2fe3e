package outbox

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// mailLink keeps what a dock posts until the next contact.
type mailLink struct {
	silentLink
	bill    message.Waybill
	parts   map[digest.Sum]bool
	receive func(message.Notice, func())
}

func (l *mailLink) Handle(_ message.Kind, receive func(message.Notice, func())) { l.receive = receive }

func (l *mailLink) Post(_ message.Kind, _ contact.Node, _ string, body []byte) {
	l.bill, _ = wire.Decode[message.Waybill](body)
}

func (l *mailLink) PostPart(_ string, body []byte, _ func()) {
	part, _ := wire.Decode[message.CratePart](body)
	l.parts[part.Patch.Crate] = true
}

const cluster = "a"

// testGround is a real ledger, to which a crate has come once any part of it has.
type testGround struct {
	*lt.Fixture
	backup lt.State
	epoch  uint64
}

func newGround() *testGround {
	g := &testGround{Fixture: lt.New(), epoch: 1}
	g.takeBackup()
	return g
}

func (g *testGround) takeBackup() { g.backup = maps.Clone(g.State) }

func (g *testGround) restore() {
	g.State, g.Ledger = maps.Clone(g.backup), ledger.New(func(ledger.Change) {})
	g.epoch += 1_000_000
	g.Load(g.State)
	g.NewEpoch(g.State, g.epoch, wire.Encode(ledger.Vouching{Suspend: true}))
}

// save gives the generation, or 0 for a refusal.
func (g *testGround) save(submission api.Submission) uint64 {
	if submission.App = dumps.App; g.SubmitAs(lt.Admin, submission, 1, 1).Refusal != nil {
		return 0
	}
	return g.Pair(cluster, dumps.App).Newest().Generation
}

// take records a crate, as the ground does.
func (g *testGround) take(s *testSite, id digest.Sum) {
	label, files, _ := crate.Open(&s.stores[lan.Replica(0)].Shelf, id)
	label.Release = id
	came := ledger.Crate{Label: label}
	for _, file := range files {
		if g.NeedsIDs(cluster, label) {
			came.IDs = append(came.IDs, file.ID(label.Machine))
		}
	}
	g.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: cluster, Body: came}})
}

func (g *testGround) answer(link *mailLink) {
	home := slices.DeleteFunc(slices.Clone(link.bill.Crates), func(id digest.Short) bool { _, came := g.Came(cluster, id); return !came })
	link.receive(message.Notice{Slot: message.Slot{Key: message.ByLink}, Body: wire.Encode(message.CrateReceipt{Round: link.bill.Round, Home: home})}, nil)
}

// kept lists the names of its files.
func (g *testGround) kept(s *testSite) (names []string) {
	for c := range g.Crates(cluster, dumps, 0) {
		names = append(names, s.namesIn(c.Label.Release)...)
	}
	return names
}
