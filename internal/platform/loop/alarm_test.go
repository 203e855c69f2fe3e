package loop_test

import (
	"math"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

func TestAnAlarmThatWasSetCenturiesAheadCanBeBroughtForward(t *testing.T) {
	w := world.New(1)
	var rang []time.Duration
	w.NewSite("site").Add(lan.Replica(0), func(p *world.Process) {
		alarm := loop.NewAlarm(p, func() { rang = append(rang, p.Elapsed().Round(time.Minute)) })
		p.After(time.Minute, func() {
			alarm.Within(math.MaxInt64)
			alarm.Within(time.Minute)
		})
	}).Start()
	if w.Run(time.Hour); len(rang) != 1 || rang[0] != 2*time.Minute {
		t.Errorf("it rang at %v", rang)
	}
}
