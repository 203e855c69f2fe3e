// Package keeper holds a node's copy of what is known to have happened, and reads
// and writes the copies of the others.
//
// Every controller and agent runs a Keeper, and answers. Only controllers ask
// (ask.go), since only they have a session with every node.
package keeper

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

const (
	siteKey   = "known/site"
	appPrefix = "known/app/"
	// wholeKey is absent from a disk that is empty, until it has caught up.
	wholeKey = "known/whole"
)

const (
	// syncPatience is how long, in wall time, an answer waits for the disk. A full
	// one can still be read.
	syncPatience = time.Second
	// appsPerMessage keeps the largest specs within one message.
	appsPerMessage = 32
)

// Config is what a keeper is made of.
type Config struct {
	Loop loop.Loop
	// KV may be shared; the keeper uses the keys that start with "known/".
	KV   disk.KV
	Net  lan.Net
	Self lan.Peer
	// Alone is set if the cluster's group has one place.
	Alone bool
	// Hosted is set for an agent that runs in its controller's process.
	Hosted bool
	// Keys counts the site's signing keys on a controller, for the others to report.
	Keys uint32
	// MostEntries is release.EntriesWithin a controller's memory, for the others to report.
	MostEntries int
	// Changed, if set, is told soon of each app whose value has grown, and with ""
	// of any change to the site's value, or in who can answer.
	Changed func(app string)
	// TrustLog, if set, says whether an asking may end with those who answered,
	// because the controllers' log must stand in for the keepers.
	TrustLog func() bool
	// Gap, if set, gives the news which bars all apps but the upgrade until the ground has said what they may have done.
	// It is recorded when too many keepers were filled by an older program for any look to count for those.
	Gap func() known.Value
}

// Keeper is one node's copy.
type Keeper struct {
	config   Config
	loop     loop.Loop
	site     known.Site
	apps     map[string]known.App
	trust    known.Trust
	standing Standing
	runs     Runs
	// testimony is for the last doubt that was heard of while it was open.
	testimony testimony

	// saves counts all that have begun, and synced those that the disk has taken.
	saves, synced uint64
	// stalled is set once one has taken too long.
	stalled bool
	stall   *loop.Alarm

	// peers holds each session, and this node itself, in order.
	peers []*peer
	// sessions counts all that there have been.
	sessions uint64
	// entryBounds has each controller's Config.MostEntries. It outlasts the session, so that a restart lifts no bound.
	entryBounds map[int]int
	asker
}

// peer is one session. A node that restarts begins another, so all that is heard
// in one comes from one incarnation.
type peer struct {
	node    lan.Peer
	session uint64
	// speaks is false until it has been heard.
	speaks   bool
	trust    known.Trust
	standing Standing
	stalled  bool
	keys     uint32
	hosted   bool
	// voterless is set if it had no voter in reach when it last spoke.
	voterless bool
	// hears lists the voters with a disk that it had in reach then.
	hears []int
	// testimony is the one that it gave then.
	testimony testimony
	// hasSite and has say which values it is known to hold as they are here.
	hasSite bool
	has     map[string]bool
	// lacks is false if has lists every app.
	lacks bool
	// owed is its last asking, until the disk has taken the owedAfter saves that came before that.
	owed, owedAfter uint64
	// assured is set once it has been told that it is sure, and completed once that was of every app.
	assured, completed bool
	runs               Runs
}

