package agent

import "lodestar/internal/cluster/order"

// noteUse comes before a generation gives the slot its next version, or none. Afterwards nothing
// else would show which machine has the app's latest data. A version that never worked here does not count.
func (s *slot) noteUse(generation uint64, next *order.Version) {
	if s.Version == nil || s.Version.ID != s.Proved || next != nil && next.ID == s.Version.ID {
		return
	}
	s.Used = order.Use{Generation: s.OrderedBy, End: order.FoundStopped}
	if next == nil && generation == s.OrderedBy {
		s.Used.End = order.MovedOff
	} else if s.current() && generation > s.OrderedBy { // after a restart, its own generation may yet move it
		s.Used.End = order.FoundRunning
	}
}
