package cluster

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/intake"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// Controllers that have no backlog all build each release from the same pieces, so one that
// is a little slower waits this long, in wall time, before it copies a peer's.
const (
	leaderPatience   = time.Second
	followerPatience = 5 * time.Second
	// lackingPatience is for one that has missed a piece, which nobody sends again once a peer has the release.
	lackingPatience = 100 * time.Millisecond
)

const (
	// reviewDelay gathers a burst of changes to the log into one review.
	reviewDelay    = 30 * time.Second
	firstCopyRetry = 30 * time.Second
	lastCopyRetry  = time.Hour
)

// peerState is what controllers tell each other, whole, whenever it changes.
type peerState struct {
	// Held lists the whole releases that the sender has its own reason to keep.
	Held []digest.Sum `cbor:"1,keyasint,omitempty"`
	// Recovering is true if it has been in trouble for long enough to request an epoch.
	Recovering bool `cbor:"2,keyasint,omitempty"`
	// Leaderless is true while the sender has that role.
	Leaderless bool        `cbor:"30,keyasint,omitempty"`
	Level      level.Level `cbor:"31,keyasint,omitempty"`
	// Upgraded is true if the sender runs another program than its installed one.
	Upgraded bool `cbor:"59,keyasint,omitempty"`
}

func (p *peerState) office() *site.Peer {
	if p == nil {
		return nil
	}
	return &site.Peer{Leaderless: p.Leaderless, Recovering: p.Recovering}
}

// holdings keeps the right releases on this controller.
type holdings struct {
	c      *Controller
	alarm  *loop.Alarm
	stale  bool
	own    peerState
	peers  [lan.Replicas]*peerState  // nil while out of reach
	levels [lan.Replicas]level.Level // as last heard
	// upgraded is likewise as last heard, and has this controller's too.
	upgraded [lan.Replicas]bool
	copies   map[digest.Sum]*copying

	retained []digest.Sum
	// outgrown are the releases that this controller has ceased to need, and that a peer still lists.
	outgrown map[digest.Sum]bool
	// shared are the releases of an agent that uses this controller's depot.
	shared []digest.Sum
	// current is set once the log is known to have caught up, and asking while that is found out.
	// given is set if the depot has been told of retained.
	current, asking, given bool
	// held, inUse and damage are as the ground is told them.
	held, inUse []digest.Short
	damage      []message.Damage
}

// copying is a release that this controller wants from the site's other members.
type copying struct {
	due      time.Duration
	busy     bool
	failures int
	absent   bool
}

func newHoldings(c *Controller) *holdings {
	h := &holdings{c: c, own: peerState{Level: level.Top}, copies: map[digest.Sum]*copying{}, outgrown: map[digest.Sum]bool{}}
	h.alarm = loop.NewAlarm(c.loop, h.review)
	c.config.Depot.Watch(func() {
		h.now()
		for _, a := range c.sorted {
			if len(a.Record.Waiting) > 0 || a.Record.Phase == app.Rolling && app.IsFiles(a.Record.Version) {
				c.touch(a)
			}
		}
	})
	c.net.Handle(lan.Controllers, h)
	if node := c.config.Node; node != nil {
		node.Inform(c.group)
	}
	return h
}

func (h *holdings) now()  { h.within(0) }
func (h *holdings) soon() { h.within(reviewDelay) }

func (h *holdings) within(d time.Duration) {
	h.stale = true
	h.alarm.Within(d)
}

// refresh does a review that is due later now.
func (h *holdings) refresh() {
	if h.stale {
		h.review()
	}
}

func (h *holdings) Up(peer lan.Peer) {
	if !peer.Machine {
		h.c.net.Send(peer, lan.Controllers, order.Encode(h.own))
	}
}

func (h *holdings) Down(peer lan.Peer) { h.hear(peer, nil) }

