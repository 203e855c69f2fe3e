package archive

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/spec"
)

const (
	// mostRead events are read for one answer, and mostShown are in it. The sites share both.
	mostRead, mostShown = 200_000, 5_000
	mostSources         = 5
	// repeatGap is the most seconds between two events that are shown as one.
	repeatGap = 90 * 60
	// briefOutage, in seconds, is about what a restart takes.
	briefOutage = 60
)

// Question is what the ledger makes of an operator's, for one site.
type Question struct {
	Site contact.Node
	// From and To are in Unix seconds.
	From, To int64
	// App and Source choose, where they are set.
	App, Source string
	Each        bool
	// Sees reports whether the operator may read of an app. SeesAll is true if that is so for any.
	Sees    func(app string) bool
	SeesAll bool
	// Veil, if set, takes the other apps' names out of an event's text.
	Veil func(text string) string
	// Known is the ledger's part of the answer, and Rollouts its events.
	Known    api.Logbook
	Rollouts []logbook.Event
}

func (q Question) wants(e logbook.Event) bool {
	if e.Time < q.From || cmp.Or(e.Since, e.Time) > q.To || e.App != "" && !q.Sees(e.App) {
		return false
	}
	if e.Kind == logbook.Warning && e.App == "" && !q.SeesAll { // it may name any app
		return false
	}
	if e.Kind == logbook.Gap {
		e.App, e.Source = cmp.Or(e.App, q.App), cmp.Or(e.Source, q.Source)
	}
	return cmp.Or(q.App, e.App) == e.App && cmp.Or(q.Source, e.Source) == e.Source
}

// Events answers from an archive's KV, or from a frozen copy of it.
func Events(kv disk.Reader, questions []Question) []api.Logbook {
	books := []api.Logbook{}
	for _, q := range questions {
		book := q.Known
		events, all := q.read(kv, mostRead/len(questions))
		gaps, completeTo := findGaps(kv, q.Site)
		if completeTo > 0 {
			book.CompleteTo = new(api.Unix(completeTo))
		}
		events = append(events, slices.DeleteFunc(append(gaps, q.Rollouts...), func(e logbook.Event) bool { return !q.wants(e) })...)
		slices.SortStableFunc(events, func(a, b logbook.Event) int {
			return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Number, b.Number))
		})
		shown := group(events, q.Each)
		for i := 0; q.Veil != nil && i < len(shown); i++ {
			shown[i].Text = q.Veil(shown[i].Text)
		}
		book.Events = newest(shown, mostShown/len(questions))
		book.Earlier = book.Earlier || len(book.Events) < len(shown) || !all
		books = append(books, book)
	}
	return books
}

// newest leaves out the oldest events, and first those of apps' lines, as long as they are more than a quarter.
func newest(shown []api.Event, most int) []api.Event {
	ofLines := func(e api.Event) bool { return logbook.Kind(e.Kind).OfLines() }
	others := len(slices.DeleteFunc(slices.Clone(shown), ofLines))
	excess := len(shown) - others - max(most-others, most/4)
	kept := slices.DeleteFunc(slices.Clone(shown), func(e api.Event) bool {
		if ofLines(e) {
			excess--
		}
		return ofLines(e) && excess >= 0
	})
	return kept[max(0, len(kept)-most):]
}

