package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// How long a report waits for further changes.
const (
	// outcomeDelay is for the end of a rollout, which somebody on a quick route is waiting for.
	outcomeDelay = 20 * time.Millisecond
	urgentDelay  = time.Second
	lazyDelay    = time.Minute
	// quietDelay tells the ground that nothing has changed.
	quietDelay = time.Hour
)

// reporter keeps the leader's report and logs posted.
type reporter struct {
	c      *Controller
	alarm  *loop.Alarm
	urgent bool
	// logs and answers are the IDs of those posted.
	logs, answers []uint64
	// problems are the cluster's as last seen, and troubles all that the last report had.
	problems, troubles []string
	// short are the settled apps that the last report showed short of replicas.
	short []string
	// keys is the count that it last looked at.
	keys uint32
	// bound is the controllersBound that it last looked at.
	bound int
	// lagging is the last AppStatus.Lagging.
	lagging message.Bitmap
	// overrideHeard is the time of the last override that the ground has confirmed.
	overrideHeard int64
	// losses is the sum of those last seen.
	losses digest.Short
	// aging is set while ageLosses has a timer.
	aging bool
	// level is the last report's.
	level level.Level
}

func newReporter(c *Controller) *reporter {
	r := &reporter{c: c}
	r.alarm = loop.NewAlarm(c.loop, r.post)
	c.group.OnTrouble(r.review)
	c.node.OnContact(func() {
		r.urgent = true
		r.post()
	})
	return r
}

func (r *reporter) reset() {
	r.alarm.Stop()
	r.urgent, r.logs, r.answers, r.level = false, nil, nil, level.First
}

// changed schedules a report. An urgent one is worth a transmission of its own.
func (r *reporter) changed(urgent bool) {
	switch {
	case r.c.office.Role == order.Follower:
	case urgent:
		r.urgent = true
		r.alarm.Within(urgentDelay)
	default:
		r.alarm.Within(lazyDelay)
	}
}

// settled hurries the report of an outcome.
func (r *reporter) settled() {
	if r.c.office.Role != order.Follower && r.c.node.ReportsQuickly() {
		r.alarm.Within(outcomeDelay)
	}
}

// review schedules a report if the cluster's problems, keys or bound on files have changed.
func (r *reporter) review() {
	if r.c.office.Role == order.Follower {
		return
	}
	if problems := r.c.problems(); !slices.Equal(problems, r.problems) {
		r.problems = problems
		r.changed(false)
	}
	if losses := message.SumOf(r.c.keeper.Site().Losses.Untold()); losses != r.losses {
		r.losses = losses
		r.changed(true)
	}
	if keys := r.c.office.FewestKeys(); keys != r.keys {
		r.changed(keys > r.keys) // an operator waits for word of a new one
		r.keys = keys
	}
	if bound := r.c.controllersBound(); bound != r.bound {
		r.bound = bound
		r.changed(true)
	}
	if lagging := laggingStandbys(r.c); !slices.Equal(lagging, r.lagging) {
		r.lagging = lagging
		r.changed(true) // an operator waits for the last
	}
}

// ageLossesEvery is how often the keepers record for how long a loss has been shown, since a site may restart many times a day.
const ageLossesEvery = 10 * time.Minute

func (r *reporter) confirmLosses(heard digest.Short) {
	if losses := r.c.keeper.Site().Losses; message.SumOf(losses.Untold()) == heard {
		r.c.reviseLosses(losses.Heard())
	}
}

// ageLosses goes on for as long as this controller leads, and the ground shows some loss.
func (r *reporter) ageLosses() {
	c := r.c
	if losses := c.keeper.Site().Losses; r.aging || slices.Equal(losses, losses.Aged(ageLossesEvery)) {
		return
	}
	r.aging = true
	c.loop.After(ageLossesEvery, func() {
		r.aging = false
		if c.office.Established {
			c.reviseLosses(c.keeper.Site().Losses.Aged(ageLossesEvery))
			r.ageLosses()
		}
	})
}

