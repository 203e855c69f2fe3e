package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/site"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// partsAtOnce bounds the parts of a file in the leader's memory, and partReads those asked of its machine.
	partsAtOnce, partReads = 128, 8
	// snapshotPatience is how long a fetch waits for the machine that has its snapshot.
	snapshotPatience = 24 * time.Hour
)

// fetch is a file on its way to the ground. It is only in the leader's memory: the
// request stays open, and a machine keeps the snapshot, until the ground has all of
// it. So the next leader goes on with the same bytes.
type fetch struct {
	// file is the best copy so far, and chosen is set once its machine is asked for a snapshot.
	file   *message.File
	chosen bool
	// refusal is the first reason that a machine gave for having no copy.
	refusal string

	// Each part is read from the machine, posted, handed to the next hop, and then seen to have arrived.
	reading, posted, handed, arrived span.Set
	// overdue rings when all of that has stood still for a round trip.
	overdue *loop.Alarm
}

func (f *fetch) sending() bool { return f != nil && f.chosen && f.file.Parts > 0 }

// fetches reports whether a file of an app has yet to reach the ground. A purge would delete its snapshot.
func (d *controls) fetches(name string) bool {
	return slices.ContainsFunc(d.oneOffs, func(e *oneOff) bool { return e.Action == message.Fetch && e.App == name })
}

func (d *controls) askMachine(e *oneOff, machine int, read order.ReadFile) {
	read.Request, read.App, read.Path = e.ID, e.App, e.Path
	d.c.send(machine, order.ToAgent{ReadFile: &read})
}

// locate asks the machines that have the app's data when each last changed the
// file, unless an earlier leader has chosen one.
func (d *controls) locate(e *oneOff, a *tracked) {
	c := d.c
	e.fetch = &fetch{overdue: loop.NewAlarm(c.loop, func() { d.resend(e) })}
	if machine, chosen := d.SourceOf(e.ID); chosen && machine < len(c.machines) {
		d.beginSending(e, machine)
		return
	}
	// A machine that is only restarting may have the file, and asking again costs a round trip.
	for index, m := range c.machines {
		if !m.Present && !d.retired(index) && !c.passed(m.Since, c.grace()) {
			e.begun = false
			return
		}
	}
	if away := c.dataAway(a); len(away) > 0 && e.Machine == message.AnyMachine {
		d.finish(e, truncate(fmt.Sprintf("machines %v are out of reach, and may have a newer copy; name another with --machine, or retire them", away), app.LongestNote))
		return
	}
	if !c.node.CanSendParts() {
		d.finish(e, "none of the cluster's relays has level 2; upgrade one, and run `lodestar levels raise`")
		return
	}
	for _, s := range c.present(a) {
		if named := s.Machine == e.Machine; (named || e.Machine == message.AnyMachine) && s.MayBeRead(a.Record.Purged, named) {
			e.owing = append(e.owing, s.Machine)
			d.askMachine(e, s.Machine, order.ReadFile{Step: order.LookForFile})
		}
	}
	if len(e.owing) == 0 {
		d.finish(e, "no machine that was asked is in reach and has data of the app")
		return
	}
	c.loop.After(c.wall(readWait), func() {
		if len(e.owing) > 0 {
			d.finish(e, fmt.Sprintf("machines %v did not answer", e.owing))
		}
	})
}

// dataAway lists the machines out of reach that have an app's data, or may have for all that this leader knows.
func (c *Controller) dataAway(a *tracked) (away []int) {
	version := c.view(a).Shown()
	stateful := version != nil && version.Spec.Stateful
	for index, m := range c.machines {
		s, homes := a.Slots[index], a.Record.Homes
		if !m.Present && !c.controls.retired(index) && (s != nil && s.DataSince != 0 || slices.Contains(homes, index) || !m.Heard && !stateful) {
			away = append(away, index)
		}
	}
	return away
}

func (d *controls) beginSending(e *oneOff, machine int) {
	f := e.fetch
	f.file, f.chosen = &message.File{Machine: machine}, true
	d.askMachine(e, machine, order.ReadFile{Step: order.TakeSnapshot})
	d.expectProgress(f)
	d.c.reporter.changed(true)
}

// machineReturned asks again for what a machine's last session left unanswered.
func (d *controls) machineReturned(machine int) {
	for _, e := range d.oneOffs {
		if f := e.fetch; f != nil && f.chosen && f.file.Machine == machine {
			f.reading = nil
			d.askMachine(e, machine, order.ReadFile{Step: order.TakeSnapshot})
		}
	}
}

func (d *controls) hearFile(machine int, found order.File) {
	e := d.oneOff(found.Request)
	if e == nil || e.fetch == nil {
		return
	}
	found.File.Machine = machine
	if found.Problem != "" {
		found.Problem = truncate(fmt.Sprintf("machine %d cannot send the file: %s", machine, found.Problem), app.LongestNote)
	}
	switch f := e.fetch; {
	case found.Step == order.LookForFile:
		d.hearOfCopy(e, found)
	case !f.chosen || f.file.Machine != machine:
	case found.Problem != "":
		d.finish(e, found.Problem)
	case found.Step == order.TakeSnapshot:
		if *f.file != found.File {
			d.withdrawParts(e, f.posted)
			f.file, f.reading, f.handed, f.arrived = &found.File, nil, found.Handed.Set(), nil
		}
		d.sendParts(e)
	case found.Step == order.ReadPart && found.File == *f.file && f.reading.Has(found.Index):
		d.postPart(e, found.Index, found.Data)
	}
}