func (h *holdings) Receive(peer lan.Peer, data []byte) {
	heard, err := order.Decode[peerState](data)
	if err != nil {
		h.c.loop.Log().Warn("dropping a message", "from", peer, "error", err)
		return
	}
	h.hear(peer, &heard)
}

func (h *holdings) hear(peer lan.Peer, heard *peerState) {
	if peer.Machine {
		return
	}
	if heard == nil || h.peers[peer.Index] == nil {
		h.c.reporter.changed(false)
		for _, job := range h.copies {
			job.due = min(job.due, h.c.loop.Elapsed()+h.c.wall(followerPatience))
		}
	}
	if heard != nil && h.peers[peer.Index] == nil {
		h.c.sealer.compare()
	}
	h.peers[peer.Index] = heard
	if heard != nil {
		if h.upgraded[peer.Index] && !heard.Upgraded {
			h.c.wake.Within(0) // a removal may be waiting for it
		}
		h.levels[peer.Index], h.upgraded[peer.Index] = heard.Level, heard.Upgraded
	}
	h.c.office.HearPeer(peer.Index, heard.office())
	h.c.keeper.Review()
	if heard == nil || slices.ContainsFunc(heard.Held, h.lacks) {
		h.now()
	} else {
		h.soon()
	}
}

// share places this controller among those in reach.
func (h *holdings) share() intake.Share {
	s := intake.Share{Of: 1}
	for index, peer := range h.peers {
		if peer != nil && index != h.c.place {
			s.Place, s.Of = s.Place+min(max(h.c.place-index, 0), 1), s.Of+1
		}
	}
	return s
}

func (h *holdings) lacks(release digest.Sum) bool {
	_, retained := slices.BinarySearchFunc(h.retained, release, digest.Sum.Compare)
	return !retained || h.copies[release] != nil || !h.c.config.Depot.Has(release)
}

// SetUpgraded says, before the loop runs, that this process is not the installed program.
func (c *Controller) SetUpgraded() {
	c.holdings.own.Upgraded, c.holdings.upgraded[c.place] = true, true
}

func (h *holdings) announceOffice(office site.Peer) {
	own := h.own
	own.Leaderless, own.Recovering = office.Leaderless, office.Recovering
	h.announce(own)
}

func (h *holdings) announce(own peerState) {
	if own.Recovering == h.own.Recovering && own.Leaderless == h.own.Leaderless && slices.Equal(own.Held, h.own.Held) {
		return
	}
	h.own = own
	for index := range lan.Replicas {
		if index != h.c.place {
			h.Up(lan.Replica(index))
		}
	}
}

// review works out what to keep, copy and report.
func (h *holdings) review() {
	c := h.c
	h.stale = false
	h.alarm.Stop()
	damaged := c.config.Depot.Damaged()
	releases := c.config.Depot.Releases()
	whole, names := make(map[digest.Sum]bool, len(releases)), make(map[digest.Short]digest.Sum, len(releases))
	for _, release := range releases {
		whole[release], names[release.Short()] = true, release
	}
	for _, d := range damaged {
		names[d.Release.Short()] = d.Release
	}
	elsewhere := make(map[digest.Sum]bool, len(releases))
	for _, peer := range h.peers {
		if peer != nil {
			for _, release := range peer.Held {
				elsewhere[release], names[release.Short()] = true, release
			}
		}
	}
	wanted := h.wanted(names)
	own := slices.DeleteFunc(sortedSums(wanted), func(release digest.Sum) bool { return !whole[release] })
	for _, release := range h.own.Held {
		h.outgrown[release] = true
	}
	maps.DeleteFunc(h.outgrown, func(release digest.Sum, _ bool) bool {
		_, needed := wanted[release]
		return needed || !elsewhere[release] || !h.current
	})
	h.announce(peerState{Held: own, Recovering: h.own.Recovering, Leaderless: h.own.Leaderless, Level: level.Top, Upgraded: h.own.Upgraded})
	if c.group.Status().Phase != replica.Running || c.broken != nil {
		h.current = false
		return // the records may be old, so they must not decide what is deleted
	}

	// A peer may only be late in deleting one, so that is no reason to tell the ground that it stays. It
	// surely is if this controller has been through that release, and the quota has no room to wait for it.
	lasting := maps.Clone(wanted)
	for release := range elsewhere {
		if !h.outgrown[release] {
			wanted[release] = true
		}
	}
	for _, d := range damaged {
		if _, ok := wanted[d.Release]; ok {
			wanted[d.Release] = true
		}
	}
	retained := sortedSums(wanted)
	h.retain(retained)
	maps.DeleteFunc(h.copies, func(release digest.Sum, _ *copying) bool { return whole[release] || !wanted[release] })
	var held []digest.Short
	for _, release := range retained {
		if !whole[release] && wanted[release] {
			h.copy(release)
		}
		if _, lasts := lasting[release]; lasts && (whole[release] || elsewhere[release]) {
			held = append(held, release.Short())
		}
	}
	relied := h.reliedOn(false)
	h.publish(held, h.unobvious(h.reliedOn(true), held), slices.DeleteFunc(withLosses(damaged, relied), func(d message.Damage) bool {
		return elsewhere[d.Release] || h.copies[d.Release] == nil || h.copies[d.Release].failures == 0
	}))
}

