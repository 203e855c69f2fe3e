package witness

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/lab/record"
)

// Ear hears the instances and hooks of one machine.
type Ear struct {
	cluster  string
	machine  int
	log      *record.Log
	now      func() time.Duration
	listener *net.UnixListener

	mu struct {
		sync.Mutex
		count  int
		live   map[*net.UnixConn]int
		early  []error
		closed bool
	}
}

// Listen records what one machine's processes say. The record opens with what
// runs when now reaches zero: those instances, and earlier hooks, are put at zero.
func Listen(run, cluster string, machine int, log *record.Log, now func() time.Duration) (*Ear, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: socketName(run, cluster, strconv.Itoa(machine))})
	if err != nil {
		return nil, err
	}
	ear := &Ear{cluster: cluster, machine: machine, log: log, now: now, listener: listener}
	ear.mu.live = map[*net.UnixConn]int{}
	go func() {
		for {
			conn, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			go ear.hear(conn)
		}
	}()
	return ear, nil
}

// EndedEarly reports the instances that ended before time zero, when no fault strikes.
func (e *Ear) EndedEarly() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return errors.Join(e.mu.early...)
}

// PIDs lists the instances and hooks that are still there.
func (e *Ear) PIDs() []int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Values(e.mu.live))
}

// Deafen ends the record, so that the lab's own shutdown is no part of it.
func (e *Ear) Deafen() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mu.closed = true
	e.listener.Close()
}

func (e *Ear) hear(conn *net.UnixConn) {
	defer conn.Close()
	began, id := e.seconds(), e.track(conn)
	defer e.forget(conn)

	decoder := json.NewDecoder(conn)
	var said greeting
	if decoder.Decode(&said) != nil {
		return
	}
	event := record.Event{Kind: record.Hook, T: began, Cluster: e.cluster, App: said.App, Generation: said.Generation}
	if said.Hook {
		e.add(event)
		return
	}
	// An instance that dies while it checks its files has never served.
	if decoder.Decode(&event.Intact) != nil {
		return
	}
	event.Kind, event.ID, event.Machine, event.Version = record.Start, id, e.machine, said.Version
	e.add(event)
	words, _ := io.ReadAll(io.MultiReader(decoder.Buffered(), conn)) // any end of the connection is the process's end
	if e.now() < 0 && e.retract(event, strings.TrimSpace(string(words))) {
		return
	}
	e.add(record.Event{Kind: record.Stop, T: e.seconds(), ID: id})
}

// retract notes that an instance ended before time zero. It did not run at
// zero, so it is taken out of the record, unless it is evidence of damaged files.
func (e *Ear) retract(start record.Event, why string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.mu.closed {
		return false
	}
	e.mu.early = append(e.mu.early, fmt.Errorf("instance %s of %s ended during set-up: %s", start.ID, start.App, cmp.Or(why, "it did not say why")))
	if start.Intact {
		e.log.Remove(start)
	}
	return start.Intact
}

func (e *Ear) seconds() float64 { return record.Seconds(max(0, e.now())) }

// track notes a process, and returns an id that no other has.
func (e *Ear) track(conn *net.UnixConn) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mu.count++
	e.mu.live[conn] = peerPID(conn)
	return fmt.Sprintf("%s/%d/%d", e.cluster, e.machine, e.mu.count)
}

func (e *Ear) forget(conn *net.UnixConn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.mu.live, conn)
}

func (e *Ear) add(event record.Event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.mu.closed {
		e.log.Add(event)
	}
}

// peerPID is 0 if the kernel will not say.
func peerPID(conn *net.UnixConn) (pid int) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			pid = int(peer.Pid)
		}
	})
	return pid
}
