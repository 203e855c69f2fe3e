package replica_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

// choosy drops some messages and keeps the session, as the LAN does with one that is too large.
type choosy struct {
	lan.Net
	drops func(size int) bool
}

func (c choosy) Send(to lan.Peer, channel lan.Channel, message []byte) {
	if !c.drops(len(message)) {
		c.Net.Send(to, channel, message)
	}
}

func TestACopyThatHasMissedAPartIsNotInstalled(t *testing.T) {
	t.Parallel()
	const large = 3 << 20
	s, toDrop := newBareSite(t, 1), 0
	drops := func(size int) bool {
		if size < large || toDrop == 0 {
			return false
		}
		toDrop--
		return true
	}
	network := s.NewSite("site")
	for index := range s.members {
		m := &member{prepare: replica.Init}
		m.Host = network.Add(lan.Replica(index), func(p *world.Process) {
			m.prepareDisk(p)
			s.open(m, replica.Config{Loop: p, KV: p.KV(), Net: choosy{p.Net(), drops}, Index: index})
			m.Group.Start()
		})
		s.members[index] = m
	}
	s.startAll()
	leader, laggard, _ := s.roles()
	s.Run(time.Second)
	laggard.Partition()
	s.Run(time.Minute)
	s.put(leader, "large="+strings.Repeat("x", large))
	for range 6 {
		s.fill(leader, "k", 2000, 1001)
	}
	toDrop = 1
	laggard.Heal()
	s.converge()
	if toDrop != 0 || laggard.loads != 2 {
		t.Errorf("%d parts are yet to be dropped, and the laggard loaded %d times", toDrop, laggard.loads)
	}
}

func TestAValueThatNoMessageHoldsIsCopiedAndBackedUp(t *testing.T) {
	t.Parallel()
	s := runningSite(t, 1)
	leader, emptied, restored := s.roles()
	var text strings.Builder
	for text.Len() < lan.MaxMessage/3 {
		fmt.Fprint(&text, text.Len())
	}
	for _, key := range []string{"a", "z"} { // one is the last of all
		s.put(leader, key+"="+text.String())
		s.put(leader, key+"=*")
		s.put(leader, key+"=*")
	}
	s.fill(leader, "k", 100, 1001)
	want := leader.all()
	if len(want["a"]) <= lan.MaxMessage {
		t.Fatalf("the value has only %d bytes", len(want["a"]))
	}

	restored.restores(t, backup(s, leader))
	restored.start()
	if s.converge(); !maps.Equal(restored.all(), want) {
		t.Error("the backup differs")
	}
	for range 6 { // so that the log no longer has them
		s.fill(s.leader(), "k", 2000, 1001)
	}
	emptied.Disk().Wipe()
	emptied.start()
	if s.converge(); emptied.get("a") != want["a"] || emptied.get("z") != want["z"] {
		t.Error("the copy differs")
	}
}
