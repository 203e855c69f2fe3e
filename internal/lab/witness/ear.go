package witness

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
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
		live   map[*net.UnixConn]Process
		closed bool
	}
}

// Process is an instance or a hook that is still there.
type Process struct {
	PID int
	// App is empty until an instance has checked its files.
	App string
}

// Listen records what one machine's processes say. What happens before now
// reaches zero is recorded at zero.
func Listen(run, cluster string, machine int, log *record.Log, now func() time.Duration) (*Ear, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: socketName(run, cluster, strconv.Itoa(machine))})
	if err != nil {
		return nil, err
	}
	ear := &Ear{cluster: cluster, machine: machine, log: log, now: now, listener: listener}
	ear.mu.live = map[*net.UnixConn]Process{}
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

// Processes lists those that are connected.
func (e *Ear) Processes() []Process {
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
	began, process := e.seconds(), Process{PID: peerPID(conn)}
	id := e.track(conn, process)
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
	process.App = said.App
	e.track(conn, process)
	_, _ = io.Copy(io.Discard, conn) // any end of the connection is the process's end
	e.add(record.Event{Kind: record.Stop, T: e.seconds(), ID: id})
}

func (e *Ear) seconds() float64 { return record.Seconds(max(0, e.now())) }

// track notes a process, and returns an id that no other has.
func (e *Ear) track(conn *net.UnixConn, process Process) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, known := e.mu.live[conn]; !known {
		e.mu.count++
	}
	e.mu.live[conn] = process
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
