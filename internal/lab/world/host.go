package world

import (
	"fmt"
	"time"

	"lodestar/internal/platform/lan"
)

// Host is a computer: a disk, a clock, and at most one running process.
// Faults are its methods. Each does nothing if its effect already holds.
type Host struct {
	world *World
	name  string
	boot  func(*Process)
	disk  *Disk

	peer   lan.Peer
	cables []*cable
	traps  []trap

	process *Process // nil while down
	starts  int
	dark    bool // without power, so that peers hear nothing
	paused  bool
	// pausedAt is when the last pause began. freezes counts those that outlasted a session.
	pausedAt    time.Duration
	freezes     int
	partitioned bool
	split       bool
	skew        time.Duration
}

// NewHost adds a host that is on no LAN, such as a relay. It is down until
// Start, and every start calls boot on the new process's loop.
func (w *World) NewHost(name string, boot func(*Process)) *Host {
	h := &Host{world: w, name: name, boot: boot}
	h.disk = newDisk(h)
	return h
}

// String is the host's name.
func (h *Host) String() string { return h.name }

// World is the one that the host is in.
func (h *Host) World() *World { return h.world }

// Disk is the storage that outlives the host's processes.
func (h *Host) Disk() *Disk { return h.disk }

// Process is the running process, or nil.
func (h *Host) Process() *Process { return h.process }

// Reachable reports whether the host is running, awake and connected.
func (h *Host) Reachable() bool { return h.process != nil && !h.paused && !h.partitioned }

// Partitioned reports whether the host is cut off.
func (h *Host) Partitioned() bool { return h.partitioned }

// Split reports whether the host is cut off from the other replicas.
func (h *Host) Split() bool { return h.split }

// Freezes counts the pauses that were long enough for a session to end.
func (h *Host) Freezes() int { return h.freezes }

// Paused reports whether the host is frozen.
func (h *Host) Paused() bool { return h.paused }

// Start starts a process and boots it before returning.
func (h *Host) Start() {
	if h.process != nil {
		return
	}
	h.starts++
	h.dark = false
	p := &Process{
		host:    h,
		started: h.world.now,
		rand:    h.world.NewRand(fmt.Sprint(h.name, "#", h.starts)),
		log:     h.world.Logger(h.name),
	}
	p.net.process, p.guest.process = p, p
	h.process = p
	h.rewire()
	caller := h.world.running
	h.world.running = p
	h.boot(p)
	h.world.running = caller
}

// Kill ends the process and loses a drawn part of its unsynced writes. Peers
// notice at once.
func (h *Host) Kill() {
	if h.process == nil {
		return
	}
	h.process.dead = true
	h.world.queue.forget(h.process)
	h.process, h.paused = nil, false
	h.disk.crash()
	h.rewire()
}

// PowerOff is Kill, except that peers notice only the silence.
func (h *Host) PowerOff() {
	h.dark = true
	h.Kill()
}

// Pause freezes the process. Its timers and messages wait for Resume.
func (h *Host) Pause() {
	if !h.paused {
		h.pausedAt = h.world.now
	}
	h.paused = h.process != nil
	h.rewire()
}

// Resume wakes the process, which first runs what came due meanwhile.
func (h *Host) Resume() {
	if !h.paused {
		return
	}
	h.paused = false
	if h.world.now-h.pausedAt > AgentTimeout*3/4 {
		h.freezes++
	}
	for _, e := range h.process.backlog {
		e.at = h.world.now
		h.world.queue.push(e, e.at)
	}
	h.process.backlog = nil
	h.rewire()
}

// Partition cuts the host off from everything until Heal, across restarts.
func (h *Host) Partition() {
	h.partitioned = true
	h.rewire()
}

// Heal ends a Partition.
func (h *Host) Heal() {
	h.partitioned = false
	h.rewire()
}

// SetSplit cuts a replica off from the other replicas, or ends that. It still
// reaches the machines and the radio.
func (h *Host) SetSplit(split bool) {
	h.split = split
	h.rewire()
}

// Skew sets how far ahead the host's clock is. Zero puts it right.
func (h *Host) Skew(by time.Duration) { h.skew = by }

func (h *Host) rewire() {
	for _, c := range h.cables {
		c.update()
	}
}
