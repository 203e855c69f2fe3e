package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/message"
)

const (
	// readWait is how long, in wall time, machines have to hand over a log.
	readWait = 10 * time.Second
	// leastShare is the fewest bytes of a budget worth giving to one machine.
	leastShare = 512
)

// errand is a request that the leader has in hand.
type errand struct {
	message.Request
	done  func()
	begun bool
	// A request for logs is answered once no machine owes one.
	answer message.Answer
	owing  []int
}

func (d *desk) receive(request message.Request, done func()) {
	if d.served(request.ID) {
		done()
		return
	}
	d.errands = append(d.errands, &errand{Request: request, done: done})
	d.c.wake.Within(0)
}

// work begins the errands that waited for the machines to be heard.
func (d *desk) work() {
	for _, e := range slices.Clone(d.errands) {
		if !e.begun {
			e.begun = true
			d.begin(e)
		}
	}
}

func (d *desk) begin(e *errand) {
	a := d.c.apps[e.App]
	switch {
	case e.Action < message.ReadLogs || e.Action > message.Enlist:
		d.finish(e, nil, "this cluster's version does not know that request")
	case e.Action >= message.Drain && (e.Machine < 0 || e.Machine >= len(d.c.machines)):
		d.finish(e, nil, fmt.Sprintf("the cluster has no machine %d", e.Machine))
	case e.Action >= message.Drain:
		d.finish(e, &duty{Machine: e.Machine, Action: e.Action, Request: e.ID}, "")
	case a == nil || a.record.Generation == 0:
		d.finish(e, nil, "the app has never run on this cluster")
	case e.Action == message.ReadLogs:
		d.read(e, a)
	case e.ID <= d.state.Floor:
		d.finish(e, nil, "the controllers lost their log, so it may have been done already; ask again if it was not")
	case a.record.target() == nil || a.record.Phase == held:
		d.finish(e, nil, "the app is not running a good release")
	default:
		d.c.request(a, func(r *record) bool { return r.restart(e.ID) }, func() { d.finish(e, nil, "") })
	}
}

func (d *desk) finish(e *errand, change *duty, problem string) {
	at := slices.Index(d.errands, e)
	if at < 0 {
		return
	}
	d.errands = slices.Delete(d.errands, at, at+1)
	e.answer.ID, e.answer.Time, e.answer.Problem = e.ID, d.c.now(), cmp.Or(problem, e.answer.Problem)
	slices.SortFunc(e.answer.Logs, func(x, y message.Log) int { return x.Machine - y.Machine })
	d.propose(deskCommand{Answer: &e.answer, Duty: change}, e.done)
}

// read asks machines for their logs. If the budget is too small for all, those
// in trouble come first.
func (d *desk) read(e *errand, a *app) {
	c := d.c
	slots := slices.DeleteFunc(c.present(a), func(s *slot) bool {
		return e.Machine != message.AnyMachine && s.machine != e.Machine || s.DataSince == 0 || e.Hook && s.Hook.ID == 0
	})
	if inUse := slices.DeleteFunc(slices.Clone(slots), func(s *slot) bool { return s.Version == 0 }); len(inUse) > 0 && !e.Hook {
		slots = inUse
	}
	if len(slots) == 0 {
		d.finish(e, nil, "no machine in reach has such a log")
		return
	}
	slices.SortStableFunc(slots, func(x, y *slot) int { return int(x.Phase) - int(y.Phase) })
	budget := min(cmp.Or(max(0, e.Budget), message.DefaultLogBudget), message.MaxLogBudget)
	if most := max(1, budget/leastShare); len(slots) > most {
		e.answer.Problem = fmt.Sprintf("the budget covers %d of %d machines", most, len(slots))
		slots = slots[:most]
	}
	for _, s := range slots {
		e.owing = append(e.owing, s.machine)
		c.send(s.machine, order.ToAgent{Read: &order.Read{Request: e.ID, App: a.name, Hook: e.Hook, Limit: budget / len(slots)}})
	}
	c.loop.After(c.wall(readWait), func() { d.finish(e, nil, fmt.Sprintf("machines %v did not answer", e.owing)) })
}

func (d *desk) hear(machine int, tail order.Tail) {
	at := slices.IndexFunc(d.errands, func(e *errand) bool { return e.ID == tail.Request && slices.Contains(e.owing, machine) })
	if at < 0 {
		return
	}
	e := d.errands[at]
	e.answer.Logs = append(e.answer.Logs, message.Log{
		App: e.App, Generation: d.c.slot(d.c.apps[e.App], machine).Generation, Machine: machine, Tail: tail.Text, Dropped: tail.Dropped,
	})
	if e.owing = slices.DeleteFunc(e.owing, func(owing int) bool { return owing == machine }); len(e.owing) == 0 {
		d.finish(e, nil, "")
	}
}