func (r *reporter) post() {
	c := r.c
	switch {
	case c.office.Role == order.Follower || !c.machinesHeard:
	case !c.office.Established:
		c.office.RequestEpoch(r.poster(nil), c.report)
	case slices.ContainsFunc(c.sorted, (*tracked).lagging):
		r.alarm.Within(urgentDelay)
	default:
		// Should the keepers fall silent meanwhile, the report goes without them.
		r.alarm.Within(lazyDelay)
		r.ageLosses()
		c.office.Mark(r.postReport)
	}
}

// lagging reports whether the log has yet to take something that is recorded.
func (a *tracked) lagging() bool {
	return a.Record.Generation < a.Known.Begun.Generation || a.Record.Settled < a.Known.Settled.Generation
}

// poster says how to post now. A trouble that has come or gone is urgent.
func (r *reporter) poster(troubles []string) func(kind message.Kind, to contact.Node, key string, body []byte) {
	post := r.c.node.PostLazily
	if r.urgent || !slices.Equal(troubles, r.troubles) {
		post = r.c.node.Post
	}
	r.urgent, r.troubles = false, troubles
	r.alarm.Stop()
	r.alarm.Within(quietDelay)
	return post
}

// noteRecoveries makes a report urgent if it ends an app's alert. The first one after a
// power cut shows every app down, and the ground would go on saying so for minutes.
func (r *reporter) noteRecoveries(report message.Report) {
	var short []string
	for _, status := range report.Apps {
		if status.Healthy+status.Old >= status.Replicas {
			r.urgent = r.urgent || slices.Contains(r.short, status.App)
		} else if status.State.Settled() {
			short = append(short, status.App)
		}
	}
	r.short = short
}

func (r *reporter) postReport() {
	c := r.c
	c.holdings.refresh()
	report := c.report()
	r.noteRecoveries(report)
	// An operator waits for word that the site can be raised.
	r.urgent, r.level = r.urgent || report.Level > max(r.level, c.level), report.Level
	troubles := slices.Clone(report.Problems)
	for _, status := range report.Apps {
		if status.Stuck || status.Runs.Failing || status.State.Settled() && status.Note != "" {
			troubles = append(troubles, status.App)
		}
	}
	for _, doubt := range report.Doubts {
		troubles = append(troubles, doubt.String())
	}
	for _, number := range report.ControllersDown.Members() {
		troubles = append(troubles, fmt.Sprint("controller ", number))
	}
	post := r.poster(troubles)
	post(message.KindReport, c.config.Ground, "", wire.Encode(report))
	c.office.RequestEpoch(post, c.report)
	c.postSuccesses(report)
	logs := map[uint64]message.Log{}
	for _, a := range c.sorted {
		for _, log := range a.Record.Logs {
			logs[uint64(log.ID)] = log
		}
	}
	r.logs = repost(c, message.KindLog, r.logs, logs)
	r.answers = repost(c, message.KindAnswer, r.answers, c.controls.Answers)
}

// repost posts what is newly open and withdraws what no longer is. It returns
// the IDs that are then posted.
func repost[T any](c *Controller, kind message.Kind, posted []uint64, open map[uint64]T) []uint64 {
	ids := slices.Sorted(maps.Keys(open))
	for _, id := range ids {
		if !slices.Contains(posted, id) {
			c.node.Post(kind, c.config.Ground, keyOf(id), wire.Encode(open[id]))
		}
	}
	for _, id := range posted {
		if !slices.Contains(ids, id) {
			c.node.Withdraw(kind, c.config.Ground, keyOf(id))
		}
	}
	return ids
}

func keyOf(id uint64) string { return strconv.FormatUint(id, 36) }

