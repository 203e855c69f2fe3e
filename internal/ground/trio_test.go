package ground

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// trio is three new ground replicas, which have no contacts.
type trio struct {
	*world.World
	t       testing.TB
	members []*member
	// addresses are where they listen from their next start.
	addresses []string
	turns     turns
}

// member is a replica. It stands in for its own depot, which has every release and finishes no patch.
type member struct {
	depot.Ground
	host   *world.Host
	ground *Ground
	links  tappedLinks
	secure func(digest.Sum, func(error))
	full   bool
	// used is the part of its disk that is taken.
	used int64
	// unfinished is the part of that which uploads have left.
	unfinished int64
	// keyVersion is the newest that it has from its next start.
	keyVersion uint32
	// edit changes its disk at its next start.
	edit func(disk.KV)
}

const diskSize = 1 << 40

// tappedLinks keep their user, for a test to speak to.
type tappedLinks struct {
	link.Links
	user link.User
}

func (l *tappedLinks) Start(user link.User) {
	l.user = user
	l.Links.Start(user)
}

func (*member) Has(digest.Sum) bool                                  { return true }
func (*member) Damaged() []message.Damage                            { return nil }
func (*member) Watch(func())                                         {}
func (*member) OnSurplus(func())                                     {}
func (*member) Collect() func([]digest.Sum)                          { return func([]digest.Sum) {} }
func (*member) RetainPatches([]digest.Sum)                           {}
func (*member) Disown(digest.Sum)                                    {}
func (m *member) Room() depot.Room                                   { return depot.Room{Free: diskSize - m.used, Size: diskSize} }
func (*member) Computer() depot.Computer                             { return depot.Computer{Cores: 1} }
func (*member) WatchBuilders([]string, func(string, depot.Computer)) {}
func (*member) Hurry()                                               {}
func (*member) Cancel()                                              {}
func (*member) Estimate(depot.Order, depot.Work) depot.Estimate      { return depot.Estimate{Bytes: 1} }
func (m *member) Secure(id digest.Sum, done func(error))             { m.secure(id, done) }

func (m *member) MakeRoom(_ []digest.Sum, done func()) {
	m.used, m.unfinished = m.used-m.unfinished, 0
	done()
}

func (m *member) Measure(_ digest.Sum, bases []digest.Sum, done func(depot.Measured, error)) {
	measured := depot.Measured{Size: lt.Size, Added: make([]int64, len(bases)), Guesses: make([]int64, len(bases)), Largest: []depot.Cost{{Path: "model", Bytes: lt.Size}}}
	m.ground.loop.Post(func() { done(measured, nil) })
}

func (m *member) Compare(_ digest.Sum, bases []digest.Sum, done func([]int64)) {
	m.ground.loop.Post(func() { done(slices.Repeat([]int64{lt.Added}, len(bases))) })
}

func (m *member) Build(_ depot.Order, done func(depot.Built, error)) depot.Job {
	if m.full {
		m.ground.loop.Post(func() { done(depot.Built{}, world.ErrFull) })
	}
	return m
}

// newTrio starts the first few replicas.
func newTrio(t *testing.T, started int) *trio { return newTrioAt(t, started, level.Top) }

func newTrioAt(t *testing.T, started int, at level.Level) *trio {
	return newTrioOf(t, started, at, lt.Fleet())
}

func newTrioOf(t testing.TB, started int, at level.Level, fleet spec.Fleet, contacts ...contact.Contact) *trio {
	s, authority := &trio{World: world.New(1), t: t}, keys.SeededAuthority(1)
	plan, err := contact.NewPlan(contact.Schedule{Contacts: contacts})
	if err != nil {
		t.Fatal(err)
	}
	site, radio, charter := s.NewSite("ground"), emulator.NewRadio(s.World, plan, emulator.Weather{}), authority.Charter(fleet, plan.Encode())
	for i := range charter.Members {
		charter.Members[i].Level = at
	}
	for index := range lan.Replicas {
		m := &member{}
		m.host = site.Add(lan.Replica(index), func(p *world.Process) {
			if m.ground == nil {
				replica.Init(p.KV())
			}
			if m.edit != nil {
				m.edit(p.KV())
				m.edit = nil
			}
			m.secure = func(_ digest.Sum, done func(error)) { p.Post(func() { done(nil) }) }
			m.links.Links = radio.Attach(p, link.Config{Self: 1, Ground: 1, Plan: plan})
			installed := fleet.Ground
			installed.KeyVersion = m.keyVersion
			ring := keys.NewRing(authority.Private(installed), charter)
			node := custody.New(custody.Config{Self: 1, Charter: charter, Trust: ring, Loop: p, KV: p.KV(), Links: &m.links, LAN: p.Net()})
			if m.ground, err = New(Config{Loop: timedLoop{p, &s.turns}, KV: p.KV(), Net: p.Net(), Index: index, Depot: m, Files: p.Blobs(), Node: node, Keys: ring, Fleet: fleet, Addresses: s.addresses}); err != nil {
				t.Fatal(err)
			}
		})
		if s.members = append(s.members, m); index < started {
			m.host.Start()
		}
	}
	s.Run(time.Minute)
	return s
}

