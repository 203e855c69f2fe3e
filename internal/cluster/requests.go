package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/site"
	"lodestar/internal/protocol/message"
)

const (
	// readWait is how long, in wall time, machines have to hand over a log.
	readWait = 10 * time.Second
	// leastShare is the fewest bytes of a budget worth giving to one machine.
	leastShare = 512
	// mayBeRepeated refuses a request from before the keepers forgot which they had done.
	mayBeRepeated = "the cluster lost its record, so it may have been done already; ask again if it was not"
)

// oneOff is a request that the leader has in hand.
type oneOff struct {
	message.Request
	done  func()
	begun bool
	// restarting is set once a restart is on record.
	restarting bool
	// draining is set once a drain or a retirement is on record, which it was at drained.
	draining bool
	drained  time.Duration
	// A request for logs is answered once no machine owes one.
	answer message.Answer
	owing  []int
	fetch  *fetch
	// givenUp names the data that a retirement gives up.
	givenUp string
}

func (d *controls) receive(request message.Request, done func()) {
	d.c.office.HearOfDuty(request)
	if !d.c.office.Established { // the next leader is given it again
		return
	}
	if calendar := request.Calendar; calendar != nil {
		request.Calendar = nil
		d.c.takeCalendar(*calendar, func() { d.receive(request, done) })
		return
	}
	if _, unconfirmed := d.Answers[request.ID]; unconfirmed {
		done()
		return
	}
	// A ground that was restored since it confirmed the answer would wait for good. Any
	// other no longer awaits one, and passes over this.
	if d.Served(request.ID) {
		lost := message.Answer{ID: request.ID, Time: d.c.now(), Problem: "it was answered before, and the ground has lost that answer"}
		d.propose(site.Command{Answer: &lost, Again: true}, done)
		return
	}
	if e := d.oneOff(request.ID); e != nil && (!e.begun || e.Action == message.Fetch || e.Action == message.Drain) {
		e.done = done // the ground has repeated it
		return
	}
	d.oneOffs = append(d.oneOffs, &oneOff{Request: request, done: done})
	d.c.wake.Within(0)
}

func (d *controls) oneOff(id uint64) *oneOff {
	if at := slices.IndexFunc(d.oneOffs, func(e *oneOff) bool { return e.ID == id }); at >= 0 {
		return d.oneOffs[at]
	}
	return nil
}

// work begins the one-offs that waited for the machines to be heard. A log that has yet
// to learn an app from the keepers would answer that it has never run.
func (d *controls) work() {
	for _, e := range slices.Clone(d.oneOffs) {
		var logged uint64
		if a := d.c.apps[e.App]; a != nil {
			logged = a.Record.Generation
		}
		switch {
		case e.begun, e.Action == message.Restart && d.c.restartWaits(e.Request):
		case logged < d.c.keeper.App(e.App).Begun.Generation:
			d.c.wake.Within(d.c.wall(time.Second))
		default:
			e.begun = true
			d.begin(e)
		}
	}
	d.answerDrains() // a cluster may have no app whose step would
}

func (d *controls) begin(e *oneOff) {
	a, ofMachine := d.c.apps[e.App], e.Action >= message.Drain && e.Action <= message.Enlist
	switch {
	case e.Action < message.ReadLogs || e.Action > message.Discard:
		d.finish(e, "this cluster's version does not know that request")
	case ofMachine && (e.Machine < 0 || e.Machine >= d.c.size):
		d.finish(e, fmt.Sprintf("the cluster has no machine %d", e.Machine))
	case ofMachine && e.ID <= d.c.keeper.Site().Request && cmp.Or(d.current().Duties[e.Machine].Action, message.Enlist) != e.Action:
		d.finish(e, mayBeRepeated)
	case ofMachine:
		d.assign(e)
	case a == nil || a.Record.Generation == 0:
		d.finish(e, "the app has never run on this cluster, or the cluster has lost its record of it")
	case app.IsFiles(a.Record.Target()):
		d.finish(e, "kind: Files has no instance, log or data; name an app that uses it")
	case e.Action == message.Fetch:
		d.locate(e, a)
	case e.Action == message.ReadLogs:
		e.Hook = e.Hook || a.Record.Version != nil && a.Record.Version.Spec.Job
		d.read(e, a)
	case e.ID <= d.c.keeper.Site().Request:
		d.finish(e, mayBeRepeated)
	case e.Action == message.Adopt || e.Action == message.Discard:
		d.c.decideData(e.Request, func(err error) {
			if err != nil {
				e.answer.Problem = err.Error()
			}
			d.finish(e, "")
		})
	case a.Record.Target() != nil && a.Record.Target().Spec.Job:
		d.finish(e, "a job has no instance to restart; deploy it again to run it again")
	case a.Record.Target() == nil || a.Record.Phase == app.Held:
		d.finish(e, "the app is not running a good release")
	case a.Record.Behind():
		d.finish(e, belowFloor(a.Record))
	default:
		d.c.request(a, func(r *app.Record) bool { return r.RequestRestart(e.ID) }, func() { e.restarting = true; d.c.touch(a) })
	}
}

