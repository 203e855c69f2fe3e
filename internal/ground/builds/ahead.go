package builds

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// A patch that is sent ahead is decoded only once its deploy brings the key. So all of that time counts,
// while its making and its bytes mostly fill time that would be idle. See journal/sending-builds-ahead.md.
const (
	// promptDecode is how long decoding may take before it is worth any bytes.
	promptDecode = 30 * time.Second
	// aheadOdds is how much of its time until it has arrived counts, and of the time for which it keeps other patches waiting.
	aheadOdds = 0.05
)

// forAhead takes the fewest bytes, unless those would take long to decode, and more of them would arrive about as soon.
// It books no link, since other patches pass it.
func (w *weigher) forAhead(choices []choice, all []destination, most int64) choice {
	weighed := slices.DeleteFunc(spokesmen(all), func(to destination) bool { return len(w.Route(to.cluster, w.Now())) == 0 })
	slow := func(c choice) bool {
		return slices.ContainsFunc(weighed, func(to destination) bool { return c.ApplyOn(w.decodeCores(to.cluster)) > promptDecode })
	}
	best, least, paces := choices[0], math.Inf(1), map[use]pace{}
	for _, c := range choices {
		if c.Bytes > most {
			break
		}
		c.busy = map[contact.Link]booking{}
		for _, to := range weighed {
			own, others := w.seconds(c, c.Make, to, paces)
			decoding := c.ApplyOn(w.decodeCores(to.cluster))
			c.seconds += max(decoding, promptDecode).Seconds() + aheadOdds*(own-decoding.Seconds()+others*float64(len(weighed)))
		}
		if c.seconds < least {
			best, least = c, c.seconds
		}
		if !slow(c) {
			break
		}
	}
	best.busy = nil
	return best
}
