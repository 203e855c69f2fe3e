package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/wait"
)

// A host whose power may be cut syncs its record to a notebook as it goes. The notebook's first
// line is the wall time of the scenario's start. Started again, the host finds it and rejoins.

// CutsFile lists a host's power cuts beside its record, as the lines of a faults.jsonl.
const CutsFile = "cuts.jsonl"

// pulse is how often a host notes that it has power, on the wall clock.
const pulse = 50 * time.Millisecond

func (r *run) notebookPath() string { return filepath.Join(r.Dir, "notebook") }

// keepNotebook writes the record so far, and all that is added to it until stop is called.
func (r *run) keepNotebook(ctx context.Context) (stop func(), err error) {
	page := bytes.NewBufferString(r.clock.setting.Load().Start.Format(time.RFC3339Nano) + "\n")
	var notebook *os.File
	note := func(events ...record.Event) {
		if err := record.Write(notebook, events); err != nil && !errors.Is(err, os.ErrClosed) {
			r.stage.Fail(err)
		}
	}
	err = r.log.Follow(func(past []record.Event) (err error) {
		if err = errors.Join(record.Write(page, past), files.Replace(r.notebookPath(), page.Bytes(), 0o644)); err == nil {
			notebook, err = os.OpenFile(r.notebookPath(), os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0)
		}
		return err
	}, note)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for noted := map[contact.Link]int64{}; wait.For(ctx, pulse); {
			news := []record.Event{{Kind: record.Run, Seconds: record.Seconds(r.clock.Now())}}
			for link, sent := range r.stage.LinkBytes() {
				if sent > noted[link] {
					news = append(news, record.Event{Kind: record.Link, From: uint64(link.From), To: uint64(link.To), Bytes: sent - noted[link]})
					noted[link] = sent
				}
			}
			note(news...)
		}
	}()
	return func() {
		cancel()
		notebook.Close()
		os.Remove(r.notebookPath())
	}, nil
}

// rejoin takes the place of setUp after a power cut. It tells the checker of the cut, as a fault of each node.
func (r *run) rejoin(ctx context.Context, notebook []byte) error {
	start, events, cut, err := readNotebook(notebook)
	if err != nil {
		return fmt.Errorf("%s: %w", r.notebookPath(), err)
	}
	for _, event := range events {
		r.log.Add(event)
	}
	if err := r.stage.Barrier.KeepTime(ctx); err != nil {
		return fmt.Errorf("%w; to begin a new run, remove %s", err, r.notebookPath())
	}
	setting := r.clock.set(start, r.Speed)
	if err := errors.Join(r.listen(), r.stage.SetClock(setting), r.stage.OpenLinks(r.clock.time, r.Speed)); err != nil {
		return err
	}
	faults, err := os.OpenFile(filepath.Join(r.Dir, CutsFile), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	for _, p := range r.stage.Processes {
		p.Start()
		fault := scenario.Fault{Kind: scenario.PowerOff, At: cut.Truncate(time.Second), For: (r.clock.Now() - cut).Round(time.Second)}
		err = errors.Join(err, fault.Target.UnmarshalText([]byte(p.Target())))
		fmt.Fprintln(faults, fault)
	}
	r.say("%d nodes are back, after a power cut at %v", len(r.stage.Processes), cut.Truncate(time.Second))
	return errors.Join(err, faults.Sync(), faults.Close())
}

// readNotebook returns the record up to the cut, at which every instance stopped.
func readNotebook(notebook []byte) (start time.Time, events []record.Event, cut time.Duration, err error) {
	first, rest, _ := bytes.Cut(notebook, []byte("\n"))
	if start, err = time.Parse(time.RFC3339Nano, string(first)); err == nil {
		events, err = record.Parse("its record", rest[:bytes.LastIndexByte(rest, '\n')+1]) // the last line may be torn
	}
	var last float64
	running := map[string]bool{}
	for i, event := range events {
		last = max(last, event.T, event.Seconds)
		if event.ID != "" {
			events[i].ID += "-" // witnesses count from one again
			running[events[i].ID] = event.Kind == record.Start
		}
	}
	for _, event := range events {
		if running[event.ID] {
			events = append(events, record.Event{Kind: record.Stop, T: last, ID: event.ID})
		}
	}
	events = slices.DeleteFunc(events, func(event record.Event) bool { return event.Kind == record.Run })
	return start, events, time.Duration(last * float64(time.Second)), err
}
