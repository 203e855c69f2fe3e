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
	// Retaken has the Seen of each hold that is in force only on the ground's word.
	Retaken map[string]message.Change `cbor:"4,keyasint,omitempty"`
}

func (d Controls) dates() Dates { return *cmp.Or(d.Dates, &Dates{Since: d.Change()}) }

// datesOf dates what differs in the controls that follow these.
func (d Controls) datesOf(next Controls) *Dates {
	dates := d.dates()
	dates.Holds = redate(dates.Holds, d.Holds, next.Holds, next.Change())
	dates.Duties = redate(dates.Duties, d.Duties, next.Duties, next.Change())
	dates.Retaken = copyOf(dates.Retaken)
	maps.DeleteFunc(dates.Retaken, func(app string, _ message.Change) bool { return d.Holds[app] != next.Holds[app] })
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
		news.Controls.Dates.Retaken[hold.App] = hold.Seen
		text := fmt.Sprintf("the site had forgotten the crew's hold (%s), which is in force again; check whether anything began meanwhile", hold.Reason)
		news.Losses = news.Losses.With(message.Loss{Kind: message.LostHold, App: hold.App, Text: text, Occasion: hold.Seen.Revision})
	}
	return news, true
}

// InheritedHold reports whether a hold has been in force, with no word from the crew, since before their last override.
func (s Site) InheritedHold(app string) bool {
	return s.Declaration.Knew(app, s.Controls.Holds[app]) && s.Controls.dates().Holds[app].Compare(s.Declaration.Controls) <= 0
}

// LiftedSince reports whether the crew has lifted a hold since their last override, and later than some change that had it.
func (s Site) LiftedSince(app string, seen message.Change) bool {
	lifted := s.Controls.dates().Holds[app]
	return s.Controls.Holds[app] == "" && lifted.Compare(seen) > 0 && lifted.Compare(s.Declaration.Controls) > 0
}

// InheritedDrain is InheritedHold for a machine's drain.
func (s Site) InheritedDrain(machine int) bool {
	dates := s.Controls.dates()
	changed := later(dates.Since, dates.Duties[machine], message.Change.Compare)
	return s.Controls.Duties[machine].Action == message.Drain && changed.Compare(s.Declaration.Controls) <= 0
}

// WithoutHearsay leaves out a hold that the ground may yet say was lifted, so that Revise dates the crew's repetition of it as new.
func (s Site) WithoutHearsay(app string) (controls Controls, was bool) {
	controls = s.Controls
	_, retaken := controls.dates().Retaken[app]
	was = retaken || s.Doubt.Open() && s.InheritedHold(app)
	if was {
		controls.Holds = copyOf(controls.Holds)
		delete(controls.Holds, app)
	}
	return controls, was
}

// LiftRetaken ends the holds that were retaken on word from before the crew lifted them, and their alerts.
func (s Site) LiftRetaken(epoch, term uint64, lifted map[string]message.Change) (news Site, ended bool) {
	holds, losses := copyOf(s.Controls.Holds), slices.Clone(s.Losses)
	for app, seen := range maps.All(s.Controls.dates().Retaken) {
		if by, ok := lifted[app]; !ok || by.Compare(seen) < 0 {
			continue
		}
		delete(holds, app)
		for i, told := range losses {
			if loss := told.Loss; loss.Kind == message.LostHold && loss.App == app && loss.Occasion == seen.Revision {
				losses[i].Shown = ShowLossesFor
			}
		}
	}
	if len(holds) == len(s.Controls.Holds) {
		return news, false
	}
	return Site{Controls: s.Controls.Revise(epoch, term, holds, copyOf(s.Controls.Duties)), Losses: losses}, true
}
