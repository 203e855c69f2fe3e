package outbox

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

var histories = flag.Uint64("histories", 300, "how many histories of an outbox to draw")

// model draws the history of a site and its ground, and forgets nothing of it. It holds them to these rules:
//
//  1. A file that has left its folder is on the ground, or on some disk of the site, unless it is excused.
//  2. The ground deletes a file only if it has as many newer ones as each `keep` that may be in force.
//  3. A restore loads no older file than the newest that was taken, and none from before a purge, or else waits.
//  4. While the site is whole, it takes no file beyond its `limit`.
//  5. Once every computer is back, every file goes home, no folder has any, and no restore waits.
//  6. If a restore of the ground has lost a file, a site that has kept its disks tells of a loss.
type model struct {
	*testSite
	ground  *testGround
	random  *rand.Rand
	peers   []lan.Peer
	history []string
	// files are oldest first, and so in the order of their names. The first unwanted of them came before the last purge.
	files    []string
	unwanted int
	// mayLose has the files that the site need not have: two of its disks were harmed since it was last whole.
	// mayLack has those that the ground need not have: `keep` has deleted them, or a restore has lost the only copy.
	mayLose, mayLack map[string]bool
	// receipted had come home before a restore of the ground. The promise of two copies no longer covers them.
	receipted []string
	// harmed has the computers with a new or damaged disk since the site was last whole.
	harmed                map[lan.Peer]bool
	everHarmed, owesAlert bool
	// generations are all that were saved, of which the site has had the first heard. good is the last that succeeded.
	generations []generation
	heard       int
	good        generation
	// terms are those that each machine was last given.
	terms [2]generation
}

type generation struct {
	number uint64
	spec.Box
	// state is zero until it begins.
	state message.State
}

func newModel(t *testing.T, seed uint64) *model {
	controllers := 1 + 2*int(seed%2)
	m := &model{
		testSite: newSite(t, controllers, 2), ground: newGround(), random: rand.New(rand.NewPCG(seed, 0)),
		mayLose: map[string]bool{}, mayLack: map[string]bool{}, harmed: map[lan.Peer]bool{},
	}
	m.peers = []lan.Peer{lan.Machine(0), lan.Machine(1), lan.Replica(0), lan.Replica(1), lan.Replica(2)}[:2+controllers]
	m.install()
	m.Run(time.Minute)
	return m
}

func (m *model) isUp(peer lan.Peer) bool { return m.hosts[peer].Process() != nil }

func (m *model) down() []lan.Peer { return slices.DeleteFunc(slices.Clone(m.peers), m.isUp) }

func (m *model) note(words ...any) {
	m.history = append(m.history, "["+strings.TrimSpace(fmt.Sprintln(words...))+"]")
}

func (m *model) fail(format string, args ...any) {
	m.t.Helper()
	m.t.Fatalf("%s, after %s", fmt.Sprintf(format, args...), m.history)
}

func oneOf[T any](m *model, choices ...T) T { return choices[m.random.IntN(len(choices))] }

// verbs leaves some kinds out of each history, so that the others meet more often.
func (m *model) verbs() []string {
	verbs := []string{"put", "put", "put", "put", "contact", "contact"}
	for _, kind := range [][]string{{"switch", "switch", "switch"}, {"wipe"}, {"damage"}, {"deploy", "rollout", "rollout"}, {"purge"}, {"backup", "restore"}} {
		if m.random.IntN(5) < 3 {
			verbs = append(verbs, kind...)
		}
	}
	return verbs
}

// victim draws a machine instead of the peer, for a verb that needs one.
func (m *model) victim(random *rand.Rand, verb string, peer lan.Peer) lan.Peer {
	if verb == "put" {
		return m.peers[random.IntN(2)]
	}
	return peer
}

