package world

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// Process is one start of a host. It is that node's loop.Loop. Once it is
// killed, none of its callbacks run and its writes are ignored.
type Process struct {
	host    *Host
	started time.Duration
	rand    *rand.Rand
	log     *slog.Logger
	// guest is for the identity that Site.Plug has added, if any.
	net, guest endpoint

	dead    bool
	backlog []*event // due while paused
}

var _ loop.Loop = (*Process)(nil)

// Host is the computer that the process runs on.
func (p *Process) Host() *Host { return p.host }

// Dead reports whether the process has been killed.
func (p *Process) Dead() bool { return p.dead }

// Net is the process's sessions with the rest of its site.
func (p *Process) Net() lan.Net { return &p.net }

// GuestNet is Net for the identity that Site.Plug has added.
func (p *Process) GuestNet() lan.Net { return &p.guest }

func (p *Process) netOf(self lan.Peer) *endpoint {
	if self != p.host.peer {
		return &p.guest
	}
	return &p.net
}

// KV is the node's small state.
func (p *Process) KV() disk.KV { return p.Volume(StateVolume) }

// Volume is a further KV on the same disk, which syncs and crashes on its own.
func (p *Process) Volume(name string) disk.KV { return kv{p, p.host.disk.volume(name)} }

// WriteThrough makes a change and syncs it before it returns, as blocking code
// does. That syncs the volume's earlier writes too.
func (p *Process) WriteThrough(volume string, change disk.Change) error {
	if p.host.disk.full && !change.Delete {
		return ErrFull
	}
	p.Volume(volume).Write(&disk.Batch{Changes: []disk.Change{change}})
	v := p.host.disk.volume(volume)
	v.unsynced, v.covered = nil, 0
	p.host.did(WriteThrough)
	return nil
}

// Blobs is the node's pieces.
func (p *Process) Blobs() disk.Blobs { return blobs{kv{p, p.host.disk.volume(BlobVolume)}} }

// Now implements loop.Loop.
func (p *Process) Now() time.Time { return Epoch.Add(p.host.world.now + p.host.skew) }

// Elapsed implements loop.Loop.
func (p *Process) Elapsed() time.Duration { return p.host.world.now - p.started }

// Speed implements loop.Loop.
func (p *Process) Speed() float64 { return 1 }

// After implements loop.Loop.
func (p *Process) After(d time.Duration, f func()) loop.Timer {
	w := p.host.world
	return w.schedule(p, w.now+min(d, never), f)
}

// never is longer than any run, and too short to overflow.
const never = 200 * 365 * 24 * time.Hour

// Post implements loop.Loop.
func (p *Process) Post(f func()) { p.After(0, f) }

// Spare implements loop.Loop. Callbacks take no time here, so none needs to pass it.
func (p *Process) Spare(f func()) loop.Timer { return p.After(0, f) }

// Each implements loop.Loop.
func (p *Process) Each(count int, work func(int)) {
	const leastWorthIt = 8
	if count >= leastWorthIt {
		p.host.world.Each(count, work)
		return
	}
	for i := range count {
		work(i)
	}
}

// Go implements loop.Loop. Other callbacks may run before and after work.
func (p *Process) Go(work, done func()) {
	step := func() time.Duration { return p.host.world.between(20*time.Microsecond, 500*time.Microsecond) }
	p.After(step(), func() {
		work()
		p.After(step(), done)
	})
}

// Visit implements loop.Loop. Work runs between callbacks here, so f can run at once.
func (p *Process) Visit(f func()) { f() }

// Rand implements loop.Loop.
func (p *Process) Rand() *rand.Rand { return p.rand }

// Log implements loop.Loop.
func (p *Process) Log() *slog.Logger { return p.log }
