package custody

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/share"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// In these tests the ground is node 1, relays are 2 to 9 or from furtherRelays up, and clusters are between.
const ground contact.Node = 1

const furtherRelays contact.Node = 10_000

const testRate = 100_000

// network is a fleet with one process a site, on links that repair nothing. So
// whatever recovers here, custody recovered it.
type network struct {
	*world.World
	t         *testing.T
	authority keys.Authority
	fleet     spec.Fleet
	hosts     map[contact.Node]*world.Host
	nodes     map[contact.Node]*Node
	radios    map[contact.Node]*radio
	patches   map[digest.Sum]*message.PieceTree
	// installed is what each node starts from.
	installed map[contact.Node]message.Charter
	// drop says which bundles are lost, and alter may change one.
	drop  func(from, to contact.Node, b bundle.Bundle) bool
	alter func(from contact.Node, b *bundle.Bundle)
	// listening has the radios tell when they last heard each peer.
	listening bool

	arrived   map[contact.Node][]Arrived
	delivered map[contact.Node][]string
	ids       map[string]bool
	sent      map[contact.Node]int
}

// window is a contact in both directions, unless forwardOnly, in minutes.
type window struct {
	a, b        contact.Node
	start, end  float64
	delay       time.Duration
	forwardOnly bool
	metered     bool
	rate        int64
}

func minutes(m float64) time.Duration { return time.Duration(m * float64(time.Minute)) }

// repeated repeats windows every so many minutes.
func repeated(every float64, times int, windows ...window) (all []window) {
	for k := range times {
		for _, w := range windows {
			w.start, w.end = w.start+every*float64(k), w.end+every*float64(k)
			all = append(all, w)
		}
	}
	return all
}

func newNetwork(t *testing.T, storage units.Size, windows []window) *network {
	return newNetworkAt(t, level.Top, storage, windows)
}

func newNetworkAt(t *testing.T, at level.Level, storage units.Size, windows []window) *network {
	net := &network{
		installed: map[contact.Node]message.Charter{},
		World:     world.New(1), t: t, authority: keys.SeededAuthority(1),
		hosts: map[contact.Node]*world.Host{}, nodes: map[contact.Node]*Node{}, radios: map[contact.Node]*radio{},
		patches: map[digest.Sum]*message.PieceTree{}, arrived: map[contact.Node][]Arrived{}, delivered: map[contact.Node][]string{},
		ids: map[string]bool{}, sent: map[contact.Node]int{},
		drop: func(_, _ contact.Node, _ bundle.Bundle) bool { return false },
	}
	plan := planOf(t, windows)
	var sites []spec.Site
	for _, node := range plan.Nodes() {
		site := spec.Site{Name: fmt.Sprintf("node-%d", node), Node: node}
		switch sites = append(sites, site); {
		case node == ground:
			net.fleet.Ground = site
		case node < 10 || node >= furtherRelays:
			net.fleet.Relays = append(net.fleet.Relays, spec.Relay{Site: site, Storage: storage})
		default:
			net.fleet.Clusters = append(net.fleet.Clusters, spec.Cluster{Site: site})
		}
	}
	charter := net.authority.Charter(net.fleet, plan.Encode())
	for i := range charter.Members {
		charter.Members[i].Level = at
	}
	atlas := share.NewAtlas(charter, plan)
	for _, site := range sites {
		net.installed[site.Node] = charter
		if at == level.Top {
			net.installed[site.Node], _ = atlas.Share(site.Node)
		}
		net.hosts[site.Node] = net.NewHost(site.Name, func(p *world.Process) { net.boot(p, site, net.installed[site.Node]) })
		net.hosts[site.Node].Start()
	}
	return net
}

