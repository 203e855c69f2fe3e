package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

const controlsTag replica.Tag = "desk"

// controls carries out what the crew and the ground ask of the cluster as a whole.
type controls struct {
	*site.Desk
	c *Controller

	oneOffs []*oneOff
	// receipt is the latest, which may come before the fetch that it speaks of.
	receipt message.Receipt
	// reviewed is the keepers' controls as the apps last acted on it.
	reviewed digest.Short
	// notingStopped is set while the keepers record what noteStopped has found.
	notingStopped bool
	// logged has the IDs of the crew's actions that this tenure has recalled, or seen confirmed.
	logged map[uint64]bool
}

// readOwn decodes what a controller wrote, which fails only if that one was newer.
func readOwn[T any](c *Controller, data []byte) T {
	value, err := order.Decode[T](data)
	if err != nil {
		c.unreadable(err)
	}
	return value
}

// current is the keepers' controls.
func (d *controls) current() known.Controls { return d.c.keeper.Site().Controls }

// review makes the apps take a step if the keepers' controls has changed.
func (d *controls) review() {
	d.recallDeeds()
	if sum := d.current().Sum; sum != d.reviewed {
		d.reviewed = sum
		d.c.wake.Within(0)
		d.c.reporter.changed(true)
	}
}

// record has the keepers record a command's hold and duty, while this controller leads.
func (d *controls) record(command site.Command, done func(error)) {
	c, tenure := d.c, d.c.office.Number
	revised := func() (known.Controls, bool) {
		holds, duties := map[string]string{}, map[int]known.Duty{}
		maps.Copy(holds, d.current().Holds)
		maps.Copy(duties, d.current().Duties)
		last, renewed := d.current(), false
		if command.Hold != nil && command.Hold.Reason != "" {
			last, renewed = c.keeper.Site().WithoutHearsay(command.Hold.App)
		}
		if !command.Amend(holds, duties) && !renewed {
			return known.Controls{}, false
		}
		return last.Revise(c.office.Position().Epoch, c.office.Fence.Term, holds, duties), true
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
			} else if duty != nil && duty.Action == message.Retire {
				c.office.HearOfRetirement(duty.Machine)
			}
			done(nil)
		}
	})
}

func (d *controls) markSeeded() {
	if d.Unseeded() {
		d.propose(site.Command{Recorded: true}, func() {})
	}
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
func (d *controls) propose(command site.Command, done func()) {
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
	d.confirmDeeds(crew)
	if d.Awaits(answers, crew) {
		d.propose(site.Command{Confirm: answers, ConfirmCrew: crew}, done)
	} else {
		done()
	}
}

func (d *controls) describe(report *message.Report) {
	report.Answers, report.Hold = slices.Sorted(maps.Keys(d.Answers)), d.current().Holds[""]
	report.Crew, report.Calendar = d.Crew(), d.c.calendar.Since(d.c.now())
	report.Controls = message.Change{Epoch: d.current().Epoch, Revision: d.current().Revision}
	for _, e := range d.oneOffs {
		if e.fetch != nil && e.fetch.chosen {
			report.Answers = append(report.Answers, e.ID)
		}
	}
	for index := range d.c.size {
		if d.retired(index) {
			report.Retired.Add(index)
			if d.c.machines[index].Present {
				report.RetiredUp.Add(index)
			} else {
				report.RetiredDown.Add(index)
			}
			if d.current().Duties[index].MayRun {
				report.MayRun.Add(index)
			}
		} else if d.excused(index) {
			report.Drained.Add(index)
		}
	}
}
