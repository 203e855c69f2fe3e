package cluster

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

const controlsTag replica.Tag = "desk"

const (
	controlsStateKey = "state"
	answerPrefix     = "answer/"
	// servedPrefix marks each request that was ever answered, against replays.
	servedPrefix = "served/"
	// sourcePrefix has the source of each open fetch.
	sourcePrefix = "source/"
)

// controls is the state that belongs to no app. The keepers hold the crew's holds and
// the machines that are out of service; the log has a copy,
// and the answers to the ground's requests.
type controls struct {
	c       *Controller
	stored  disk.Reader
	state   controlsState
	answers map[uint64]message.Answer

	oneOffs []*oneOff
	// receipt is the latest, which may come before the fetch that it speaks of.
	receipt message.Receipt
	// reviewed is the keepers' controls as the apps last acted on it.
	reviewed digest.Short
}

type controlsState struct {
	// Holds maps an app, or "" for all, to the crew's reason.
	Holds    map[string]string  `cbor:"1,keyasint,omitempty"`
	Machines map[int]known.Duty `cbor:"2,keyasint,omitempty"`
	// Floor is the last request from before the controllers lost their log.
	Floor uint64     `cbor:"3,keyasint,omitempty"`
	Size  known.Size `cbor:"10,keyasint,omitzero"`
	// Recorded is false if release 7496711 made the last change, without the keepers.
	Recorded bool    `cbor:"30,keyasint,omitempty"`
	Crew     crewLog `cbor:"200,keyasint,omitzero"`
}

// noMachine stands for no machine. Release 25c844c gave it a duty in every log that has had a hold.
const noMachine = -1

// hold is set with a reason, and lifted without one.
type hold struct {
	App    string `cbor:"1,keyasint,omitempty"`
	Reason string `cbor:"2,keyasint,omitempty"`
}

type controlsCommand struct {
	// Answer voids the whole command if its request has been answered before.
	Answer   *message.Answer `cbor:"1,keyasint,omitempty"`
	Duty     *known.Duty     `cbor:"2,keyasint,omitempty"`
	Hold     *hold           `cbor:"3,keyasint,omitempty"`
	Confirm  []uint64        `cbor:"4,keyasint,omitempty"`
	Size     *known.Size     `cbor:"10,keyasint,omitempty"`
	Recorded bool            `cbor:"30,keyasint,omitempty"`
	Source   *source         `cbor:"95,keyasint,omitempty"`
	// Again lets Answer follow one that the ground has confirmed.
	Again bool `cbor:"96,keyasint,omitempty"`
	// Crew is added to the crew's log, and ConfirmCrew ends it up to that ID.
	Crew        *message.CrewAction `cbor:"200,keyasint,omitempty"`
	ConfirmCrew uint64              `cbor:"201,keyasint,omitempty"`
}

