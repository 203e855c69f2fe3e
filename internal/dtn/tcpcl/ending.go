package tcpcl

import (
	"fmt"
	"time"
)

// termReasons are the reason codes of SESS_TERM, from section 6.1 of RFC 9174.
var termReasons = []string{"unknown", "idle timeout", "version mismatch", "busy", "contact failure", "resource exhaustion"}

// readTerm takes the rest of a SESS_TERM, and returns the reply that it is owed, if any.
func (s *session) readTerm() (reply []byte) {
	flags, reason := s.in.uint(1), int(s.in.uint(1))
	if s.in.err != nil || s.ending.Swap(true) {
		return nil
	}
	meaning := "unassigned"
	if reason < len(termReasons) {
		meaning = termReasons[reason]
	}
	s.ended, s.progressed = fmt.Errorf("the other node ended the session, with reason %d (%s)", reason, meaning), time.Now()
	if flags&termReply != 0 {
		return nil
	}
	return []byte{sessTerm, termReply, byte(reason)}
}

// finished reports whether the peer has ended the session, and the transfers
// that were under way in either direction are over or stuck.
func (s *session) finished(arriving transfer) bool {
	if s.ended == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	busy := arriving.open || len(s.underWay) > 0
	return !busy || time.Since(s.progressed) > endingPatience
}

// endingPatience is what writeParts allows the largest segment.
const endingPatience = patience + maxSegment*time.Millisecond
