package site

import (
	"slices"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// From the fourth level, a program below its site's is told only of its upgrade. If it has gone on after a loss, the site has
// no floors for its other apps. Those then wait until an upgraded leader has opened a doubt, and the ground has answered that.

func owesRest(k *keeper.Keeper) bool { return k.App(message.Rest).Owed() != 0 }

// LacksFloor reports whether an app waits so.
func LacksFloor(o *Office, app string) bool { return !message.Public(app) && awaitsRest(o) }

// awaitsRest reports whether all apps but the upgrade wait so.
func awaitsRest(o *Office) bool {
	doubt := o.keeper.Site().Doubt
	waived := doubt.Open() && doubt.Waived
	return !waived && (owesRest(o.keeper) || hasOlderDoubt(o))
}

// hasOlderDoubt reports whether an older program has overridden keepers, whose other apps it could not see.
func hasOlderDoubt(o *Office) bool {
	doubt := o.keeper.Site().Doubt
	return doubt.Open() && o.config.Facts().Level.HidesFrom(doubt.Program)
}

// reviewRest opens that doubt. The crew's waiver of an earlier one does not pass to it.
func reviewRest(o *Office) {
	if o.Established && !o.openingRest && owesRest(o.keeper) && !o.keeper.Site().Doubt.Open() {
		doubt := newDoubt(o, o.now())
		doubt.WentBack, o.openingRest = true, true
		o.keeper.Record(known.Value{Site: &known.Site{Doubt: doubt}}, func() {
			o.openingRest = false
			o.config.OnNews()
		})
	}
}

// FinishesUpgrade reports whether the ground is to be heard only later. A hold in its answer, or in an intent, would stop the
// upgrade half way, and an agent that is left on the older program is given no app.
func FinishesUpgrade(k *keeper.Keeper) bool {
	return owesRest(k) && !k.App(spec.SelfApp).AtRest() && !k.Site().Doubt.BarsStarts()
}

// newDoubt outranks the site's last one.
func newDoubt(o *Office, now int64) known.Doubt {
	return known.Doubt{Time: max(now, o.keeper.Site().Doubt.Time+1), Nonce: o.loop.Rand().Uint64() | 1, Program: level.Top}
}

// forLog is an answer as the log has it, where an older controller may read it.
func forLog(k *keeper.Keeper, answer message.Epoch) message.Epoch {
	public := slices.DeleteFunc(slices.Clone(answer.Floors), func(floor message.Floor) bool { return !message.Public(floor.App) })
	for range keeper.Level(k).Wrappings() {
		answer = message.Epoch{Request: answer.Request, Floors: public, Sealed: new(answer)}
	}
	return answer
}
