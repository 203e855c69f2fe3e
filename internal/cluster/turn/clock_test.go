package turn_test

import (
	"testing"
	"time"

	"lodestar/internal/cluster/turn"
	"lodestar/internal/protocol/message"
)

func TestAClockSaysWhenItsAnswersMayChange(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	in := func(d time.Duration) int64 { return now.Add(d).Unix() }
	frozen := message.Calendar{Version: 1, Freezes: []message.Freeze{{ID: 1, From: in(-time.Hour), Until: in(30 * time.Minute)}}}
	awaitsFreeze := func(c *turn.Clock) bool {
		reason, _ := c.Awaits(frozen, message.Work{})
		return reason == message.ForFreeze
	}
	for name, c := range map[string]struct {
		seconded  bool
		holds     func(*turn.Clock) bool
		lookAgain time.Duration
	}{
		"a time that has come":      {holds: func(c *turn.Clock) bool { return c.Reached(0) && c.Reached(in(0)) }},
		"the sooner of two":         {holds: func(c *turn.Clock) bool { return !c.Reached(in(time.Minute)) && !c.Reached(in(time.Hour)) }, lookAgain: time.Minute},
		"a distant time":            {holds: func(c *turn.Clock) bool { return !c.Reached(in(1000 * time.Hour)) }, lookAgain: time.Hour},
		"a freeze":                  {seconded: true, holds: awaitsFreeze, lookAgain: 30*time.Minute + message.FreezeMargin},
		"a freeze, by a lone clock": {holds: awaitsFreeze, lookAgain: 10 * time.Minute},
	} {
		clock := turn.Clock{Time: now, Seconded: c.seconded}
		if holds := c.holds(&clock); !holds || clock.LookAgain != c.lookAgain {
			t.Errorf("%s: the answer is right (%v) for %v, not %v", name, holds, clock.LookAgain, c.lookAgain)
		}
	}
}
