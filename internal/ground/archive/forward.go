package archive

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/loop"
)

// ErrRefused marks an error of Config.Forward that the same samples would meet again.
var ErrRefused = errors.New("the samples were refused")

const (
	// batchBytes of pages, some 20,000 samples, are forwarded at once.
	batchBytes = 48 << 10
	// mostAhead is how far past the ground's present a sample may be dated.
	mostAhead = 10 * time.Minute
	// These are in wall time.
	gatherFor, lastRetry = time.Second, time.Minute
)

// Forwarded counts pages by how their forwarding ended. Failed ones are tried again.
type Forwarded struct{ Taken, Refused, Failed int }

type forwarder struct {
	// name is nil unless this replica leads.
	name       func(contact.Node) string
	forwarding *loop.Alarm
	busy       bool
	// round has the streams that are yet to have their turn, so that a site with a backlog holds up no other.
	round []logbook.Stream
	// early has, for each page that was passed on without its latest samples, the time of its last.
	// The ground's clock may be the one that is wrong, so it goes again once that time has come.
	early     map[logbook.ID]int64
	wait      time.Duration
	forwarded Forwarded
	// quietUntil spaces the warnings.
	quietUntil time.Duration
}

// Lead has the archive forward samples, under the names that it is given. nil ends that.
func (a *Archive) Lead(name func(contact.Node) string) {
	a.name, a.early = name, map[logbook.ID]int64{}
	a.forwardSoon()
}

// Forwarded counts from this replica's start.
func (a *Archive) Forwarded() Forwarded { return a.forwarded }

func (a *Archive) forwardSoon() {
	if a.name != nil && a.config.Forward != nil && !a.busy {
		a.forwarding.Within(loop.Wall(a.config.Loop, max(gatherFor, a.wait)))
	}
}

func (a *Archive) forward() {
	if a.name == nil {
		return
	}
	now := a.config.Loop.Now().Unix()
	maps.DeleteFunc(a.early, func(_ logbook.ID, last int64) bool { return last <= now })
	pages := a.nextBatch()
	if len(pages) == 0 { // the rest of a round had only early ones
		pages = a.nextBatch()
	}
	a.busy = len(pages) > 0
	if !a.busy {
		if len(a.early) > 0 {
			a.forwarding.Within(mostAhead) // a clock that is put right rings no alarm
		}
		return
	}
	name, errs, latest := a.name, make([]error, len(pages)), a.config.Loop.Now().Add(mostAhead).Unix()
	a.config.Loop.Go(func() { a.pass(pages, name, latest, errs) }, func() {
		failed := false
		for i, err := range errs {
			switch {
			case err == nil:
				a.forwarded.Taken++
			case errors.Is(err, ErrRefused):
				a.forwarded.Refused++
			default:
				a.forwarded.Failed, failed = a.forwarded.Failed+1, true
			}
			a.warn(err)
			if isOver := err == nil || errors.Is(err, ErrRefused); isOver && pages[i].To > latest {
				a.early[pages[i].ID] = pages[i].To
			} else if isOver {
				a.MarkSent(pages[i].ID)
			}
		}
		a.busy, a.wait = false, min(max(gatherFor, 2*a.wait), lastRetry)
		if !failed {
			a.wait = 0
		}
		a.forwarding.Within(loop.Wall(a.config.Loop, a.wait))
	})
}

func (a *Archive) warn(err error) {
	if l := a.config.Loop; err != nil && l.Elapsed() >= a.quietUntil {
		a.quietUntil = l.Elapsed() + loop.Wall(l, lastRetry)
		l.Log().Warn("cannot forward samples", "error", err)
	}
}

func (a *Archive) nextBatch() (pages []logbook.Page) {
	if len(a.round) == 0 {
		a.round = slices.DeleteFunc(a.Unsent(), func(s logbook.Stream) bool { return s.Tier == logbook.Events })
	}
	for bytes := 0; len(a.round) > 0 && bytes < batchBytes; a.round = a.round[1:] {
		state := a.State(a.round[0])
		for number := range state.Held.Minus(state.Sent).All {
			id := logbook.ID{Stream: state.Stream, Number: number}
			if a.early[id] != 0 {
				continue
			}
			if page, ok := shelf.Read(a.config.KV, id); ok {
				pages, bytes = append(pages, page), bytes+len(page.Body)
			}
			if bytes >= batchBytes {
				break
			}
		}
	}
	return pages
}

// pass runs off the loop, and sets each page's error. Prometheus refuses a whole request
// for one sample that is too old, so a batch that is refused goes again in halves.
// A sample dated after latest is left out, since Prometheus would then find every other site's too old.
func (a *Archive) pass(pages []logbook.Page, name func(contact.Node) string, latest int64, errs []error) {
	sites := map[string]logbook.Series{}
	for _, page := range pages {
		site := name(page.ID.Stream.Site)
		if sites[site] == nil {
			sites[site] = logbook.Series{}
		}
		_ = page.Samples(func(key logbook.Key, samples []logbook.Sample) { // one that cannot be read adds nothing
			samples = slices.DeleteFunc(samples, func(s logbook.Sample) bool { return s.Time > latest })
			if len(samples) > 0 {
				sites[site][key] = append(sites[site][key], samples...)
			}
		})
	}
	delete(sites, "") // it has left the fleet
	err := a.config.Forward(sites)
	if half := len(pages) / 2; errors.Is(err, ErrRefused) && half > 0 {
		a.pass(pages[:half], name, latest, errs[:half])
		a.pass(pages[half:], name, latest, errs[half:])
		return
	}
	for i := range errs {
		errs[i] = err
	}
}
