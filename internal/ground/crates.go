package ground

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lodestar/api"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/landing"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// unpackingAtOnce bounds the crates whose patches are applied together.
	unpackingAtOnce = 4
	// Crates leave deploys a twentieth of the disk, or deployRoom, beyond what is held back for urgent ones.
	deployRoom = 2_000_000_000
	// unpackRetry is the wall time before a crate that could not be stored is tried again.
	unpackRetry = 5 * time.Second
)

// crates takes in what the clusters' outboxes send. The order of its steps keeps the promise:
// a patch is applied, its crate is synced on two replicas, the ledger records it, and only
// then does a receipt say that it is home. After a crash at any step, the cluster still has it.
type crates struct {
	g     *Ground
	store *landing.Store
	// senders and line are those of this replica's term as the leader.
	senders map[contact.Node]*sender
	// line has the senders that wait for a turn to unpack.
	line      []*sender
	unpacking int
	recalls   *recalls
	opened    atomic.Pointer[openedCrate]
}

// sender is a cluster that has sent a waybill.
type sender struct {
	node contact.Node
	// bills are by their keys. home has those of their crates that the ledger was found to have.
	bills map[string]message.Waybill
	home  map[digest.Short]bool
	// rejected are patches. busy has the crates that are being unpacked, or rest after a failure.
	rejected map[digest.Short]message.CratePatch
	busy     map[digest.Sum]bool
	noRoom   bool
	review   *loop.Alarm
}

func newCrates(g *Ground) *crates {
	c := &crates{g: g, store: landing.Open(g.loop, g.config.Files), senders: map[contact.Node]*sender{}, recalls: newRecalls(g)}
	// It never calls done, so that each new leader is given the last waybill.
	g.config.Node.Handle(message.KindWaybill, func(notice message.Notice, _ func()) { c.takeBill(notice) })
	return c
}

// forget ends a term.
func (c *crates) forget() {
	for _, s := range c.senders {
		s.review.Stop()
	}
	c.senders, c.line = map[contact.Node]*sender{}, nil
	c.recalls.forget()
}

func (c *crates) cluster(node contact.Node) string {
	if fleet := c.g.ledger.Fleet(); fleet != nil {
		if site := c.g.ledger.Site(fleet.Name(node)); site != nil && !site.RelayOrGround {
			return site.Name
		}
	}
	return ""
}

// isHome reports whether a crate has come, and its bytes are here unless they were discarded. The ledger's word is
// not enough: a partial restore may have left the crate out, and on a receipt the cluster would delete the only copy.
func (c *crates) isHome(cluster string, id digest.Short) bool {
	release, came := c.g.ledger.Came(cluster, id)
	_, wanted := c.g.retention.missing[release]
	return came && (!wanted || c.g.config.Depot.Has(release))
}

// copied follows the arrival of a release from another replica, which may be a crate whose receipt has waited.
func (c *crates) copied(release digest.Sum) {
	for _, node := range slices.Sorted(maps.Keys(c.senders)) {
		if home, asked := c.senders[node].home[release.Short()]; asked && !home {
			c.senders[node].review.Spare()
		}
	}
}

func (c *crates) hasRoom(bytes int64) bool {
	return c.g.spareOnTwo()-min(c.g.config.Depot.Room().Size/20, deployRoom) > bytes
}

func (c *crates) takeBill(notice message.Notice) {
	bill, err := wire.Decode[message.Waybill](notice.Body)
	from, key := notice.Slot.From, notice.Slot.Key
	if err == nil && key == message.ByRecall && bill.Recall != nil {
		c.recalls.take(from, c.cluster(from), bill)
		return
	}
	for _, id := range bill.Carried {
		bill.Crates = append(bill.Crates, id.Short())
	}
	if known := key == message.ByLink || key == message.ByHand; err != nil || !known || len(bill.Crates) > message.MostBilled {
		c.g.loop.Log().Warn("dropping a waybill that cannot be read", "from", from, "error", err)
		return
	}
	s := c.senders[from]
	if s == nil {
		s = &sender{node: from, bills: map[string]message.Waybill{}, rejected: map[digest.Short]message.CratePatch{}, busy: map[digest.Sum]bool{}}
		s.review, c.senders[from] = loop.NewAlarm(c.g.loop, func() { c.answer(s) }), s
	}
	slices.Sort(bill.Crates)
	s.bills[key], s.home = bill, map[digest.Short]bool{}
	s.review.Spare()
}

func (s *sender) lists(crate digest.Short) bool {
	_, listed := slices.BinarySearch(s.bills[message.ByLink].Crates, crate)
	return listed
}

