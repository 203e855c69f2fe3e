package archive

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/logbook"
)

// Asked has the latest spans for which operators have asked each site. Its zero value is ready.
type Asked struct {
	spans map[contact.Node][]logbook.Span
}

// Add gives the request for one more. That replaces the one before, which may still wait for a
// contact, and so it repeats those. A site sends nothing twice for them.
func (a *Asked) Add(site contact.Node, span logbook.Span) logbook.Wanted {
	if a.spans == nil {
		a.spans = map[contact.Node][]logbook.Span{}
	}
	earlier := a.spans[site][max(0, len(a.spans[site])-logbook.MostEarlier):]
	a.spans[site] = append(earlier, span)
	return logbook.Wanted{Detail: span, Earlier: earlier}
}
