package site

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

const (
	stateKey     = "state"
	answerPrefix = "answer/"
	// servedPrefix marks each request that was ever answered, against replays.
	servedPrefix = "served/"
	// sourcePrefix has the source of each open fetch.
	sourcePrefix = "source/"
)

// Desk is the part of the controllers' log that belongs to no app: the answers to the ground's requests, what
// the crew has done, and a copy of the holds and duties that the keepers hold. It is a replica.Machine.
type Desk struct {
	// Answers are those that the ground has yet to confirm.
	Answers map[uint64]message.Answer
	// OnUnreadable is told of what a newer version has written, OnSize of a new count of
	// machines, and OnApplied of each command, and whether that is news for the ground.
	OnUnreadable func(error)
	OnSize       func()
	OnApplied    func(news bool)
	// OnCrew, if set, is told of each of the crew's actions.
	OnCrew func(message.CrewAction)

	stored disk.Reader
	state  deskState
}

type deskState struct {
	// Holds maps an app, or "" for all, to the crew's reason.
	Holds    map[string]string  `cbor:"1,keyasint,omitempty"`
	Machines map[int]known.Duty `cbor:"2,keyasint,omitempty"`
	// Floor is the last request from before the controllers lost their log.
	Floor uint64     `cbor:"3,keyasint,omitempty"`
	Size  known.Size `cbor:"10,keyasint,omitzero"`
	// Recorded is false if release 1.0 made the last change, without the keepers.
	Recorded bool    `cbor:"30,keyasint,omitempty"`
	Crew     crewLog `cbor:"200,keyasint,omitzero"`
}

// noMachine stands for no machine. Release 2.0 gave it a duty in every log that has had a hold.
const noMachine = -1

// Hold is set with a reason, and lifted without one.
type Hold struct {
	App    string `cbor:"1,keyasint,omitempty"`
	Reason string `cbor:"2,keyasint,omitempty"`
}

// Command is one entry of the log for a Desk.
type Command struct {
	// Answer voids the whole command if its request has been answered before.
	Answer   *message.Answer `cbor:"1,keyasint,omitempty"`
	Duty     *known.Duty     `cbor:"2,keyasint,omitempty"`
	Hold     *Hold           `cbor:"3,keyasint,omitempty"`
	Confirm  []uint64        `cbor:"4,keyasint,omitempty"`
	Size     *known.Size     `cbor:"10,keyasint,omitempty"`
	Recorded bool            `cbor:"30,keyasint,omitempty"`
	Source   *Source         `cbor:"95,keyasint,omitempty"`
	// Again lets Answer follow one that the ground has confirmed.
	Again bool `cbor:"96,keyasint,omitempty"`
	// Crew is added to the crew's log, and ConfirmCrew ends it up to that ID.
	Crew        *message.CrewAction `cbor:"200,keyasint,omitempty"`
	ConfirmCrew uint64              `cbor:"201,keyasint,omitempty"`
	// Recalled marks a Crew that an earlier log had.
	Recalled bool `cbor:"620,keyasint,omitempty"`
}

// Source is the machine that a fetch is served from. It is in the log before that
// machine takes a snapshot, so a new leader waits for it, and starts no other.
type Source struct {
	Request uint64 `cbor:"1,keyasint"`
	Machine int    `cbor:"2,keyasint"`
}

// Load implements replica.Machine.
func (d *Desk) Load(stored disk.Reader) {
	d.stored = stored
	d.state, d.Answers = deskState{Holds: map[string]string{}, Machines: map[int]known.Duty{}}, map[uint64]message.Answer{}
	if value, ok := stored.Get(stateKey); ok {
		state := read[deskState](d, value)
		d.state.Floor, d.state.Size, d.state.Recorded = state.Floor, state.Size, state.Recorded
		d.state.Crew = state.Crew
		d.OnSize()
		maps.Copy(d.state.Holds, state.Holds)
		maps.Copy(d.state.Machines, state.Machines)
	}
	stored.Scan(answerPrefix, func(_ string, value []byte) bool {
		answer := read[message.Answer](d, value)
		d.Answers[answer.ID] = answer
		return true
	})
}

