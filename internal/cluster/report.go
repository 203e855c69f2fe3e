package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// How long a report waits for further changes.
const (
	urgentDelay = time.Second
	lazyDelay   = time.Minute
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
}

func newReporter(c *Controller) *reporter {
	r := &reporter{c: c}
	r.alarm = loop.NewAlarm(c.loop, r.post)
	c.node.OnContact(func() {
		r.urgent = true
		r.post()
	})
	return r
}

func (r *reporter) reset() {
	r.alarm.Stop()
	r.urgent, r.logs, r.answers = false, nil, nil
}

// changed schedules a report. An urgent one is worth a transmission of its own.
func (r *reporter) changed(urgent bool) {
	switch {
	case r.c.role == order.Follower:
	case urgent:
		r.urgent = true
		r.alarm.Within(urgentDelay)
	default:
		r.alarm.Within(lazyDelay)
	}
}

func (r *reporter) post() {
	c := r.c
	if c.role == order.Follower || !c.mustered {
		return
	}
	c.holdings.refresh()
	post := c.node.PostLazily
	if r.urgent {
		post = c.node.Post
	}
	r.urgent = false
	r.alarm.Stop()
	r.alarm.Within(quietDelay)
	if c.role == order.Caretaker {
		c.recovery.plead(post)
		return
	}
	report := c.report()
	post(message.KindReport, c.config.Ground, "", wire.Encode(report))
	logs := map[uint64]message.Log{}
	for _, a := range c.sorted {
		for _, log := range a.record.Logs {
			logs[uint64(log.ID)] = log
		}
	}
	r.logs = repost(c, message.KindLog, r.logs, logs)
	r.answers = repost(c, message.KindAnswer, r.answers, c.desk.answers)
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
	status := c.group.Status()
	report := message.Report{
		Epoch: status.Epoch, Index: status.Applied, Time: c.now(), Machines: len(c.machines),
		Held: c.holdings.held, Damage: c.holdings.damage, PatchFormat: c.config.PatchFormat, Heard: c.heard, Version: c.config.Version,
	}
	for index, m := range c.machines {
		if !m.present && !c.desk.retired(index) {
			report.Down.Add(index)
		}
	}
	c.desk.describe(&report)
	for index, peer := range c.holdings.peers {
		if peer == nil && index != c.config.Index {
			report.ControllersDown.Add(index)
		}
	}
	for _, a := range c.sorted {
		if a.record.newest() > 0 {
			report.Apps = append(report.Apps, c.status(a))
		}
		for _, log := range a.record.Logs {
			report.Logs = append(report.Logs, log.ID)
		}
	}
	return report
}

func (c *Controller) status(a *app) message.AppStatus {
	r, slots := a.record, c.present(a)
	status := message.AppStatus{App: a.name, Generation: r.Generation, Intent: r.Intent, State: r.Phase.state(), Hold: c.desk.state.Holds[a.name]}
	target := r.target()
	if r.Phase.inProgress() && c.behind(r, slots) && highest(slots) < r.Generation {
		// It had no effect before the log was lost, and now never will.
		status.Generation, status.Intent, status.State, target = r.Settled, r.SettledIntent, r.SettledState, r.Good
	}
	if target != nil {
		status.Release, status.Replicas = target.Release.Short(), int(target.Spec.Replicas)
		if target.Spec.Replicas == spec.All {
			status.Replicas = 0
			for index := range c.machines {
				status.Replicas += rank(c.eligible(a, target, index))
			}
		}
		for _, s := range slots {
			status.Healthy += rank(s.Phase >= order.Healthy && (s.Version == target.ID || !r.Phase.inProgress()))
		}
	}
	if r.Phase.inProgress() {
		status.Note = cmp.Or(stuck(slots), r.Note)
	} else if status.Healthy < status.Replicas {
		status.Note = stuck(slots)
	}
	if r.Phase.inProgress() && r.target() != nil && !r.target().Spec.Stateful && len(c.best(a, r.target(), 1, nil)) == 0 {
		status.Note = "no machine in reach has the spec's labels and port free, and is not drained"
	}
	for _, intent := range r.Waiting {
		waiting := message.Waiting{Generation: intent.Generation, Revision: intent.Revision, Reason: message.ForRollout}
		if reason, waits := c.obstacle(a, r, intent); waits {
			waiting.Reason = reason
		}
		if waiting.Reason == message.ForRelease {
			arrived, total := c.intake.Progress(a.name)
			waiting.Percent = uint8(100 * arrived / max(1, total))
		}
		status.Waiting = append(status.Waiting, waiting)
	}
	for _, o := range r.Outcomes {
		status.Outcomes = append(status.Outcomes, o.Outcome)
	}
	return status
}

func stuck(slots []*slot) string {
	for _, s := range slots {
		if problem := cmp.Or(s.Stuck, s.FetchStuck); problem != "" {
			return truncate(fmt.Sprintf("machine %d cannot take the release: %s", s.machine, problem), longestNote)
		}
	}
	return ""
}
