package ground

import (
	"slices"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

const (
	// usualWide is how many targets a command may have and still be decided on the loop, in about 20 ms.
	usualWide = 512
	// mostOvertaken is how often a wide command gives way to an urgent one, so that it ends however many of those come.
	mostOvertaken = 3
)

// apart is a wide command that is being decided off the loop.
type apart struct {
	pending
	lane ledger.Lane
}

func (d *decider) decideApart(lane ledger.Lane) {
	a := &apart{d.lanes[lane][0], lane}
	d.lanes[lane], d.apart = d.lanes[lane][1:], a
	var entries [][]byte
	var result ledger.Result
	d.readers.askFirst(func(view status.View) { entries, result = ledger.DecideApart(view.Ledger, a.Undecided) }, func() {
		d.follow()
		if d.apart == a {
			d.apart = nil
			d.propose(lane, []pending{a.pending}, entries, []ledger.Result{result})
		}
	})
}

// overtake has an urgent command go before a wide one that is being decided. That one's work is then of no use.
func (d *decider) overtake(urgent pending) {
	switch a := d.apart; {
	case a == nil, a.overtaken >= mostOvertaken:
	case a.lane != ledger.UrgentLane:
		a.overtaken++
		d.putBack()
	case !urgent.wide:
		d.putBack() // passWide counts it
	}
}

// passWide brings the urgent commands that have few targets to the front, if a wide one is there and may still give way.
func passWide(lane []pending) {
	isNarrow := func(command pending) bool { return !command.wide }
	if !lane[0].wide || lane[0].overtaken >= mostOvertaken || !slices.ContainsFunc(lane, isNarrow) {
		return
	}
	lane[0].overtaken++
	narrow := slices.DeleteFunc(slices.Clone(lane), func(command pending) bool { return command.wide })
	copy(lane, append(narrow, slices.DeleteFunc(slices.Clone(lane), isNarrow)...))
}

func (d *decider) putBack() {
	if a := d.apart; a != nil {
		d.lanes[a.lane], d.apart = slices.Insert(d.lanes[a.lane], 0, a.pending), nil
	}
}
