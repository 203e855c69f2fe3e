package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const folderPrefix = "agent/outbox/"

const (
	// gatherTime is the wall time for which a new file waits for others.
	gatherTime = 500 * time.Millisecond
	// Each crate costs the ground a record and a manifest. So once a folder has made a burst
	// of crates, its files are gathered for crateGap, unless they would fill one.
	burst, crateGap = 64, 5 * time.Minute
	// Within the first aloneBurst, a file of aloneFrom bytes gets a crate to itself. Dumps that
	// were put in together are then each patched from the one before, and not all from one older.
	aloneBurst, aloneFrom = 48, 128 << 10
	// openPatience is how long a file may stay open for writing, in a box with no `within`, before that is a problem.
	openPatience = 24 * time.Hour
)

// MachineConfig is what a Machine is made of.
type MachineConfig struct {
	Loop loop.Loop
	// KV may be shared; the machine uses the keys that start with "agent/outbox/".
	KV      disk.KV
	Net     lan.Net
	Machine int
	Store   Store
	// Folders is nil where apps have none.
	Folders Folders
	// MakeRoom, if set, deletes what the machine keeps only to save time.
	MakeRoom func()
	// Ignores, if set, is true of a controller whose orders do not count.
	Ignores func(lan.Peer) bool
}

// Machine is an agent's part. It sends nothing, and sets no timer, until an app has an outbox.
type Machine struct {
	config  MachineConfig
	loop    loop.Loop
	stock   *stock
	folders map[message.Box]*folder
	// up has the controllers in reach, and told those that have had news in this session.
	up, told [lan.MostControllers]bool
	asks     []ask
	// steps has the last order for each crate, until it is carried out. working is set while that is tried.
	steps   map[digest.Sum]order
	working map[digest.Sum]bool
	// removed has the crates whose files this process has deleted.
	removed map[digest.Sum]bool
	// reading counts the calls of WriteNewest that need each crate.
	reading map[digest.Sum]int
}

// folder is one box on this machine. It has one crate at a time whose files are still there.
type folder struct {
	terms
	// asked has no files while none may be packed.
	asked ask
	// busy is set during a look or a packing, and stale if the folder has changed since that began.
	busy, stale bool
	// failure is why the last packing failed.
	failure string
	// open has the files that the last look found open for writing, and since when looks have.
	open map[uint64]time.Duration
	// paidUntil is when the crates so far would have ended, a crateGap apart.
	paidUntil time.Duration
	look      *loop.Alarm
	unwatch   func()
}

// terms are stored, so that the files of an app that has been removed still go.
type terms struct {
	Box        message.Box `cbor:"1,keyasint"`
	Terms      spec.Box    `cbor:"2,keyasint,omitzero"`
	Generation uint64      `cbor:"3,keyasint,omitempty"`
	// Order is that of the newest crate that was packed here.
	Order int64 `cbor:"470,keyasint,omitempty"`
}

// NewMachine starts one. Call it on the loop.
func NewMachine(config MachineConfig) *Machine {
	if config.MakeRoom == nil {
		config.MakeRoom = func() {}
	}
	m := &Machine{
		config: config, loop: config.Loop, folders: map[message.Box]*folder{}, steps: map[digest.Sum]order{},
		working: map[digest.Sum]bool{}, removed: map[digest.Sum]bool{}, reading: map[digest.Sum]int{},
	}
	m.stock = newStock(m.loop, config.Store, m.stockChanged)
	config.KV.Scan(folderPrefix, func(_ string, value []byte) bool {
		if stored, err := wire.Decode[terms](value); err == nil && config.Folders != nil { // or else the app's next start says it again
			m.watch(stored)
		}
		return true
	})
	config.Net.Handle(lan.Outbox, m)
	return m
}

// NewStandby has a controller that holds no place keep crates, and hand over any that it has from when it held one.
func NewStandby(l loop.Loop, kv disk.KV, net lan.Net, store Store) *Machine {
	return NewMachine(MachineConfig{Loop: l, KV: kv, Net: net, Machine: -1, Store: store})
}

// Open is told of each instance or hook that starts, or is found running.
func (m *Machine) Open(app string, generation uint64, boxes map[string]spec.Box) {
	if len(boxes) == 0 || m.config.Folders == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(boxes)) {
		next := terms{Box: message.Box{App: app, Name: name}, Terms: boxes[name], Generation: generation}
		f := m.folders[next.Box]
		if f != nil {
			next.Order = f.Order
		}
		if f == nil || f.terms != next {
			m.store(next)
			m.watch(next)
		}
	}
}