func planOf(t *testing.T, windows []window) *contact.Plan {
	var schedule contact.Schedule
	for _, w := range windows {
		c := contact.Contact{From: w.a, To: w.b, Start: world.Epoch.Add(minutes(w.start)), End: world.Epoch.Add(minutes(w.end)), Rate: cmp.Or(w.rate, testRate), Delay: cmp.Or(w.delay, 3*time.Second)}
		if w.metered {
			schedule.Metered = append(schedule.Metered, contact.Link{From: w.a, To: w.b})
		}
		if schedule.Contacts = append(schedule.Contacts, c); !w.forwardOnly {
			c.From, c.To = c.To, c.From
			schedule.Contacts = append(schedule.Contacts, c)
		}
	}
	plan, err := contact.NewPlan(schedule)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func (net *network) boot(p *world.Process, site spec.Site, charter message.Charter) {
	self := site.Node
	site.KeyVersion++ // installed ahead, for a test to change to
	net.radios[self] = &radio{net: net, self: self, process: p, open: map[contact.Node]*contact.Contact{}, busy: map[contact.Node]bool{}}
	config := Config{
		Self: self, Charter: charter, Trust: keys.NewRing(net.authority.Private(site), charter), Loop: p, KV: p.KV(), Links: net.radios[self],
		Observe: func(a Arrived) { net.arrived[self] = append(net.arrived[self], a) },
	}
	if self == ground {
		config.Patches = net
	} else {
		config.Blobs = p.Blobs()
	}
	n := New(config)
	net.nodes[self] = n
	for _, kind := range []message.Kind{message.KindIntent, message.KindReport} {
		n.Handle(kind, func(notice message.Notice, done func()) {
			net.delivered[self] = append(net.delivered[self], string(notice.Body))
			done()
		})
	}
	if n.fleet.Self.Role != message.Relay {
		n.Activate(1, uint64(net.Now()/time.Second)+1)
	}
}

func pieceData(size int64, index int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(size)), uint64(index))
}

// Piece makes the network the ground's depot.
func (net *network) Piece(id digest.Sum, index int) (message.Piece, bool) {
	tree := net.patches[id]
	return tree.Piece(index, pieceData(tree.Piece(0, nil).Size, index)), true
}

// patch makes a patch. Equal sizes give the same one.
func (net *network) patch(size int64) message.Patch {
	var leaves []digest.Sum
	for index := range message.PieceCount(size) {
		leaves = append(leaves, message.PieceHash(pieceData(size, index)))
	}
	tree := message.NewPieceTree(size, leaves)
	net.patches[tree.PatchID()] = tree
	return message.Patch{ID: tree.PatchID(), Size: size}
}

func (net *network) job(app string, priority message.Priority, patch message.Patch) message.Job {
	return message.Job{App: app, Priority: priority, Since: world.Epoch.Add(net.Now()).Unix(), Patches: []message.Patch{patch}}
}

func (net *network) ship(cluster contact.Node, jobs ...message.Job) {
	net.nodes[ground].Ship(cluster, message.Shipment{Jobs: jobs})
}

func (net *network) has(cluster contact.Node, patch message.Patch) bool {
	_, all := net.nodes[cluster].Received(patch.ID)
	return all
}

// runUntil plays until a minute of the plan.
func (net *network) runUntil(minute float64) { net.Run(minutes(minute) - net.Now()) }

func (net *network) mustArrive(cluster contact.Node, patch message.Patch, byMinute float64) {
	net.t.Helper()
	if !net.RunUntil(minutes(byMinute)-net.Now(), func() bool { return net.has(cluster, patch) }) {
		got, _ := net.nodes[cluster].Received(patch.ID)
		net.t.Fatalf("node %d has %d of %d bytes at minute %v", cluster, got, patch.Size, byMinute)
	}
}

// count sums the bytes of the pieces that reached a node.
func (net *network) count(node contact.Node, chosen func(Arrived) bool) (bytes int64) {
	for _, a := range net.arrived[node] {
		if chosen(a) {
			bytes += int64(a.Bytes)
		}
	}
	return bytes
}

func sentAgain(a Arrived) bool { return a.Again && !a.Spare }

func (net *network) got(node contact.Node) string { return strings.Join(net.delivered[node], " ") }

// radio sends whole bundles at the contact's rate.
type radio struct {
	net     *network
	self    contact.Node
	process *world.Process
	user    link.User
	plan    *contact.Plan
	active  bool
	open    map[contact.Node]*contact.Contact
	busy    map[contact.Node]bool
	// givesUp is how many of the next pieces it reports lost.
	givesUp int
	// heard is kept only if the network is listening.
	heard map[contact.Node]time.Time
	// settle is told of the ground's answers while disputed is set.
	disputed bool
	settle   func(asked time.Duration, heard time.Time)
}