// takePart runs on every replica that hears one.
func (c *crates) takePart(notice message.Notice, answer func(accept bool)) {
	part, err := wire.Decode[message.CratePart](notice.Body)
	from, cluster := notice.Slot.From, c.cluster(notice.Slot.From)
	if cluster == "" {
		answer(false)
		return
	}
	if c.isHome(cluster, part.Patch.Crate.Short()) || err != nil || !landing.Sound(part) {
		answer(true)
		return
	}
	told := func(wait time.Duration, noRoom bool) {
		if s := c.senders[from]; s != nil {
			s.noRoom = noRoom
			s.review.Within(wait)
		}
	}
	if !c.hasRoom(part.Patch.Bytes) {
		answer(false)
		told(fileNewsGap, true)
		return
	}
	c.store.Take(from, part, func(whole bool, err error) {
		c.g.group.NoteStored(err)
		answer(err == nil)
		if whole {
			told(0, false)
		} else {
			told(fileNewsGap, false)
		}
	})
}

// changed follows a change in the ledger at one cluster, on every replica.
func (c *crates) changed(cluster string) {
	node := c.g.ledger.Fleet().Node(cluster)
	for _, p := range c.store.Of(node) {
		if c.isHome(cluster, p.Crate.Short()) {
			c.store.Drop(p)
		}
	}
	if s := c.senders[node]; s != nil {
		s.review.Spare()
	}
}

// answer unpacks what can be, and posts the receipts.
func (c *crates) answer(s *sender) {
	cluster := c.cluster(s.node)
	if cluster == "" {
		return
	}
	c.unpackAll(s, cluster)
	maps.DeleteFunc(s.rejected, func(_ digest.Short, p message.CratePatch) bool { return !s.lists(p.Crate.Short()) })
	for _, key := range slices.Sorted(maps.Keys(s.bills)) {
		receipt := message.CrateReceipt{Round: s.bills[key].Round}
		for _, id := range s.bills[key].Crates {
			if !s.home[id] {
				s.home[id] = c.isHome(cluster, id)
			}
			if s.home[id] {
				receipt.Home = append(receipt.Home, id)
			} else if _, came := c.g.ledger.Came(cluster, id); came {
				receipt.Recorded = append(receipt.Recorded, id)
			}
		}
		if key == message.ByLink {
			receipt.Rejected, receipt.NoRoom = slices.Sorted(maps.Keys(s.rejected)), s.noRoom
			for _, p := range c.store.Of(s.node) {
				if s.lists(p.Crate.Short()) {
					receipt.Arriving = append(receipt.Arriving, message.Arriving{Patch: p.ID, Parts: p.Held.Runs()})
				}
			}
		}
		// A long one must not take an urgent release's place.
		c.g.config.Node.PostWithPriority(message.KindCrateReceipt, s.node, key, wire.Encode(receipt), message.Routine)
	}
}

func (c *crates) unpackAll(s *sender, cluster string) {
	for _, p := range c.store.Of(s.node) {
		if !p.Whole() || s.busy[p.Crate] {
			continue
		}
		// Only a crate of the same cluster will do, or a patch could copy from any release.
		base, came := c.g.ledger.Came(cluster, p.Base)
		switch {
		case c.isHome(cluster, p.Crate.Short()):
			c.store.Drop(p)
		case p.Base != 0 && !came:
			// A waybill that lists a crate also lists its base, unless the cluster takes that for home.
			if s.lists(p.Crate.Short()) && !s.lists(p.Base) {
				c.reject(s, p, errors.New("its base has not come, as after a restore"))
			}
		case c.unpacking == unpackingAtOnce:
			if !slices.Contains(c.line, s) {
				c.line = append(c.line, s)
			}
			return
		case !c.hasRoom(p.Bytes):
			s.noRoom = true
			s.review.Within(loop.Wall(c.g.loop, unpackRetry))
		default:
			s.noRoom = false
			c.unpack(s, cluster, p, base)
		}
	}
}

func (c *crates) reject(s *sender, p *landing.Patch, why error) {
	c.g.loop.Log().Info("asking for a crate again, whole", "from", c.cluster(s.node), "crate", p.Crate.Short(), "because", why)
	s.rejected[p.ID] = p.CratePatch
	c.store.Drop(p)
}

