package message

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/spec"
)

func TestACalendarAgreesWithALookAtEveryMinute(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 430))
	const minute, day = 60, 24 * 60
	for range 2000 {
		var calendar Calendar
		for id := range uint64(random.IntN(5)) {
			from := random.Int64N(3*day) * minute
			calendar.Freezes = append(calendar.Freezes, Freeze{ID: id + 1, From: from, Until: from + (1+random.Int64N(day))*minute})
		}
		length, from := (1+random.Int64N(100))*minute, random.Int64N(3*day)*minute
		work := Work{Length: time.Duration(length) * time.Second}
		if random.IntN(2) == 0 {
			work.Window = spec.Window{Cron: "0 23 * * *", For: spec.Duration(2 * time.Hour)}
		}
		shut := func(at int64) bool { return work.Window.Cron != "" && (at+60*minute)%(day*minute)+length >= 120*minute }
		want := from
		for shut(want) || slices.ContainsFunc(calendar.Freezes, func(f Freeze) bool { return f.From-minute <= want+length && want < f.Until+minute }) {
			want += minute
		}
		if got, _ := calendar.Admits(time.Unix(from, 0), work, FreezeMargin); got.Unix() != want {
			t.Fatalf("from %d, %v admits %v at %d, not %d", from, calendar, work, got.Unix(), want)
		}
	}
}
