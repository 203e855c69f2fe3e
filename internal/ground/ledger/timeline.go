package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"lodestar/internal/content/digest"
)

// mostRemembered is how many changes, and how many entries, a snapshot can tell of. A reader that has missed more starts again.
const mostRemembered = 1 << 17

// Mark is a place in the ground's log. It means the same on every replica.
type Mark struct {
	Epoch, Index uint64
	// Entry names the last entry that wrote to the ledger. The index alone would not do: if two
	// replicas return with an old and an empty disk, the log goes back and uses its indexes again.
	Entry digest.Short
}

func (m Mark) String() string { return fmt.Sprintf("%d.%d.%x", m.Epoch, m.Index, uint64(m.Entry)) }

// ParseMark gives the zero Mark, since which everything has changed, for any text that String did not write.
func ParseMark(text string) (m Mark) {
	if _, err := fmt.Sscanf(text, "%d.%d.%x", &m.Epoch, &m.Index, (*uint64)(&m.Entry)); err != nil {
		return Mark{}
	}
	return m
}

// Compare puts the earlier of one replica's marks first.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Index, other.Index))
}

// noteEntry is for one that has written to the ledger.
func (l *Ledger) noteEntry(index uint64, data []byte) {
	if l.news.written == nil {
		l.news.entries = nil
	}
	sum := digest.Of(data)
	l.news.entries = append(l.news.entries, digest.Of(binary.BigEndian.AppendUint64(sum[:], index)).Short())
}

// timeline is what has led to a snapshot. Later snapshots append to the same arrays.
type timeline struct {
	mark Mark
	// entries are the latest, and there is always one. dropped counts those before them.
	entries []digest.Short
	dropped int
	// changes are all those after the first of entries, the oldest first.
	changes []stampedChange
}

type stampedChange struct {
	Change
	// by counts the entries that the first snapshot to have had it was made from.
	by int
}

// advanced starts again if the news cannot say what has changed.
func (t timeline) advanced(news News, mark Mark) timeline {
	t.entries = append(t.entries, news.entries...)
	switch whole := news.changes[Change{}] || news.changes[Change{Heard: true}]; {
	case news.written == nil, mark.Epoch != t.mark.Epoch, whole:
		t = timeline{entries: slices.Clone(lastOf(append([]digest.Short{mark.Entry}, news.entries...), 1))}
	default:
		for _, change := range slices.SortedFunc(maps.Keys(news.changes), Change.Compare) {
			t.changes = append(t.changes, stampedChange{change, t.dropped + len(t.entries)})
		}
	}
	if drop := len(t.entries) - mostRemembered; len(t.changes) > mostRemembered || drop > 0 {
		if excess := len(t.changes) - mostRemembered; excess > 0 {
			drop = max(drop, t.changes[excess-1].by-1-t.dropped)
		}
		t.entries, t.dropped = t.entries[drop:], t.dropped+drop
		t.changes = t.after(t.dropped + 1)
	}
	t.mark = Mark{mark.Epoch, mark.Index, t.entries[len(t.entries)-1]}
	return t
}

// after gives the changes that may have come after so many entries.
func (t timeline) after(entries int) []stampedChange {
	return t.changes[sort.Search(len(t.changes), func(i int) bool { return t.changes[i].by > entries }):]
}

// Mark is where in the log a snapshot was taken. It is zero for a ledger that still changes.
func (l *Ledger) Mark() Mark { return l.timeline.mark }

// Changes lists, in order, what may differ from the snapshot that any replica took at a mark. That is the one
// empty Change if it cannot tell.
func (l *Ledger) Changes(mark Mark) []Change {
	t := l.timeline
	for i := len(t.entries) - 1; i >= 0 && mark.Epoch == t.mark.Epoch; i-- {
		if t.entries[i] == mark.Entry {
			changes := map[Change]bool{}
			for _, stamped := range t.after(t.dropped + i + 1) {
				changes[stamped.Change] = true
			}
			return Widest(changes)
		}
	}
	return []Change{{}}
}

// Since is Changes by rows: it gives the pairs that wait for a wave in place of a change to their app.
func (l *Ledger) Since(mark Mark) []Change {
	changes := map[Change]bool{}
	for _, change := range l.Changes(mark) {
		if !change.IsOfApp() {
			changes[change] = true
			continue
		}
		for _, pair := range l.Touched(change) {
			if slices.ContainsFunc(pair.Steps, func(step Step) bool { return step.Queued }) {
				changes[Change{Cluster: pair.Cluster, App: pair.App}] = true
			}
		}
	}
	return Widest(changes)
}