// Apply implements replica.Machine.
func (d *Desk) Apply(tx replica.Tx, _ uint64, data []byte) any {
	command := read[Command](d, data)
	if answer := command.Answer; answer != nil {
		if _, unconfirmed := d.Answers[answer.ID]; unconfirmed || d.Served(answer.ID) && !command.Again {
			return nil
		}
		d.Answers[answer.ID] = *answer
		tx.Set(servedPrefix+keyOf(answer.ID), []byte{1})
		tx.Set(answerPrefix+keyOf(answer.ID), order.Encode(answer))
		if _, fetched := d.SourceOf(answer.ID); fetched {
			tx.Delete(sourcePrefix + keyOf(answer.ID))
		}
	}
	if chosen := command.Source; chosen != nil && !d.Served(chosen.Request) {
		tx.Set(sourcePrefix+keyOf(chosen.Request), order.Encode(chosen))
	}
	if command.Amend(d.state.Holds, d.state.Machines) || command.Recorded {
		d.state.Recorded = command.Recorded
	}
	if next := command.Size; next != nil && next.Charter > d.state.Size.Charter {
		d.state.Size = *next
		d.OnSize()
	}
	for _, id := range command.Confirm {
		delete(d.Answers, id)
		tx.Delete(answerPrefix + keyOf(id))
	}
	d.state.Crew = d.state.Crew.after(command.ConfirmCrew)
	if command.Crew != nil {
		d.state.Crew = d.state.Crew.with(*command.Crew)
		if d.OnCrew != nil && !command.Recalled {
			d.OnCrew(*command.Crew)
		}
	}
	tx.Set(stateKey, order.Encode(d.state))
	d.OnApplied(command.Confirm == nil && command.ConfirmCrew == 0)
	return nil
}

// NewEpoch implements replica.Machine.
func (d *Desk) NewEpoch(tx replica.Tx, _ uint64, note []byte) {
	d.state.Floor = max(d.state.Floor, read[message.Epoch](d, note).Request)
	tx.Set(stateKey, order.Encode(d.state))
}

// Amend applies the command's hold and duty, and reports whether that changed anything.
func (command Command) Amend(holds map[string]string, duties map[int]known.Duty) (changed bool) {
	if command.Duty != nil {
		next, last := *command.Duty, duties[command.Duty.Machine]
		if next.Request == 0 || next.Request > last.Request {
			if command.Recorded && next.Request != 0 && next.Action == message.Drain {
				next.Overtaken = cmp.Or(last.Overtaken, last.Request+1)
			}
			next.Request = max(next.Request, last.Request)
			// A retired machine is drained already, and the drain may have been sent first. Release 1.0 undid it.
			if command.Recorded && next.Action == message.Drain && last.Action == message.Retire {
				next.Action, next.MayRun = message.Retire, true
			}
			next.MayRun = next.MayRun && (last.Action != message.Retire || last.MayRun)
			duties[next.Machine], changed = next, next != last
		} else if next.Request == last.Request && next.Action == last.Action && last.MayRun && !next.MayRun {
			last.MayRun = false
			duties[next.Machine], changed = last, true
		} else if last.Overtaken != 0 && next.Request >= last.Overtaken && next.Action != message.Drain {
			// The result is as if they had come in order.
			last.Action, last.Overtaken = message.Drain, next.Request+1
			if next.Action == message.Retire {
				last.Action, last.MayRun = message.Retire, next.MayRun
			}
			duties[next.Machine], changed = last, true
		}
	}
	if h := command.Hold; h != nil {
		changed = changed || holds[h.App] != h.Reason
		holds[h.App] = h.Reason
		if h.Reason == "" {
			delete(holds, h.App)
		}
	}
	return changed
}

// Served reports whether a request has ever been answered.
func (d *Desk) Served(request uint64) bool {
	_, ok := d.stored.Get(servedPrefix + keyOf(request))
	return ok
}

// SourceOf is the machine that has been chosen for a fetch.
func (d *Desk) SourceOf(request uint64) (machine int, chosen bool) {
	if stored, ok := d.stored.Get(sourcePrefix + keyOf(request)); ok {
		return read[Source](d, stored).Machine, true
	}
	return 0, false
}

// Unseeded reports whether release 1.0 has left holds or duties that the keepers lack.
func (d *Desk) Unseeded() bool {
	return !d.state.Recorded && len(d.state.Holds)+len(d.state.Machines) > 0
}

// Seed is what a new leader at a position has to tell the keepers.
func (d *Desk) Seed(position known.Position, current known.Controls) known.Site {
	site := known.Site{Log: position, Size: d.state.Size, Request: d.state.Floor}
	if d.Unseeded() {
		duties := maps.Clone(d.state.Machines)
		delete(duties, noMachine)
		site.Controls = current.Revise(position.Epoch, position.Term, maps.Clone(d.state.Holds), duties)
	} else if recalled := current; recalled.Revision == 0 && len(recalled.Holds)+len(recalled.Duties) > 0 {
		site.Controls = recalled.Revise(position.Epoch, position.Term, recalled.Holds, recalled.Duties)
	}
	return site
}

// Size is the last that was committed.
func (d *Desk) Size() known.Size { return d.state.Size }

// Crew lists the crew's actions that the ground has yet to confirm.
func (d *Desk) Crew() []message.CrewAction { return d.state.Crew.Actions }

// Awaits reports whether a confirmation of some answers, and of one of the crew's actions, is news.
func (d *Desk) Awaits(answers []uint64, crew uint64) bool {
	return d.state.Crew.index(crew) >= 0 || slices.ContainsFunc(answers, func(id uint64) bool { _, open := d.Answers[id]; return open })
}

func read[T any](d *Desk, data []byte) T {
	value, err := order.Decode[T](data)
	if err != nil {
		d.OnUnreadable(err)
	}
	return value
}