// read gives the latest events that are wanted, each once.
func (q Question) read(kv disk.Reader, most int) (events []logbook.Event, all bool) {
	// A gap may have the number of the last event that it stands for.
	type identity struct {
		epoch, number uint64
		kind          logbook.Kind
	}
	seen, lines := map[identity]bool{}, 0
	for page := range shelf.Between(kv, q.Site, logbook.Events, q.From, q.To) {
		if len(events)-min(lines, most) >= most {
			return events, false
		}
		onPage, err := page.Events()
		if err != nil {
			events = append(events, logbook.Event{Kind: logbook.Gap, Since: page.From, Time: page.To, Text: "events cannot be read: " + err.Error()})
		}
		for _, event := range onPage {
			event.Since, event.Time = min(event.Since, page.To), min(event.Time, page.To)
			// A site that remembers nothing cannot tell whether it is new. The archive can.
			if event.Kind == logbook.Gap && event.Since == 0 {
				event.Since = lastKnown(kv, q.Site, event.Time)
				if event.Since == 0 {
					continue
				}
			}
			if event.Kind == logbook.Gap && event.Source+event.App == "" { // each leader may find the same one
				event.Epoch, event.Number = 0, uint64(event.Since)
			}
			if event.Request != 0 {
				event.Epoch, event.Number = 0, event.Request
			}
			if id := (identity{event.Epoch, event.Number, event.Kind}); q.wants(event) && !seen[id] {
				if event.Kind.OfLines() {
					lines++
				}
				if !event.Kind.OfLines() || lines <= most { // apps' lines have as much room again, and take no other's
					seen[id], events = true, append(events, event)
				}
			}
		}
	}
	return events, lines <= most
}

// lastKnown is the time of a site's last sample before some time, or else of its first event. It is 0 for a site that was new then.
func lastKnown(kv disk.Reader, site contact.Node, before int64) int64 {
	last := shelf.LastSampleBefore(kv, site, before)
	for _, state := range shelf.StatesOf(kv, site) {
		if begun := state.Stream.Begun(); last == 0 && begun < before-shelf.StartSlack {
			last = begun
		}
	}
	return last
}

const yetToArrive = "events have yet to arrive"

// findGaps has a gap for each run of pages that the site has written, and the archive never had.
func findGaps(kv disk.Reader, site contact.Node) (gaps []logbook.Event, completeTo int64) {
	contents := shelf.ContentsOf(kv, site)
	extents, had := contents.Streams, map[logbook.Stream]span.Set{}
	for _, state := range shelf.StatesOf(kv, site) {
		listed := slices.ContainsFunc(extents, func(e logbook.Extent) bool { return e.Stream == state.Stream })
		had[state.Stream] = state.Had
		if !listed && state.Stream.Tier == logbook.Events && len(state.Had) > 0 {
			end := state.Had[len(state.Had)-1].Hi
			extents = append(extents, logbook.Extent{Stream: state.Stream, First: end, End: end})
		}
	}
	completeTo = contents.Time - contents.Unnoticed
	for _, extent := range extents {
		for _, run := range span.Whole(max(1, extent.End)).Minus(had[extent.Stream]) {
			before, _ := shelf.Read(kv, logbook.ID{Stream: extent.Stream, Number: run.Lo - 1})
			after, _ := shelf.Read(kv, logbook.ID{Stream: extent.Stream, Number: run.Hi})
			// The next page may begin with an event that came late, and is older than those that are missing.
			gap := logbook.Event{Kind: logbook.Gap, Time: cmp.Or(after.To, contents.Time), Text: "events were lost before they could be sent"}
			gap.Since = min(cmp.Or(before.To, extent.Stream.Begun()), cmp.Or(after.From, gap.Time))
			if run.Hi > extent.First {
				gap.Text, completeTo = yetToArrive, min(completeTo, gap.Since)
			}
			gaps = append(gaps, gap)
		}
	}
	if gap, some := dropped(kv, site); some {
		gaps = append(gaps, gap)
	}
	if gap, lacks := lacksOlder(contents, had); lacks {
		gaps, completeTo = append(gaps, gap), min(completeTo, gap.Since)
	}
	for _, away := range contents.Away {
		gaps = append(gaps, logbook.Event{Kind: logbook.Gap, Source: away.Source, Since: away.Since, Time: contents.Time, Text: "a machine is out of reach, and keeps its events until it returns"})
	}
	return gaps, completeTo
}

