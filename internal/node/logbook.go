package node

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/binder"
	"lodestar/internal/logbook/gauge"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
)

const (
	// relayShelf bounds a relay's own logbook, in bytes.
	relayShelf = 2 << 20
	// warningGap is the least time between two warnings with one message in a logbook.
	warningGap = 10 * time.Minute
)

// warnings copies a node's warnings and errors from its log to its logbook.
type warnings struct {
	mu   sync.Mutex
	loop loop.Loop
	note func(logbook.Event)
	// early are those from before there was a logbook, such as that of a damaged disk.
	early []logbook.Event
	// next is when each message may be noted again, and passed counts its repeats until then.
	next   map[string]time.Duration
	passed map[string]int
}

// into starts the copying.
func (w *warnings) into(source string, note func(logbook.Event)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.note = func(event logbook.Event) {
		event.Source = source
		w.loop.Post(func() { note(event) })
	}
	for _, event := range w.early {
		w.note(event)
	}
	w.early = nil
}

func (w *warnings) add(record slog.Record) {
	const mostEarly, mostMessages = 16, 1000
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.loop == nil || w.note == nil && len(w.early) == mostEarly {
		return
	}
	if w.next == nil || len(w.next) > mostMessages {
		w.next, w.passed = map[string]time.Duration{}, map[string]int{}
	}
	if w.loop.Elapsed() < w.next[record.Message] {
		w.passed[record.Message]++
		return
	}
	event, text := logbook.Event{Kind: logbook.Warning}, []string{record.Message}
	if passed := w.passed[record.Message]; passed > 0 {
		text = append(text, fmt.Sprintf("(and %d times since the last)", passed))
	}
	w.next[record.Message], w.passed[record.Message] = w.loop.Elapsed()+warningGap, 0
	for attr := range record.Attrs {
		if attr.Key == "app" {
			event.App = attr.Value.String()
		} else {
			text = append(text, attr.String())
		}
	}
	event.Text = strings.Join(text, " ")
	if w.note != nil {
		w.note(event)
	} else {
		w.early = append(w.early, event)
	}
}

// warningHandler is a node's log.
type warningHandler struct {
	slog.Handler
	warnings *warnings
}

func (h warningHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn && record.Message != agent.ExitWarning {
		h.warnings.add(record)
	}
	return h.Handler.Handle(ctx, record)
}

func (h warningHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return warningHandler{h.Handler.WithAttrs(attrs), h.warnings}
}

// newGauge takes a node with a fast clock for a lab's. All of those share the disk that their configuration is on.
func (p *process) newGauge(source string) *gauge.Gauge {
	g := &gauge.Gauge{Source: source, Data: p.Data}
	if p.loop.Speed() != 1 {
		g.Shared = p.Dir
	}
	return g
}

// sampleSelf is for a node that has no agent to do that.
func (p *process) sampleSelf(g *gauge.Gauge, record func([]logbook.Reading)) {
	var readings []logbook.Reading
	p.loop.Go(func() { readings = g.Read(nil) }, func() {
		record(readings)
		p.loop.After(logbook.SampleGap(p.loop), func() { p.sampleSelf(g, record) })
	})
}

func (p *process) keepRelaysLogbook(kv disk.KV, node *custody.Node) {
	const source = "relay"
	b := binder.New(binder.Config{
		Loop: p.loop, KV: kv, Link: node, Limit: func() int64 { return relayShelf },
	})
	b.Lead(true)
	p.warnings.into(source, b.Note)
	p.sampleSelf(p.newGauge(source), func(readings []logbook.Reading) { b.Sample(node.Now().Unix(), readings) })
}