func (c *Controller) report() message.Report {
	position := c.office.Reported()
	report := message.Report{
		Epoch: position.Epoch, Index: position.Index, Time: c.now(), Machines: c.size,
		Held: c.holdings.held, InUse: c.holdings.inUse, Damage: c.holdings.damage, PatchFormat: c.config.PatchFormat, Heard: c.heard, Version: c.config.Version, OldPackage: c.config.OldPackage,
		Problems: c.problems(), Level: level.Top, Program: level.Top,
	}
	if c.heard > replica.FirstEpoch && c.config.Stored != nil {
		report.Stored = c.config.Stored()
	}
	if override := c.keeper.Site().Override; override.Time != c.reporter.overrideHeard {
		report.Override = override
	}
	for index, m := range c.machines {
		if !m.Present && !c.controls.retired(index) {
			report.Down.Add(index)
		}
		if m.Told && !c.controls.retired(index) {
			report.Level, report.Architectures = min(report.Level, m.Level), report.Architectures|m.Architecture
		}
	}
	if report.Epoch > replica.FirstEpoch {
		report.Remembers, report.Gaps = c.memory()
	}
	c.controls.describe(&report)
	c.office.Describe(&report)
	c.describeLevel(&report)
	report.Equipment, report.Homes, report.Vacated = c.equipment(), map[string]message.Bitmap{}, map[string]message.Bitmap{}
	for _, a := range c.sorted {
		if confirmed := a.Record.Confirmed; confirmed.Epoch == report.Epoch {
			report.Confirmed = max(report.Confirmed, confirmed.Index)
		}
		// Only a report can tell a restored ground that the floor which it gave has been taken, and bars all that it has saved.
		onlyFloor := c.heard > replica.FirstEpoch && a.Record.Generation == 0 && a.Record.Floor.Generation > a.Record.Floor.Settled
		if a.Record.Listed(c.heard) || onlyFloor || a.Record.Phase == app.Removed && unpurged(c.present(a)) != "" {
			report.Apps = append(report.Apps, withFloor(c.withCause(c.status(a), a.Record), a.Record))
		}
		report.Doubts = append(report.Doubts, c.doubts(a)...)
		if vacated := c.vacated(a); vacated != nil {
			report.Vacated[a.Name] = vacated
		}
		noteOwnDisks(&report, a)
		for _, home := range a.Known.Homes.Machines {
			if homes := report.Homes[a.Name]; !c.controls.retired(home) {
				homes.Add(home)
				report.Homes[a.Name] = homes
			}
		}
		for _, log := range a.Record.Logs {
			report.Logs = append(report.Logs, log.ID)
		}
	}
	report.Disks, report.Boxes = c.binder.Disks(), c.outbox.Status()
	report.TrimSummary()
	return report
}

// controllersBound is how many files of a release the controller with the least memory bears.
func (c *Controller) controllersBound() (mostEntries int) {
	for _, most := range c.keeper.EntryBounds() {
		mostEntries = release.FewerEntries(mostEntries, most)
	}
	return mostEntries
}

func (c *Controller) equipment() message.Equipment {
	var labels []map[string]string
	var offers []spec.Resources
	mostEntries := c.controllersBound()
	for index, m := range c.machines {
		if m.Told && !c.controls.excused(index) {
			labels, mostEntries = append(labels, m.Labels), release.FewerEntries(mostEntries, m.MostEntries)
			offers = append(offers, m.Offer)
		}
	}
	equipment := message.EquipmentOf(labels)
	equipment.MostEntries, equipment.Offers = mostEntries, message.OffersOf(offers)
	equipment.DecodeCores = lending{c}.cores()
	return equipment
}

// memory reports whether the keepers have held every app's past without a break. If not, it gives message.Report.Gaps, where that can be told.
func (c *Controller) memory() (remembers bool, gaps uint64) {
	site := c.keeper.Site()
	if !c.office.Established || site.Doubt.Open() {
		return false, 0
	}
	var floors []byte
	for _, a := range c.sorted {
		if a.Record.Generation > 0 && !a.Record.Recorded {
			return false, 0
		}
		if floor := c.keeper.App(a.Name).Floor; floor.Bars(1) || a.Record.Floor.Generation > 0 {
			floors = fmt.Appendln(floors, a.Name, floor.Generation, floor.Hooks, a.Record.Floor.Generation)
		}
	}
	if floors == nil {
		return true, 0
	}
	return false, uint64(digest.Of(fmt.Append(floors, site.Declared, site.Doubt.Nonce)).Short()) | 1
}