// hearOfCopy chooses the copy that was changed last.
func (d *controls) hearOfCopy(e *oneOff, found order.File) {
	f, machine := e.fetch, found.File.Machine
	if !slices.Contains(e.owing, machine) {
		return
	}
	e.owing = slices.DeleteFunc(e.owing, func(owing int) bool { return owing == machine })
	f.refusal = cmp.Or(f.refusal, found.Problem)
	if found.Problem == "" &&
		(f.file == nil || cmp.Or(cmp.Compare(found.File.Modified, f.file.Modified), f.file.Machine-machine) > 0) {
		f.file = &found.File
	}
	switch {
	case len(e.owing) > 0:
	case f.file == nil:
		d.finish(e, f.refusal)
	default:
		d.propose(site.Command{Source: &site.Source{Request: e.ID, Machine: f.file.Machine}}, func() {
			if d.oneOff(e.ID) == e {
				d.beginSending(e, f.file.Machine)
			}
		})
	}
}

func (e *oneOff) partKey(index int) string {
	return message.PartKey(e.ID, e.fetch.file.Packed, index)
}

func (d *controls) postPart(e *oneOff, index int, data []byte) {
	f := e.fetch
	f.reading = f.reading.Without(index)
	f.posted.Add(index, index+1)
	part := message.Part{Request: e.ID, Time: d.c.now(), File: *f.file, Index: index, Data: data}
	d.c.node.PostPart(e.partKey(index), wire.Encode(part), func() {
		f.posted = f.posted.Without(index)
		f.handed.Add(index, index+1)
		d.noteHanded(e)
		d.expectProgress(f)
		d.sendParts(e)
	})
	d.sendParts(e)
}

func (d *controls) noteHanded(e *oneOff) {
	d.askMachine(e, e.fetch.file.Machine, order.ReadFile{Step: order.NoteHanded, Handed: e.fetch.handed.Runs(), Patience: d.c.node.AnswerTime()})
}

func (d *controls) withdrawParts(e *oneOff, parts span.Set) {
	for index := range parts.All {
		d.c.node.WithdrawPart(e.partKey(index))
	}
	e.fetch.posted = e.fetch.posted.Minus(parts)
}

// sendParts takes what the receipt says, and asks the machine for the next parts that nobody has.
func (d *controls) sendParts(e *oneOff) {
	f := e.fetch
	var arrived span.Set
	for _, file := range d.receipt.Files {
		if file.Request == e.ID && file.Packed == f.file.Packed {
			arrived = file.Parts.Set()
		}
	}
	if len(arrived.Minus(f.arrived)) > 0 {
		d.expectProgress(f)
		if len(f.arrived) > 0 { // a leader's first receipt may be old news
			d.noteHanded(e)
		}
	}
	// A part that a receipt has shown counts as handed over. So if the next one lacks it,
	// as that of a new leader on the ground may, it is not sent again before it is overdue.
	f.arrived, f.handed = arrived, f.handed.Or(arrived)
	d.withdrawParts(e, f.posted.And(arrived))
	free := min(partReads, partsAtOnce-f.posted.Count()) - f.reading.Count()
	for index := range span.Whole(f.file.Parts).Minus(f.handed).Minus(f.posted).Minus(f.reading).First(max(0, free)).All {
		f.reading.Add(index, index+1)
		d.askMachine(e, f.file.Machine, order.ReadFile{Step: order.ReadPart, Index: index})
	}
}

func (d *controls) expectProgress(f *fetch) {
	f.overdue.Stop()
	f.overdue.Within(d.c.node.AnswerTime())
}

// resend takes for lost the parts that have not arrived. Custody saves time, but only
// this makes delivery certain. Those still on offer are signed anew too, since their
// key may have been replaced.
func (d *controls) resend(e *oneOff) {
	f, c := e.fetch, d.c
	if d.oneOff(e.ID) != e {
		return
	}
	if index := f.file.Machine; !c.machines[index].Present && (d.retired(index) || c.passed(c.machines[index].Since, snapshotPatience)) {
		d.finish(e, fmt.Sprintf("machine %d, which was sending the file, is out of reach", index))
		return
	}
	d.expectProgress(f)
	if f.sending() {
		d.withdrawParts(e, f.posted)
		f.handed, f.reading = nil, nil
		d.sendParts(e)
	}
}

// resendFiles is for when the site has a new key, since its neighbours drop what the last one signed.
func (d *controls) resendFiles() {
	for _, e := range slices.Clone(d.oneOffs) {
		if e.fetch != nil && e.fetch.sending() {
			d.resend(e)
		}
	}
}

// hearOfFiles takes what a receipt says of the files under way.
func (d *controls) hearOfFiles(receipt message.Receipt) {
	d.receipt = receipt
	for _, e := range slices.Clone(d.oneOffs) {
		if e.fetch != nil && slices.Contains(receipt.Answers, e.ID) {
			d.oneOffs = slices.DeleteFunc(d.oneOffs, func(other *oneOff) bool { return other == e })
			d.endFetch(e)
			d.propose(site.Command{Answer: &message.Answer{ID: e.ID}, Confirm: []uint64{e.ID}}, e.done)
		} else if e.fetch.sending() {
			d.sendParts(e)
		}
	}
}

func (d *controls) endFetch(e *oneOff) {
	if f := e.fetch; f != nil && f.chosen {
		f.overdue.Stop()
		d.withdrawParts(e, f.posted)
		d.askMachine(e, f.file.Machine, order.ReadFile{Step: order.DropSnapshot})
	}
}