func (m *model) step(verb string, peer lan.Peer) {
	switch m.note(verb, peer); verb {
	case "put":
		m.putFile(peer.Index)
	case "contact":
		m.contact()
	case "switch":
		m.flip(peer)
	case "wipe":
		m.harm(peer)
		m.wipe(peer)
		m.reopen(peer)
	case "damage":
		m.damage(peer)
	case "deploy":
		m.deploy()
	case "rollout":
		m.rollOut(oneOf(m, message.Running, message.Failed))
	case "purge":
		m.purge()
	case "backup":
		m.ground.takeBackup()
	case "restore":
		m.restoreGround()
	}
	if m.Run(5 * time.Minute); len(m.down()) == 0 {
		clear(m.harmed)
	}
	m.checkAllAreAmong(append(m.ground.kept(m.testSite), m.stored()...))
	m.checkRestore()
}

func (m *model) putFile(machine int) {
	name := fmt.Sprintf("%03d", len(m.files))
	m.files = append(m.files, name)
	if m.put(machine, name); len(m.down()) > 0 || !slices.Contains(m.taken(), name) {
		return
	}
	if status := m.docks[0].Status(); len(status) > 0 && status[0].Bytes > m.terms[machine].Room() {
		m.fail("%s was taken, and %d bytes wait", name, status[0].Bytes)
	}
}

func (m *model) flip(peer lan.Peer) {
	if m.isUp(peer) {
		m.kill(peer)
	} else {
		m.start(peer)
	}
}

func (m *model) harm(peer lan.Peer) {
	for _, file := range m.receipted {
		m.mayLack[file] = true
	}
	if m.harmed[peer], m.everHarmed = true, true; len(m.harmed) > 1 {
		for _, file := range m.taken() {
			m.mayLose[file] = true
		}
	}
}

// damage lasts until a scrub has found it.
func (m *model) damage(peer lan.Peer) {
	if m.isUp(peer) {
		m.harm(peer)
		m.stores[peer].Corrupt()
		m.Run(7 * time.Hour)
	}
}

// reopen starts the app on a machine that has lost its state.
func (m *model) reopen(peer lan.Peer) {
	if peer.Machine {
		m.open(peer.Index, m.good)
	}
}

func (m *model) open(machine int, g generation) {
	if m.isUp(lan.Machine(machine)) {
		m.terms[machine] = g
		m.machines[machine].Open(dumps.App, g.number, map[string]spec.Box{dumps.Name: g.Box})
	}
}

func (m *model) deploy() {
	submission, terms := lt.Deploy(len(m.generations)+1, cluster), oneOf(m, spec.Box{}, spec.Box{}, spec.Box{Limit: 2 * fileSize})
	terms.Keep = oneOf(m, 0, 1, 2, 4)
	submission.Spec.Outbox = map[string]spec.Box{dumps.Name: {Keep: terms.Keep}}
	if number := m.ground.save(submission); number != 0 {
		m.generations = append(m.generations, generation{number: number, Box: terms})
		m.note("saved", number, "keep", terms.Keep, "limit", terms.Room())
	}
}

// rollOut ends the rollout that is under way, or else begins the next, whose hook gives a machine its terms.
func (m *model) rollOut(end message.State) {
	at := slices.IndexFunc(m.generations[:m.heard], func(g generation) bool { return !g.state.Settled() })
	if at < 0 {
		return
	}
	g := &m.generations[at]
	if g.state == 0 {
		g.state = message.RollingOut
		m.open(m.random.IntN(2), *g)
		return
	}
	if g.state = end; end == message.Running {
		m.good = *g
	}
	m.note(g.number, end)
	m.open(0, m.good)
	m.open(1, m.good)
}

func (m *model) install() {
	m.deploy()
	m.heard = len(m.generations)
	m.rollOut(message.Running)
	m.rollOut(message.Running)
}

