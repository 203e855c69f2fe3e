package replica_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

const tag replica.Tag = "test"

// registers is a machine whose command "key=value" returns the key's old value.
// No value deletes the key, and "+" lengthens it, which shows a replayed command. "*" doubles it.
type registers struct {
	state disk.Reader
	loads int
	// applied sees every command.
	applied func(index uint64, command []byte)
}

func (r *registers) Load(state disk.Reader) {
	r.state = state
	r.loads++
}

func (r *registers) Apply(tx replica.Tx, index uint64, command []byte) any {
	r.applied(index, command)
	key, value, _ := strings.Cut(string(command), "=")
	old, _ := tx.Get(key)
	switch value {
	case "":
		tx.Delete(key)
	case "+":
		tx.Set(key, slices.Concat(old, []byte(value)))
	case "*":
		tx.Set(key, slices.Concat(old, old))
	default:
		tx.Set(key, []byte(value))
	}
	return string(old)
}

func (r *registers) NewEpoch(tx replica.Tx, epoch uint64, note []byte) {
	tx.Set(fmt.Sprint("epoch", epoch), note)
}

func (r *registers) get(key string) string {
	value, _ := r.state.Get(key)
	return string(value)
}

func (r *registers) all() map[string]string {
	all := map[string]string{}
	r.state.Scan("", func(key string, value []byte) bool {
		all[key] = string(value)
		return true
	})
	return all
}

type member struct {
	*world.Host
	*replica.Group
	*registers
	// prepare changes the disk once, before the next start.
	prepare func(disk.KV)
	// alone is its Config.Alone, from its next start.
	alone bool
}

// site is a group of three in a virtual world. It fails the test if two
// replicas ever apply different commands at one place in the log.
type site struct {
	*world.World
	t       testing.TB
	members [lan.Replicas]*member
	log     map[[2]uint64]string
}

// newBareSite has no members yet.
func newBareSite(t testing.TB, seed uint64) *site {
	s := &site{World: world.New(seed), t: t, log: map[[2]uint64]string{}}
	// Prints the replicas' logs. Off for their length; set it to trace a failure. Its gain was not measured, and
	// no journal entry covers it.
	if os.Getenv("LODESTAR_TEST_LOG") != "" {
		s.LogTo(t.Output(), nil)
	}
	return s
}

func newSite(t testing.TB, seed uint64) *site {
	s := newBareSite(t, seed)
	network := s.NewSite("site")
	for index := range s.members {
		m := &member{prepare: replica.Init}
		m.Host = network.Add(lan.Replica(index), func(p *world.Process) { s.boot(m, index, p) })
		s.members[index] = m
	}
	return s
}

// runningSite returns a site that has a leader and is at rest.
func runningSite(t testing.TB, seed uint64) *site {
	s := newSite(t, seed)
	s.startAll()
	s.leader()
	s.Run(time.Second)
	return s
}

func (m *member) prepareDisk(p *world.Process) {
	if m.prepare != nil {
		m.prepare(p.KV())
		m.prepare = nil
	}
}

func (s *site) boot(m *member, index int, p *world.Process) {
	m.prepareDisk(p)
	net := p.Net()
	if m.alone {
		net = p.GuestNet() // which has no sessions
	}
	s.open(m, replica.Config{Loop: p, KV: p.KV(), Net: net, Index: index, Alone: m.alone})
	m.Group.Start()
}

// open gives a member its group, not yet started.
func (s *site) open(m *member, config replica.Config) {
	group, err := replica.New(config)
	if err != nil {
		s.t.Fatal(err)
	}
	m.Group = group
	m.registers = &registers{applied: func(at uint64, command []byte) {
		place := [2]uint64{group.LogEpoch(), at}
		if earlier, ok := s.log[place]; ok && earlier != string(command) {
			s.t.Fatalf("%v applies %.20q at %v, where %.20q was applied", m.Host, command, place, earlier)
		}
		s.log[place] = string(command)
	}}
	group.Register(tag, m.registers)
}

func (m *member) start() { m.Host.Start() }

func (s *site) startAll() {
	for _, m := range s.members {
		m.start()
	}
}

func (s *site) await(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(limit, done) {
		for _, m := range s.members {
			if m.Process() != nil {
				s.t.Logf("%v: %+v", m.Host, m.Status())
			}
		}
		s.t.Fatalf("no %s within %v", what, limit)
	}
}

func (s *site) leading() *member {
	for _, m := range s.members {
		if m.Reachable() && m.Status().Leading {
			return m
		}
	}
	return nil
}

func (s *site) leader() *member {
	s.t.Helper()
	s.await("leader", 10*time.Second, func() bool { return s.leading() != nil })
	return s.leading()
}

// roles returns the leader and then the others.
func (s *site) roles() (leader, first, second *member) {
	s.t.Helper()
	leader = s.leader()
	index := leader.Status().Leader
	return leader, s.members[(index+1)%3], s.members[(index+2)%3]
}

func (s *site) try(m *member, command string) (err error) {
	s.t.Helper()
	answered := false
	m.Propose(tag, []byte(command), func(_ any, e error) { answered, err = true, e })
	s.await("answer", time.Minute, func() bool { return answered })
	return err
}

func (s *site) put(m *member, command string) {
	s.t.Helper()
	if err := s.try(m, command); err != nil {
		s.t.Fatalf("%v: %.20q: %v", m.Host, command, err)
	}
}

// fill commits n keys with values of a size.
func (s *site) fill(m *member, prefix string, n, size int) {
	s.t.Helper()
	for i := range n {
		m.Propose(tag, fmt.Appendf(nil, "%s%d=%s", prefix, i, strings.Repeat("x", size)), nil)
	}
	s.put(m, prefix+"=filled")
}

func (s *site) expect(m *member, key, want string) {
	s.t.Helper()
	answered := false
	m.Barrier(func(err error) {
		if answered = true; err != nil || m.get(key) != want {
			s.t.Errorf("%v reads %s=%q (%v), want %q", m.Host, key, m.get(key), err, want)
		}
	})
	s.await("read", time.Minute, func() bool { return answered })
}

// converge checks that all three come to run with equal state, and then sleep.
func (s *site) converge() {
	s.t.Helper()
	s.Run(30 * time.Second)
	leader := s.leader()
	for _, m := range s.members {
		got, want := m.Status(), leader.Status()
		if got.Phase != replica.Running || got.Leader != want.Leader || got.Applied != want.Applied {
			s.t.Fatalf("%v is at %+v, and the leader at %+v", m.Host, got, want)
		}
		if !maps.Equal(m.all(), leader.all()) {
			s.t.Fatalf("%v differs from the leader", m.Host)
		}
	}
	before := s.Events()
	if s.Run(24 * time.Hour); s.Events() != before {
		s.t.Fatalf("an idle group had %d events", s.Events()-before)
	}
}