// Lend opens a box of an app that may not have started here, for a person to put a file in. Until that app
// starts, it takes a file of any size. generation is one that is not from before the app's last purge.
func (m *Machine) Lend(box message.Box, generation uint64) {
	switch f := m.folders[box]; {
	case f == nil:
		m.Open(box.App, generation, map[string]spec.Box{box.Name: {Limit: crate.LargestFile}})
	case f.Generation < generation:
		m.Open(box.App, generation, map[string]spec.Box{box.Name: f.Terms})
	}
}

func (m *Machine) store(t terms) {
	m.config.KV.Write(&disk.Batch{Changes: []disk.Change{{Key: folderPrefix + t.Box.String(), Value: wire.Encode(t)}}})
	m.config.KV.Sync(func() {})
}

// Find takes up the folders of an app that are on the disk and not on record, as after the agent's state was lost.
// They get the default terms until the app next starts. since is the generation that first wrote the app's data.
func (m *Machine) Find(app string, since uint64) {
	if m.config.Folders == nil {
		return
	}
	for _, box := range m.config.Folders.Boxes(app) {
		if m.folders[box] == nil {
			m.watch(terms{Box: box, Generation: since})
		}
	}
}

// Purge deletes an app's folders. The files that wait in them still go home.
func (m *Machine) Purge(app string, done func(error)) {
	if m.config.Folders == nil {
		done(nil)
		return
	}
	largest := map[string]int64{}
	for box, f := range m.folders {
		if box.App == app {
			largest[box.Name] = Largest(f.Terms)
		}
	}
	m.config.Folders.Purge(app, largest, func(err error) {
		left := m.config.Folders.Boxes(app)
		for _, f := range m.sorted() {
			if f.Box.App == app && err == nil && !slices.Contains(left, f.Box) {
				f.unwatch()
				delete(m.folders, f.Box)
				m.config.KV.Write(&disk.Batch{Changes: []disk.Change{{Key: folderPrefix + f.Box.String(), Delete: true}}})
			}
		}
		m.announce(news{})
		done(err)
	})
}

func (m *Machine) watch(given terms) {
	f := m.folders[given.Box]
	if f == nil {
		f = &folder{}
		f.look = loop.NewAlarm(m.loop, func() { m.look(f) })
		f.unwatch = m.config.Folders.Watch(given.Box, func() { f.look.Within(loop.Wall(m.loop, gatherTime)) })
		m.folders[given.Box] = f
	}
	f.terms = given
	f.look.Within(0)
}

func (m *Machine) sorted() []*folder {
	return slices.SortedFunc(maps.Values(m.folders), func(a, b *folder) int { return a.Box.Compare(b.Box) })
}

// hasFilesOf reports whether this machine packed a crate, and may not have deleted its files.
func (m *Machine) hasFilesOf(c message.Crate) bool {
	return c.Machine == m.config.Machine && !m.removed[c.Release]
}

// waits reports whether a folder may hold files that are in a crate already.
func (m *Machine) waits(f *folder) bool {
	for _, c := range m.stock.crates {
		if c.Box == f.Box && m.hasFilesOf(c) {
			return true
		}
	}
	return !m.stock.loaded
}

func (m *Machine) look(f *folder) {
	f.stale = f.busy
	if f.busy || m.folders[f.Box] != f || m.waits(f) {
		return
	}
	f.busy = true
	m.config.Folders.Look(f.Box, Largest(f.Terms), func(found Found, open OpenFiles) {
		f.busy = false
		if f.stale {
			f.look.Within(loop.Wall(m.loop, gatherTime))
		}
		if found.Files > 0 && f.failure != "" {
			found.Problem = f.failure
		}
		found.Problem = cmp.Or(found.Problem, m.noteOpen(f, open))
		if wait := f.paidUntil - burst*crateGap - m.loop.Elapsed(); wait > 0 && found.Files > 0 && !fillsCrate(found) {
			f.look.Within(wait)
			found = Found{Problem: found.Problem}
		}
		f.asked = ask{Box: f.Box, Terms: f.Terms, Found: found, Turn: f.asked.Turn}
		m.announce(news{})
	})
}