// retain lets the depot delete the rest, but not by a log that has only just started. That
// has yet to apply what was committed, and a carried release may be on no other disk.
func (h *holdings) retain(releases []digest.Sum) {
	c := h.c
	if len(h.shared) > 0 {
		releases = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(releases, h.shared)), digest.Sum.Compare))
	}
	h.given, h.retained = h.given && slices.Equal(releases, h.retained), releases
	switch {
	case h.current && !h.given:
		h.given = true
		c.config.Depot.Retain(releases)
	case !h.current && !h.asking && c.group.Status().Led():
		h.asking = true
		c.group.Barrier(func(err error) {
			h.current, h.asking = err == nil, false
			if h.current {
				h.now()
			} else {
				h.soon()
			}
		})
	}
}

// reliedOn lists, in order, the releases that instances run from or may have to return to. With unborn, it has those
// of apps that have yet to begin again after a loss. The ground must keep these, but need not send them yet.
func (h *holdings) reliedOn(unborn bool) []digest.Sum {
	relied := map[digest.Sum]bool{}
	for _, a := range h.c.sorted {
		if r := a.Record; unborn || r.Phase != app.Unborn {
			for _, release := range r.ReleasesOf(r.Relied()) {
				relied[release] = true
			}
		}
	}
	return sortedSums(relied)
}

// unobvious is Report.InUse. The ground forgets a release that a report neither holds nor lists there.
func (h *holdings) unobvious(relied []digest.Sum, held []digest.Short) (inUse []digest.Short) {
	own := make(map[digest.Sum]bool, len(relied))
	for _, a := range h.c.sorted {
		for _, version := range a.Record.Relied() {
			own[version.Release] = true
		}
	}
	for _, release := range relied {
		if _, whole := slices.BinarySearch(held, release.Short()); !whole || !own[release] {
			inUse = append(inUse, release.Short())
		}
	}
	return inUse
}

// withLosses adds the releases that are relied on, as wholly lost. No intent may ask for those, so the ground must be told.
func withLosses(damaged []message.Damage, relied []digest.Sum) []message.Damage {
	all := slices.Clone(damaged)
	for _, release := range relied {
		if !slices.ContainsFunc(damaged, func(d message.Damage) bool { return d.Release == release }) {
			all = append(all, message.Damage{Release: release})
		}
	}
	return all
}

