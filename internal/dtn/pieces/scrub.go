package pieces

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/sorted"
)

const (
	scrubGap   = 20 * time.Minute
	scrubBatch = 512
)

// scrubPlace is where the scrubber will go on.
type scrubPlace struct {
	patch digest.Short
	index int
}

func (s *Store) scrubSoon() { s.scrubber.Within(scrubGap) }

// scrub reads some of the pieces in custody, so that damage is found and sent
// again while there is still time before their contact.
func (s *Store) scrub() {
	budget := scrubBatch
	from := s.scrubbed
	s.scrubbed = scrubPlace{}
	if s.Pinned == 0 && !s.unchecked {
		return
	}
	s.scrubSoon()
	for _, p := range sorted.Values(s.patches) {
		if p.Short < from.patch {
			continue
		}
		pieces := p.Claims.all()
		if s.unchecked {
			pieces = p.Held
		}
		for _, r := range pieces {
			if p.Short == from.patch {
				r.Lo = max(r.Lo, from.index)
			}
			for index := r.Lo; index < r.Hi; index++ {
				budget--
				if budget < 0 {
					s.scrubbed = scrubPlace{p.Short, index}
					return
				}
				s.Read(p, index)
			}
		}
	}
	s.unchecked = false
}