// purge also installs the app again. It needs a site that is whole and at rest, since these folders cannot be purged.
func (m *model) purge() {
	for m.contact(); !m.generations[m.heard-1].state.Settled(); {
		m.rollOut(message.Running)
	}
	submission := lt.Act(api.Remove, cluster)
	if submission.Purge = true; len(m.down()) > 0 || len(m.taken()) < len(m.files) {
		return
	}
	if number := m.ground.save(submission); number != 0 {
		m.generations, m.purged, m.unwanted = append(m.generations, generation{number: number, state: message.Removed}), number, len(m.files)
		m.install()
	}
}

func (m *model) restoreGround() {
	before := m.ground.kept(m.testSite)
	m.ground.restore()
	left := append(m.ground.kept(m.testSite), m.stored()...)
	for _, file := range before {
		// The site sends again only what its leader still has, and was not about to delete.
		m.mayLack[file] = m.mayLack[file] || !m.isNewestOnLeader(file)
		m.receipted = append(m.receipted, file)
		m.owesAlert = m.owesAlert || !slices.Contains(left, file)
	}
	m.generations = append(m.generations[:m.heard], slices.DeleteFunc(m.generations[m.heard:], func(g generation) bool {
		_, known := m.ground.Step(cluster, dumps.App, g.number)
		return !known
	})...)
}

func (m *model) isNewestOnLeader(file string) bool {
	crates := m.docks[0].stock.all()
	return len(crates) > 0 && slices.Contains(m.namesIn(crates[len(crates)-1].Release), file) && slices.Contains(m.files[m.unwanted:], file)
}

// contact brings the crates in any order, before the report or after it.
func (m *model) contact() {
	if !m.isUp(lan.Replica(0)) {
		return
	}
	m.heard, m.groundEpoch = len(m.generations), m.ground.epoch
	m.docks[0].Review()
	reportsIn := m.random.IntN(2)
	for round := range 3 {
		if m.Run(10 * time.Second); round == reportsIn {
			m.report()
		}
		ids := slices.SortedFunc(maps.Keys(m.link.parts), digest.Sum.Compare)
		clear(m.link.parts)
		for _, id := range ids {
			m.land(id)
		}
		m.ground.answer(m.link)
	}
	m.Run(time.Minute)
}

func (m *model) report() {
	status := message.AppStatus{App: dumps.App}
	for at, g := range m.generations {
		if g.state != 0 {
			status.Generation, status.State = g.number, g.state
		} else {
			status.Waiting = append(status.Waiting, message.Waiting{Generation: g.number})
		}
		if g.state == message.Running || g.state == message.RollingOut {
			status.Release = lt.Release(at + 1).Short()
		}
		if g.state.Settled() {
			status.Outcomes = append(status.Outcomes, message.Outcome{Generation: g.number, State: g.state})
		}
	}
	m.ground.Hear(cluster, message.Report{Machines: 2, Heard: m.ground.Reformed(), Held: []digest.Short{status.Release}, Apps: []message.AppStatus{status}})
}

// keep is the most that any generation asks for which runs, or may yet.
func (m *model) keep() (most int) {
	for _, g := range m.generations {
		if g.number != m.good.number && g.state.Settled() {
			continue
		}
		if most = max(most, g.Keep); g.Keep == 0 {
			return math.MaxInt
		}
	}
	return most
}

func (m *model) land(id digest.Sum) {
	before := m.ground.kept(m.testSite)
	m.ground.take(m.testSite, id)
	after := slices.Compact(slices.Sorted(slices.Values(m.ground.kept(m.testSite))))
	for _, file := range before {
		at, stays := slices.BinarySearch(after, file)
		if !stays && len(after)-at < m.keep() {
			m.fail("the ground has deleted %s, and keeps only %v", file, after)
		}
		m.mayLack[file] = m.mayLack[file] || !stays
	}
}

// taken lists the files that have left their folders.
func (m *model) taken() []string {
	return slices.DeleteFunc(slices.Clone(m.files), func(file string) bool {
		return slices.ContainsFunc(m.machines, func(machine *testMachine) bool { return machine.files[file] != 0 })
	})
}

