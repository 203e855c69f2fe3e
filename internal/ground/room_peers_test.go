package ground

import (
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// hearOnly has the leader answered by only some of the others, from now on.
func (s *trio) hearOnly(others ...*member) {
	g := s.leader().ground
	g.config.Accounts = func() (accounts []api.Replica) {
		for _, other := range others {
			accounts = append(accounts, other.account())
		}
		return accounts
	}
	s.Run(accountMemory)
	for _, account := range g.config.Accounts() {
		g.HearAccount(account)
	}
}

func (s *trio) bothFollowers() (first, second *member) {
	index := s.leader().ground.config.Index
	return s.members[(index+1)%3], s.members[(index+2)%3]
}

func TestRoutineWorkLeavesTheReserveOfTheOnlyOtherReplica(t *testing.T) {
	s := newTrio(t, 3)
	short, roomy := s.bothFollowers()
	short.used = diskSize - 1<<20
	s.hearOnly(short, roomy)
	s.save(lt.Deploy(1, "a"))
	if !s.leader().ground.crates.hasRoom(0) {
		t.Error("two replicas have room, and take no crate")
	}
	s.hearOnly(short)
	s.putOff(lt.Deploy(2, "a"))
	if s.leader().ground.crates.hasRoom(0) {
		t.Error("a crate may take the reserve")
	}
	urgent := lt.Deploy(3, "a")
	urgent.Priority = new(message.Urgent)
	s.save(urgent)
}

func TestCratesLeaveTheFollowersReserveBetweenTwoAccounts(t *testing.T) {
	s := newTrio(t, 3)
	first, second := s.bothFollowers()
	first.used, second.used = diskSize-2*deployRoom, diskSize-2*deployRoom
	s.hearOnly(first, second)
	for used, want := range map[int64]bool{0: true, deployRoom: false} {
		if s.leader().used = used; s.leader().ground.crates.hasRoom(0) != want {
			t.Errorf("after %d bytes of crates, there should be room: %v", used, want)
		}
	}
}
