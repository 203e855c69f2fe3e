package cluster

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const groundNode contact.Node = 1

// fakeNode is a link with no delay. It offers each of the ground's notices
// until some controller is done with it.
type fakeNode struct {
	lacksPieces bool
	site        *rig
	process     *world.Process
	active      bool
	lift        uint64
	handlers    map[message.Kind]func(message.Notice, func())
}

type inbound struct {
	notice message.Notice
	done   bool
}

func (n *fakeNode) OnHigherEpoch(func(uint64)) {}
func (n *fakeNode) Lift() uint64               { return n.lift }

func (n *fakeNode) Activate(_, _ uint64) {
	n.active = true
	for _, in := range n.site.inbox {
		n.offer(in)
	}
}

func (n *fakeNode) offer(in *inbound) {
	n.process.Post(func() {
		if n.active && !in.done && n.process.Host().Reachable() {
			n.handlers[in.notice.Slot.Kind](in.notice, func() { in.done = true })
		}
	})
}

func (n *fakeNode) Post(kind message.Kind, _ contact.Node, key string, body []byte) {
	if !n.active {
		n.site.t.Errorf("%v posted while inactive", n.process.Host())
	}
	if n.process.Host().Reachable() {
		if n.site.hear(kind, key, body); kind == message.KindReport {
			n.site.prompt = n.site.report
		}
	}
}

func (n *fakeNode) PostPart(string, []byte, func()) {}
func (n *fakeNode) WithdrawPart(string)             {}
func (n *fakeNode) CanSendParts() bool              { return true }
func (n *fakeNode) AnswerTime() time.Duration       { return time.Hour }

func (n *fakeNode) PostLazily(kind message.Kind, to contact.Node, key string, body []byte) {
	prompt := n.site.prompt
	n.Post(kind, to, key, body)
	n.site.prompt = prompt
}

func (n *fakeNode) Withdraw(_ message.Kind, _ contact.Node, key string) { delete(n.site.logs, key) }
func (n *fakeNode) Deactivate()                                         { n.active = false }
func (n *fakeNode) OnContact(func())                                    {}
func (n *fakeNode) Now() time.Time                                      { return n.process.Now() }
func (n *fakeNode) TimeIsSeconded() bool                                { return false }
func (n *fakeNode) Needed() []digest.Sum                                { return nil }
func (n *fakeNode) Progress(string, digest.Sum) (arrived, total int64)  { return 1, 4 }
func (n *fakeNode) LacksPieces(digest.Sum) bool                         { return n.lacksPieces }

func (n *fakeNode) Handle(kind message.Kind, receive func(message.Notice, func())) {
	n.handlers[kind] = receive
}

func (s *rig) tell(kind message.Kind, body any) { s.tellFrom(groundNode, kind, body) }

func (s *rig) tellFrom(from contact.Node, kind message.Kind, body any) {
	in := &inbound{notice: message.Notice{Slot: message.Slot{Kind: kind, From: from}, Body: wire.Encode(body)}}
	s.inbox = append(s.inbox, in)
	for _, c := range s.controllers {
		if c.Process() != nil {
			c.node.offer(in)
		}
	}
}

// member is a controller's or an agent's host, and its depot.
type member struct {
	*world.Host
	site           *rig
	whole, damaged map[digest.Sum]bool
	full, hung     bool
	expected       []digest.Sum
	watcher        func()
	// room is how many releases fit, or 0 for any number.
	room int
	// lag is how much longer than usual a fetch takes.
	lag time.Duration
}

func (m *member) wipe() {
	m.Kill()
	m.Disk().Wipe()
	clear(m.whole)
}

func (m *member) changed() {
	if m.watcher != nil && m.Process() != nil {
		m.Process().Post(m.watcher)
	}
}

func (m *member) put(release digest.Sum) {
	m.whole[release] = true
	delete(m.damaged, release)
	m.changed()
}

func (m *member) damage(release digest.Sum) {
	if m.whole[release] {
		m.damaged[release] = true
		delete(m.whole, release)
		m.changed()
	}
}

func (m *member) Has(release digest.Sum) bool                         { return m.whole[release] }
func (m *member) Releases() []digest.Sum                              { return sortedSums(m.whole) }
func (m *member) Watch(changed func())                                { m.watcher = changed }
func (m *member) Apply(message.Patch, depot.PieceReader, func(error)) { panic("no patches here") }

