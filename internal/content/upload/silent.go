package upload

import (
	"time"

	"lodestar/internal/content/digest"
)

// silentAfter is how long an upload may have no request under way before it counts as broken off.
// One that goes on has several at a time, however slow its line is.
const silentAfter = 2 * time.Second

// activity is a session's requests. Server.mu guards it.
type activity struct {
	underWay int
	last     time.Time
}

func (a *activity) note(begun int) { a.underWay, a.last = a.underWay+begun, time.Now() }

// UntilSilent is how long it takes to tell of each upload with no request under way whether it has broken off.
func (s *Server) UntilSilent() (longest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, upload := range s.uploads {
		if upload.underWay == 0 {
			longest = max(longest, silentAfter-time.Since(upload.last))
		}
	}
	return longest
}

// EndSilent ends the uploads that have broken off, and returns the releases of the others.
func (s *Server) EndSilent() (live []digest.Sum) {
	var silent []*session
	s.mu.Lock()
	for _, upload := range s.uploads {
		if upload.underWay == 0 && time.Since(upload.last) >= silentAfter {
			silent = append(silent, upload)
		} else {
			live = append(live, upload.manifest.ID())
		}
	}
	s.mu.Unlock()
	for _, upload := range silent {
		s.end(upload)
		s.abandoned()
	}
	return live
}