// assign changes a machine's duty. A drain is answered once it has had its effect.
func (d *controls) assign(e *oneOff) {
	command := site.Command{Duty: &known.Duty{Machine: e.Machine, Action: e.Action, Request: e.ID, MayRun: e.MayRun && d.c.mayHaveReplica(e.Machine)}, Recorded: true}
	if apps := d.c.report().DataOn(e.Machine); e.Action == message.Retire && len(apps) > 0 {
		e.givenUp = truncate("the machine's data is given up, so "+message.FatesOf(apps, d.c.hasRestore), app.LongestNote)
	}
	d.record(command, func(err error) {
		if err != nil { // the next leader is given the request again
			return
		}
		d.propose(command, func() {
			d.c.noteDuty(*command.Duty, e.givenUp)
			if e.Action == message.Enlist {
				d.finish(e, "")
				return
			}
			e.draining, e.drained = true, d.c.loop.Elapsed()
			d.answerDrains()
		})
	})
}

func (d *controls) finish(e *oneOff, problem string) {
	at := slices.Index(d.oneOffs, e)
	if at < 0 {
		return
	}
	d.oneOffs = slices.Delete(d.oneOffs, at, at+1)
	d.endFetch(e)
	e.answer.Note = cmp.Or(e.answer.Note, e.givenUp)
	e.answer.ID, e.answer.Time, e.answer.Problem = e.ID, d.c.now(), cmp.Or(problem, e.answer.Problem)
	slices.SortFunc(e.answer.Logs, func(x, y message.Log) int { return x.Machine - y.Machine })
	d.propose(site.Command{Answer: &e.answer}, e.done)
}

// read asks machines for their logs. If the budget is too small for all, those
// in trouble come first.
func (d *controls) read(e *oneOff, a *tracked) {
	c := d.c
	slots := slices.DeleteFunc(c.present(a), func(s *place.Slot) bool {
		mayHaveHookLog := s.Hook.ID != 0 || s.Detail != nil && !s.Detail.Spec.Restore.IsZero()
		return e.Machine != message.AnyMachine && s.Machine != e.Machine || s.DataSince == 0 || e.Hook && !mayHaveHookLog
	})
	if inUse := slices.DeleteFunc(slices.Clone(slots), func(s *place.Slot) bool { return s.Version == 0 }); len(inUse) > 0 && !e.Hook {
		slots = inUse
	}
	if len(slots) == 0 {
		d.finish(e, "no machine in reach has such a log")
		return
	}
	slices.SortStableFunc(slots, func(x, y *place.Slot) int { return int(x.Phase) - int(y.Phase) })
	budget := min(cmp.Or(max(0, e.Budget), message.DefaultLogBudget), message.MaxLogBudget)
	if most := max(1, budget/leastShare); len(slots) > most {
		e.answer.Problem = fmt.Sprintf("the budget covers %d of %d machines", most, len(slots))
		slots = slots[:most]
	}
	for _, s := range slots {
		e.owing = append(e.owing, s.Machine)
		c.send(s.Machine, order.ToAgent{Read: &order.Read{Request: e.ID, App: a.Name, Hook: e.Hook, Limit: budget / len(slots), Search: searchOf(e.Search, c.now())}})
	}
	c.loop.After(c.wall(readWait), func() { d.finish(e, fmt.Sprintf("machines %v did not answer", e.owing)) })
}

func searchOf(asked *message.Search, now int64) *order.Search {
	if asked == nil {
		return nil
	}
	search := &order.Search{Pattern: asked.Pattern}
	if asked.From != 0 {
		search.Oldest = time.Duration(max(1, now-asked.From)) * time.Second
	}
	if asked.To != 0 {
		search.Newest = time.Duration(now-asked.To) * time.Second
	}
	return search
}

func (d *controls) hear(machine int, tail order.Tail) {
	at := slices.IndexFunc(d.oneOffs, func(e *oneOff) bool { return e.ID == tail.Request && slices.Contains(e.owing, machine) })
	if at < 0 {
		return
	}
	e := d.oneOffs[at]
	e.answer.Logs = append(e.answer.Logs, message.Log{
		App: e.App, Generation: d.c.slot(d.c.apps[e.App], machine).Generation, Machine: machine, Tail: tail.Text, Dropped: tail.Dropped,
	})
	e.owing = slices.DeleteFunc(e.owing, func(owing int) bool { return owing == machine })
	if len(e.owing) == 0 {
		d.finish(e, "")
	}
}
