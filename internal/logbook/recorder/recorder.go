// Package recorder keeps a machine's entries until its leader has them on pages that
// would outlive it. Events are on disk meanwhile, and samples only in memory.
package recorder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/logbook"
	"lodestar/internal/logbook/lines"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const (
	eventPrefix = "recorder/event/"
	tallyPrefix = "recorder/lines/"
	aliveKey    = "recorder/alive"
	// aliveGap is the seconds between two writes of the time. It spares a small computer's flash.
	aliveGap = 10 * 60
	// mostEvents and mostReadings wait for a leader. The oldest then give way.
	mostEvents, mostReadings = 200, 10_000
	// mostLines of each app wait besides.
	mostLines = 50
	// clockSlack, in wall time, is more than a message takes. Only a larger difference shows a wrong clock.
	clockSlack = 10 * time.Second
)

// Recorder is one machine's.
type Recorder struct {
	*logbook.Pen
	loop loop.Loop
	kv   disk.KV
	// send is nil while there is no leader that keeps a logbook.
	send func(logbook.Entry)
	// events and samples wait for an Ack, oldest first.
	events, samples []logbook.Entry
	readings        int
	seq             uint64
	// offset corrects this machine's clock to its leader's, in seconds.
	offset int64
	// alive is the time that was last written.
	alive int64
}

// Open takes up the events that an earlier process left. It uses the keys that start with "recorder/".
func Open(l loop.Loop, kv disk.KV) *Recorder {
	r := &Recorder{loop: l, kv: kv}
	r.Pen = logbook.NewPen(l, r.Now, r.keep)
	kv.Scan(eventPrefix, func(_ string, data []byte) bool {
		if event, err := wire.Decode[logbook.Event](data); err == nil {
			r.events = append(r.events, r.enter(logbook.Entry{Event: &event}))
		}
		return true
	})
	stored, _ := kv.Get(aliveKey)
	r.alive, _ = wire.Decode[int64](stored)
	return r
}

// LastAlive is a time, within some minutes of the last sample, at which the machine was running. It is 0 if there is none.
func (r *Recorder) LastAlive() int64 { return r.alive }

// Now is the site's time, in Unix seconds.
func (r *Recorder) Now() int64 { return r.loop.Now().Unix() + r.offset }

func keyOf(e *logbook.Event) string {
	return fmt.Sprintf("%s%09x/%x/%08x", eventPrefix, e.Time, e.Epoch, e.Number)
}

func (r *Recorder) enter(entry logbook.Entry) logbook.Entry {
	r.seq++
	entry.Seq = r.seq
	if r.send != nil {
		r.send(entry)
	}
	return entry
}

func (r *Recorder) keep(event logbook.Event) {
	var batch disk.Batch
	batch.Set(keyOf(&event), wire.Encode(event))
	r.events = append(r.events, r.enter(logbook.Entry{Event: &event}))
	if crowded := r.crowded(event); len(crowded) > 1 {
		// The second becomes a gap that stands for both.
		first, second := r.events[crowded[0]].Event, r.events[crowded[1]].Event
		gap := &logbook.Event{
			Epoch: second.Epoch, Number: second.Number, Since: cmp.Or(first.Since, first.Time), Time: second.Time, Source: second.Source,
			Kind: logbook.Gap, Text: "events were dropped, since no controller took them",
		}
		if event.Kind.OfLines() {
			gap.Kind, gap.App, gap.Text = logbook.Unsent, event.App, "no controller took them"
		}
		batch.Delete(keyOf(first))
		batch.Set(keyOf(gap), wire.Encode(gap))
		r.events[crowded[1]].Event = gap
		r.events = slices.Delete(r.events, crowded[0], crowded[0]+1)
	}
	r.kv.Write(&batch)
	r.kv.Sync(func() {})
}

// crowded lists the events that share their room with a new one, if there are too many. Each app's lines have their own.
func (r *Recorder) crowded(latest logbook.Event) (places []int) {
	most := mostEvents
	if latest.Kind.OfLines() {
		most = mostLines
	}
	for i, entry := range r.events {
		if e := entry.Event; e.Kind.OfLines() == latest.Kind.OfLines() && (!e.Kind.OfLines() || e.App == latest.App) {
			places = append(places, i)
		}
	}
	if len(places) <= most {
		return nil
	}
	return places
}

// Tally is the last that was kept of an app's lines.
func (r *Recorder) Tally(app string) lines.Tally {
	stored, _ := r.kv.Get(tallyPrefix + app)
	tally, _ := wire.Decode[lines.Tally](stored) // without it, some lines are counted again
	return tally
}

// KeepTally comes before the events that it has told. It is then durable if they are, so a restart tells none again.
func (r *Recorder) KeepTally(app string, tally lines.Tally) {
	var batch disk.Batch
	batch.Set(tallyPrefix+app, wire.Encode(tally))
	r.kv.Write(&batch)
}

// Sample records the readings of one moment.
func (r *Recorder) Sample(at int64, readings []logbook.Reading) {
	r.samples = append(r.samples, r.enter(logbook.Entry{Time: at, Readings: readings}))
	for r.readings += len(readings); r.readings > mostReadings; {
		r.dropSample()
	}
	if max(at-r.alive, r.alive-at) >= aliveGap {
		var batch disk.Batch
		r.alive = at
		batch.Set(aliveKey, wire.Encode(at))
		r.kv.Write(&batch)
		r.kv.Sync(func() {})
	}
}

func (r *Recorder) dropSample() {
	r.readings -= len(r.samples[0].Readings)
	r.samples[0], r.samples = logbook.Entry{}, r.samples[1:]
}

// Connect sends a new leader all that waits, and then each entry as it comes. nil ends that.
func (r *Recorder) Connect(send func(logbook.Entry)) {
	r.send = send
	if send == nil {
		return
	}
	waiting := slices.Concat(r.events, r.samples)
	slices.SortFunc(waiting, func(a, b logbook.Entry) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, entry := range waiting {
		send(entry)
	}
}

// Acknowledge forgets what the leader has made safe, and takes up its time.
func (r *Recorder) Acknowledge(ack logbook.Ack) {
	off := time.Unix(ack.Time, 0).Sub(r.loop.Now())
	r.offset = 0
	if off.Abs() > loop.Wall(r.loop, clockSlack) {
		r.offset = int64(off.Seconds())
	}
	for len(r.samples) > 0 && r.samples[0].Seq <= ack.Seq {
		r.dropSample()
	}
	var batch disk.Batch
	for ; len(r.events) > 0 && r.events[0].Seq <= ack.Seq; r.events = r.events[1:] {
		batch.Delete(keyOf(r.events[0].Event))
	}
	if len(batch.Changes) > 0 {
		r.kv.Write(&batch)
	}
}