// packet is one message. The value comes first, so it is merged before the rest is acted on.
type packet struct {
	Value known.Value `cbor:"1,keyasint,omitzero"`
	Trust known.Trust `cbor:"2,keyasint,omitempty"`
	// Greeting asks for the site's value. One sent before the peer listened was lost.
	Greeting bool `cbor:"3,keyasint,omitempty"`
	// Ask is a nonce, which Answer repeats.
	Ask    uint64 `cbor:"4,keyasint,omitempty"`
	Answer uint64 `cbor:"5,keyasint,omitempty"`
	// Stalled says that the sender's disk has not taken all that it holds.
	Stalled bool `cbor:"6,keyasint,omitempty"`
	// Assure follows all that a look found, which began during this session.
	Assure bool `cbor:"7,keyasint,omitempty"`
	// Voterless says that the sender has no voter in reach.
	Voterless bool `cbor:"8,keyasint,omitempty"`
	// Hears lists the voters in the sender's reach whose disks are not empty.
	Hears []int `cbor:"9,keyasint,omitempty"`
	// Testimony is given while a doubt is open.
	Testimony testimony `cbor:"10,keyasint,omitzero"`
	Keys      uint32    `cbor:"11,keyasint,omitempty"`
	// Dated is false from release 2.0, which does not set Value.Declared.
	Dated bool `cbor:"12,keyasint,omitempty"`
	// MostEntries is the sender's Config.MostEntries.
	MostEntries int `cbor:"13,keyasint,omitempty"`
	Standing
	// Completes goes with Assure, if the look counted for the apps that an older program is not shown.
	Completes bool `cbor:"823,keyasint,omitempty"`
	Hosted    bool `cbor:"824,keyasint,omitempty"`
	Runs      Runs `cbor:"700,keyasint,omitzero"`
}

// New reads the node's copy and begins to answer. Call it on the loop. It fails on
// state from a newer version.
func New(config Config) (k *Keeper, err error) {
	k = &Keeper{config: config, loop: config.Loop, apps: map[string]known.App{}, entryBounds: map[int]int{}, standing: storedStanding(config.KV)}
	k.noteBound(config.Self, config.MostEntries)
	if data, ok := config.KV.Get(siteKey); ok {
		k.site, err = order.Decode[known.Site](data)
	}
	if data, ok := config.KV.Get(testimonyKey); ok && err == nil {
		k.testimony, err = order.Decode[testimony](data)
	}
	config.KV.Scan(appPrefix, func(key string, data []byte) bool {
		if err == nil {
			k.apps[key[len(appPrefix):]], err = order.Decode[known.App](data)
		}
		return err == nil
	})
	if err != nil {
		return nil, fmt.Errorf("reading what the cluster has done: %w", err)
	}
	if _, ok := config.KV.Get(wholeKey); ok {
		k.trust = known.Unsure
	}
	k.stall = loop.NewAlarm(k.loop, k.giveUpOnDisk)
	k.initAsker()
	self := k.open(config.Self)
	self.speaks, self.trust, self.testimony, self.standing = true, k.trust, k.testimony, k.standing
	// What was read may be only in the page cache, after a process that died before its sync.
	k.save(&disk.Batch{}, func() {})
	config.Net.Handle(lan.Keepers, (*handler)(k))
	k.wake()
	return k, nil
}

// Site is this node's copy of the site's value.
func (k *Keeper) Site() known.Site { return k.site }

// Seats is who votes, as far as this node knows.
func (k *Keeper) Seats() known.Seats {
	return known.Seats{Voters: k.site.Voters, Alone: k.config.Alone}
}

// App is this node's copy of an app's value.
func (k *Keeper) App(name string) known.App { return k.apps[name] }

// Apps lists the apps that have a value, in order.
func (k *Keeper) Apps() []string { return slices.Sorted(maps.Keys(k.apps)) }

func comparePeers(x, y lan.Peer) int {
	if x.Machine == y.Machine {
		return cmp.Compare(x.Index, y.Index)
	} else if x.Machine {
		return 1
	}
	return -1
}

func (k *Keeper) locate(node lan.Peer) (int, bool) {
	return slices.BinarySearchFunc(k.peers, node, func(p *peer, node lan.Peer) int { return comparePeers(p.node, node) })
}

func (k *Keeper) peer(node lan.Peer) *peer {
	if at, ok := k.locate(node); ok {
		return k.peers[at]
	}
	return nil
}

func (k *Keeper) open(node lan.Peer) *peer {
	k.sessions++
	p := &peer{node: node, session: k.sessions, lacks: true}
	at, _ := k.locate(node)
	k.peers = slices.Insert(k.peers, at, p)
	return p
}

func (k *Keeper) changed(app string) {
	if k.config.Changed != nil {
		k.loop.Post(func() { k.config.Changed(app) })
	}
}

