package site

import (
	"slices"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
)

// While a doubt bars starts, an intent's holds are set aside, since the ground's answer may say that they were lifted.
// They come into force if the crew will not wait for it.

func setsHoldsAside(k *keeper.Keeper) bool { return k.Site().Doubt.BarsStarts() || FinishesUpgrade(k) }

// TakeHolds calls done once an intent's holds are in force or set aside, unless the tenure ends first.
func (o *Office) TakeHolds(held []message.Hold, done func()) {
	if len(held) == 0 || !setsHoldsAside(o.keeper) {
		o.HearOfHolds(held, done)
		return
	}
	tenure := o.Number
	o.keeper.Record(known.Value{Site: &known.Site{Brought: known.Brought{}.Merge(held)}}, func() {
		if tenure == o.Number {
			o.HearOfHolds(held, done) // the wait may have ended meanwhile
		}
	})
}

// retakeBrought is the news in the holds that were set aside.
func (o *Office) retakeBrought() known.Site {
	site := o.keeper.Site()
	held := slices.DeleteFunc(slices.Clone(site.Brought), func(hold message.Hold) bool { return hold.Seen.Compare(site.Heard) <= 0 })
	news, _ := site.Retake(o.Position().Epoch, o.Fence.Term, held, known.Controls{})
	return news
}