func (m *model) stored() (names []string) {
	for _, store := range m.stores {
		for _, id := range store.Releases() {
			names = append(names, m.namesIn(id)...)
		}
	}
	return names
}

func (m *model) checkAllAreAmong(found []string) {
	for _, file := range m.taken() {
		if !m.mayLose[file] && !m.mayLack[file] && !slices.Contains(found, file) {
			m.fail("%s is not among %v", file, found)
		}
	}
}

func (m *model) checkRestore() (waits bool) {
	if !m.isUp(lan.Replica(0)) {
		return true
	}
	newest := ""
	for _, file := range m.taken() {
		if !m.mayLose[file] && slices.Contains(m.files[m.unwanted:], file) {
			newest = file
		}
	}
	m.docks[0].Newest(dumps, 0)
	m.Run(time.Second)
	found, _, sure := m.docks[0].Newest(dumps, 0)
	if loaded := append(m.namesIn(found.Release), "")[0]; sure && (loaded < newest || slices.Contains(m.files[:m.unwanted], loaded)) {
		m.fail("a restore would load %q, and not %q", loaded, newest)
	}
	return !sure
}

func TestDrawnHistoriesLoseNoFileAndRestoreTheNewest(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1055, 1951, 2047, 5524, 5819} // each of these has found a bug
	for seed := range *histories {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			verbs := m.verbs()
			for range 40 {
				verb := oneOf(m, verbs...)
				m.step(verb, m.victim(m.random, verb, oneOf(m, m.peers...)))
			}
			m.finish()
		})
	}
}

// Every one of these has wipes among its few verbs, so they meet outages more often.
func TestDrawnHistoriesOfWipesLoseNoFileAndRestoreTheNewest(t *testing.T) {
	t.Parallel()
	verbs := []string{"put", "put", "put", "switch", "switch", "wipe", "contact"}
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, random := newModel(t, seed), rand.New(rand.NewPCG(seed, 0))
			for range 30 {
				peer, verb := m.peers[random.IntN(len(m.peers))], verbs[random.IntN(len(verbs))]
				m.step(verb, m.victim(random, verb, peer))
			}
			m.finish()
		})
	}
}

// finish brings every computer back, and checks what must hold at rest.
func (m *model) finish() {
	m.start(m.down()...)
	m.Run(time.Hour)
	contacts := 1
	// A full box takes the files that wait only as a contact makes room.
	if slices.ContainsFunc(m.terms[:], func(g generation) bool { return g.Limit != 0 }) {
		contacts += len(m.files) - len(m.taken())
	}
	for range contacts {
		m.contact()
	}
	if m.checkRestore() || len(m.taken()) < len(m.files) {
		m.fail("a file or a restore still waits: %v are taken, and the problem is %q", m.taken(), m.problem())
	}
	m.checkAllAreAmong(m.ground.kept(m.testSite))
	if m.owesAlert && !m.everHarmed && len(m.losses) == 0 {
		m.fail("no loss was told")
	}
}

// A lone controller's own machine is no second computer, since one disk has both.
func TestDrawnHistoriesKeepALoneControllersNewestOnASecondComputer(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 2*seed)
			m.own = int(seed%2) - 1
			verbs := m.verbs()
			for range 30 {
				verb := oneOf(m, verbs...)
				m.step(verb, m.victim(m.random, verb, oneOf(m, m.peers...)))
				newest, _, _ := m.docks[0].Newest(dumps, 0)
				isSecond := func(peer lan.Peer) bool {
					return peer.Machine && peer.Index != m.own && m.stores[peer].Has(newest.Release)
				}
				if len(m.down()) == 0 && !newest.Release.IsZero() && !slices.ContainsFunc(m.peers, isSecond) {
					m.fail("only the controller's computer has %v", m.namesIn(newest.Release))
				}
			}
		})
	}
}
