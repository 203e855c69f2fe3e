package status

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

// heldCanaries are the clusters of a generation's open waves where it cannot have begun.
type heldCanaries struct {
	// stranded are those where it waits for another app that has failed.
	stranded []string
	// untimely counts those that have confirmed a calendar which holds it.
	untimely int
}

// heldCanaries is worked out once for a question, since each row of the later waves asks.
func (v View) heldCanaries(app string, generation ledger.Generation) heldCanaries {
	key := ledger.Rollout{App: app, Generation: generation.Number}
	held, known := v.memo.canaries[key]
	if known {
		return held
	}
	v.memo.canaries[key] = held
	for _, cluster := range v.Ledger.Progress(app, generation).Silent {
		pair := v.Ledger.Pair(cluster, app)
		if pair == nil || pair.Reported().Generation >= generation.Number {
			continue
		}
		step := pair.Newest()
		if step.Generation != generation.Number {
			step, _ = v.Ledger.Step(cluster, app, generation.Number)
		}
		switch {
		case pair.Begun(step):
		case step.Needs && (v.unmetNeed(pair, step).IsForFailure() || v.partnerHasFailed(pair, step)):
			held.stranded = append(held.stranded, cluster)
		case held.untimely > generation.Waves.Tolerate || pair.Site().LacksCalendar():
		case !v.awaitedCalendar(pair, step, v.specOf(pair, step, generation)).IsZero():
			held.untimely++
		}
	}
	v.memo.canaries[key] = held
	return held
}

// canariesWait reports whether too many canaries are kept from beginning for a later wave to open.
func (v View) canariesWait(app string, generation ledger.Generation) bool {
	held := v.heldCanaries(app, generation)
	return held.untimely+len(held.stranded) > generation.Waves.Tolerate
}

// partnerHasFailed reports whether a deploy that has not begun waits for another app of its group, which has failed.
func (v View) partnerHasFailed(pair *ledger.Pair, step ledger.Step) bool {
	for name, member := range step.Ties.Group {
		other := v.Ledger.Pair(pair.Cluster, name)
		if other != nil && !other.Provides(member) && other.Newest().Meets(member) && other.Newest().Outcome.State == message.Failed {
			return step.Action == api.Deploy
		}
	}
	return false
}

// waveIsHalted reports whether a step waits for a wave that will not open by itself, because of what became of an earlier one.
func (v View) waveIsHalted(pair *ledger.Pair, step ledger.Step) bool {
	generation, _ := v.Ledger.Generation(pair.App, step.Generation)
	if !step.Queued || generation.Waves == nil || openedByLost(pair, step) {
		return false
	}
	return v.waveWait(pair.App, generation).WaveIsHalted()
}
