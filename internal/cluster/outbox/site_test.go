package outbox

import (
	"maps"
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
	"lodestar/internal/protocol/spec"
)

var dumps = message.Box{App: "db", Name: "dumps"}

// testSite is some docks and machines, whose link carries nothing by itself. Controller 0 leads.
type testSite struct {
	*world.World
	t        *testing.T
	hosts    map[lan.Peer]*world.Host
	stores   map[lan.Peer]*simdepot.Crates
	docks    [lan.Replicas]*Dock
	machines []*testMachine
	// link is the leader's.
	link                       *mailLink
	epoch, groundEpoch, purged uint64
	// own is the machine on a lone controller's computer, or -1.
	own    int
	losses []message.Loss
}

func newSite(t *testing.T, controllers, machines int) *testSite {
	s := &testSite{World: world.New(1), t: t, hosts: map[lan.Peer]*world.Host{}, stores: map[lan.Peer]*simdepot.Crates{}, epoch: 1, own: -1}
	site, depots := s.NewSite("site"), simdepot.NewCatalog(&scenario.Scenario{}).NewSite(0)
	add := func(peer lan.Peer, boot func(*world.Process, Store)) {
		s.hosts[peer] = site.Add(peer, func(p *world.Process) {
			crates := depots.OpenCrates(p, peer, func(place int) int { return place })
			s.stores[peer] = crates
			boot(p, Store{Exists: !crates.IsEmpty(), Open: func() (depot.Crates, error) { return slowLabels{crates}, nil }})
		})
		s.hosts[peer].Start()
	}
	others := func() (indexes []int) {
		for index := range machines {
			if index != s.own {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for place := range controllers {
		add(lan.Replica(place), func(p *world.Process, store Store) {
			link := &mailLink{silentLink: silentLink{process: p}, parts: map[digest.Sum]bool{}}
			if place == 0 {
				s.link = link
			}
			s.docks[place] = NewDock(DockConfig{
				Loop: p, KV: p.KV(), Net: p.Net(), Place: place, Alone: controllers == 1, Link: link, Store: store, Others: others,
				OwnMachine: func() (int, bool) { return s.own, s.own >= 0 }, GivenUp: func(lan.Peer) bool { return false }, Epoch: func() uint64 { return s.epoch },
				Lost:   func(loss message.Loss) { s.losses = append(s.losses, loss) },
				Purged: func(string) uint64 { return s.purged }, GroundEpoch: func() uint64 { return s.groundEpoch }, Changed: func(bool) {}, Heard: func() {},
				Remembered: func(message.Box) int64 { return 0 },
			})
			s.docks[place].Lead(place == 0)
		})
	}
	for index := range machines {
		m := &testMachine{site: s, peer: lan.Machine(index), files: map[string]time.Duration{}}
		s.machines = append(s.machines, m)
		add(m.peer, func(p *world.Process, store Store) {
			m.process = p
			m.Machine = NewMachine(MachineConfig{Loop: p, KV: p.KV(), Net: p.Net(), Machine: index, Store: store, Folders: folders{m}})
			m.Find(dumps.App, s.purged+1)
		})
	}
	s.Run(time.Minute)
	for _, m := range s.machines {
		m.Open(dumps.App, 1, map[string]spec.Box{dumps.Name: {Within: spec.Duration(time.Hour)}})
	}
	return s
}

// put has a machine's app write some files, and gives the site time to take them.
func (s *testSite) put(machine int, names ...string) {
	m := s.machines[machine]
	for _, name := range names {
		m.files[name] = s.Now()
	}
	m.process.Post(m.changed)
	s.Run(time.Minute)
}

func (s *testSite) kill(peers ...lan.Peer) {
	for _, peer := range peers {
		s.hosts[peer].Kill()
	}
	s.Run(time.Minute)
}

func (s *testSite) start(peers ...lan.Peer) {
	for _, peer := range peers {
		s.hosts[peer].Start()
	}
	s.Run(time.Minute)
}

func (s *testSite) wipe(peer lan.Peer) {
	s.kill(peer)
	s.hosts[peer].Disk().Wipe()
	s.start(peer)
}

// bringHome gives the leader the ground's receipt for all that it has.
func (s *testSite) bringHome() {
	var ids []digest.Short
	for _, c := range s.docks[0].stock.all() {
		ids = append(ids, c.Release.Short())
	}
	s.docks[0].note(s.docks[0].self, news{Home: ids})
	s.Run(time.Minute)
}

func (s *testSite) namesIn(id digest.Sum) (names []string) {
	_, files, _ := crate.Open(&s.stores[lan.Replica(0)].Shelf, id) // a zero id has none
	for _, file := range files {
		names = append(names, file.Name)
	}
	return names
}

// restores checks the file that a restore would load. It may also load "nothing", or "waits".
func (s *testSite) restores(want string) {
	s.t.Helper()
	s.docks[0].Newest(dumps, 0)
	s.Run(time.Second)
	got := "waits"
	if newest, _, sure := s.docks[0].Newest(dumps, 0); sure {
		got = append(s.namesIn(newest.Release), "nothing")[0]
	}
	if got != want {
		s.t.Fatalf("a restore would have: %s; want: %s", got, want)
	}
}

func (s *testSite) problem() string {
	if status := s.docks[0].Status(); len(status) > 0 {
		return status[0].Problem
	}
	return ""
}

// slowLabels takes longer to read a store than a session takes to begin.
type slowLabels struct{ *simdepot.Crates }

func (s slowLabels) Label(id digest.Sum, done func(message.Crate, error)) {
	s.Process().After(3*time.Second, func() { s.Crates.Label(id, done) })
}

type silentLink struct {
	unlinked
	process *world.Process
}

func (l silentLink) Now() time.Time                                      { return l.process.Now() }
func (silentLink) AnswerTime() time.Duration                             { return 1000 * time.Hour }
func (silentLink) CanSendCrates() bool                                   { return true }
func (silentLink) RateHome() int64                                       { return 1000 }
func (silentLink) Post(message.Kind, contact.Node, string, []byte)       {}
func (silentLink) PostLazily(message.Kind, contact.Node, string, []byte) {}
func (silentLink) PostPart(string, []byte, func())                       {}
func (silentLink) WithdrawPart(string)                                   {}

// testMachine has the one box dumps, whose folder outlives the machine's state.
type testMachine struct {
	*Machine
	site    *testSite
	peer    lan.Peer
	process *world.Process
	// files has when each came. open are being written, and are not among them.
	files   map[string]time.Duration
	open    OpenFiles
	stuck   error
	changed func()
}

type folders struct{ *testMachine }

const fileSize = 100

func (folders) Boxes(string) []message.Box { return []message.Box{dumps} }

func (f folders) Watch(_ message.Box, changed func()) func() {
	f.changed = changed
	return func() {}
}

func (f folders) Look(_ message.Box, _ int64, done func(Found, OpenFiles)) {
	f.process.Post(func() {
		done(Found{Files: len(f.files), Bytes: int64(len(f.files)) * fileSize, First: fileSize}, f.open)
	})
}

func (f folders) Pack(order Packing, done func(digest.Sum, error)) {
	var files []crate.File
	var orders []int64
	oldest := slices.Sorted(maps.Keys(f.files))[:min(len(f.files), int(order.Most/fileSize))]
	for _, name := range slices.Backward(oldest) {
		files, orders = append(files, simdepot.SizedFile(name, int64(f.files[name]), fileSize)), append(orders, order.OrderOf(f.site.Now()-f.files[name]))
	}
	f.site.stores[f.peer].Pack(order.LabelOf(orders, false), files, done)
}

func (f folders) Remove(id digest.Sum, done func(error)) {
	for _, name := range f.site.namesIn(id) {
		if f.stuck == nil {
			delete(f.files, name)
		}
	}
	f.process.Post(func() { done(f.stuck) })
}

func (folders) Purge(string, map[string]int64, func(error))         { panic("no test purges") }
func (folders) WriteNewest(digest.Sum, string, func(string, error)) { panic("no test loads a file") }
