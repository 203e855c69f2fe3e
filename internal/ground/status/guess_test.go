package status_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
)

// builder never finishes a patch, and counts its quotes.
type builder struct {
	sky
	quotes int
}

func (*builder) Forecast(contact.Node, string) planner.Forecast {
	return planner.Forecast{Building: true}
}

func (b *builder) Quote(guesses []custody.Guess) []planner.Forecast {
	b.quotes++
	return b.sky.Quote(guesses)
}

func TestReadersShareAGuessForAWhileAndOneGeneration(t *testing.T) {
	t.Parallel()
	d := lt.New()
	plans := &builder{sky: sky{fixture: d}}
	shared := status.View{Ledger: d.Ledger, Planner: plans, Network: plans.sky}
	want := func(quotes int) {
		t.Helper()
		for range 3 {
			if rows, err := shared.For(lt.Admin).Status(api.Query{}); err != nil || rows[0].ETA == nil || plans.quotes != quotes {
				t.Fatalf("%d quotes, not %d: %+v, %v", plans.quotes, quotes, rows, err)
			}
		}
	}
	d.Submit(lt.Deploy(1, "a"))
	want(1)
	d.Submit(lt.Deploy(2, "a"))
	want(2)
	d.Now = d.Now.Add(time.Second)
	want(2)
	d.Now = d.Now.Add(time.Minute)
	want(3)
	d.Submit(lt.Deploy(3, "a", "b"))
	want(4)
	for _, app := range []string{"air", "sea", "ice"} {
		deploy := lt.Deploy(4, "a", "c")
		deploy.App = app
		d.Submit(deploy)
	}
	want(5)
}
