package fleet

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

// Two releases may each fit in a budget, and not together. The one that has begun keeps its room, or its
// bytes would be paid for in vain. Only urgent work may take that room from work that is not urgent.

// Begun lists the work of which a part has crossed the link to a site, or is under way there. What is urgent
// comes first, and then what has the least left. The list is made once, and only if a budget asks for it.
func (f *Fleet) Begun(to *Site, underWay func() []Run, now time.Time) func() []Work {
	return sync.OnceValue(func() (begun []Work) {
		clusters, runs := []*Site{to}, underWay()
		if to.Role == message.Relay {
			clusters = slices.DeleteFunc(slices.Clone(f.Clusters), func(s *Site) bool { return !to.Reaches[s.Node] })
		}
		for _, cluster := range clusters {
			for _, j := range cluster.Jobs {
				if w := f.WorkOf(j, j.Priority, to, now).Less(j, to, runs); w.Begun && w.Bytes > 0 && !slices.ContainsFunc(begun, w.sharesPatch) {
					begun = append(begun, w)
				}
			}
		}
		slices.SortStableFunc(begun, func(a, b Work) int {
			return cmp.Or(cmp.Compare(min(a.Priority, message.Routine), min(b.Priority, message.Routine)), cmp.Compare(a.Bytes, b.Bytes))
		})
		return begun
	})
}

func (w Work) sharesPatch(other Work) bool {
	return slices.ContainsFunc(w.job.Patches, func(p *pieces.Patch) bool { return slices.Contains(other.job.Patches, p) })
}

// promised is the part of a budget that the rivals before w still need. One that the bearer refuses, or that cannot finish anyway, needs none.
func (w Work) promised(b contact.Bearer, way link.Way, period, used int64) (bytes int64) {
	if w.Rivals == nil {
		return 0
	}
	for _, rival := range w.Rivals() {
		if w.sharesPatch(rival) || w.Priority == message.Urgent && rival.Priority != message.Urgent {
			break
		}
		if rival.refusedAt(b, way, period, used+bytes) == Taken {
			bytes += int64(overhead * float64(rival.Over(way)))
		}
	}
	return bytes
}