// merge takes in a value, which from holds unless it is nil.
func (k *Keeper) merge(value known.Value, from *peer) {
	var batch disk.Batch
	forAll, testified := value.Declared > k.site.Declared, false
	if value.Site != nil {
		testified = k.testify(k.site.Merge(*value.Site).Doubt, &batch)
	}
	if value.Declared != k.site.Declared {
		value = k.align(value, &batch)
	}
	if value.Site != nil {
		if merged := k.site.Merge(*value.Site); !merged.Equal(k.site) {
			forAll, k.site = forAll || !merged.SameMembers(k.site) || merged.Controls.Sum != k.site.Controls.Sum, merged
			batch.Set(siteKey, order.Encode(merged))
			for _, p := range k.peers {
				p.hasSite = false
			}
			k.changed("")
		}
		if from != nil && k.site.Equal(*value.Site) {
			from.hasSite = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(value.Apps)) {
		if merged := k.apps[name].Merge(value.Apps[name]); !merged.Equal(k.apps[name]) {
			k.apps[name] = merged.Shared()
			batch.Set(appPrefix+name, order.Encode(merged))
			for _, p := range k.peers {
				delete(p.has, name)
				p.lacks = true
			}
			k.changed(name)
		}
		if from != nil && k.apps[name].Equal(value.Apps[name]) {
			from.holds(name)
		}
	}
	if len(batch.Changes) == 0 {
		return
	}
	k.save(&batch, func() {})
	k.startOver()
	if testified {
		k.announce()
	}
	// Every node hears of rosters, voters and controls, so that any one can tell a controller that has lost them.
	if forAll && !k.config.Self.Machine {
		for _, p := range k.peers {
			if p.speaks && !p.hasSite {
				k.send(p, packet{})
			}
		}
	}
}

// align brings this node's value and another under the later of their declarations, and returns the other.
func (k *Keeper) align(other known.Value, batch *disk.Batch) known.Value {
	site := *cmp.Or(other.Site, &known.Site{})
	if lost := append(k.site.LostHolds(site), site.LostHolds(k.site)...); len(lost) > 0 {
		site.Losses = site.Losses.Merge(k.site.Losses).With(lost...)
		other.Site = &site
	}
	if other.Declared < k.site.Declared {
		return other.Under(k.site.Declared)
	}
	own := k.value().Under(other.Declared)
	k.site, k.apps = *own.Site, own.Apps
	batch.Set(siteKey, order.Encode(k.site))
	k.changed("")
	for _, name := range k.Apps() {
		batch.Set(appPrefix+name, order.Encode(k.apps[name]))
		k.changed(name)
	}
	for _, p := range k.peers { // each drops its own choices too
		p.hasSite, p.has, p.lacks = false, nil, true
	}
	return other
}

func (k *Keeper) value() known.Value {
	return known.Value{Site: &k.site, Apps: k.apps, Declared: k.site.Declared}
}

func (p *peer) holds(app string) {
	if p.has == nil {
		p.has = map[string]bool{}
	}
	p.has[app] = true
}

func (k *Keeper) save(batch *disk.Batch, done func()) {
	if len(batch.Changes) > 0 {
		k.config.KV.Write(batch)
	}
	k.saves++
	number := k.saves
	k.stall.Within(loop.Wall(k.loop, syncPatience))
	k.config.KV.Sync(func() {
		k.stall.Stop()
		k.synced = max(k.synced, number)
		if k.synced < k.saves {
			k.stall.Within(loop.Wall(k.loop, syncPatience))
		}
		wasStalled := k.stalled
		k.stalled = false
		done()
		k.answerOwed()
		if wasStalled {
			k.announce()
		}
	})
}

func (k *Keeper) giveUpOnDisk() {
	k.stalled = true
	k.announce()
	for _, p := range k.peers {
		if p.owed != 0 {
			k.sendAll(p, packet{Answer: p.owed, Stalled: true})
		}
	}
}

// announce tells the controllers of a change in this node's trust, disk or testimony.
func (k *Keeper) announce() {
	for _, p := range k.peers {
		if !p.node.Machine {
			k.send(p, packet{})
		}
	}
}

// send adds the site's value, if the peer may lack it.
func (k *Keeper) send(to *peer, m packet) {
	m.MostEntries, m.Standing, m.Hosted, m.Runs = k.config.MostEntries, k.standing, k.config.Hosted, k.runs
	m.Trust, m.Voterless, m.Hears, m.Keys = k.trust, k.Voterless(), k.hears(), k.config.Keys
	if m.Answer == 0 {
		m.Stalled = k.stalled
	}
	if k.site.Doubt.Open() {
		m.Testimony = k.testimony
	}
	if to.node == k.config.Self {
		k.loop.Post(func() { k.receive(to, m) })
		return
	}
	m.Value.Declared, m.Dated = k.site.Declared, true
	if !to.hasSite {
		m.Value.Site, to.hasSite = &k.site, true
	}
	k.config.Net.Send(to.node, lan.Keepers, order.Encode(m))
}

// sendAll puts every value that the peer may lack before a packet.
func (k *Keeper) sendAll(to *peer, m packet) {
	if to.lacks && to.node != k.config.Self {
		to.lacks = false
		var lacking []string
		for name := range k.apps {
			if withheld := isHidden(name) && Hides(k, to.standing.Program); !to.has[name] && !withheld {
				lacking = append(lacking, name)
			}
		}
		slices.Sort(lacking)
		for names := range slices.Chunk(lacking, appsPerMessage) {
			if m.Value.Apps != nil {
				k.send(to, packet{Value: m.Value})
			}
			m.Value.Apps = map[string]known.App{}
			for _, name := range names {
				m.Value.Apps[name] = k.apps[name]
				to.holds(name)
			}
		}
	}
	k.send(to, m)
}

func (k *Keeper) receive(from *peer, m packet) {
	if !m.Dated {
		m.Value.Declared = cmp.Or(m.Value.Site, &k.site).Declared
	}
	was := from.standing
	screen(k, from, &m)
	k.merge(m.Value, from)
	from.voterless, from.hears, from.keys, from.hosted = m.Voterless, m.Hears, m.Keys, m.Hosted
	k.noteBound(from.node, m.MostEntries)
	if from.runs != m.Runs {
		from.runs = m.Runs
		k.changed("")
	}
	if !from.speaks || from.trust != m.Trust || was.Complete != m.Complete {
		from.speaks, from.trust = true, m.Trust
		k.rewired(from)
	}
	if from.stalled != m.Stalled || from.testimony.Nonce != m.Testimony.Nonce {
		from.stalled, from.testimony = m.Stalled, m.Testimony
		k.changed("")
	}
	switch {
	case m.Greeting:
		from.hasSite = false
		k.send(from, packet{})
	case m.Ask != 0:
		k.answer(from, m.Ask)
	case m.Answer != 0:
		k.hear(from, m)
	case m.Assure && k.trust != known.Sure, m.Completes && k.standing.Complete != known.Sure:
		var batch disk.Batch
		batch.Set(wholeKey, []byte{1})
		if m.Completes {
			markComplete(&batch)
		}
		k.save(&batch, func() {
			k.trust = known.Sure
			if m.Completes {
				k.standing.Complete = known.Sure
			}
			k.announce()
		})
	}
}

// answer waits for the syncs under way, which cover all that this node holds. If it began
// one of its own, steady asking would keep a slow disk busy, and so stalled, without end.
func (k *Keeper) answer(to *peer, nonce uint64) {
	if k.synced == k.saves {
		k.sendAll(to, packet{Answer: nonce})
		return
	}
	to.owed, to.owedAfter = nonce, k.saves
	if k.stalled {
		k.sendAll(to, packet{Answer: nonce, Stalled: true})
	}
}

func (k *Keeper) answerOwed() {
	for _, p := range k.peers {
		if nonce := p.owed; nonce != 0 && p.owedAfter <= k.synced {
			p.owed = 0
			k.sendAll(p, packet{Answer: nonce})
		}
	}
}

// handler is the keeper as the LAN sees it.
type handler Keeper

func (h *handler) Up(node lan.Peer) {
	k := (*Keeper)(h)
	k.send(k.open(node), packet{Greeting: true})
}

func (h *handler) Down(node lan.Peer) {
	k := (*Keeper)(h)
	at, _ := k.locate(node)
	p := k.peers[at]
	k.peers = slices.Delete(k.peers, at, at+1)
	k.rewired(p)
}

func (h *handler) Receive(node lan.Peer, data []byte) {
	k := (*Keeper)(h)
	m, err := order.Decode[packet](data)
	if err != nil {
		k.loop.Log().Warn("dropping a message", "from", node, "error", err)
		return
	}
	k.receive(k.peer(node), m)
}
