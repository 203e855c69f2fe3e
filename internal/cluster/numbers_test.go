package cluster

import "testing"

func TestALeaderNumbersItsOrdersAboveTheLastLeaders(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	old := s.leader()
	used := old.seq
	old.Kill()
	s.await("another leader", func() bool { return s.leader() != nil && s.leader() != old })
	if greeting := s.leader().sessions[0].greeting; greeting <= used {
		t.Errorf("it begins at %d, and the last had come to %d", greeting, used)
	}
}
