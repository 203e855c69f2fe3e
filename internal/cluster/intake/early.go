package intake

import (
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// A patch is applied while it arrives, so that little is left to do after its last piece. That work
// is lost if the window closes first, so it begins only when the end is near, and only a few times.
// Times are by the wall clock, as applying is.
const (
	lookGap = 50 * time.Millisecond
	// horizon is how soon the last piece must be expected. It is also the most time that can be saved.
	horizon = 15 * time.Minute
	// pause is the gap between pieces after which their rate is measured afresh.
	pause         = time.Minute
	earlyAttempts = 3
)

// arrival is the progress of a patch's pieces since their last pause.
type arrival struct {
	began, grew time.Duration
	first, last int64
	attempts    int
}

// endsSoon takes the bytes that are here now, and reports whether all will be within some time.
func (a *arrival) endsSoon(l loop.Loop, arrived, size int64) bool {
	now := l.Elapsed()
	if arrived <= a.last {
		a.last = arrived
		return false
	}
	if a.last == 0 || now-a.grew > loop.Wall(l, pause) {
		a.began, a.first = now, arrived
	}
	a.grew, a.last = now, arrived
	return float64(size-arrived)*float64(now-a.began) < float64(arrived-a.first)*float64(loop.Wall(l, horizon))
}

// early counts the patches that are being applied, and still lack pieces.
func (in *Intake) early() (count int) {
	for _, a := range in.applying {
		if in.lacksPieces(a.Patch) {
			count++
		}
	}
	return count
}

func (in *Intake) lacksPieces(applying message.Patch) bool {
	if in.arriving == nil {
		return false
	}
	_, complete := in.received(applying)
	return !complete
}

// applyEarly begins on one routine patch at a time, since a link sends few at once, and on one more if that is urgent.
func (in *Intake) applyEarly(t task, arrived int64) {
	patch := t.Patch
	a := in.arriving[useOf(patch)]
	if a == nil {
		a = &arrival{}
		in.arriving[useOf(patch)] = a
	}
	early := in.early()
	room := in.hasRoom(t) && (early == 0 || t.urgent() && early == 1)
	if !a.endsSoon(in.loop, arrived, patch.Size) || !room || a.attempts == earlyAttempts {
		return
	}
	a.attempts++
	// A failure is held against nobody: the patch is applied as usual once it is whole.
	in.apply(t, in.store.(depot.Overlapper).ApplyArriving, func(patch message.Patch, err error) {
		if err == nil {
			in.judge(patch, nil)
		} else {
			in.loop.Log().Info("a patch could not be applied as it arrived", "patch", patch.ID.Short(), "error", err)
		}
	})
}