func (c *crates) unpack(s *sender, cluster string, p *landing.Patch, base digest.Sum) {
	g := c.g
	c.unpacking++
	s.busy[p.Crate] = true
	finish := func(err error) {
		pause := time.Duration(0)
		switch {
		case errors.Is(err, depot.ErrBadPatch), errors.Is(err, depot.ErrNoScratch), errors.Is(err, crate.ErrMalformed):
			c.reject(s, p, err)
		case err != nil:
			g.loop.Log().Warn("cannot store a crate yet", "from", cluster, "crate", p.Crate.Short(), "error", err)
			pause = loop.Wall(g.loop, unpackRetry)
		}
		c.unpacking--
		for len(c.line) > 0 && c.unpacking < unpackingAtOnce {
			next := c.line[0]
			c.line = c.line[1:]
			c.answer(next)
		}
		g.loop.After(pause, func() {
			delete(s.busy, p.Crate)
			if c.senders[s.node] == s {
				s.review.Spare()
			}
		})
	}
	named := message.Patch{Size: p.Size, Target: p.Crate.Short()}
	apply := func() {
		g.config.Depot.Apply(named, c.store.Reader(p), func(err error) {
			if err != nil {
				finish(err)
				return
			}
			c.admit(cluster, p.Crate, p.Size, finish)
		})
	}
	if p.Base == 0 {
		apply()
		return
	}
	named.Bases = []digest.Short{p.Base}
	g.config.Depot.Fetch(base, func(err error) {
		switch {
		case errors.Is(err, depot.ErrAbsent): // it has been discarded, or is on a replica that may never return
			finish(errors.Join(depot.ErrBadPatch, err))
		case err != nil:
			finish(err)
		default:
			apply()
		}
	})
}

// admit makes home a crate that is in this replica's depot. After a failure it must begin
// again, since Secure keeps the crate for a while only.
func (c *crates) admit(cluster string, id digest.Sum, sent int64, done func(error)) {
	g := c.g
	g.config.Depot.Secure(id, func(err error) {
		if err != nil {
			done(api.Errorf(api.Unavailable, "storing crate %s on two replicas: %v", id.Short(), err))
			return
		}
		g.config.Depot.Label(id, func(label message.Crate, err error) {
			if err != nil {
				done(err)
				return
			}
			c.record(cluster, ledger.Crate{Label: label, Sent: sent}, done)
		})
	})
}

// record puts a crate in the ledger. If its box has a `keep`, that needs its files' ids, so as to count each once.
func (c *crates) record(cluster string, came ledger.Crate, done func(error)) {
	g, label := c.g, came.Label
	propose := func() {
		g.loop.Log().Info("a crate has come", "cluster", cluster, "box", label.Box, "crate", label.Release.Short(), "files", label.Files, "bytes", label.Bytes)
		g.propose(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: cluster, Body: came}}, func(_ uint64, err error) { done(err) })
	}
	if !g.ledger.NeedsIDs(cluster, label) {
		propose()
		return
	}
	var files []crate.File
	var err error
	g.loop.Go(func() { _, files, err = crate.Open(g.config.Crates, label.Release) }, func() {
		if err != nil {
			done(err)
			return
		}
		for _, file := range files {
			came.IDs = append(came.IDs, file.ID(label.Machine))
		}
		propose()
	})
}

// Carried is the crates that a cluster's waybill vouches for on carried media.
type Carried struct {
	Cluster string
	Crates  []digest.Sum
}

// FindCarried looks for that waybill among the notices of a file.
func (g *Ground) FindCarried(notices [][]byte, done func(Carried, error)) {
	g.read(func(err error) {
		if err == nil && !g.crates.hasRoom(0) {
			err = api.Errorf(api.Unavailable, "ground replica %d is short of disk", g.number())
		}
		if err != nil {
			done(Carried{}, err)
			return
		}
		at := slices.IndexFunc(notices, func(signed []byte) bool {
			notice, _ := message.ParseNotice(signed)
			return notice.Slot.Kind == message.KindWaybill && notice.Slot.Key == message.ByHand
		})
		var notice message.Notice
		if err = errors.New("it has no waybill"); at >= 0 {
			notice, err = message.Verify(notices[at], g.config.Keys)
		}
		if err == nil {
			notice, err = notice.Decrypt(g.config.Keys)
		}
		bill, _ := wire.Decode[message.Waybill](notice.Body) // an unreadable one vouches for nothing
		if cluster := g.crates.cluster(notice.Slot.From); err == nil && cluster != "" {
			done(Carried{cluster, bill.Carried}, nil)
			return
		}
		done(Carried{}, api.Errorf(api.Invalid, "the file's outboxes are of no cluster of this fleet: %v", err))
	})
}

// AdmitCarried makes one of them home, once it is in this replica's depot.
func (g *Ground) AdmitCarried(cluster string, id digest.Sum, done func(error)) {
	if g.crates.isHome(cluster, id.Short()) {
		done(nil)
		return
	}
	g.crates.admit(cluster, id, 0, done)
}