func (s *trio) leader() *member {
	s.t.Helper()
	index := slices.IndexFunc(s.members, func(m *member) bool { return m.host.Reachable() && m.ground.Replica().Leading })
	if index < 0 {
		s.t.Fatal("no replica leads")
	}
	return s.members[index]
}

func (s *trio) submit(submission api.Submission) (generation uint64, err error) {
	answered := false
	s.leader().ground.Submit(lt.Admin, submission, func(saved api.Saved, failure error) { generation, err, answered = saved.Generation, failure, true })
	if !s.RunUntil(24*time.Hour, func() bool { return answered }) {
		return 0, errors.New("no answer came")
	}
	return generation, err
}

func (s *trio) save(submission api.Submission) uint64 {
	s.t.Helper()
	generation, err := s.submit(submission)
	if err != nil {
		s.t.Fatal(err)
	}
	return generation
}

func TestADeployThatOutlastsOneOfItsReleasesIsNotSaved(t *testing.T) {
	s := newTrio(t, 3)
	slow := &copyingDepot{loop: s.leader().ground.loop, copy: time.Hour, collects: true, secured: map[digest.Sum]time.Duration{}}
	s.leader().secure = slow.Secure
	deploy := lt.Deploy(1, "a", "b")
	deploy.Releases = map[string]digest.Sum{"a": lt.Release(1), "b": lt.Release(2)}
	if generation, err := s.submit(deploy); generation != 0 || api.KindOf(err) != api.Incomplete {
		t.Errorf("it gave generation %d, and %v", generation, err)
	}
}

func TestNumbersAfterAVouchingBeginAtTheClocksEpoch(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	for _, m := range s.members {
		m.host.Kill()
	}
	s.members[0].host.Start()
	s.members[1].host.Start()
	s.Run(time.Minute)
	g := s.members[0].ground
	least := ledger.EpochAt(g.config.Node.Now().Unix())
	if err := g.Vouch(lt.Admin); err != nil {
		t.Fatal(err)
	}
	s.Run(time.Minute)
	if generation := s.save(lt.Deploy(2, "b")); generation < least {
		t.Errorf("generation %d is below %d", generation, least)
	}
}

func TestTwoReplicasThatHaveNeverRunCannotBeVouchedFor(t *testing.T) {
	g := newTrio(t, 2).members[0].ground
	if phase, err := g.Replica().Phase, g.Vouch(lt.Admin); phase != replica.Waiting || err == nil {
		t.Errorf("it was %v, and a vouching gave %v", phase, err)
	}
}

func TestAGroundLeaderThatCannotStoreAPatchGivesWay(t *testing.T) {
	s := newTrio(t, 3)
	full := s.leader()
	full.full = true
	s.save(lt.Deploy(1, "a"))
	s.Run(time.Minute)
	if trouble := s.leader().ground.group.TroubleOf(full.ground.config.Index); s.leader() == full || trouble != replica.DiskFailing {
		t.Errorf("it still leads: %v; its trouble is %q", s.leader() == full, trouble)
	}
}

func TestAGroundLeaderThatIsNotHeardGivesWay(t *testing.T) {
	s := newTrio(t, 3)
	mute := s.leader()
	watcher, ok := mute.links.user.(link.Watcher)
	if !ok {
		t.Fatal("its links cannot say who does not hear it")
	}
	watcher.Ignored(2, true)
	if s.Run(time.Minute); s.leader() == mute {
		t.Error("it still leads")
	}
}
