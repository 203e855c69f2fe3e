package outbox

import (
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// copiesAtOnce bounds the crates that a controller fetches together, and those that it has machines move.
const copiesAtOnce = 4

// step acts on all that is known.
func (d *Dock) step() {
	if !d.stock.loaded {
		return
	}
	defer d.noteLevel()
	if unused := len(d.boxes) == 0 && d.stock.depot == nil; unused {
		return
	}
	if d.sender != nil {
		d.sender.recheck()
	}
	if d.stock.open() {
		d.tendAll()
		d.tendDamaged()
	}
	if d.sender != nil {
		refused := d.grant()
		d.sender.step()
		d.describe(refused)
	}
}

func (d *Dock) tendAll() {
	var dropped []digest.Sum
	others, moving := d.config.Others(), 0
	for _, name := range d.names() {
		d.noteTaken(d.boxes[name])
		crates := slices.Clone(d.boxes[name].crates)
		for at, needed := range d.needed(crates) {
			c := crates[at]
			if d.sender != nil && d.direct(c, needed, others, moving < copiesAtOnce) {
				moving++
			}
			if needed {
				d.copyHere(c)
			} else if c.on(d.self) {
				d.noteDropped(c.Crate)
				d.stock.drop(c.Release)
				d.forget(d.self, c)
				dropped = append(dropped, c.Release)
			}
		}
	}
	if len(dropped) > 0 {
		d.tellSiblings(news{Gone: dropped})
	}
}

func (d *Dock) purged(c *held) bool { return c.Generation < d.config.Purged(c.Box.App) }

// needed says which of a box's crates the site keeps. That is all that are not home, and the
// bases of their patches. It is also the newest that is home: the next patch's base, and what a restore loads.
func (d *Dock) needed(crates []*held) []bool {
	needed, bases := make([]bool, len(crates)), map[digest.Short]bool{}
	for _, c := range crates {
		if !d.home.has(c.Release) {
			bases[c.sent.Patch.Base] = true
		}
	}
	newest, newestSecure := true, true
	for at, c := range slices.Backward(crates) {
		needed[at] = !d.isHome(c) || bases[c.Release.Short()]
		if !d.home.has(c.Release) || d.purged(c) || !newestSecure {
			continue
		}
		// One that only a single computer has yet must not take the place of one that two have. That may be an absent computer,
		// so the oldest stays too. Those in between do not, or they would fill the disk while it is away.
		secure := d.secure(c, d.config.Others)
		needed[at] = needed[at] || newest || secure || at == 0
		newest, newestSecure = false, !secure
	}
	return needed
}

// secure reports whether two computers that keep crates have synced one, or the site's only computer has.
func (d *Dock) secure(c *held, others func() []int) bool {
	if !d.config.Alone || !c.on(d.self) {
		return c.controllers() >= 2
	}
	machines := others()
	return len(machines) == 0 || second(c, machines) >= 0
}

// second is the machine that keeps a lone controller's other copy, or -1.
func second(c *held, others []int) int {
	best := -1
	for _, peer := range c.holders {
		if !peer.Machine || c.ordered[peer.Index] == drop || !slices.Contains(others, peer.Index) {
			continue
		}
		if best < 0 || c.ordered[peer.Index] == keep {
			best = peer.Index
		}
	}
	return best
}

func (d *Dock) copyHere(c *held) {
	id := c.Release
	if c.on(d.self) || c.controllers() == 0 || d.copying[id] || len(d.copying) == copiesAtOnce {
		return
	}
	if c.Bytes > d.spareDisk() {
		awaitRoom(d)
		return
	}
	d.copying[id] = true
	d.stock.fetch(id, func(err error) {
		pause := gatherTime // the stock has yet to read its label
		if err != nil {
			d.loop.Log().Warn("cannot copy a crate from the other controllers", "crate", id.Short(), "error", err)
			pause = retryAfter
		}
		d.loop.After(loop.Wall(d.loop, pause), func() {
			delete(d.copying, id)
			d.Review()
		})
	})
}

// direct tells the machines what to do with a crate, and reports whether one is moving it.
func (d *Dock) direct(c *held, needed bool, others []int, mayMove bool) (moving bool) {
	safe := d.home.has(c.Release) || d.secure(c, func() []int { return others })
	if c.controllers() > 0 { // that order has been carried out, and is needed again if the copy is damaged
		maps.DeleteFunc(c.ordered, func(_ int, last step) bool { return last == give })
	}
	keeper := -1
	if d.config.Alone && needed {
		keeper = second(c, others)
	}
	for _, peer := range c.holders {
		switch {
		case !peer.Machine:
		case needed && c.controllers() == 0:
			moving = true
			if mayMove {
				d.stock.expect(c.Release)
				d.give(c, peer.Index, give)
			}
		case safe && peer.Index == keeper:
			d.give(c, peer.Index, keep)
		case safe:
			d.give(c, peer.Index, drop)
		}
	}
	for _, index := range others {
		if !needed && c.ordered[index] == fetch {
			d.give(c, index, drop)
		}
	}
	if lacksSecond := d.config.Alone && needed && keeper < 0; !lacksSecond || !c.on(d.self) {
		return moving
	}
	// Two are asked, so that one with a full disk does not hold the files up.
	asked := 0
	for _, index := range others {
		// One that has yet to read its own crates would drop the order.
		if peer := lan.Machine(index); d.sessions[peer] != nil && !c.on(peer) && mayMove && asked < 2 && d.hasTold(peer) {
			d.give(c, index, fetch)
			asked++
		}
	}
	return false
}

func (d *Dock) give(c *held, machine int, next step) {
	if c.ordered[machine] != next {
		c.ordered[machine] = next
		d.order(machine, order{Step: next, Crate: c.Release, Place: d.config.Place})
	}
}
