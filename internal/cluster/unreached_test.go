package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func (s *rig) restartLeader() {
	leader := s.leader()
	leader.Kill()
	s.Run(time.Minute)
	leader.Start()
	s.Run(time.Hour)
}

func TestNewLeaderNamesTheMachineThatARolloutLeftBehind(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*rig){"a restart": (*rig).restartLeader, "a lost log": (*rig).wipeControllers} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 6)
			away := s.host(0)
			away.Partition()
			s.install(intent(2, "b"))
			change(s)
			s.Run(time.Hour)
			equal(t, "state", s.status().State, message.Running)
			contains(t, s.status().Note, "machines [0] are out of reach, and may still have an earlier generation's instance")
			away.Heal()
			s.Run(time.Hour)
			equal(t, "the note once it is back", s.status().Note, "")
		})
	}
}

func TestLeaderNamesAMachineThatLeftBeforeItsTerm(t *testing.T) {
	t.Parallel()
	s := installed(t, 6)
	s.host(0).Partition()
	s.restartLeader()
	equal(t, "the note while it has what is wanted", s.status().Note, "")
	s.install(intent(2, "b"))
	contains(t, s.status().Note, "machines [0] are out of reach")
}

func TestNewLeaderNamesNoMachineThatLeftAfterTheRollout(t *testing.T) {
	t.Parallel()
	s := installed(t, 6)
	s.install(intent(2, "b"))
	s.host(0).Partition()
	s.restartLeader()
	equal(t, "the note", s.status().Note, "")
}
