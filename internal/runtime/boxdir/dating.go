package boxdir

import (
	"time"

	"lodestar/internal/cluster/outbox"
)

// passedUnseen is the order of a file that later ones may have passed with no record of it. Only its age can date it.
const passedUnseen = -1

// dating gives each file its order, as one packing goes through them from the oldest.
//
// A file that cannot be taken, since it is too large, open or unreadable, gets its order when a later one passes it, and
// keeps that. If it were dated only when it is packed, it would follow this machine's other crates, and displace them.
type dating struct {
	order outbox.Packing
	ageOf func(candidate) time.Duration
	// skipped are the files that the next to be taken passes.
	skipped, passed []candidate
}

func (d *dating) skip(file candidate) { d.skipped = append(d.skipped, file) }

// take gives the order of a file that goes in the crate.
func (d *dating) take(file candidate) int64 {
	after := d.order.After
	for _, skipped := range d.skipped {
		skipped.order = d.orderOf(skipped)
		d.passed, after = append(d.passed, skipped), max(after, skipped.order)
	}
	d.skipped, d.order.After = nil, after
	return d.orderOf(file)
}

func (d *dating) orderOf(file candidate) int64 {
	switch file.order {
	case 0:
		return d.order.OrderOf(d.ageOf(file))
	case passedUnseen:
		return outbox.Packing{Label: d.order.Label}.OrderOf(d.ageOf(file))
	}
	return file.order
}
