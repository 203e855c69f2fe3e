package boxdir

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// taker takes one file at a time, as a Machine would.
type taker struct {
	machine
	limit spec.Box
	now   time.Time
	after int64
}

func (m *taker) take() (order int64) {
	var id digest.Sum
	label := message.Crate{Box: box, Terms: m.limit, Taken: m.now.Unix(), Order: m.now.UnixMilli()}
	m.Pack(outbox.Packing{Label: label, Most: 200, After: m.after}, func(made digest.Sum, err error) { id = must(made, err) })
	m.loop.Await(func() bool { return !id.IsZero() })
	label, _, err := crate.Open(must(m.Crates()).Source(), id)
	must(0, err)
	must(0, m.remove(id))
	m.after, m.now = max(m.after, label.Order), m.now.Add(time.Hour)
	return label.Order
}

func TestAFileThatLaterOnesHavePassedStaysBeforeThem(t *testing.T) {
	t.Parallel()
	// Each keeps monday's dump from being taken, until it is freed.
	hindrances := map[string]func(*taker) (free func()){
		"too large": func(m *taker) func() {
			m.limit.Limit = 100
			return func() { m.limit.Limit = 0 }
		},
		"open": func(m *taker) func() {
			file := must(os.OpenFile(m.path("monday"), os.O_WRONLY, 0))
			return func() { must(0, file.Close()) }
		},
		"hidden": func(m *taker) func() {
			must(0, os.Rename(m.path("monday"), m.path(hiddenPrefix+"1.tuesday")))
			return func() {}
		},
	}
	for name, hinder := range hindrances {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", restarts), func(t *testing.T) {
				t.Parallel()
				m := &taker{machine: newMachine(t), now: time.Now()}
				m.put("sunday", "one")
				sunday := m.take()
				m.put("monday", strings.Repeat("x", 101))
				free := hinder(m)
				m.put("tuesday", "two")
				tuesday := m.take()
				if restarts {
					m.Seen = &Seen{Dir: m.Seen.Dir}
				}
				free()
				monday := m.take()
				if monday <= sunday || monday >= tuesday {
					t.Errorf("the orders from sunday on are %d, %d and %d", sunday, monday, tuesday)
				}
			})
		}
	}
}

func TestAFileThatWasPassedWithNoRecordIsDatedByItsAge(t *testing.T) {
	t.Parallel()
	m := &taker{machine: newMachine(t), now: time.Now()}
	m.put("a-open", strings.Repeat("x", 100))
	m.put("b-large", strings.Repeat("x", 101))
	open := must(os.OpenFile(m.path("a-open"), os.O_WRONLY, 0))
	must(0, os.Chtimes(m.folder, time.Time{}, m.now.Add(-48*time.Hour)))
	m.look()
	must(0, os.RemoveAll(m.Seen.boxes[box].passed.path))
	yesterday := m.now.Add(-24 * time.Hour).UnixMilli()
	m.Seen, m.after = &Seen{Dir: m.Seen.Dir}, yesterday
	m.look()
	must(0, open.Close())
	for range 2 {
		if order := m.take(); order >= yesterday {
			t.Errorf("one has the order %d, after %d", order, yesterday)
		}
	}
}

func TestAFileThatIsTooLargeAtTheFirstLookStaysBehindEarlierOnes(t *testing.T) {
	t.Parallel()
	m := &taker{machine: newMachine(t), now: time.Now(), limit: spec.Box{Limit: 100}}
	m.put("monday", "one")
	m.put("tuesday", strings.Repeat("x", 101))
	must(0, os.Chtimes(m.path("tuesday"), time.Time{}, time.Now()))
	monday := m.take()
	m.limit.Limit = 0
	tuesday := m.take()
	if monday >= tuesday {
		t.Errorf("the orders are %d and %d", monday, tuesday)
	}
}
