package agent

import (
	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/cluster/order"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/lines"
	"lodestar/internal/logbook/printed"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/spec"
)

// Printer is a Runtime that can give all that it keeps of an app's output.
type Printer interface {
	Runtime
	// Output reads from some places on, and context bytes before them. done is never called inside the call.
	Output(app string, hook bool, after []printed.Place, context int, done func(printed.Output))
}

// readOutput gives a slot's output, and what its lines must go through.
func readOutput(s *slot, hook bool, after []printed.Place, done func(printed.Output, lines.Splitter)) {
	runtime := s.agent.runtime(s.Runtime)
	printer, prints := as[Printer](runtime)
	if !prints {
		s.agent.loop.Post(func() { done(printed.Output{}, nil) })
		return
	}
	var secrets mask.Mask
	if wrapped, ok := runtime.(*masked); ok {
		secrets = wrapped.masks[s.app].adopted
	}
	printer.Output(s.app, hook, after, secrets.Reach(), func(output printed.Output) { done(output, secrets.Lines) })
}

// search answers a Read that chooses among the lines.
func search(s *slot, read order.Read, done func(text []byte, dropped int64)) {
	pattern, err := spec.ParsePattern(read.Search.Pattern)
	if err != nil {
		done([]byte("lodestar: "+err.Error()+"\n"), 0)
		return
	}
	query := lines.Query{Pattern: pattern, Oldest: read.Search.Oldest, Newest: read.Search.Newest}
	readOutput(s, read.Hook, nil, func(output printed.Output, split lines.Splitter) {
		var text []byte
		var dropped int64
		s.agent.loop.Go(func() { text, dropped = lines.Search(output, split, query, read.Limit) }, func() { done(text, dropped) })
	})
}

// follower puts in the logbook the lines that an app's file asks for. It looks every minute while the app runs,
// and at each start and end, since a machine keeps the logs of only two starts.
type follower struct {
	slot  *slot
	tally lines.Tally
	next  *loop.Alarm
	// keep and job are of the spec that it reads by. keep is empty once all that has ended is read.
	keep string
	job  bool
	// seen is the instance or run at the last step. again is set if that changed during a reading.
	seen           string
	reading, again bool
	// looked is false until this process has read once. What it has not stored of its place shows no loss.
	looked bool
}

// followLines is part of each step of a slot.
func followLines(s *slot) {
	if s.follower == nil {
		if keptLines(s).Logs.Keep == "" {
			return
		}
		s.follower = &follower{slot: s, seen: "nothing yet", tally: s.agent.recorder.Tally(s.app)}
		s.follower.next = loop.NewAlarm(s.agent.loop, s.follower.look)
	}
	f, now := s.follower, printing(s)
	if now != f.seen {
		f.seen = now
		f.look()
	}
}

// keptLines is the spec that says which lines are kept.
func keptLines(s *slot) spec.App {
	switch {
	case s.hook != nil && s.hook.Version.Spec.Job:
		return s.hook.Version.Spec
	case s.Version != nil:
		return s.Version.Spec
	case s.instance != nil:
		return s.instance.version.Spec
	}
	return spec.App{}
}

// printing tells one instance or run from the next, and one pattern. It is empty while none has lines to keep.
func printing(s *slot) string {
	switch app := keptLines(s); {
	case app.Logs.Keep != "" && app.Job && s.hook != nil && s.hook.id != "":
		return s.hook.id + " " + app.Logs.Keep
	case app.Logs.Keep != "" && s.instance != nil:
		return s.instance.id + " " + app.Logs.Keep
	}
	return ""
}

func (f *follower) look() {
	s, a := f.slot, f.slot.agent
	// What has just ended, or lost its key, is read once more as it was.
	if app := keptLines(s); app.Logs.Keep != "" && (f.seen != "" || !f.looked) {
		f.keep, f.job = app.Logs.Keep, app.Job
	}
	if f.reading {
		f.again = true
		return
	}
	pattern, err := spec.ParsePattern(f.keep)
	if err != nil || f.keep == "" {
		f.note(printed.Output{}, nil)
		return
	}
	f.reading = true
	readOutput(s, f.job, f.tally.Read, func(output printed.Output, split lines.Splitter) {
		var matches []lines.Match
		now := a.recorder.Now()
		a.loop.Go(func() { matches = lines.Matches(output, split, pattern, now) }, func() {
			f.reading = false
			f.note(output, matches)
		})
	})
}

func (f *follower) note(output printed.Output, matches []lines.Match) {
	s, a := f.slot, f.slot.agent
	now := a.recorder.Now()
	if output.Missed && f.looked {
		f.tally.Miss(now)
	}
	f.looked = true
	f.tally.Advance(output.Next)
	f.tally.Add(matches, now)
	events := f.tally.Tell(now)
	if len(matches)+len(events) > 0 {
		a.recorder.KeepTally(s.app, f.tally)
	}
	for _, event := range events {
		event.App = s.app
		a.Note(event)
	}
	if f.seen == "" && !f.again && !output.Unfinished() {
		f.keep = ""
	}
	switch {
	case f.again:
		f.again = false
		f.look()
	case f.keep != "" || f.tally.Waits():
		f.next.Within(logbook.SampleGap(a.loop))
	}
}
