package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

const appsTag replica.Tag = "apps"

const appPrefix = "app/"

// mostServed keeps a commit of the largest intents within one command.
const mostServed = 32

// appLog is the controller as a replicated machine. The leader works out each
// change, and a command is just an app's next record. So controllers of
// different versions cannot disagree about what a command means.
type appLog Controller

func (l *appLog) Load(state disk.Reader) {
	c := (*Controller)(l)
	for _, a := range c.sorted {
		a.Record = &app.Record{App: a.Name}
	}
	c.sealer.load(state)
	read := func(_ string, value []byte) bool {
		r, err := order.Decode[app.Record](value)
		if err != nil {
			c.unreadable(err)
			return false
		}
		c.gather(state, &r, nil)
		c.app(r.App).Record = &r
		return true
	}
	state.Scan(appPrefix, read)
	state.Scan(sealedPrefix, read)
	c.holdings.soon()
}

func (l *appLog) Apply(tx replica.Tx, index uint64, body []byte) any {
	c := (*Controller)(l)
	command, err := order.Decode[logCommand](body)
	if err != nil {
		c.unreadable(err)
		return false
	}
	next := command.Record
	if command.Seal != nil {
		sealed := c.sealer.admit(tx, index, *command.Seal)
		if sealed == nil {
			return false
		}
		next = *sealed
	}
	a := c.app(next.App)
	if next.Revision != a.Record.Revision+1 {
		return false
	}
	for i := range next.Outcomes {
		if next.Outcomes[i].Index == 0 {
			next.Outcomes[i].Index = index
		}
	}
	next.Version, next.Good, next.Prior = next.Version.Shared(), next.Good.Shared(), next.Prior.Shared()
	previous := a.Record
	c.store(tx, a, &next)
	c.recorded(a, previous)
	return true
}

func (l *appLog) NewEpoch(tx replica.Tx, _ uint64, note []byte) {
	c := (*Controller)(l)
	answer := readOwn[message.Epoch](c, note)
	if answer.Sealed != nil {
		c.sealer.countEpoch(tx)
	}
	for _, floor := range answer.Unseal().Floors {
		a := c.app(floor.App)
		next := a.Record.Clone()
		next.Revision++
		next.Floor = floor
		next.Waiting = slices.DeleteFunc(next.Waiting, func(w message.Intent) bool { return w.Generation < floor.Generation })
		for i := range next.Outcomes {
			next.Outcomes[i].Index = 1 // any report of the new epoch carries it
		}
		c.store(tx, a, next.Packed(a.Record))
	}
}

// unreadable puts a controller out of work when a newer version has written
// the log, since it would act on half of the truth.
func (c *Controller) unreadable(err error) {
	c.broken = fmt.Errorf("reading the cluster's state: %w", err)
	c.loop.Log().Error("this controller stands by until it is upgraded", "error", c.broken)
}

// edit changes a record, and reports whether it did.
type edit func(r *app.Record) (changed bool)

// request is an edit from outside, with what to do once it is durable.
type request struct {
	edit edit
	done func()
}

// request queues an edit for the app's next commit.
func (c *Controller) request(a *tracked, e edit, done func()) {
	a.requests = append(a.requests, request{edit: e, done: done})
	c.touch(a)
}

// change commits one decision.
func (c *Controller) change(a *tracked, decide func(r *app.Record)) {
	next := a.Record.Clone()
	decide(next)
	c.commit(a, next, nil)
}

// serve commits the queued requests, and reports whether they changed anything.
func (c *Controller) serve(a *tracked) bool {
	count := min(len(a.requests), mostServed)
	requests, next, changed := a.requests[:count:count], a.Record.Clone(), false
	a.requests = a.requests[count:]
	if len(a.requests) > 0 {
		c.touch(a)
	}
	for _, r := range requests {
		changed = r.edit(next) || changed
	}
	if !changed {
		for _, r := range requests {
			r.done()
		}
		return false
	}
	// An intent whose release is here begins in the entry that records it.
	if intent, ok := c.next(a, next); ok && c.ready() {
		c.advance(a, next, intent)
	}
	c.commit(a, next, requests)
	return true
}

// commit has the keepers record an app's next record, and then proposes it. The
// app does nothing until that is over.
func (c *Controller) commit(a *tracked, next *app.Record, requests []request) {
	next.Recorded = true
	decided := next.WithHomes(next.Extend(a.Known), c.keeper.Site())
	if decided.Equal(a.Known) {
		c.propose(a, next, requests)
		return
	}
	decided.PurgedAt = c.datePurge(a.Known, decided.Purge, next.Generation)
	decided = decided.Merge(a.Known.Tidy())
	c.recordValue(a, decided, func() {
		if a.Known.Equal(decided) {
			c.propose(a, next, requests)
		} else { // the keepers knew more than the decision was made on
			a.requests = append(requests, a.requests...)
		}
	})
}

func (c *Controller) propose(a *tracked, next *app.Record, requests []request) {
	next.Revision++
	a.committing = true
	tenure := c.office.Number
	c.group.Propose(appsTag, c.sealer.command(next.Packed(a.Record)), func(result any, err error) {
		if tenure != c.office.Number {
			return
		}
		a.committing = false
		if err != nil {
			c.loop.Log().Warn("cannot commit", "app", a.Name, "error", err)
			c.wake.Within(c.wall(commitRetry))
		} else {
			c.touch(a)
		}
		if result != true {
			a.requests = append(requests, a.requests...)
			return
		}
		for _, r := range requests {
			r.done()
		}
	})
}