// noteOpen follows a look, and says what is wrong if one file has been open for too long.
func (m *Machine) noteOpen(f *folder, open OpenFiles) (problem string) {
	before, now, patience := f.open, m.loop.Elapsed(), cmp.Or(f.Terms.Within, spec.Duration(openPatience))
	f.open = map[uint64]time.Duration{}
	for _, inode := range slices.Sorted(maps.Keys(open)) {
		since, was := before[inode]
		if !was {
			since = now
		}
		f.open[inode] = since
		if now-since >= time.Duration(patience) {
			problem = fmt.Sprintf("%q has been open for writing for over %v, and is not taken until it is closed", open[inode], patience)
		}
		f.look.Within(loop.Wall(m.loop, retryAfter)) // its closing does not change the folder
	}
	return problem
}

func (m *Machine) pack(g grant) {
	f := m.folders[g.Box]
	if f == nil || f.asked.Turn != g.Turn || f.asked.Found.Files == 0 {
		return
	}
	if f.busy { // a look may be under way, or another leader's grant being used
		m.loop.After(loop.Wall(m.loop, gatherTime), func() { m.pack(g) })
		return
	}
	if !m.stock.open() {
		m.packed(f, message.Crate{}, m.stock.failure)
		return
	}
	f.busy = true
	label := message.Crate{Box: f.Box, Terms: f.Terms, Generation: f.Generation, Machine: m.config.Machine, Taken: g.Taken, Order: g.Order}
	small := !fillsCrate(f.asked.Found)
	if first := f.asked.Found.First; first >= aloneFrom && f.paidUntil-m.loop.Elapsed() < aloneBurst*crateGap {
		g.Bytes, small = min(g.Bytes, first), true
	}
	m.config.Folders.Pack(Packing{Label: label, Most: g.Bytes, After: f.Order}, func(id digest.Sum, err error) {
		if errors.Is(err, syscall.ENOSPC) {
			m.config.MakeRoom()
		}
		if err != nil {
			m.packed(f, label, err)
			return
		}
		if small {
			f.paidUntil = max(f.paidUntil, m.loop.Elapsed()) + crateGap
		}
		m.stock.depot.Label(id, func(label message.Crate, err error) { m.packed(f, label, err) })
	})
}

// packed ends the ask and tells of its crate in one message, so that the room is never free in between.
func (m *Machine) packed(f *folder, made message.Crate, err error) {
	standing := Found{Problem: f.asked.Found.Problem} // or its alert would end with each crate, and begin again
	f.busy, f.failure, f.asked = false, "", ask{Box: f.Box, Terms: f.Terms, Found: standing, Turn: f.asked.Turn + 1}
	if err == nil {
		f.Order = max(f.Order, made.Order)
		if m.folders[f.Box] == f {
			m.store(f.terms)
		}
		m.stock.crates[made.Release] = made
		m.announce(news{Has: []message.Crate{made}})
		f.look.Within(0)
		return
	}
	if !errors.Is(err, ErrUnsettled) {
		f.failure = "cannot pack a file: " + err.Error()
		f.asked.Found.Problem = f.failure
	}
	f.look.Within(loop.Wall(m.loop, retryAfter))
	m.announce(news{})
}

func (m *Machine) stockChanged(has []message.Crate, gone []digest.Sum) {
	// Its files are still in their folder, or else a controller has it.
	for _, damage := range m.stock.depot.Damaged() {
		if !m.stock.dropped[damage.Release] && !m.working[damage.Release] {
			m.stock.drop(damage.Release)
		}
	}
	m.announce(news{Has: has, Gone: gone})
	for _, f := range m.sorted() {
		f.look.Within(loop.Wall(m.loop, gatherTime))
	}
}

// announce tells the controllers what has changed, and any that has had no news all there is.
func (m *Machine) announce(n news) {
	for _, f := range m.sorted() {
		if f.asked.Found.Files > 0 || f.asked.Found.Problem != "" {
			n.Asks = append(n.Asks, f.asked)
		}
	}
	changed := len(n.Has)+len(n.Gone) > 0 || !slices.Equal(n.Asks, m.asks)
	m.asks = n.Asks
	for index, up := range m.up {
		switch {
		case !up || !m.stock.loaded:
		case !m.told[index] && (m.stock.depot != nil || len(m.asks) > 0):
			m.tellAll(index)
		case changed:
			tell(m.config.Net, lan.Replica(index), n)
		}
	}
}

