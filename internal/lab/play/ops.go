// Package play is the part of a run that both labs share: what the operators
// submit and when, when faults begin and end, and what goes on record as shown.
package play

import (
	"sync/atomic"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/loop"
)

// Clock is the lab's own clock, in fleet time since the start. Its callbacks
// may run on any goroutine.
type Clock interface {
	Now() time.Duration
	// At calls f at t, or soon if that is past.
	At(t time.Duration, f func()) loop.Timer
}

// Answer is the outcome of one attempt at an op. With neither field set, the
// ground gave no answer.
type Answer struct {
	Generation uint64
	Refusal    string
}

// retryAfter is the pause between attempts.
const retryAfter = 500 * time.Millisecond

// Operators plays a scenario's ops.
type Operators struct {
	Clock Clock
	Log   *record.Log
	Board *Board
	// Submit makes one attempt, and calls done once, from any goroutine.
	Submit func(op *scenario.Op, done func(Answer))

	unanswered atomic.Int64
}

// Play schedules the ops. Each app's go in order, each retried until answered.
func (o *Operators) Play(ops []scenario.Op) {
	o.unanswered.Add(int64(len(ops)))
	var apps []string
	queues := map[string][]*scenario.Op{}
	for i := range ops {
		app := ops[i].App
		if queues[app] == nil {
			apps = append(apps, app)
		}
		queues[app] = append(queues[app], &ops[i])
	}
	for _, app := range apps {
		o.next(queues[app], 0)
	}
}

// Done reports whether every op has been answered.
func (o *Operators) Done() bool { return o.unanswered.Load() == 0 }

func (o *Operators) next(queue []*scenario.Op, notBefore time.Duration) {
	if len(queue) == 0 {
		return
	}
	op := queue[0]
	o.Clock.At(max(op.At, notBefore), func() {
		o.Submit(op, func(answer Answer) {
			if answer == (Answer{}) {
				o.next(queue, o.Clock.Now()+retryAfter)
				return
			}
			o.note(op, answer)
			o.next(queue[1:], 0)
		})
	})
}

func (o *Operators) note(op *scenario.Op, answer Answer) {
	event := record.Event{Kind: record.Refused, T: record.Seconds(o.Clock.Now()), Line: op.Line, Reason: answer.Refusal}
	if answer.Generation != 0 {
		event.Kind, event.Generation = record.Saved, answer.Generation
		for _, cluster := range op.Clusters {
			o.Board.expect(cluster, op.App, answer.Generation)
		}
	}
	o.Log.Add(event)
	o.unanswered.Add(-1)
}