// dropped gives one gap for all of a site's events that the archive has let go for room.
func dropped(kv disk.Reader, site contact.Node) (gap logbook.Event, some bool) {
	gap = logbook.Event{Kind: logbook.Gap, Since: math.MaxInt64, Text: "the ground has dropped events for room; see logbook.size"}
	for _, state := range shelf.StatesOf(kv, site) {
		if state.Stream.Tier == logbook.Events && state.Had.Count() > state.Held.Count() {
			gap.Since, some = min(gap.Since, state.Stream.Begun()), true
		}
	}
	if some {
		gap.Time = cmp.Or(shelf.OldestKept(kv, logbook.Events), shelf.ContentsOf(kv, site).Time)
		gap.Since = min(gap.Since, gap.Time)
	}
	return gap, some
}

// lacksOlder gives one gap for all the streams that a site lists only in turns.
func lacksOlder(contents logbook.Contents, had map[logbook.Stream]span.Set) (gap logbook.Event, lacks bool) {
	older := contents.Older
	for stream, pages := range had {
		if stream.Tier == logbook.Events && older.First <= stream.Writer && stream.Writer <= older.Last {
			older.Pages -= pages.Count()
		}
	}
	return logbook.Event{Kind: logbook.Gap, Since: logbook.Stream{Writer: older.First}.Begun(), Time: contents.Time, Text: yetToArrive}, older.Pages > 0
}

// group joins each event to its repeats, unless each is wanted. The result is in order of the last time.
func group(events []logbook.Event, each bool) []api.Event {
	type likeness struct {
		kind       logbook.Kind
		app, text  string
		generation uint64
	}
	shown, latest := []api.Event{}, map[likeness]int{}
	for _, e := range events {
		text, repeats := describe(e, each)
		like := likeness{e.Kind, e.App, text, e.Generation}
		if e.Kind == logbook.Printed {
			like.text = logbook.Shape(text)
		}
		begun := e.Time
		if e.Kind.OfLines() {
			begun = cmp.Or(e.Since, e.Time)
		}
		at, seen := latest[like]
		if !seen || each || !repeats || begun-shown[at].Time.Unix() > repeatGap {
			at, shown = len(shown), append(shown, api.Event{Kind: string(e.Kind), App: e.App, Generation: e.Generation, Text: text})
			latest[like] = at
			if e.Since != 0 {
				shown[at].Since = new(api.Unix(e.Since))
			}
		} else if shown[at].Since == nil {
			shown[at].Since = new(shown[at].Time)
		}
		s := &shown[at]
		s.Time, s.Count, s.Text, s.Tail = api.Unix(e.Time), s.Count+max(1, e.Count), text, string(e.Tail)
		if e.Source != "" && len(s.Sources) < mostSources && !slices.Contains(s.Sources, e.Source) {
			s.Sources = append(s.Sources, e.Source)
		}
	}
	slices.SortStableFunc(shown, func(a, b api.Event) int { return a.Time.Compare(b.Time) })
	return shown
}

// describe puts an event into words, and says whether it may be joined to others like it.
func describe(e logbook.Event, each bool) (text string, repeats bool) {
	switch e.Kind {
	case logbook.Exit:
		return "exited: " + e.Text, true
	case logbook.Printed:
		return "printed: " + e.Text, true
	case logbook.Unsent:
		return "lines were not sent, since " + e.Text, true
	case logbook.Unhealthy:
		return "unhealthy: " + e.Text, true
	case logbook.Healthy:
		return "healthy again", true
	case logbook.Run:
		return "a run succeeded", true
	case logbook.RunFailed:
		return "a run failed: " + e.Text, true
	case logbook.MachineDown:
		return "out of reach", true
	case logbook.MachineUp:
		return "in reach", true
	case logbook.Crew:
		return "by the crew, " + e.Text, false
	case logbook.Outage:
		if e.Since == 0 {
			return "an instance came up, after a time with no healthy instance", true
		} else if e.Time-e.Since < briefOutage && !each {
			return "no healthy instance for under a minute", true
		}
		return fmt.Sprintf("no healthy instance for %v", spec.Duration(time.Duration(e.Time-e.Since)*time.Second)), false
	default:
		return e.Text, e.Kind != logbook.Gap
	}
}