// wanted maps each release that this controller must keep to whether the site
// should have a copy of it somewhere already.
func (h *holdings) wanted(names map[digest.Short]digest.Sum) map[digest.Sum]bool {
	wanted := make(map[digest.Sum]bool, len(names))
	keep := func(short digest.Short) bool {
		release, ok := names[short]
		if ok {
			wanted[release] = true
		}
		return ok
	}
	for _, release := range h.c.intake.Needed() {
		wanted[release] = false
	}
	for _, a := range h.c.sorted {
		for _, intent := range message.Kept(a.Record.Waiting, h.c.config.Depot.Has) {
			wanted[intent.Release] = wanted[intent.Release] || intent.Generation <= a.Record.Floor.Generation
		}
	}
	for _, a := range h.c.sorted {
		r := a.Record
		versions, kept := r.Relied(), r.Kept()
		if value := h.c.keeper.App(a.Name); value.Begun.Generation > r.Generation { // the log has yet to catch up
			versions = append(versions, value.Begun.Version, value.LastVerdict().Good)
			if prior := value.LastVerdict().Prior; prior != nil && h.c.config.Depot.Has(prior.Release) {
				versions = append(versions, prior)
			}
		}
		if r.Phase == app.Removing || r.Spared.CalledOff {
			kept = append(kept, r.Leaving.Short())
		}
		for _, release := range r.ReleasesOf(versions) {
			wanted[release] = true
		}
		for _, short := range kept {
			keep(short)
		}
		for _, release := range r.Pairing.Apart {
			keep(release.Short())
		}
		for _, release := range awaitedFiles(h.c, r) {
			keep(release.Short())
		}
		// The newest that was built is the base of the ground's next patch.
		_ = slices.ContainsFunc(r.Recent, keep)
		if r.KeepsPrior() {
			keep(r.Prior.Release.Short())
		}
	}
	delete(wanted, digest.Sum{})
	return wanted
}

func sortedSums(set map[digest.Sum]bool) []digest.Sum {
	sums := slices.AppendSeq(make([]digest.Sum, 0, len(set)), maps.Keys(set))
	slices.SortFunc(sums, digest.Sum.Compare)
	return sums
}

func (h *holdings) copy(release digest.Sum) {
	c, job := h.c, h.copies[release]
	if job == nil {
		patience := followerPatience
		if c.office.Role == order.Leader {
			patience = leaderPatience
		}
		job = &copying{due: c.loop.Elapsed() + c.wall(patience)}
		h.copies[release] = job
	}
	if job.busy {
		return
	}
	if job.failures == 0 && c.intake.LacksPieces(release) {
		job.due = min(job.due, c.loop.Elapsed()+c.wall(lackingPatience))
	}
	if left := job.due - c.loop.Elapsed(); left > 0 {
		h.alarm.Within(left)
		return
	}
	job.busy = true
	c.config.Depot.Fetch(release, func(err error) {
		c.group.NoteStored(err)
		if err != nil {
			c.loop.Log().Warn("cannot copy a release from the site", "release", release.Short(), "error", err)
		}
		job.busy, job.due = false, c.loop.Elapsed()+min(lastCopyRetry, firstCopyRetry<<min(job.failures, 10))
		job.failures++
		job.absent = errors.Is(err, depot.ErrAbsent)
		if job.absent && (len(c.forgotten) > 0 || job.failures == 1) { // a user of lost Files takes others
			c.touchAll()
		}
		h.now()
	})
}

func (h *holdings) publish(held, inUse []digest.Short, damage []message.Damage) {
	built := slices.ContainsFunc(held, func(release digest.Short) bool {
		_, told := slices.BinarySearch(h.held, release)
		return !told
	})
	hurt := !slices.EqualFunc(damage, h.damage, func(x, y message.Damage) bool {
		return x.Release == y.Release && slices.Equal(x.Chunks, y.Chunks)
	})
	if built || hurt || len(held) != len(h.held) || !slices.Equal(inUse, h.inUse) {
		h.held, h.inUse, h.damage = held, inUse, damage
		// A release that has been built is told with the outcome that soon follows.
		h.c.reporter.changed(hurt)
	}
}
