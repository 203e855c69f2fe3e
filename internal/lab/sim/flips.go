package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
)

// The volumes of a machine, beside its agent's state.
const (
	knownVolume = world.ReservedVolume
	appsVolume  = "apps"
)

const (
	// scrubEvery is how often a real node checks its KV's tables.
	scrubEvery = 20 * time.Minute
	// mostUnwitnessed is how many of its last batches a power cut may leave uncounted.
	mostUnwitnessed = 256
)

// Flip is one bit that changes on a node's disk, in a drawn record of a drawn store.
// It has the effect that the real store's tests show. The checker is told of it only
// when, and if, the node has lost something by it.
type Flip struct {
	Target scenario.Target
	// It falls Delay after the node's Writes-th write from At on, or after At itself.
	At     time.Duration
	Writes int `json:",omitempty"`
	Delay  time.Duration
	// Restart is how much later the node restarts, which finds whatever still lies hidden.
	Restart time.Duration
}

// flipper is one flip, as it falls.
type flipper struct {
	*run
	Flip
	node   *node
	disk   *world.Disk
	random *rand.Rand
}

// store is a place where a bit can flip. Its flip names the record, or is empty if there is none.
type store struct {
	name string
	flip func() (record string)
}

func (r *run) playFlips(flips []Flip) {
	random := r.world.NewRand("flips")
	for _, flip := range flips {
		n := r.nodes[flip.Target]
		f := &flipper{r, flip, n, n.host.Disk(), random}
		f.disk.RememberWrites(mostUnwitnessed)
		fall := func() { r.world.After(flip.Delay, f.fall) }
		r.calmAfter = max(r.calmAfter, flip.At+flip.Delay)
		r.world.At(flip.At, func() {
			if flip.Writes == 0 {
				fall()
			} else {
				n.host.Trap(world.Write, flip.Writes, fall)
			}
		})
	}
}

func (f *flipper) fall() {
	if f.over || f.node.host.Process() == nil || f.node.host.Paused() || f.now() > f.At+f.Delay+time.Hour {
		return
	}
	stores := f.stores()
	for _, at := range f.random.Perm(len(stores)) {
		if kind := stores[at].flip(); kind != "" {
			f.world.Logger("lab").Info("flipped a bit", "role", f.Target.Role, "store", stores[at].name, "record", kind, "target", f.Target)
			f.restart(f.node, f.Restart, restartTime)
			return
		}
	}
}

func (f *flipper) stores() []store {
	stores := []store{{"program", f.bytesIn(programVolume, "")}}
	// A small site's controller shares its releases with the machine on its computer.
	holdsMachinesCopy := f.Target.Role == scenario.Machine || f.scenario.Combined(f.Target)
	if f.node.depot != nil {
		for _, part := range []simdepot.Part{simdepot.Chunk, simdepot.Manifest, simdepot.Patch, simdepot.File} {
			stores = append(stores, store{"depot", func() string {
				app, flipped := f.node.depot.Flip(part, f.random)
				if !flipped {
					return ""
				}
				if holdsMachinesCopy && (part == simdepot.Chunk || part == simdepot.Manifest) {
					f.witnessRough(record.Event{Kind: record.Damaged, T: record.Seconds(f.now()), Cluster: f.Target.Site, Machine: f.Target.Index, App: app})
				}
				return string(part)
			}})
		}
	}
	if f.Target.Role == scenario.Machine {
		return append(stores,
			store{"slots", f.recordIn(world.StateVolume)}, store{"known", f.recordIn(knownVolume)},
			store{"tags", f.bytesIn(appsVolume, tagPrefix)}, store{"instances", f.instance}, store{"snapshots", f.recordIn(snapshotVolume)})
	}
	return append(stores,
		store{"table", f.table}, store{"log", f.recordIn(world.StateVolume)}, store{"end of the log", f.endOfLog},
		store{"pieces", f.recordIn(world.BlobVolume)}, store{"list of pieces", f.listOfPieces})
}

// kindOf is the start of a key, which says what kind of record it is.
func kindOf(key string) string {
	end := strings.IndexFunc(key+"\x00", func(c rune) bool { return c != '/' && (c < 'a' || c > 'z') })
	parts := strings.Split(key[:end], "/")
	return cmp.Or(strings.Join(parts[:min(2, len(parts))], "/"), "other")
}

