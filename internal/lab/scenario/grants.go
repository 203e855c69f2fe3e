package scenario

import (
	"fmt"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/record"
)

// WithGrants is the scenario with the contact time that some events have granted, in their order.
func (s *Scenario) WithGrants(events []record.Event) (*Scenario, error) {
	type window struct {
		link contact.Link
		end  time.Time
	}
	granted, places := new(*s), map[window]int{}
	var longer []contact.Contact
	for _, e := range events {
		if e.Kind != record.Granted {
			continue
		}
		link := contact.Link{From: contact.Node(e.From), To: contact.Node(e.To)}
		end, extra := Epoch.Add(milliseconds(e.Ends)), milliseconds(e.Seconds)
		place, again := places[window{link, end}]
		if !again {
			planned, ok := s.Plan.Next(link.From, link.To, end.Add(-time.Millisecond))
			if !ok || !planned.End.Equal(end) || extra <= 0 {
				return nil, fmt.Errorf("no contact from %d to %d ends at %v s, to be lengthened by %v s", e.From, e.To, e.Ends, e.Seconds)
			}
			place, longer = len(longer), append(longer, planned)
		}
		c := &longer[place]
		granted.Weather = granted.Weather.Lengthened(link, c.Start.Sub(Epoch), end.Sub(Epoch), extra)
		c.End = end.Add(extra)
		places[window{link, c.End}] = place
	}
	if len(longer) == 0 {
		return granted, nil
	}
	var err error
	granted.Plan, err = s.Plan.With(longer, Epoch)
	return granted, err
}

func milliseconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}
