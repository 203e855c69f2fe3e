package agent

import (
	"time"

	"lodestar/internal/cluster/order"
)

// noteUse comes before a generation gives the slot its next version, or none. Afterwards nothing
// else would show which machine has the app's latest data. A version that never worked here does not count.
func (s *slot) noteUse(generation uint64, next *order.Version) {
	if s.Version == nil || s.Version.ID != s.Proved || next != nil && next.ID == s.Version.ID {
		return
	}
	s.Used = order.Use{Generation: s.OrderedBy, End: order.FoundStopped, Wanted: s.Wanted}
	if next == nil && generation == s.OrderedBy {
		s.Used.End = order.MovedOff
	} else if s.current() && generation > s.OrderedBy { // after a restart, its own generation may yet move it
		s.Used.End = order.FoundRunning
	}
}

// noteGreeting counts a leader's greeting for the versions that it has left in place a minute later.
// One that the machine should not have had is stopped at once.
func (a *Agent) noteGreeting(hello order.Hello) {
	greeted := order.Moment{Fence: hello.Fence, Seq: hello.Seq}
	a.loop.After(time.Minute, func() {
		for _, s := range a.slots {
			if s.Version != nil && greeted.Compare(s.Wanted) > 0 {
				s.Wanted = greeted
			}
		}
	})
}