// drawKey makes each kind of record as likely as any other, however few it has.
func (f *flipper) drawKey(volume, prefix string) (key, kind string) {
	byKind, kinds := map[string][]string{}, []string{}
	for _, key := range f.disk.Keys(volume) {
		kind = kindOf(key)
		if volume == world.BlobVolume {
			kind = "piece"
		}
		if strings.HasPrefix(key, prefix) {
			byKind[kind], kinds = append(byKind[kind], key), append(kinds, kind)
		}
	}
	slices.Sort(kinds)
	if len(kinds) == 0 {
		return "", ""
	}
	kinds = slices.Compact(kinds)
	kind = kinds[f.random.IntN(len(kinds))]
	return byKind[kind][f.random.IntN(len(byKind[kind]))], kind
}

// bytesIn is for records that the simulator keeps with their real checksums.
func (f *flipper) bytesIn(volume, prefix string) func() string {
	return func() string {
		key, kind := f.drawKey(volume, prefix)
		f.disk.Flip(volume, key)
		return kind
	}
}

// recordIn is for a store that finds damage itself: a piece when it is read, and a
// file or a log at the next start.
func (f *flipper) recordIn(volume string) func() string {
	return func() string {
		key, kind := f.drawKey(volume, "")
		f.disk.Damage(volume, key)
		return kind
	}
}

// table's damage is found by the next read of the record, or the next scrub.
func (f *flipper) table() string {
	p := f.node.host.Process()
	found := func() {
		if f.node.host.Process() == p {
			f.node.host.Kill()
			f.node.host.Start()
		}
	}
	f.disk.StopOnDamage(found)
	p.After(time.Duration(f.random.Int64N(int64(scrubEvery))), func() {
		if f.disk.Damaged(world.StateVolume) {
			f.world.After(0, found)
		}
	})
	return f.recordIn(world.StateVolume)()
}

// endOfLog is the one flip that no checksum tells: after a power cut, damage to the
// log's last syncs looks like a write that was never finished.
func (f *flipper) endOfLog() string {
	if f.scenario.Small[f.Target.Site] > 0 { // that would be a disk that does not keep what it has synced
		return ""
	}
	f.whileDown(scenario.PowerOff, func() { f.disk.ForgetLastWrites(1 + f.random.IntN(mostUnwitnessed)>>f.random.IntN(8)) })
	f.tell(scenario.StaleDisk, f.node)
	return "last syncs"
}

// listOfPieces loses a row, which the next start passes over.
func (f *flipper) listOfPieces() string {
	key, _ := f.drawKey(world.BlobVolume, "")
	if key != "" && f.random.IntN(2) == 0 {
		f.whileDown(scenario.Kill, func() { f.disk.ForgetBlob(key) })
		return "addition"
	}
	if f.Target.Role == scenario.Ground {
		return ""
	}
	f.whileDown(scenario.Kill, func() { f.disk.ForgetDeletion(f.random.IntN(2) == 0) })
	return "deletion"
}

func (f *flipper) whileDown(kind scenario.FaultKind, change func()) {
	f.inflict([]scenario.Fault{{At: f.now(), Kind: kind, Target: f.Target, For: time.Second}})
	f.world.After(time.Millisecond, change)
}

// instance damages the record of one. A hook's is spared, since its end would rightly fail its generation.
func (f *flipper) instance() string {
	for _, in := range f.node.runtime.instances {
		if !in.Hook {
			in.unreadable = true
			return "instance"
		}
	}
	return ""
}

// openDisk does what a real start does with state that is damaged: it goes on with none.
func (r *run) openDisk(n *node, p *world.Process) {
	for _, volume := range []string{world.StateVolume, knownVolume} {
		if n.host.Disk().Damaged(volume) {
			p.Log().Error("the node's state is damaged; starting with none", "volume", volume)
			n.host.Disk().Erase(volume)
			r.tell(scenario.CorruptDisk, n)
		}
	}
}

// tell lets the checker know of a fault that has just had its effect.
func (r *run) tell(kind scenario.FaultKind, n *node) {
	r.played, r.calmAfter = append(r.played, scenario.Fault{At: r.now(), Kind: kind, Target: n.target}), max(r.calmAfter, r.now())
}

// restartTime is about how long a real process takes to start again.
const restartTime = 100 * time.Millisecond

// restart takes a node's own process down for a while, but not its apps.
func (r *run) restart(n *node, after, down time.Duration) {
	kind := scenario.Kill
	if n.runtime != nil {
		kind = scenario.KillAgent
	}
	r.inflict([]scenario.Fault{{At: r.now() + after, Kind: kind, Target: n.target, For: down}})
}
