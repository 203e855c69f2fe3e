package outbox

import (
	"fmt"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// damaged is a crate that is not home, and of which no node in reach has a sound copy.
type damaged struct {
	since time.Duration
	// handled is set during its salvage, and once that has ended well.
	handled bool
}

// tendDamaged drops the damaged crates that are home, and salvages those that no other node can mend.
// Those stay on the disk, since one that cannot be read now may be read later, and then goes home whole.
func (d *Dock) tendDamaged() {
	before := d.damaged
	d.damaged = map[digest.Sum]*damaged{}
	for _, damage := range d.stock.depot.Damaged() {
		id := damage.Release
		if d.crates[id] != nil || d.stock.dropped[id] {
			continue
		}
		if d.home.has(id) {
			d.stock.drop(id)
			continue
		}
		c := before[id]
		if c == nil {
			c = &damaged{since: d.loop.Elapsed()}
		}
		d.damaged[id] = c
		switch wait := c.since + lonePatience - d.loop.Elapsed(); {
		case c.handled:
		case wait <= 0 || d.heardAll():
			d.salvage(id, c)
		default:
			d.review.Within(wait)
		}
	}
}

func (d *Dock) salvage(id digest.Sum, c *damaged) {
	c.handled = true
	d.stock.depot.Salvage(id, func(saved depot.Salvaged, err error) {
		d.stock.review.Within(0)
		if err != nil {
			d.loop.Log().Warn("cannot salvage a damaged crate yet", "crate", id.Short(), "error", err)
			d.loop.After(loop.Wall(d.loop, retryAfter), func() {
				c.handled = false
				d.Review()
			})
			return
		}
		loss := message.Loss{Kind: message.LostData, App: saved.Label.Box.App, Occasion: uint64(id.Short())}
		switch taken := time.Unix(saved.Label.Taken, 0).UTC().Format(time.RFC3339); {
		case loss.App == "":
			loss.Text = "some files of an outbox are damaged on a controller's disk, and no computer in reach has a sound copy; which they were cannot be read"
		case len(saved.Lost) > 0:
			loss.Text = fmt.Sprintf("%d of the %d files that were taken from %s at %s, such as %.60q, are damaged on a controller's disk, and no computer in reach has a sound copy",
				len(saved.Lost), saved.Label.Files, saved.Label.Box, taken, saved.Lost[0])
		default:
			return
		}
		d.config.Lost(loss)
	})
}
