package outbox

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// answeringGround is a Link to a ground that has a crate once it has had a part of it.
type answeringGround struct {
	Link
	process *world.Process
	receive func(message.Notice, func())
	bill    message.Waybill
	has     []digest.Short
	parts   int
}

func (g *answeringGround) Now() time.Time          { return g.process.Now() }
func (*answeringGround) AnswerTime() time.Duration { return time.Hour }
func (*answeringGround) CanSendCrates() bool       { return true }
func (*answeringGround) RateHome() int64           { return 1000 }
func (*answeringGround) WithdrawPart(string)       {}

func (g *answeringGround) Handle(_ message.Kind, receive func(message.Notice, func())) {
	g.receive = receive
}

func (g *answeringGround) Post(_ message.Kind, _ contact.Node, _ string, body []byte) {
	g.bill, _ = wire.Decode[message.Waybill](body)
	g.process.After(time.Minute, g.answer)
}

func (g *answeringGround) PostPart(_ string, body []byte, _ func()) {
	part, _ := wire.Decode[message.CratePart](body)
	g.has, g.parts = append(g.has, part.Patch.Crate.Short()), g.parts+1
	g.process.After(time.Minute, g.answer)
}

func (g *answeringGround) answer() {
	home := slices.DeleteFunc(slices.Clone(g.bill.Crates), func(id digest.Short) bool { return !slices.Contains(g.has, id) })
	g.receive(message.Notice{Slot: message.Slot{Key: message.ByLink}, Body: wire.Encode(message.CrateReceipt{Round: g.bill.Round, Home: home})}, nil)
}

func TestACrateThatARestoredGroundLacksIsSentAgainAndNoOther(t *testing.T) {
	t.Parallel()
	w, ground, epoch := world.New(1), &answeringGround{}, uint64(1)
	var dock *Dock
	w.NewSite("site").Add(lan.Replica(0), func(p *world.Process) {
		store := simdepot.NewCatalog(&scenario.Scenario{}).NewSite(0).OpenCrates(p, lan.Replica(0), func(place int) int { return place })
		ground.process, dock = p, NewDock(DockConfig{
			Loop: p, KV: p.KV(), Net: p.Net(), Alone: true, Link: ground, GroundEpoch: func() uint64 { return epoch },
			Store:      Store{Exists: true, Open: func() (depot.Crates, error) { return store, nil }},
			OwnMachine: func() (int, bool) { return 0, false }, GivenUp: func(lan.Peer) bool { return false }, Epoch: func() uint64 { return 1 },
			Others: func() []int { return nil }, Purged: func(string) uint64 { return 0 }, Changed: func(bool) {}, Heard: func() {},
		})
		dock.Lead(true)
		for _, name := range []string{"dumps", "readings"} {
			store.Pack(message.Crate{Box: message.Box{App: "radar", Name: name}, Order: 1}, []crate.File{simdepot.SizedFile(name, 1, 1000)}, func(digest.Sum, error) {})
		}
	}).Start()
	w.Run(time.Hour)
	ground.has, epoch = ground.has[:1], 1000
	for range 2 { // the second is a new leader, which finds nothing lacking
		dock.Lead(true)
		if w.Run(24 * time.Hour); len(ground.has) != 2 || ground.parts != 3 || len(dock.Status()) != 0 {
			t.Errorf("the ground has %d crates, after %d parts, and %v waits", len(ground.has), ground.parts, dock.Status())
		}
	}
}
