package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
	"lodestar/internal/protocol/wire"
)

// hear gives the first replica a page, as a link would.
func (r *rig) hear(page logbook.Page, tier logbook.Tier, number int) {
	page.ID = logbook.ID{Stream: logbook.Stream{Site: pole, Writer: logbook.NewWriter(world.Epoch.Unix(), 1), Tier: tier}, Number: number}
	r.archives[0].Take(pole, wire.Encode(logbook.Parcel{Pages: []logbook.Page{page}}), r.time(), func(bool) {})
	r.Run(time.Minute)
}

func TestWhatAFastClockDatesIsShownNowAndIsForwardedOnlyInItsTime(t *testing.T) {
	t.Parallel()
	r := newRig(1, 1<<30)
	var forwarded []int64
	r.forward = func(series logbook.Series) error {
		for _, samples := range series {
			for _, sample := range samples {
				forwarded = append(forwarded, sample.Time)
			}
		}
		return nil
	}
	now, future := r.time().Unix(), r.time().Add(time.Hour).Unix()
	series := logbook.Series{logbook.KeyOf("machine/0", "web", logbook.AppMemory, nil): {{Time: now, Value: 1}, {Time: future, Value: 2}}}
	r.hear(series.Pages()[0], logbook.Minutes, 0)
	r.hear(logbook.EventPages([]logbook.Event{{Kind: logbook.Exit, App: "web", Time: future, Text: "status 1"}})[0], logbook.Events, 0)
	if shown := texts(r.ask(0, r.question())); !slices.Equal(forwarded, []int64{now}) || !slices.Contains(shown, "exited: status 1") {
		t.Errorf("the samples of %v were forwarded, and the events are %q", forwarded, shown)
	}
	// It may be the ground's clock that is slow.
	if r.Run(2 * time.Hour); !slices.Equal(forwarded, []int64{now, now, future}) {
		t.Errorf("once their time has come, the samples of %v have been forwarded", forwarded)
	}
}

func TestEventsThatTheGroundHasDroppedForRoomAreAGap(t *testing.T) {
	t.Parallel()
	r := newRig(1, 16_000)
	first := r.time().Add(time.Hour)
	r.Run(time.Hour)
	for number := range 30 {
		r.hear(logbook.EventPages([]logbook.Event{{Kind: logbook.Exit, App: "web", Time: r.time().Unix(), Number: uint64(number), Text: fmt.Sprint(number)}})[0], logbook.Events, number)
	}
	early, late := r.question(), r.question()
	early.To, late.From = first.Unix()+1, late.To-120
	isGap := func(e api.Event) bool { return e.Kind == string(logbook.Gap) }
	if events := r.ask(0, early).Events; len(events) != 1 || !isGap(events[0]) || slices.ContainsFunc(r.ask(0, late).Events, isGap) {
		t.Errorf("the first minute has %v, and the last two %q", events, texts(r.ask(0, late)))
	}
}