func (r *radio) Start(user link.User)                                    { r.user = user }
func (r *radio) SetActive(active bool)                                   { r.active = active }
func (r *radio) Cancel(contact.Node, uint64)                             {}
func (r *radio) Now() time.Time                                          { return r.process.Now() }
func (r *radio) TrustedNow() time.Time                                   { return r.Now() }
func (r *radio) Disputed() bool                                          { return r.disputed }
func (r *radio) Seconded() bool                                          { return false }
func (r *radio) Survey(contact.Node) (contact.Survey, bool)              { return contact.Survey{}, false }
func (r *radio) Mends(contact.Node) bool                                 { return true }
func (r *radio) Heard(peer contact.Node) time.Time                       { return r.heard[peer] }
func (r *radio) Goodput(contact.Node) float64                            { return 1 }
func (r *radio) Room(peer contact.Node) int64                            { return r.open[peer].Volume(r.Now()) }
func (r *radio) Stats(contact.Node) link.Stats                           { return link.Stats{} }
func (r *radio) Ways(contact.Node) []link.Way                            { return nil }
func (r *radio) Borrow(contact.Node, contact.BearerID, int64, bool) bool { return true }
func (r *radio) Summon(contact.Node, contact.BearerID)                   {}
func (r *radio) Recall(contact.Node, []link.Way)                         {}
func (r *radio) Inherit(contact.Node, []link.Way)                        {}
func (r *radio) Weather(contact.Node) link.Weather                       { return 0 }
func (r *radio) SetWeather(contact.Node, link.Weather)                   {}
func (r *radio) Wake(peer contact.Node)                                  { r.process.Post(func() { r.send(peer) }) }
func (r *radio) Await(contact.Node)                                      {}
func (r *radio) Behind(_ contact.Node, then func())                      { r.process.Spare(then) }

func (r *radio) Settle(asked time.Duration, heard time.Time) { r.settle(asked, heard) }

func (r *radio) SetPlan(plan *contact.Plan) {
	if r.plan != nil && bytes.Equal(plan.Encode(), r.plan.Encode()) {
		return
	}
	r.plan = plan
	for _, peer := range plan.Neighbours(r.self) {
		r.process.Post(func() { r.await(plan, peer) })
	}
}

func (r *radio) await(plan *contact.Plan, peer contact.Node) {
	c, ok := plan.Next(r.self, peer, world.Epoch.Add(r.net.Now()))
	if !ok {
		return
	}
	r.process.After(max(0, c.Start.Sub(world.Epoch)-r.net.Now()), func() {
		if plan != r.plan {
			return
		}
		r.open[peer] = &c
		r.user.Opened(peer, c)
		r.Wake(peer)
		r.process.After(c.End.Sub(world.Epoch)-r.net.Now(), func() {
			r.open[peer] = nil
			r.user.Closed(peer)
			r.await(plan, peer)
		})
	})
}

func (r *radio) send(peer contact.Node) {
	c := r.open[peer]
	if c == nil || r.busy[peer] || !r.active {
		return
	}
	out, ok := r.user.Next(peer, link.Spare)
	if !ok {
		return
	}
	size := len(out.Bytes) + out.Phantom
	r.busy[peer] = true
	r.net.sent[r.self] += size
	r.process.After(c.TimeFor(int64(size)), func() {
		r.busy[peer] = false
		r.user.Sent(peer, out.Tag, r.Now().Add(c.Delay))
		if size >= message.PieceSize && r.givesUp > 0 {
			r.givesUp--
			r.user.Lost(peer, out.Tag)
		} else if r.open[peer] == c {
			r.net.carry(r.self, peer, out.Bytes, c.Delay)
		}
		r.send(peer)
	})
}

func (r *radio) hear(peer contact.Node) {
	if r.heard == nil {
		r.heard = map[contact.Node]time.Time{}
	}
	if r.net.listening {
		r.heard[peer] = r.Now()
	}
}

func (net *network) carry(from, to contact.Node, data []byte, delay time.Duration) {
	b, err := bundle.Decode(data)
	id := fmt.Sprint(b.Source, b.Created, b.Sequence)
	if err != nil || net.ids[id] {
		net.t.Fatalf("node %d sent a malformed bundle, or used the id %s twice: %v", from, id, err)
	}
	if net.ids[id] = true; net.drop(from, to, b) {
		return
	}
	if net.alter != nil {
		net.alter(from, &b)
	}
	net.After(delay, func() {
		if r := net.radios[to]; net.hosts[to].Reachable() {
			r.hear(from)
			r.process.Post(func() { r.user.Receive(from, b.Encode()) })
		}
	})
}
