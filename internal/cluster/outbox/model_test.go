package outbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
)

// model draws a site's history, and forgets nothing of it. It holds the site to three rules:
//
//  1. A file that has left its folder is home, or on some disk, unless two disks were lost since the site was last whole.
//  2. A restore loads no older file than the newest of those, or else waits.
//  3. Once every computer is back, every such file goes home, no folder has any, and no restore waits.
type model struct {
	*testSite
	random  *rand.Rand
	peers   []lan.Peer
	history []string
	// files are oldest first. home and excused are by name.
	files         []string
	home, excused map[string]bool
	// lost has the computers with a new disk since the site was last whole.
	lost map[lan.Peer]bool
}

func (m *model) isUp(peer lan.Peer) bool { return m.hosts[peer].Process() != nil }

func (m *model) fail(format string, args ...any) {
	m.t.Helper()
	m.t.Fatalf("%s, after %q", fmt.Sprintf(format, args...), m.history)
}

func (m *model) step() {
	peer := m.peers[m.random.IntN(len(m.peers))]
	verb := []string{"put", "put", "put", "switch", "switch", "wipe", "contact"}[m.random.IntN(7)]
	if verb == "put" {
		peer = lan.Machine(m.random.IntN(len(m.machines)))
	}
	switch m.history = append(m.history, fmt.Sprint(verb, " ", peer)); {
	case verb == "put":
		m.files = append(m.files, fmt.Sprintf("%03d", len(m.history)))
		m.put(peer.Index, m.files[len(m.files)-1])
	case verb == "contact":
		m.contact()
	case verb == "wipe":
		if m.lost[peer] = true; len(m.lost) > 1 {
			for _, file := range m.taken() {
				m.excused[file] = true
			}
		}
		m.wipe(peer)
	case m.isUp(peer):
		m.kill(peer)
	default:
		m.start(peer)
	}
	if m.Run(5 * time.Minute); !slices.ContainsFunc(m.peers, func(peer lan.Peer) bool { return !m.isUp(peer) }) {
		clear(m.lost)
	}
}

func (m *model) contact() {
	if !m.isUp(lan.Replica(0)) {
		return
	}
	for _, c := range m.docks[0].stock.all() {
		for _, file := range m.namesIn(c.Release) {
			m.home[file] = true
		}
	}
	m.bringHome()
}

// taken lists the files that have left their folders, and that the promise still covers.
func (m *model) taken() []string {
	return slices.DeleteFunc(slices.Clone(m.files), func(file string) bool {
		return m.excused[file] || slices.ContainsFunc(m.machines, func(machine *testMachine) bool { return machine.files[file] != 0 })
	})
}

func (m *model) check() (waits bool) {
	var stored []string
	for _, store := range m.stores {
		for _, id := range store.Releases() {
			stored = append(stored, m.namesIn(id)...)
		}
	}
	newest := ""
	for _, newest = range m.taken() {
		if !m.home[newest] && !slices.Contains(stored, newest) {
			m.fail("%s is lost", newest)
		}
	}
	if !m.isUp(lan.Replica(0)) {
		return true
	}
	m.docks[0].Newest(dumps)
	m.Run(time.Second)
	found, _, sure := m.docks[0].Newest(dumps)
	if loaded := append(m.namesIn(found.Release), "")[0]; sure && loaded < newest {
		m.fail("a restore would load %q, and not %s", loaded, newest)
	}
	return !sure
}

func TestDrawnHistoriesLoseNoFileAndRestoreTheNewest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			controllers := 1 + 2*int(seed%2)
			m := &model{testSite: newSite(t, controllers, 2), random: rand.New(rand.NewPCG(seed, 0)), home: map[string]bool{}, excused: map[string]bool{}, lost: map[lan.Peer]bool{}}
			m.peers = []lan.Peer{lan.Machine(0), lan.Machine(1), lan.Replica(0), lan.Replica(1), lan.Replica(2)}[:2+controllers]
			for range 30 {
				m.step()
				m.check()
			}
			m.start(slices.DeleteFunc(slices.Clone(m.peers), m.isUp)...)
			m.Run(time.Hour)
			if m.contact(); m.check() || len(m.machines[0].files)+len(m.machines[1].files) > 0 {
				m.fail("a file or a restore still waits")
			}
			if at := slices.IndexFunc(m.taken(), func(file string) bool { return !m.home[file] }); at >= 0 {
				m.fail("%s never came home", m.taken()[at])
			}
		})
	}
}
