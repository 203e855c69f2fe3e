package agent

import (
	"errors"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// DataFiles reads the files in apps' data directories, and keeps a gzipped snapshot
// for each request, across restarts, until it is dropped or its app is purged. It is
// called off the loop.
type DataFiles interface {
	// Modified is in Unix nanoseconds.
	Modified(app, path string) (int64, error)
	// Snapshot takes one, unless the request has one.
	Snapshot(request uint64, app, path string) (message.File, error)
	// Part reads one of a snapshot's.
	Part(request uint64, app string, index int) (message.File, []byte, error)
	Drop(request uint64, app string)
}

// handedParts is a leader's note for the next one.
type handedParts struct {
	parts           span.Runs
	noted, patience time.Duration
}

// at leaves out what is overdue. Each new leader would otherwise begin the wait for a lost part anew.
func (h handedParts) at(now time.Duration) span.Runs {
	if h.patience > 0 && now-h.noted > h.patience {
		return nil
	}
	return h.parts
}

func (a *Agent) readFile(asker lan.Peer, read order.ReadFile) {
	switch read.Step {
	case order.NoteHanded:
		a.handed[read.Request] = handedParts{read.Handed, a.loop.Elapsed(), read.Patience}
		return
	case order.DropSnapshot:
		delete(a.handed, read.Request)
	default:
	}
	found := order.File{Request: read.Request, Step: read.Step, Index: read.Index, Handed: a.handed[read.Request].at(a.loop.Elapsed())}
	a.loop.Go(func() {
		files, err := a.config.Files, spec.CheckAppName(read.App)
		switch {
		case err != nil:
		case files == nil:
			err = errors.New("this machine keeps no files")
		case read.Step == order.LookForFile:
			found.File.Modified, err = files.Modified(read.App, read.Path)
		case read.Step == order.TakeSnapshot:
			found.File, err = files.Snapshot(read.Request, read.App, read.Path)
		case read.Step == order.ReadPart:
			found.File, found.Data, err = files.Part(read.Request, read.App, read.Index)
		case read.Step == order.DropSnapshot:
			files.Drop(read.Request, read.App)
		}
		if err != nil {
			found.Problem = order.Brief(err.Error())
		}
	}, func() { a.config.Net.Send(asker, lan.Agents, order.Encode(order.FromAgent{File: &found})) })
}
