package status_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop/realloop"
)

// hastyClock is an hour later each time that it is asked.
type hastyClock struct {
	status.Network
	now time.Time
}

func (c *hastyClock) Now() time.Time {
	c.now = c.now.Add(time.Hour)
	return c.now
}

func TestACrewReadsEachItemOnceAtOneMomentAndHandsMistakesBack(t *testing.T) {
	base := status.View{Ledger: &ledger.Ledger{Each: realloop.New(realloop.Config{}).Each}, Network: &hastyClock{}}
	made := 0
	base.Another = func() *status.View {
		made++
		return new(base)
	}
	view := base.For(api.Administrator("me"))
	crew, reads := status.NewCrew(view), make([]int, 1001)
	crew.Each(len(reads), func(v status.View, i int) {
		if v.Now().Equal(view.Now()) && v.Caller().Name == "me" {
			reads[i]++
		}
	})
	if made == 0 || slices.Min(reads) != 1 || slices.Max(reads) != 1 {
		t.Errorf("%d further views read each item %d to %d times", made, slices.Min(reads), slices.Max(reads))
	}
	defer func() {
		if recover() == nil {
			t.Error("the mistake was lost")
		}
	}()
	crew.Each(len(reads), func(_ status.View, i int) { reads[i+1]++ })
}
