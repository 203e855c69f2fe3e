package ground

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// A fault of the ground must not be a request's final answer.

func (s *trio) putOff(submission api.Submission) {
	s.t.Helper()
	if generation, err := s.submit(submission); generation != 0 || api.KindOf(err) != api.Unavailable {
		s.t.Fatalf("it gave generation %d, and the %s error %v", generation, api.KindOf(err), err)
	}
}

func TestADeployThatMetTwoFullDisksIsSavedOnceOneIsFreed(t *testing.T) {
	for _, askedIsFull := range []bool{true, false} {
		s := newTrio(t, 3)
		asked := s.leader()
		index := asked.ground.config.Index
		others := []*member{s.members[(index+1)%3], s.members[(index+2)%3]}
		asked.ground.config.Accounts = func() []api.Replica { return []api.Replica{others[0].account(), others[1].account()} }
		full := others
		if askedIsFull {
			full = []*member{asked, others[0]}
		}
		full[0].used, full[1].used = diskSize, diskSize
		for _, other := range others {
			asked.ground.HearAccount(other.account())
		}
		deploy, urgent := lt.Deploy(1, "a"), lt.Deploy(2, "b")
		deploy.RequestID, urgent.Priority = "sound", new(message.Urgent)
		s.putOff(deploy)
		s.save(urgent)
		full[0].used = 0
		s.save(deploy)
	}
}

func TestAnUploadThatBrokeOffKeepsNoDeployOut(t *testing.T) {
	s := newTrio(t, 3)
	s.leader().used, s.leader().unfinished = diskSize, diskSize
	s.save(lt.Deploy(1, "a"))
}

// failingSource is a disk that gives errors.
type failingSource struct{}

func (failingSource) Append(buf []byte, _ release.Chunk) ([]byte, error) { return buf, syscall.EIO }

func TestAReleaseThatCannotBeReadIsNotCalledUnfit(t *testing.T) {
	s, stored := newTrio(t, 3), &releasetest.Memory{}
	chunks, _ := release.Split([]byte("#!/bin/sh\n"), stored)
	manifest, err := release.New([]release.Entry{{Path: "nav", Mode: 0o755, Chunks: chunks}})
	if err != nil {
		t.Fatal(err)
	}
	var source release.Source = failingSource{}
	s.leader().ground.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return manifest, source, nil }
	deploy := lt.Deploy(1, "a")
	deploy.RequestID = "sound"
	s.putOff(deploy)
	source = stored
	s.save(deploy)
}

// account has no digest, which takes a turn of the loop.
func (m *member) account() api.Replica { return m.ground.Health() }

func TestOnlyAReplicaThatIsKnownToBeOlderRefusesANewFormat(t *testing.T) {
	for want, found := range map[api.Kind]error{api.Unavailable: errors.New("replica 2 does not answer"), api.Conflict: fmt.Errorf("replica 2 %w", level.ErrOlder)} {
		s := newTrioAt(t, 3, level.Previous)
		g := s.leader().ground
		g.config.CheckPeers = func(level.Level) error { return found }
		var err error
		g.propose(ledger.Command{Amend: &ledger.Amendment{Charter: new(lt.Charter(level.Top))}}, func(_ uint64, answer error) { err = answer })
		if s.Run(time.Minute); api.KindOf(err) != want {
			t.Errorf("%v gave the %s error %v", found, api.KindOf(err), err)
		}
	}
}
