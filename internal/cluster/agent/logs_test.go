package agent

import (
	"testing"

	"lodestar/internal/cluster/order"
)

type twoLogs struct {
	Runtime
	failed, latest string
}

func (l twoLogs) Tail(_ string, _ bool, limit int, done func([]byte, int64)) {
	done([]byte(l.latest[max(0, len(l.latest)-limit):]), 0)
}

func (l twoLogs) TailOfFailure(app string, hook bool, limit int, done func([]byte, int64)) {
	twoLogs{latest: l.failed}.Tail(app, hook, limit, done)
}

func TestAFailedStartGetsWhatTheLatestLeavesOfTheLimit(t *testing.T) {
	for _, c := range []struct {
		failed string
		limit  int
		want   string
	}{
		{"", 1000, "up\n"},
		{"no sensor\n", 1000, "no sensor" + afterFailure + "up\n"},
		{"no sensor\n", len(afterFailure) + 10, "sensor" + afterFailure + "up\n"},
		{"no sensor\n", 10, "up\n"},
	} {
		var got string
		tailWithFailure(twoLogs{failed: c.failed, latest: "up\n"}, order.Read{Limit: c.limit}, func(text []byte, _ int64) { got = string(text) })
		if got != c.want {
			t.Errorf("within %d bytes, got %q and not %q", c.limit, got, c.want)
		}
	}
}