func (d *controls) Load(stored disk.Reader) {
	d.state, d.answers = controlsState{Holds: map[string]string{}, Machines: map[int]known.Duty{}}, map[uint64]message.Answer{}
	if value, ok := stored.Get(controlsStateKey); ok {
		state := readOwn[controlsState](d.c, value)
		d.state.Floor, d.state.Size, d.state.Recorded = state.Floor, state.Size, state.Recorded
		d.state.Crew = state.Crew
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

func (d *controls) Apply(tx replica.Tx, _ uint64, data []byte) any {
	command := readOwn[controlsCommand](d.c, data)
	if answer := command.Answer; answer != nil {
		if _, unconfirmed := d.answers[answer.ID]; unconfirmed || d.served(answer.ID) && !command.Again {
			return nil
		}
		d.answers[answer.ID] = *answer
		tx.Set(servedPrefix+keyOf(answer.ID), []byte{1})
		tx.Set(answerPrefix+keyOf(answer.ID), order.Encode(answer))
		if _, fetched := d.sourceOf(answer.ID); fetched {
			tx.Delete(sourcePrefix + keyOf(answer.ID))
		}
	}
	if chosen := command.Source; chosen != nil && !d.served(chosen.Request) {
		tx.Set(sourcePrefix+keyOf(chosen.Request), order.Encode(chosen))
	}
	if command.amend(d.state.Holds, d.state.Machines) || command.Recorded {
		d.state.Recorded = command.Recorded
	}
	if next := command.Size; next != nil && next.Charter > d.state.Size.Charter {
		d.state.Size = *next
		d.c.grow(next.Machines)
	}
	for _, id := range command.Confirm {
		delete(d.answers, id)
		tx.Delete(answerPrefix + keyOf(id))
	}
	if d.state.Crew = d.state.Crew.after(command.ConfirmCrew); command.Crew != nil {
		d.state.Crew = d.state.Crew.with(*command.Crew)
	}
	tx.Set(controlsStateKey, order.Encode(d.state))
	d.c.reporter.changed(command.Confirm == nil && command.ConfirmCrew == 0)
	d.c.wake.Within(0)
	return nil
}

// amend applies the command's hold and duty, and reports whether that changed anything.
func (command controlsCommand) amend(holds map[string]string, duties map[int]known.Duty) (changed bool) {
	if command.Duty != nil {
		next, last := *command.Duty, duties[command.Duty.Machine]
		if next.Request == 0 || next.Request > last.Request {
			if command.Recorded && next.Request != 0 && next.Action == message.Drain {
				next.Overtaken = cmp.Or(last.Overtaken, last.Request+1)
			}
			next.Request = max(next.Request, last.Request)
			// A retired machine is drained already, and the drain may have been sent first. Release 7496711 undid it.
			if command.Recorded && next.Action == message.Drain && last.Action == message.Retire {
				next.Action = message.Retire
			}
			duties[next.Machine], changed = next, next != last
		} else if last.Overtaken != 0 && next.Request >= last.Overtaken && next.Action != message.Drain {
			// The result is as if they had come in order.
			if last.Action, last.Overtaken = message.Drain, next.Request+1; next.Action == message.Retire {
				last.Action = message.Retire
			}
			duties[next.Machine], changed = last, true
		}
	}
	if h := command.Hold; h != nil {
		changed = changed || holds[h.App] != h.Reason
		if holds[h.App] = h.Reason; h.Reason == "" {
			delete(holds, h.App)
		}
	}
	return changed
}

// current is the keepers' controls.
func (d *controls) current() known.Controls { return d.c.keeper.Site().Controls }

// review makes the apps take a step if the keepers' controls has changed.
func (d *controls) review() {
	if sum := d.current().Sum; sum != d.reviewed {
		d.reviewed = sum
		d.c.wake.Within(0)
		d.c.reporter.changed(true)
	}
}

// record has the keepers record a command's hold and duty, while this controller leads.
func (d *controls) record(command controlsCommand, done func(error)) {
	c, tenure := d.c, d.c.office.Number
	revised := func() (known.Controls, bool) {
		holds, duties := map[string]string{}, map[int]known.Duty{}
		maps.Copy(holds, d.current().Holds)
		maps.Copy(duties, d.current().Duties)
		if !command.amend(holds, duties) {
			return known.Controls{}, false
		}
		return d.current().Revise(c.office.Position().Epoch, holds, duties), true
	}
	next, _ := revised()
	c.keeper.Record(known.Value{Site: &known.Site{Controls: next}}, func() {
		if _, lost := revised(); tenure != c.office.Number {
			done(ErrNotLeader)
		} else if lost { // another change took the same revision
			d.record(command, done)
		} else {
			if duty := command.Duty; duty != nil && d.current().Duties[duty.Machine].Action == message.Enlist {
				c.enlistCopy(duty.Machine)
			}
			done(nil)
		}
	})
}

func (d *controls) unseeded() bool {
	return !d.state.Recorded && len(d.state.Holds)+len(d.state.Machines) > 0
}

// seed is what a new leader at a position has to tell the keepers.
func (d *controls) seed(position known.Position) known.Site {
	site := known.Site{Log: position, Size: d.state.Size, Request: d.state.Floor}
	if d.unseeded() {
		duties := maps.Clone(d.state.Machines)
		delete(duties, noMachine)
		site.Controls = d.current().Revise(position.Epoch, maps.Clone(d.state.Holds), duties)
	} else if recalled := d.current(); recalled.Revision == 0 && len(recalled.Holds)+len(recalled.Duties) > 0 {
		site.Controls = recalled.Revise(position.Epoch, recalled.Holds, recalled.Duties)
	}
	return site
}

func (d *controls) markSeeded() {
	if d.unseeded() {
		d.propose(controlsCommand{Recorded: true}, func() {})
	}
}

func (d *controls) NewEpoch(tx replica.Tx, _ uint64, note []byte) {
	d.state.Floor = max(d.state.Floor, readOwn[message.Epoch](d.c, note).Request)
	tx.Set(controlsStateKey, order.Encode(d.state))
}

func (d *controls) served(request uint64) bool {
	_, ok := d.stored.Get(servedPrefix + keyOf(request))
	return ok
}

func (d *controls) holds(app string) bool {
	return d.current().Holds[app] != "" || d.current().Holds[""] != ""
}

func (d *controls) retired(machine int) bool {
	return machine >= d.c.size || d.current().Duties[machine].Action == message.Retire
}

// excused reports whether a machine is drained or retired.
func (d *controls) excused(machine int) bool {
	return d.retired(machine) || d.current().Duties[machine].Action == message.Drain
}

// propose commits a command, for as long as this controller leads.
func (d *controls) propose(command controlsCommand, done func()) {
	c, tenure := d.c, d.c.office.Number
	c.group.Propose(controlsTag, order.Encode(command), func(_ any, err error) {
		if err == nil {
			done()
			return
		}
		c.loop.After(c.wall(commitRetry), func() {
			if tenure == c.office.Number {
				d.propose(command, done)
			}
		})
	})
}

func (d *controls) confirm(answers []uint64, crew uint64, done func()) {
	if d.state.Crew.index(crew) >= 0 || slices.ContainsFunc(answers, func(id uint64) bool { _, open := d.answers[id]; return open }) {
		d.propose(controlsCommand{Confirm: answers, ConfirmCrew: crew}, done)
	} else {
		done()
	}
}

func (d *controls) describe(report *message.Report) {
	report.Answers, report.Hold = slices.Sorted(maps.Keys(d.answers)), d.current().Holds[""]
	report.Crew = d.state.Crew.Actions
	report.Controls = message.Change{Epoch: d.current().Epoch, Revision: d.current().Revision}
	for _, e := range d.oneOffs {
		if e.fetch != nil && e.fetch.chosen {
			report.Answers = append(report.Answers, e.ID)
		}
	}
	for index := range d.c.size {
		if d.retired(index) {
			if report.Retired.Add(index); d.c.machines[index].Present {
				report.RetiredUp.Add(index)
			} else {
				report.RetiredDown.Add(index)
			}
		} else if d.excused(index) {
			report.Drained.Add(index)
		}
	}
}
