package node

import (
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// logPatience is how long a line is waited for, so that a crash seldom loses the last.
	logPatience = 100 * time.Millisecond
	// flushPatience is how long a node that ends waits for its log.
	flushPatience = 2 * time.Second
	mostQueued    = 1 << 20
)

// logQueue keeps a log that is slow, hung or closed from holding up its node.
// It drops the lines that it has no room for, and counts them.
type logQueue struct {
	out      io.Writer
	tellLoss func(out io.Writer, lines int)
	mu       struct {
		sync.Mutex
		queued []byte
		lost   int
		// drained is nil unless a goroutine is writing, which closes it at the end.
		drained chan struct{}
	}
}

func newLogQueue(out io.Writer, tellLoss func(out io.Writer, lines int)) *logQueue {
	// A write to a closed standard error would end the process. Unlike ignoring the signal, catching it leaves apps their default.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return &logQueue{out: out, tellLoss: tellLoss}
}

// Write never fails, and waits only if the log has kept up so far.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if len(q.mu.queued) < mostQueued {
		q.mu.queued = append(q.mu.queued, line...)
	} else {
		q.mu.lost++
	}
	idle := q.mu.drained == nil
	if idle {
		q.mu.drained = make(chan struct{})
		go q.drain()
	}
	q.mu.Unlock()
	if idle {
		q.flush(logPatience)
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	for {
		q.mu.Lock()
		lines, lost := q.mu.queued, q.mu.lost
		q.mu.queued, q.mu.lost = nil, 0
		if len(lines) == 0 {
			close(q.mu.drained)
			q.mu.drained = nil
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		_, _ = q.out.Write(lines) // there is nowhere to say so
		if lost > 0 {
			q.tellLoss(q.out, lost)
		}
	}
}

func (q *logQueue) flush(patience time.Duration) {
	q.mu.Lock()
	drained := q.mu.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}