func (m *Machine) tellAll(controller int) {
	m.told[controller] = true
	tell(m.config.Net, lan.Replica(controller), news{Has: m.stock.all(), Asks: m.asks})
}

// Up implements lan.Handler.
func (m *Machine) Up(peer lan.Peer) {
	if !peer.Machine {
		m.up[peer.Index], m.told[peer.Index] = true, false
		m.announce(news{})
	}
}

// Down implements lan.Handler.
func (m *Machine) Down(peer lan.Peer) {
	if !peer.Machine {
		m.up[peer.Index] = false
		// The next session orders again those that are still wanted.
		maps.DeleteFunc(m.steps, func(_ digest.Sum, o order) bool { return o.Step == fetch })
	}
}

// Receive implements lan.Handler.
func (m *Machine) Receive(peer lan.Peer, data []byte) {
	switch o, err := wire.Decode[order](data); {
	case peer.Machine, m.config.Ignores != nil && m.config.Ignores(peer):
	case err != nil:
		m.loop.Log().Warn("dropping a message about the outbox", "from", peer, "error", err)
	case o.MakeRoom:
		m.config.MakeRoom()
	case !m.stock.loaded: // it tells all once it is
	case o.Tell:
		m.tellAll(peer.Index)
	case o.Grant != nil:
		m.pack(*o.Grant)
	case o.Step != 0:
		m.steps[o.Crate] = o
		m.work(o.Crate)
	}
}

// work carries out a crate's last order, and tries until it has, or another has come.
func (m *Machine) work(id digest.Sum) {
	o, ordered := m.steps[id]
	if !ordered || m.working[id] || m.reading[id] > 0 {
		return
	}
	m.working[id] = true
	again := func(err error) {
		pause := time.Duration(0)
		delete(m.working, id)
		if err != nil {
			m.loop.Log().Warn("a step with a crate failed, and will be tried again", "crate", id.Short(), "error", err)
			pause = loop.Wall(m.loop, retryAfter)
		}
		m.loop.After(pause, func() { m.work(id) })
	}
	finish := func(err error) {
		if err == nil && m.steps[id] == o {
			delete(m.steps, id)
		}
		again(err)
	}
	switch c, held := m.stock.crates[id]; {
	case o.Step == fetch && !held && slices.Contains(m.up[:], true):
		m.stock.fetch(id, func(err error) {
			if err != nil {
				again(err)
				return
			}
			// The leader orders it only once, so the order stands until the stock has the copy.
			delete(m.working, id)
			m.loop.After(loop.Wall(m.loop, retryAfter), func() { m.work(id) })
			if m.steps[id] != o {
				m.work(id)
			}
		})
	case !held, o.Step == fetch, o.Step == give && !slices.Contains(m.up[:], true): // the next session brings new orders
		finish(nil)
	case o.Step == give:
		m.stock.depot.Give(id, o.Place, finish)
	case m.hasFilesOf(c):
		m.config.Folders.Remove(id, func(err error) {
			m.removed[id] = err == nil
			m.noteRemoval(m.folders[c.Box], err)
			again(err)
		})
	case o.Step == drop:
		m.stock.drop(id)
		delete(m.removed, id)
		m.announce(news{Gone: []digest.Sum{id}})
		fallthrough
	default:
		finish(nil)
	}
}

// noteRemoval tells of a failure, since the folder is not looked at again until its crate's files have gone.
func (m *Machine) noteRemoval(f *folder, err error) {
	switch {
	case f == nil:
	case err == nil:
		f.look.Within(0)
	default:
		f.asked = ask{Box: f.Box, Terms: f.Terms, Found: Found{Problem: "cannot delete a file that is safe, so no more are taken: " + err.Error()}, Turn: f.asked.Turn}
		m.announce(news{})
	}
}

// WriteNewest gets a crate from the controllers, writes its newest file to path, and gives that file's own name.
func (m *Machine) WriteNewest(id digest.Sum, path string, done func(name string, err error)) {
	m.reading[id]++
	finish := func(name string, err error) {
		m.reading[id]--
		if m.reading[id] == 0 {
			delete(m.reading, id)
			m.work(id)
		}
		done(name, err)
	}
	m.stock.fetch(id, func(err error) {
		if err != nil {
			finish("", err)
			return
		}
		m.config.Folders.WriteNewest(id, path, finish)
	})
}
