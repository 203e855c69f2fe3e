package binder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

const (
	// Apps' lines may take so many bytes a day, before compression, for the site and for each of its machines.
	linesForSite, linesForMachine = 64 << 10, 1 << 10
	// lineHeader is what an event takes besides its text.
	lineHeader = 32
	// Each hour forgives one part in linesMemory of what was spent. So that many hours' budget may be spent at once.
	linesMemory = 6
	// unsentKey has the counts of lines that are yet to be told.
	unsentKey = "binder/unsent"
)

// linesBudget shares out the bytes for apps' lines. An app may spend while it has spent less than all
// have left. So one alone gets half, several get the same each, and there is always room for another.
type linesBudget struct {
	// spent is by app, as of an hour since 1970. It is nil until a new leader has read its shelf.
	spent map[string]int
	hour  int64
	// last has each app's last line. Its replicas often print the same, which then compresses to nothing.
	last map[string]logbook.Event
	// unsent counts the lines that were refused, for each app that has been told so within the hour.
	unsent map[string]*logbook.Event
}

func (l *linesBudget) age(now int64) {
	if now/hour < l.hour || now/hour-l.hour > 48 {
		l.hour = max(now/hour-48, min(l.hour, now/hour))
	}
	for ; l.hour < now/hour; l.hour++ {
		for app, bytes := range l.spent {
			l.spent[app] = bytes - bytes/linesMemory
		}
	}
}

func (l *linesBudget) cost(line logbook.Event) int {
	if last := l.last[line.App]; line.Time-last.Time < 60 && last.Source != line.Source && logbook.Shape(last.Text) == logbook.Shape(line.Text) {
		return lineHeader
	}
	return lineHeader + len(line.Text)
}

func (l *linesBudget) spend(line logbook.Event) {
	l.spent[line.App] += l.cost(line)
	l.last[line.App] = line
}

func (l *linesBudget) affords(line logbook.Event, machines int) bool {
	left := (linesForSite + linesForMachine*machines) * linesMemory / 24
	for bytes := range maps.Values(l.spent) {
		left -= bytes
	}
	return l.spent[line.App]+2*l.cost(line) <= left
}

// recallLines works out what earlier leaders have spent. Otherwise each would begin with all.
func (b *Binder) recallLines() {
	l, now := &b.lines, b.now()
	l.spent, l.last, l.hour = map[string]int{}, map[string]logbook.Event{}, 0
	var events []logbook.Event
	for page := range shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Events, now-24*hour, now) {
		onPage, _ := page.Events() // one that cannot be read costs nothing
		events = append(events, onPage...)
	}
	events = slices.DeleteFunc(append(events, b.events...), func(e logbook.Event) bool { return !e.Kind.OfLines() || e.Source == "" })
	slices.SortStableFunc(events, func(x, y logbook.Event) int { return cmp.Compare(x.Time, y.Time) })
	for _, event := range events {
		l.age(min(event.Time, now))
		l.spend(event)
	}
}

// admits reports whether a machine's event may go on a page. Only an app's lines may not, and those are counted.
func (b *Binder) admits(event logbook.Event) bool {
	if !event.Kind.OfLines() {
		return true
	}
	l := &b.lines
	if l.spent == nil {
		b.recallLines()
	}
	l.age(b.now())
	// While the disk is full, they must not push out the other events that wait.
	if l.affords(event, len(b.machines)) && len(b.events) < mostWaiting/2 {
		l.spend(event)
		return true
	}
	told := l.unsent[event.App] != nil
	if !told {
		l.unsent[event.App] = &logbook.Event{Kind: logbook.Unsent, App: event.App, Text: "the site's budget for them is spent"}
	}
	unsent := l.unsent[event.App]
	unsent.Since, unsent.Count = min(cmp.Or(unsent.Since, event.Since), event.Since), unsent.Count+event.Count
	if !told {
		b.loop.After(eventDelay, func() { b.tellUnsent(event.App) })
	}
	return false
}

func (b *Binder) tellUnsent(app string) {
	unsent := b.lines.unsent[app]
	if unsent.Count == 0 {
		delete(b.lines.unsent, app)
		return
	}
	b.Note(*unsent)
	unsent.Since, unsent.Count = 0, 0
	b.saveUnsent()
	b.loop.After(time.Hour, func() { b.tellUnsent(app) })
}

// saveUnsent comes before the machines are told that they may forget those lines.
func (b *Binder) saveUnsent() {
	if len(b.lines.unsent) == 0 {
		return
	}
	var counts []logbook.Event
	for _, app := range slices.Sorted(maps.Keys(b.lines.unsent)) {
		if unsent := b.lines.unsent[app]; unsent.Count > 0 {
			counts = append(counts, *unsent)
		}
	}
	var batch disk.Batch
	batch.Set(unsentKey, wire.Encode(counts))
	b.config.KV.Write(&batch)
}

// recallUnsent tells what this node's last process had counted.
func (b *Binder) recallUnsent() {
	data, found := b.config.KV.Get(unsentKey)
	if !found {
		return
	}
	counts, _ := wire.Decode[[]logbook.Event](data) // if they are damaged, the hour's first event still says that lines are missing
	for _, unsent := range counts {
		b.lines.unsent[unsent.App] = &unsent
		b.loop.After(eventDelay, func() { b.tellUnsent(unsent.App) })
	}
}
