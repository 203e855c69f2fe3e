package known

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/protocol/message"
)

// Dates says when each hold and duty last changed. A site that is put back from images counts its
// revisions again, so its last revision cannot show which of the ground's holds it has missed.
type Dates struct {
	// Since is the date of all that are not listed.
	Since  message.Change            `cbor:"1,keyasint"`
	Holds  map[string]message.Change `cbor:"2,keyasint,omitempty"`
	Duties map[int]message.Change    `cbor:"3,keyasint,omitempty"`
}

func (d Controls) dates() Dates { return *cmp.Or(d.Dates, &Dates{Since: d.Change()}) }

// datesOf dates what differs in the controls that follow these.
func (d Controls) datesOf(next Controls) *Dates {
	dates := d.dates()
	dates.Holds = redate(dates.Holds, d.Holds, next.Holds, next.Change())
	dates.Duties = redate(dates.Duties, d.Duties, next.Duties, next.Change())
	return &dates
}

func redate[K, V comparable](dates map[K]message.Change, before, after map[K]V, now message.Change) map[K]message.Change {
	dates = copyOf(dates)
	for _, side := range []map[K]V{before, after} {
		for key := range maps.Keys(side) {
			if before[key] != after[key] {
				dates[key] = later(dates[key], now, message.Change.Compare)
			}
		}
	}
	return dates
}

func copyOf[K comparable, V any](m map[K]V) map[K]V { return maps.Collect(maps.All(m)) }

// Retake is the news in the holds and duties that the ground has heard of: those which are
// not in force, and which nobody here has changed since. Of heard, only the duties count.
func (s Site) Retake(epoch, term uint64, held []message.Hold, heard Controls) (news Site, missed bool) {
	dates, holds, duties := s.Controls.dates(), copyOf(s.Controls.Holds), copyOf(s.Controls.Duties)
	isNews := func(seen, changed message.Change) bool {
		return seen.Compare(dates.Since) > 0 && seen.Compare(changed) > 0
	}
	for machine, duty := range maps.All(heard.Duties) {
		if duties[machine].Action != duty.Action && isNews(heard.Change(), dates.Duties[machine]) {
			duties[machine], missed = duty, true
		}
	}
	held = slices.DeleteFunc(slices.Clone(held), func(h message.Hold) bool { return holds[h.App] != "" || !isNews(h.Seen, dates.Holds[h.App]) })
	if !missed && len(held) == 0 {
		return news, false
	}
	for _, hold := range held {
		holds[hold.App] = hold.Reason
	}
	news = Site{Controls: s.Controls.Revise(epoch, term, holds, duties), Losses: s.Losses}
	for _, hold := range held {
		// Its date may be ahead of this history's, and it must not return once the crew has lifted it.
		dated := news.Controls.Dates.Holds
		dated[hold.App] = later(dated[hold.App], hold.Seen, message.Change.Compare)
		text := fmt.Sprintf("the site had forgotten the crew's hold (%s), which is in force again; check whether anything began meanwhile", hold.Reason)
		news.Losses = news.Losses.With(message.Loss{Kind: message.LostHold, App: hold.App, Text: text, Occasion: hold.Seen.Revision})
	}
	return news, true
}
