package link

import (
	"math"
	"time"

	"lodestar/internal/dtn/contact"
)

const (
	// sameContact is the longest break after which a contact counts as going on.
	sameContact = 3 * time.Minute
	// learning is the weight of the latest contact in what is usual for a link.
	learning = 0.4
	// surveyMemory is how many planned contacts pass before the counts are halved.
	surveyMemory = 64
)

// surveyor compares a short link's contacts with its plan.
type surveyor struct {
	*peer
	contact.Survey
	// latest is the real contact that is open or has just closed, and forecast the
	// planned one that it overlaps, if any.
	latest, forecast contact.Contact
	measured         bool // the rate of latest
}

// ended takes the open contact, if the peer was heard in it.
func (s *surveyor) ended(end time.Time) {
	c := s.told
	c.End = end
	if !s.answered || c.Delay > shortDelay {
		return
	}
	if c.Start.Sub(s.latest.End) > sameContact {
		s.Survey, s.latest, s.forecast, s.measured = s.survey(), c, contact.Contact{}, false
	}
	s.latest.End, s.latest.Rate, s.measured = c.End, c.Rate, s.measured || s.pacer.measured
	if planned, ok := s.plan.Next(s.self, s.node, s.latest.Start); ok && planned.Start.Before(c.End) {
		s.forecast = planned
	}
}

func (s *surveyor) windowEnded(planned contact.Contact, now time.Time) {
	back, ok := s.plan.Next(s.node, s.self, planned.Start)
	if !s.active || now.Before(planned.End) || !ok || !back.Start.Before(planned.End) || planned.Delay > shortDelay {
		return
	}
	s.Planned++
	if s.open && s.answered || s.latest.End.After(planned.Start) {
		s.Kept++
	}
	if s.Planned == surveyMemory {
		s.Planned, s.Kept, s.Unplanned = s.Planned/2, (s.Kept+1)/2, s.Unplanned/2
	}
}

// survey counts the latest contact as it stands, though it may yet go on.
func (s *surveyor) survey() contact.Survey {
	all, c, planned := s.Survey, s.latest, s.forecast
	if c == (contact.Contact{}) {
		return all
	}
	all.Last = contact.Stretch{Start: c.Start.Unix(), End: c.End.Unix(), Rate: c.Rate}
	if planned == (contact.Contact{}) {
		all.Unplanned++
		return all
	}
	usual := func(was int, known bool, latest float64) int {
		if known {
			latest = (1-learning)*float64(was) + learning*latest
		}
		return int(math.Round(latest))
	}
	all.Late = usual(all.Late, all.Length > 0, c.Start.Sub(planned.Start).Seconds())
	all.Length = max(usual(all.Length, all.Length > 0, 100*c.End.Sub(c.Start).Seconds()/planned.End.Sub(planned.Start).Seconds()), 1)
	if s.measured {
		all.Speed = max(usual(all.Speed, all.Speed > 0, 100*float64(c.Rate)/float64(planned.Rate)), 1)
	}
	return all
}
