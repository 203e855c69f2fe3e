package ledger

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"lodestar/internal/message"
	"lodestar/internal/replica"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// Heard is a verified notice from a cluster.
type Heard[Body any] struct {
	Cluster string        `cbor:"1,keyasint"`
	Stamp   message.Stamp `cbor:"2,keyasint"`
	Body    Body          `cbor:"3,keyasint"`
}

// IsNews reports whether a report would change anything. After a restore, only
// one made since the cluster heard of it does: an older one, replayed, could
// show less than the ground had shown before.
func (l *Ledger) IsNews(heard Heard[message.Report]) bool {
	site := l.sites[heard.Cluster]
	if site == nil || heard.Body.Heard < l.meta.Reformed {
		return false
	}
	return site.Moment == nil || cmp.Or(heard.Body.Compare(site.Report), heard.Stamp.Compare(site.Stamp)) > 0
}

func (u *update) report() {
	if !u.IsNews(*u.Report) {
		return
	}
	site, report := u.sites[u.Report.Cluster], tidied(u.Report.Body)
	if site.Adrift != nil && (report.Epoch > site.Report.Epoch || report.Time >= site.Adrift.Moment.Observed) {
		site.Adrift = nil
	}
	previous := site.Moment
	if report.Epoch != site.Report.Epoch {
		site.Logs = nil
	}
	site.Report, site.Stamp, site.Moment = report, u.Report.Stamp, &Moment{Observed: report.Time, Received: u.Time}
	site.Offers = slices.DeleteFunc(site.Offers, func(offer Offer) bool {
		return report.Epoch >= offer.Epoch.Epoch || u.Time > offer.Made+offerLife
	})
	u.saveSite(site)
	for _, pair := range site.Pairs() {
		before := wire.Encode(pair)
		settled := u.settle(pair)
		pair.show(previous)
		pair.takeStock(u.Time)
		if !bytes.Equal(before, wire.Encode(pair)) {
			u.savePair(pair)
		}
		for _, generation := range settled {
			u.advance(pair.App, generation)
		}
	}
	for _, status := range report.Apps {
		u.outrun(status)
	}
}

// outrun keeps the app's counter above any generation that a cluster has seen.
func (u *update) outrun(status message.AppStatus) {
	seen := status.Generation
	for _, waiting := range status.Waiting {
		seen = max(seen, waiting.Generation)
	}
	// Only a restore can explain it, and no honest count comes near wrapping.
	if u.meta.Reformed == 0 || seen > math.MaxUint64>>11 || spec.CheckAppName(status.App) != nil {
		return
	}
	app := u.apps[status.App]
	if app == nil {
		app = &App{Name: status.App, pairs: map[string]*Pair{}}
	}
	if seen > max(app.Newest, app.Seen) {
		app.Seen = seen
		u.saveApp(app)
	}
}

// settle records the outcomes that the latest report gives or implies, and
// returns their generations.
func (u *update) settle(pair *Pair) (generations []uint64) {
	status := pair.Reported()
	for i := range pair.Steps {
		step := &pair.Steps[i]
		outcome, ok := outcomeOf(*step, status, pair.site.Report.Time)
		if !ok || outcome.State == step.Outcome.State || (step.Settled() && outcome.State == message.Superseded) {
			continue
		}
		step.Outcome = outcome
		u.saveStep(pair, *step)
		generations = append(generations, step.Generation)
	}
	for i, step := range slices.Backward(pair.Steps) {
		if step.Outcome.State == message.Running || step.Outcome.State == message.Removed {
			pair.Steps = pair.Steps[i:]
			break
		}
	}
	return generations
}

func outcomeOf(step Step, status message.AppStatus, observed int64) (message.Outcome, bool) {
	outcome := message.Outcome{Generation: step.Generation, State: message.Superseded, Time: observed}
	if status.Generation == step.Generation && status.Intent != 0 && status.Intent != step.Hash {
		outcome.Note = "the cluster applied a different intent with this number"
		return outcome, true
	}
	if at := slices.IndexFunc(status.Outcomes, func(o message.Outcome) bool { return o.Generation == step.Generation }); at >= 0 {
		return status.Outcomes[at], status.Outcomes[at].State.Settled()
	}
	if status.Generation == step.Generation {
		outcome.State, outcome.Note = status.State, status.Note
		return outcome, status.State.Settled()
	}
	if step.binding() {
		outcome.Note = "its outcome was lost"
	}
	return outcome, status.Generation > step.Generation
}

// show takes up the latest report, unless it is behind what was shown.
func (p *Pair) show(previous *Moment) {
	status := p.Reported()
	if status.Generation < max(1, p.ShownBefore) || (p.Shown != nil && status.Generation < p.Shown.Status.Generation) {
		if p.Shown != nil && p.Shown.Moment == nil {
			p.Shown.Moment = previous
		}
		return
	}
	status.Outcomes, status.Waiting = nil, nil
	p.Shown = &Sighting{Status: status}
	for _, holding := range p.Holdings {
		if holding.Release.Short() == status.Release {
			p.Shown.Release = holding.Release
		}
	}
}

func (p *Pair) takeStock(now int64) {
	if now > p.CarriedUntil || p.Reported().Generation >= p.Carried {
		p.Carried, p.CarriedUntil = 0, 0
	}
	for i := range p.Holdings {
		holding := &p.Holdings[i]
		holding.Whole = slices.Contains(p.site.Report.Held, holding.Release.Short())
		holding.Carried = holding.Carried && p.Carried != 0
	}
	p.release()
}

// Receipt is what the ground should tell the cluster that it has stored.
func (l *Ledger) Receipt(site *Site) (receipt message.Receipt, wanted bool) {
	if site.Bare {
		return receipt, false
	}
	if site.Moment == nil {
		// An empty one tells the cluster of the ground's new epoch.
		return receipt, l.meta.Reformed != 0
	}
	receipt = message.Receipt{Epoch: site.Report.Epoch, Index: site.Report.Index}
	for _, id := range site.Report.Logs {
		if slices.Contains(site.Logs, id) {
			receipt.Logs = append(receipt.Logs, id)
		}
	}
	receipt.Answers = slices.DeleteFunc(slices.Clone(site.Report.Answers), site.awaits)
	if len(receipt.Logs)+len(receipt.Answers) > 0 || slices.ContainsFunc(site.Report.Apps, func(s message.AppStatus) bool { return len(s.Outcomes) > 0 }) {
		return receipt, true
	}
	// This one stands, so that controllers which revive an earlier epoch find out.
	return message.Receipt{Epoch: site.Report.Epoch}, site.Report.Epoch > replica.FirstEpoch
}
