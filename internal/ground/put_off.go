package ground

import (
	"time"

	"lodestar/internal/platform/loop"
)

// During a release to all, most sites report twice within seconds: that the intent has come, and that it runs. And
// each report is followed by a receipt and an emptied shipment, which nobody waits for. A leader that is behind
// puts both off. The first report is then replaced unread, and the rest is done once all sites are shown.

// What is put off is looked at each lookAgain, and waits for mostPutOff at most. Both are wall times.
const lookAgain, mostPutOff = time.Second / 2, 30 * time.Second

// putOff holds work while a replica is behind. Nothing may be lost by that but time.
type putOff[T any] struct {
	loop   loop.Loop
	behind func() bool
	resume func([]T)

	items []T
	since time.Duration
	look  *loop.Alarm
}

func newPutOff[T any](l loop.Loop, behind func() bool, resume func([]T)) *putOff[T] {
	p := &putOff[T]{loop: l, behind: behind, resume: resume}
	p.look = loop.NewAlarm(l, p.review)
	return p
}

func (p *putOff[T]) add(item T) {
	if len(p.items) == 0 {
		p.since = p.loop.Elapsed()
		p.look.Within(loop.Wall(p.loop, lookAgain))
	}
	p.items = append(p.items, item)
}

func (p *putOff[T]) review() {
	if p.behind() && p.loop.Elapsed()-p.since < loop.Wall(p.loop, mostPutOff) {
		p.look.Within(loop.Wall(p.loop, lookAgain))
		return
	}
	items := p.items
	p.items = nil
	p.resume(items)
}
