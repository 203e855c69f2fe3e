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
	// loses is how many waybills will never reach it, and bills counts all.
	loses, bills int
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
	if g.bills++; g.loses > 0 {
		g.loses--
		return
	}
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

// loneDock is one controller, with an answeringGround.
type loneDock struct {
	*world.World
	dock   *Dock
	ground *answeringGround
	store  *simdepot.Crates
	epoch  uint64
	losses []message.Loss
}

func newLoneDock() *loneDock {
	l := &loneDock{World: world.New(1), ground: &answeringGround{}, epoch: 1}
	l.NewSite("site").Add(lan.Replica(0), func(p *world.Process) {
		l.store = simdepot.NewCatalog(&scenario.Scenario{}).NewSite(0).OpenCrates(p, lan.Replica(0), func(place int) int { return place })
		l.ground.process, l.dock = p, NewDock(DockConfig{
			Loop: p, KV: p.KV(), Net: p.Net(), Alone: true, Link: l.ground, GroundEpoch: func() uint64 { return l.epoch },
			Store:      Store{Exists: true, Open: func() (depot.Crates, error) { return l.store, nil }},
			OwnMachine: func() (int, bool) { return 0, false }, GivenUp: func(lan.Peer) bool { return false }, Epoch: func() uint64 { return 1 },
			Others: func() []int { return nil }, Purged: func(string) uint64 { return 0 }, Changed: func(bool) {}, Heard: func() {},
			Lost: func(loss message.Loss) { l.losses = append(l.losses, loss) }, Remembered: func(message.Box) int64 { return 0 },
		})
		l.dock.Lead(true)
	}).Start()
	l.Run(time.Minute)
	return l
}

func (l *loneDock) pack(box string, order int64) {
	l.store.Pack(message.Crate{Box: message.Box{App: "radar", Name: box}, Order: order}, []crate.File{simdepot.SizedFile(box, order, 1000)}, func(digest.Sum, error) {})
	l.Run(time.Hour)
}

func TestACrateThatARestoredGroundLacksIsSentAgainAndNoOther(t *testing.T) {
	t.Parallel()
	l := newLoneDock()
	l.pack("dumps", 1)
	l.pack("readings", 1)
	l.ground.has, l.epoch = l.ground.has[:1], 1000
	for range 2 { // the second is a new leader, which finds nothing lacking
		l.dock.Lead(true)
		if l.Run(24 * time.Hour); len(l.ground.has) != 2 || l.ground.parts != 3 || len(l.dock.Status()) != 0 {
			t.Errorf("the ground has %d crates, after %d parts, and %v waits", len(l.ground.has), l.ground.parts, l.dock.Status())
		}
	}
}

func TestARestoredGroundIsAskedAgainUntilItAnswers(t *testing.T) {
	t.Parallel()
	l := newLoneDock()
	l.pack("dumps", 1)
	l.ground.has, l.ground.loses, l.epoch = nil, 2, 1000
	l.dock.Lead(true)
	if l.Run(24 * time.Hour); len(l.ground.has) != 1 {
		t.Errorf("the ground has %d crates after two waybills were lost", len(l.ground.has))
	}
	bills := l.ground.bills
	if l.Run(72 * time.Hour); l.ground.bills != bills {
		t.Errorf("%d more waybills followed the answer", l.ground.bills-bills)
	}
}

func TestALossIsToldOnlyIfARestoredGroundLacksACrateThatTheSiteHasDeleted(t *testing.T) {
	t.Parallel()
	for backedUp, want := range []int{1, 1, 0, 0} {
		l := newLoneDock()
		for order := range int64(3) {
			l.pack("dumps", order+1)
		}
		l.ground.has, l.epoch = l.ground.has[:backedUp], 1000
		for order := range int64(3) {
			l.dock.Lead(true)
			l.pack("dumps", order+4)
		}
		if len(l.losses) != want {
			t.Errorf("with %d of 3 crates in the backup, the losses are %v", backedUp, l.losses)
		}
	}
}

func TestPartsThatAnEarlierKeySignedAreSentAgainAtOnce(t *testing.T) {
	t.Parallel()
	l := newLoneDock()
	l.ground.loses = 1000 // so no receipt lists the crate
	l.store.Pack(message.Crate{Box: dumps, Order: 1}, []crate.File{simdepot.SizedFile("dump", 1, 1000)}, func(digest.Sum, error) {})
	l.Run(10 * time.Minute)
	sent := l.ground.parts
	l.ground.process.Post(l.dock.Resend)
	l.Run(time.Second)
	if sent == 0 || l.ground.parts != 2*sent {
		t.Errorf("%d parts were sent, and %d after the change of key", sent, l.ground.parts-sent)
	}
}
