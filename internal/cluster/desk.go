package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/disk"
	"lodestar/internal/message"
	"lodestar/internal/replica"
)

const deskTag replica.Tag = "desk"

const (
	deskStateKey = "state"
	answerPrefix = "answer/"
	// servedPrefix marks each request that was ever answered, against replays.
	servedPrefix = "served/"
)

// desk is the replicated state that belongs to no app: the crew's holds, the
// machines that are out of service, and the answers to the ground's requests.
type desk struct {
	c       *Controller
	stored  disk.Reader
	state   deskState
	answers map[uint64]message.Answer

	errands []*errand
}

type deskState struct {
	// Holds maps an app, or "" for all, to the crew's reason.
	Holds    map[string]string `cbor:"1,keyasint,omitempty"`
	Machines map[int]duty      `cbor:"2,keyasint,omitempty"`
	// Floor is the last request from before the controllers lost their log.
	Floor uint64 `cbor:"3,keyasint,omitempty"`
	Size  size   `cbor:"10,keyasint,omitzero"`
}

// duty is the last word on one machine.
type duty struct {
	Machine int            `cbor:"1,keyasint"`
	Action  message.Action `cbor:"2,keyasint"`
	// Request orders the ground's words, which may arrive in any order. It is
	// 0 in the crew's, which always count.
	Request uint64 `cbor:"3,keyasint,omitempty"`
}

// hold is set with a reason, and lifted without one.
type hold struct {
	App    string `cbor:"1,keyasint,omitempty"`
	Reason string `cbor:"2,keyasint,omitempty"`
}

type deskCommand struct {
	// Answer voids the whole command if its request has been answered before.
	Answer  *message.Answer `cbor:"1,keyasint,omitempty"`
	Duty    *duty           `cbor:"2,keyasint,omitempty"`
	Hold    *hold           `cbor:"3,keyasint,omitempty"`
	Confirm []uint64        `cbor:"4,keyasint,omitempty"`
	Size    *size           `cbor:"10,keyasint,omitempty"`
}

func newDesk(c *Controller) *desk {
	d := &desk{c: c}
	d.stored = c.group.Register(deskTag, d)
	handle(c, message.KindRequest, d.receive)
	return d
}

func (d *desk) Load(stored disk.Reader) {
	d.state, d.answers = deskState{Holds: map[string]string{}, Machines: map[int]duty{}}, map[uint64]message.Answer{}
	if value, ok := stored.Get(deskStateKey); ok {
		state := readOwn[deskState](d.c, value)
		d.state.Floor, d.state.Size = state.Floor, state.Size
		d.c.grow(state.Size.Machines)
		maps.Copy(d.state.Holds, state.Holds)
		maps.Copy(d.state.Machines, state.Machines)
	}
	stored.Scan(answerPrefix, func(_ string, value []byte) bool {
		answer := readOwn[message.Answer](d.c, value)
		d.answers[answer.ID] = answer
		return true
	})
}

// readOwn decodes what a controller wrote, which fails only if that one was newer.
func readOwn[T any](c *Controller, data []byte) T {
	value, err := order.Decode[T](data)
	if err != nil {
		c.unreadable(err)
	}
	return value
}

func (d *desk) Apply(tx replica.Tx, _ uint64, data []byte) any {
	command := readOwn[deskCommand](d.c, data)
	if answer := command.Answer; answer != nil {
		if d.served(answer.ID) {
			return nil
		}
		d.answers[answer.ID] = *answer
		tx.Set(servedPrefix+keyOf(answer.ID), []byte{1})
		tx.Set(answerPrefix+keyOf(answer.ID), order.Encode(answer))
	}
	if next := command.Duty; next != nil {
		if last := d.state.Machines[next.Machine]; next.Request == 0 || next.Request > last.Request {
			next.Request = max(next.Request, last.Request)
			d.state.Machines[next.Machine] = *next
		}
	}
	if h := command.Hold; h != nil && h.Reason == "" {
		delete(d.state.Holds, h.App)
	} else if h != nil {
		d.state.Holds[h.App] = h.Reason
	}
	if next := command.Size; next != nil && next.Charter > d.state.Size.Charter {
		d.state.Size = *next
		d.c.grow(next.Machines)
	}
	for _, id := range command.Confirm {
		delete(d.answers, id)
		tx.Delete(answerPrefix + keyOf(id))
	}
	tx.Set(deskStateKey, order.Encode(d.state))
	d.c.reporter.changed(command.Confirm == nil)
	d.c.wake.Within(0)
	return nil
}

func (d *desk) NewEpoch(tx replica.Tx, _ uint64, note []byte) {
	d.state.Floor = readOwn[message.Epoch](d.c, note).Request
	tx.Set(deskStateKey, order.Encode(d.state))
}

func (d *desk) served(request uint64) bool {
	_, ok := d.stored.Get(servedPrefix + keyOf(request))
	return ok
}

func (d *desk) holds(app string) bool { return d.state.Holds[app] != "" || d.state.Holds[""] != "" }

func (d *desk) retired(machine int) bool { return d.state.Machines[machine].Action == message.Retire }

// excused reports whether a machine is drained or retired.
func (d *desk) excused(machine int) bool {
	action := d.state.Machines[machine].Action
	return action == message.Drain || action == message.Retire
}

// propose commits a command, for as long as this controller leads.
func (d *desk) propose(command deskCommand, done func()) {
	c, reign := d.c, d.c.reign
	c.group.Propose(deskTag, order.Encode(command), func(_ any, err error) {
		if err == nil {
			done()
			return
		}
		c.loop.After(c.wall(commitRetry), func() {
			if reign == c.reign {
				d.propose(command, done)
			}
		})
	})
}

func (d *desk) confirm(answers []uint64, done func()) {
	if slices.ContainsFunc(answers, func(id uint64) bool { _, open := d.answers[id]; return open }) {
		d.propose(deskCommand{Confirm: answers}, done)
	} else {
		done()
	}
}

func (d *desk) describe(report *message.Report) {
	report.Answers, report.Hold = slices.Sorted(maps.Keys(d.answers)), d.state.Holds[""]
	for index := range d.c.machines {
		if d.retired(index) {
			report.Retired.Add(index)
		} else if d.excused(index) {
			report.Drained.Add(index)
		}
	}
}