func (m *member) Damaged() (damage []message.Damage) {
	for _, release := range sortedSums(m.damaged) {
		damage = append(damage, message.Damage{Release: release, Chunks: []uint32{3}})
	}
	return damage
}

func (m *member) Fetch(release digest.Sum, done func(error)) {
	m.Process().After(200*time.Millisecond+m.lag, func() {
		switch {
		case m.hung:
		case m.full, m.room > 0 && len(m.whole) >= m.room:
			done(syscall.ENOSPC)
		case m.Reachable() && slices.ContainsFunc(m.site.members, func(o *member) bool { return o.Reachable() && o.whole[release] }):
			m.put(release)
			done(nil)
		default:
			done(depot.ErrAbsent)
		}
	})
}

func (m *member) Retain(releases []digest.Sum) {
	before := len(m.whole)
	maps.DeleteFunc(m.whole, func(release digest.Sum, _ bool) bool { return !slices.Contains(releases, release) })
	if len(m.whole) < before {
		m.changed()
	}
}

// program is a pretended process. Its environment says how it behaves: APP is
// "sick", "crash" or "spoil", which no later version survives, and HOOK is "fail" or "slow".
type program struct {
	agent.Instance
	machine int
	healthy bool
	// found is the writer of the data that it started on.
	found string
	began time.Duration
}

// fakeRuntime outlives its agents, as a machine's processes do.
type fakeRuntime struct {
	*member
	agent       *agent.Agent
	index       int
	name        string
	programs    map[string]*program
	events      func(agent.Event)
	data        map[string]bool
	tags        map[string]uint64
	undeletable bool
	unkillable  bool
	copied      bool
	// upgraded makes its next agent say that it is not the installed program.
	upgraded bool
	services map[string]string
	// senders are those of the last app whose addresses it was told.
	senders string
	// unheard are the exits that came while it had no agent.
	unheard []unheardExit
	// firstCheck is how long a new agent takes to find a survivor healthy.
	firstCheck time.Duration
	// writer names the start that first wrote web's data, and aside those whose data was set aside.
	writer string
	aside  []string
	// volume is one of an image's, if it has an Identity.
	volume agent.Folder
	disks  []uint32
	// apart puts the data directory on a disk of its own.
	apart bool
	// beforeStart, if set, happens between a permit and its start.
	beforeStart func()
	// freezeAt, if set, is given each start to make later.
	freezeAt func(start func())
	// afterStart is to follow the last start that was not made at once.
	afterStart func()
	// prechecked is when it was told to check a release ahead of its turn.
	prechecked []time.Duration
	// offer is its next agent's.
	offer spec.Offer
	// unprepared is what Prepare answers.
	unprepared error
	// tagHangs, if set, says whether the next write of a tag never ends.
	tagHangs func() bool
}

type unheardExit struct {
	agent.Instance
	problem string
}

func (r *fakeRuntime) Retain([]digest.Sum) {}

func (r *fakeRuntime) Watch(events func(agent.Event)) (survivors []agent.Instance) {
	r.events = events
	for _, id := range slices.Sorted(maps.Keys(r.programs)) {
		survivor := r.programs[id].Instance
		survivor.Age = r.site.Now() - r.programs[id].began
		survivors = append(survivors, survivor)
		if r.programs[id].healthy {
			r.Process().After(r.firstCheck, func() {
				if r.programs[id] != nil {
					events(agent.Event{ID: id, Healthy: true, Port: 8000 + r.index})
				}
			})
		}
	}
	for _, exit := range r.unheard {
		survivors = append(survivors, exit.Instance)
		r.Process().Post(func() { events(agent.Event{ID: exit.ID, Exited: true, Problem: exit.problem}) })
	}
	r.unheard = nil
	return survivors
}

func (r *fakeRuntime) emit(event agent.Event) {
	if p := r.Process(); p != nil {
		p.Post(func() { r.events(event) })
	}
}

func (r *fakeRuntime) Prepare(_ string, _ digest.Sum, done func(error)) {
	r.Process().After(50*time.Millisecond, func() { done(r.unprepared) })
}

