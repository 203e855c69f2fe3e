package cluster

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/site"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// noRoom is the depot of a controller whose disk is full.
type noRoom struct{ *member }

func (d noRoom) Fetch(_ digest.Sum, done func(error)) {
	d.Process().Post(func() { done(world.ErrFull) })
}

func TestALeadingControllerThatCannotStoreAReleaseGivesWay(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	full := s.leader()
	full.config.Depot = noRoom{full.member}
	s.send(intent(2, "b"))
	for _, c := range s.controllers {
		if c != full {
			c.put(releaseOf("b"))
		}
	}
	if s.Run(2 * time.Minute); s.leader() == full {
		t.Error("it still leads")
	}
	s.expect(2, message.Running)
	s.await("word of the full disk", func() bool {
		return strings.Contains(strings.Join(s.report.Problems, "; "), "could not store a release")
	})
}

func TestAControllerIsImpairedOnlyWhileItLastinglyReachesFewMachines(t *testing.T) {
	t.Parallel()
	s := installed(t, 1)
	follower := s.controllers[(s.leader().place+1)%lan.Replicas]
	impaired := func() bool { return strings.Contains(strings.Join(s.leader().report().Problems, "; "), "impaired") }
	follower.Kill()
	world.Cut(follower.Host, s.machines[0].Host)
	follower.Start()
	equal(t, "impaired just after a restart", s.RunUntil(8*time.Second, impaired), false)
	s.Run(3 * time.Minute)
	contains(t, strings.Join(s.report.Problems, "; "), "reaches few of the machines")
	world.Mend(follower.Host, s.machines[0].Host)
	s.Run(3 * time.Minute)
	equal(t, "the problems once it is mended", len(s.report.Problems), 0)
}

// tappedLinks keep their user, for a test to look at.
type tappedLinks struct {
	link.Links
	user link.User
}

func (l *tappedLinks) Start(user link.User) {
	l.user = user
	l.Links.Start(user)
}

func TestAControllerWatchesHowItsLinksAreHeard(t *testing.T) {
	t.Parallel()
	plan, err := contact.NewPlan(contact.Schedule{})
	if err != nil {
		t.Fatal(err)
	}
	w, authority, self := world.New(1), keys.SeededAuthority(1), spec.Site{Name: "moon", Node: 10}
	charter := authority.Charter(spec.Fleet{Ground: spec.Site{Name: "ground", Node: groundNode}, Clusters: []spec.Cluster{{Site: self}}}, plan.Encode())
	var links tappedLinks
	store := &member{}
	store.Host = w.NewSite("moon").Add(lan.Replica(0), func(p *world.Process) {
		links.Links = emulator.NewRadio(w, plan, emulator.Weather{}).Attach(p, link.Config{Self: self.Node, Ground: groundNode, Plan: plan})
		node := custody.New(custody.Config{Self: self.Node, Charter: charter, Trust: keys.NewRing(authority.Private(self), charter), Loop: p, KV: p.KV(), Blobs: p.Blobs(), Links: &links})
		joined, err := site.Join(site.MemberConfig{Loop: p, KV: p.KV(), Net: p.Net(), Count: lan.Replicas})
		if err == nil {
			_, err = New(Config{Loop: p, KV: p.KV(), Member: joined, Depot: store, Node: node, Ground: groundNode, Machines: 1})
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	store.Start()
	w.Run(time.Second)
	if _, ok := links.user.(link.Watcher); !ok {
		t.Error("its group is told nothing of its links")
	}
}
