package cluster

import (
	"reflect"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

const (
	// bootWait is how long, in wall time, a controller that has just started
	// gives the machines to connect.
	bootWait = 5 * time.Second
	// shunFor is how long a machine that could not get a release is chosen last.
	shunFor = 10 * time.Minute
)

// session is what a controller and one agent have said since they connected.
type session struct {
	// greeting is the Seq of the Hello that the agent must answer.
	greeting uint64
	// answer gathers an answer to a Hello that takes several messages.
	answer *order.FromAgent
	// services holds the addresses that it has been told.
	services map[string]order.Service
}

// agents is the controller as the agents' channel sees it.
type agents Controller

func (h *agents) knows(peer lan.Peer) bool { return peer.Machine && peer.Index < len(h.machines) }

func (h *agents) Up(peer lan.Peer) {
	if c := (*Controller)(h); peer.Machine && peer.Index < spec.MaxMachines {
		c.track(peer.Index + 1)
		m := &c.machines[peer.Index]
		if now := c.loop.Elapsed(); !m.Up && now-m.Since > c.grace() {
			m.Rejoined = now
		}
		c.noteReturn(peer.Index)
		m.Up = true
		if c.office.Role != order.Follower {
			c.greet(peer.Index)
		}
	}
}

func (h *agents) Down(peer lan.Peer) {
	if c := (*Controller)(h); h.knows(peer) {
		m := &c.machines[peer.Index]
		c.noteDeparture(peer.Index)
		m.GoDown(c.loop.Elapsed())
		c.sessions[peer.Index].answer = nil
		c.machinesChanged()
	}
}

func (h *agents) Receive(peer lan.Peer, data []byte) {
	c := (*Controller)(h)
	news, err := order.Decode[order.FromAgent](data)
	if err != nil || !h.knows(peer) {
		c.loop.Log().Warn("dropping a message", "from", peer, "error", err)
		return
	}
	c.office.HearOf(known.Position{Epoch: news.Epoch, Term: news.Term})
	m, session := &c.machines[peer.Index], &c.sessions[peer.Index]
	if first := session.answer; first != nil {
		first.Slots, first.More = append(first.Slots, news.Slots...), news.More
		news, session.answer = *first, nil
	}
	if news.More {
		session.answer = &news
		return
	}
	if c.office.Role != order.Follower && news.Hello == session.greeting {
		if m.Told && !reflect.DeepEqual(m.Offer, news.Offer) {
			c.reporter.changed(true)
		}
		m.Present, m.Heard, m.Incarnation, m.Level, m.Told = true, true, news.Incarnation, news.Level, true
		m.Offer, m.Hardware, m.Addresses = news.Offer, news.Hardware, nil
		m.MostEntries, m.FirstEpoch, m.StartEpoch = news.MostEntries, news.FirstEpoch, news.StartEpoch
		m.Architecture, m.Copied, m.Upgraded = news.Architecture, news.Copied, news.Upgraded
		for _, s := range m.Slots {
			c.apps[s.App].Forget(peer.Index)
			if at := slices.IndexFunc(news.Slots, func(status order.Slot) bool { return status.App == s.App }); at >= 0 {
				news.Slots[at].Port = s.PortAfter(news.Slots[at])
			}
		}
		m.Slots, m.Host, m.Labels, session.services = nil, news.Host, news.Labels, nil
		c.controls.machineReturned(peer.Index)
		defer c.machinesChanged() // requests that waited for the machine must find its slots
	} else if !m.Present || news.Hello != 0 {
		return
	}
	if news.Host != "" && news.Host != m.Host {
		m.Host = news.Host
		c.machinesChanged()
	}
	if news.Addresses != nil {
		m.Addresses = *news.Addresses
		c.touchAll()
	}
	if news.Entry != nil {
		c.binder.Take(peer.Index, *news.Entry)
	}
	if news.Tail != nil {
		c.controls.hear(peer.Index, *news.Tail)
	}
	if read := news.Readings; read != nil && c.apps[read.App] != nil {
		c.apps[read.App].probation.hear(peer.Index, *read)
	}
	if news.File != nil {
		c.controls.hearFile(peer.Index, *news.File)
	}
	for _, status := range news.Slots {
		if spec.CheckAppName(status.App) == nil {
			c.observe(c.app(status.App), peer.Index, status)
		}
	}
}

func (c *Controller) machinesChanged() {
	c.touchAll()
	c.keeper.Review()
	c.office.Review()
	c.reporter.changed(false)
}

func (c *Controller) greet(index int) {
	c.seq++
	c.sessions[index].greeting = c.seq
	c.send(index, order.ToAgent{Hello: &order.Hello{Role: c.office.Role, Fence: c.office.Fence, Seq: c.seq, Level: c.level, Program: level.Top, Logbook: c.askForEntries(index)}})
}

func (c *Controller) send(index int, m order.ToAgent) {
	c.net.Send(lan.Machine(index), lan.Agents, order.Encode(m))
}

func (c *Controller) observe(a *tracked, index int, status order.Slot) {
	s := c.slot(a, index)
	if status.Ack < s.Sent {
		return
	}
	if status.Detail == nil && status.Version == s.Version {
		status.Detail = s.Detail
	} else if status.Detail == nil && status.Version != 0 {
		status.Detail = c.spellOut(a, status.Version)
	}
	status.Port = s.PortAfter(status)
	a.noteProof(s, status, c.loop.Elapsed())
	s.Unbegun.Hear(status, c.loop.Elapsed())
	if c.endsOutage(a, s, status) {
		a.outageEnded, a.outage = true, c.noteOutage(a)
	}
	if status.Stuck != "" || status.FetchStuck != "" {
		s.ShunnedUntil = c.loop.Elapsed() + shunFor
	} else if status.Fetched && !s.Fetched {
		s.ShunnedUntil = 0
	}
	if status.Phase == order.Proven && s.Phase != order.Proven {
		a.Awaited = 0
	}
	if (status.Phase >= order.Healthy) != (s.Phase >= order.Healthy) {
		s.HealthySince = c.loop.Elapsed()
		c.touchUsers(a)
		c.reporter.changed(false)
	}
	saysOther := status.Stuck != s.Stuck || status.FetchStuck != s.FetchStuck || status.Unpruned != s.Unpruned
	saysOther = saysOther || status.Overwritten != s.Overwritten
	if saysOther || (status.Failure == nil) != (s.Failure == nil) || (status.Sick == "") != (s.Sick == "") {
		c.reporter.changed(false)
	}
	if status.Flapping != s.Flapping {
		c.reporter.changed(false)
	}
	if status.Port != s.Port || status.Outgoing != s.Outgoing { // a start may be waiting for an address in any health
		c.touchUsers(a)
	}
	if s.Ask != 0 {
		s.Asked = c.loop.Elapsed()
	}
	c.noteVacancy(s, status.Detail)
	s.Newcomer, s.Rebinding = s.Newcomer && !status.Ran, s.Rebinding && status.Phase < order.Healthy
	s.Slot = status
	if s.Detail != nil {
		s.Watched = s.Detail.Spec.Runtime == spec.Kubernetes
	}
	hearSlot(c, a, s)
}

// noteVacancy wakes the apps if a slot's next version gives up a fixed port, which one may be
// waiting for, or changes a reservation on a machine that bounds those.
func (c *Controller) noteVacancy(s *place.Slot, next *order.Version) {
	if s.Detail != nil && s.Detail.Spec.Port != 0 && (next == nil || next.Spec.Port != s.Detail.Spec.Port) {
		c.wake.Within(0)
	}
	if !c.machines[s.Machine].Offer.IsZero() && app.IDOf(s.Detail) != app.IDOf(next) && (reserves(s.Detail) || reserves(next)) {
		c.wake.Within(0)
	}
}

func reserves(version *order.Version) bool { return version != nil && !version.Spec.Resources.IsZero() }

// spellOut finds a version that a machine took up without an order from here.
func (c *Controller) spellOut(a *tracked, id digest.Short) *order.Version {
	value := c.keeper.App(a.Name)
	for _, version := range []*order.Version{value.Begun.Version, value.LastVerdict().Good, value.May().Good} {
		version = value.Restarted(version)
		if app.IDOf(version) == id {
			return version
		}
	}
	return nil
}

func (c *Controller) slot(a *tracked, index int) *place.Slot {
	if a.Slots[index] == nil {
		a.Open(&place.Slot{Slot: order.Slot{App: a.Name}, Machine: index, Ordered: c.loop.Elapsed(), Stopped: c.loop.Elapsed()})
		c.machines[index].Slots = append(c.machines[index].Slots, a.Slots[index])
	}
	return a.Slots[index]
}

// present lists an app's slots on the machines in reach, in order of machine.
func (c *Controller) present(a *tracked) []*place.Slot { return c.view(a).Present() }

// ready reports whether the controller has heard enough of the machines to act.
func (c *Controller) ready() bool {
	if c.machinesHeard {
		return true
	}
	if slices.ContainsFunc(c.machines, func(m place.Machine) bool { return m.Up && !m.Present }) && !c.passed(c.office.Began, c.wall(place.Hiccup)) {
		return false
	}
	if slices.ContainsFunc(c.machines, func(m place.Machine) bool { return !m.Up && m.Since == 0 }) && !c.passed(0, c.wall(bootWait)) {
		return false
	}
	c.machinesHeard = true
	c.keeper.Review()
	c.office.ReviewMembers()
	c.reporter.changed(true)
	return true
}

// order sends an order, and amends the slot to what it will bring about.
func (c *Controller) order(a *tracked, s *place.Slot, o order.Order) {
	c.seq++
	o.App, o.Seq = a.Name, c.seq
	o.GoesBack = a.Record.Rollback && !a.Record.Phase.State().Settled() || a.Record.Phase == app.Reverting
	if o.Run != nil || o.Stop {
		o.Generation = max(a.Record.Generation, a.Record.Proven, o.PurgedBy) // the record may have been lost
	}
	if s.ChangedBy(o) {
		c.touchUsers(a)
		c.noteVacancy(s, o.Run)
		if s.Up() {
			c.reporter.changed(false)
		}
	}
	s.Amend(o, c.loop.Elapsed())
	if awaitsJudging(s, a.Record) {
		o.Judge, s.Judged, s.Failure = a.Record.Generation, a.Record.Generation, nil
	}
	c.send(s.Machine, order.ToAgent{Order: &o})
}

// awaitsJudging reports whether the slot has a rollout's version, and a record of it from before.
func awaitsJudging(s *place.Slot, r *app.Record) bool {
	return r.Phase == app.Rolling && s.Version != 0 && s.Version == app.IDOf(r.Version) && s.Judged < r.Generation
}

func (c *Controller) atHand(index int) bool {
	return index < len(c.machines) && c.machines[index].Present
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