func (r *fakeRuntime) Start(instance agent.Instance) {
	if r.freezeAt != nil {
		r.freezeAt(func() { r.Start(instance) })
		return
	}
	if r.beforeStart != nil {
		r.beforeStart()
	}
	if instance.StartBy != 0 && r.Process().Elapsed() > instance.StartBy {
		r.emit(agent.Event{ID: instance.ID, Exited: true, Refused: true, Problem: "it is too late"})
		return
	}
	if instance.CheckData != nil {
		if err := instance.CheckData(); err != nil {
			r.emit(agent.Event{ID: instance.ID, Exited: true, Refused: true, Problem: err.Error()})
			return
		}
	}
	p := &program{Instance: instance, machine: r.index, began: r.site.Now()}
	r.programs[p.ID], r.data[p.App] = p, true
	r.useData(p)
	if p.Restore {
		r.site.dumps.loads = append(r.site.dumps.loads, p)
	} else {
		r.site.started(p)
	}
	switch behaviour := instance.Env["APP"]; {
	case p.Hook && p.Env["HOOK"] == "fail":
		r.exit(p.ID, time.Second, "exit status 3")
	case p.Hook && p.Env["HOOK"] == "slow":
		r.exit(p.ID, 20*time.Minute, "")
	case p.Hook:
		r.exit(p.ID, time.Second, "")
	case behaviour == "spoil" || r.data[p.App+" is spoilt"]:
		r.data[p.App+" is spoilt"] = true
		r.exit(p.ID, time.Second, "cannot open the data"+strings.Repeat(", and so on", 100)+": it has a newer schema")
	case behaviour == "crash":
		r.exit(p.ID, time.Second, "exit status 1")
	case behaviour != "sick":
		r.site.After(time.Second, func() {
			if p.healthy = r.programs[p.ID] != nil; p.healthy {
				r.emit(agent.Event{ID: p.ID, Healthy: true, Port: 8000 + r.index})
			}
		})
	}
}

func (r *fakeRuntime) exit(id string, after time.Duration, problem string) {
	r.site.After(after, func() {
		if r.programs[id] != nil {
			delete(r.programs, id)
			r.emit(agent.Event{ID: id, Exited: true, Problem: problem})
			r.site.stopped()
		}
	})
}

func (r *fakeRuntime) Stop(id string) {
	if p := r.programs[id]; p != nil && r.site.observer != nil {
		r.site.observer.stopping(p)
	}
	if !r.unkillable {
		r.exit(id, 100*time.Millisecond, "signal: terminated")
	}
}

func (r *fakeRuntime) Tail(_ string, _ bool, limit int, done func([]byte, int64)) {
	const words = "last words\n"
	r.Process().Post(func() { done([]byte(words[max(0, len(words)-limit):]), 7) })
}

func (r *fakeRuntime) Purge(app string, done func(error)) {
	if r.undeletable && r.data[app] {
		r.Process().Post(func() { done(errors.New("operation not permitted")) })
		return
	}
	delete(r.data, app)
	r.writer, r.aside = "", nil
	r.Process().Post(func() { done(nil) })
}

func (r *fakeRuntime) All() (map[string]uint64, error) {
	all := maps.Clone(r.tags)
	for app := range r.data {
		all[app] = r.tags[app]
	}
	return all, nil
}

func (r *fakeRuntime) Set(app string, since uint64) {
	if r.tagHangs == nil || !r.tagHangs() {
		r.tags[app] = since
	}
}

// powerOff ends the machine's programs too.
func (r *fakeRuntime) powerOff() {
	r.PowerOff()
	clear(r.programs)
	r.unheard = nil
}

// unseal opens "LABEL=secret".
func unseal(label string, sealed []byte) ([]byte, error) {
	secret, ok := strings.CutPrefix(string(sealed), label+"=")
	if !ok {
		return nil, errors.New("it was sealed to another key")
	}
	return []byte(secret), nil
}

func (n *fakeNode) Self() contact.Node             { return 0 }
func (n *fakeNode) ParcelRoom() int64              { return 0 }
func (n *fakeNode) PostParcel(int, []byte, func()) {}

func (n *fakeNode) CanSendCrates() bool { return true }

func (n *fakeNode) RateHome() int64 { return 0 }

func (*fakeNode) ReportsQuickly() bool { return false }
