package cluster

import (
	"testing"
)

func TestAFollowerThatMissedAPieceCopiesTheReleaseWithoutWaiting(t *testing.T) {
	t.Parallel()
	for _, lacks := range []bool{true, false} {
		s := installed(t, 3)
		follower, next := s.follower(), intent(2, "b")
		follower.node.lacksPieces = lacks
		s.send(next)
		s.controllers[s.leader().place].put(next.Release)
		s.Run(followerPatience / 2)
		equal(t, "whether it has the release", follower.whole[next.Release], lacks)
	}
}
