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

// Listener hears the instances and hooks of one machine.
type Listener struct {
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
func Listen(run, cluster string, machine int, log *record.Log, now func() time.Duration) (*Listener, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: socketName(run, cluster, strconv.Itoa(machine))})
	if err != nil {
		return nil, err
	}
	l := &Listener{cluster: cluster, machine: machine, log: log, now: now, listener: listener}
	l.mu.live = map[*net.UnixConn]int{}
	go func() {
		for {
			conn, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			go l.hear(conn)
		}
	}()
	return l, nil
}

// EndedEarly reports the instances that ended before time zero, when no fault strikes.
func (l *Listener) EndedEarly() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(l.mu.early...)
}

// PIDs lists the instances and hooks that are still there.
func (l *Listener) PIDs() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.mu.live))
}

// Close ends the record, so that the lab's own shutdown is no part of it.
func (l *Listener) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.closed = true
	l.listener.Close()
}

func (l *Listener) hear(conn *net.UnixConn) {
	defer conn.Close()
	began, id := l.seconds(), l.track(conn)
	defer l.forget(conn)

	decoder := json.NewDecoder(conn)
	var said greeting
	if decoder.Decode(&said) != nil {
		return
	}
	event := record.Event{Kind: record.Hook, T: began, Cluster: l.cluster, App: said.App, Generation: said.Generation}
	if said.Hook {
		l.add(event)
		return
	}
	// An instance that dies while it checks its files has never served.
	if decoder.Decode(&event.Intact) != nil {
		return
	}
	event.Kind, event.ID, event.Machine, event.Version = record.Start, id, l.machine, said.Version
	l.add(event)
	words, _ := io.ReadAll(io.MultiReader(decoder.Buffered(), conn)) // any end of the connection is the process's end
	if l.now() < 0 && l.retract(event, strings.TrimSpace(string(words))) {
		return
	}
	l.add(record.Event{Kind: record.Stop, T: l.seconds(), ID: id})
}

// retract notes that an instance ended before time zero. It did not run at
// zero, so it is taken out of the record, unless it is evidence of damaged files.
func (l *Listener) retract(start record.Event, why string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mu.closed {
		return false
	}
	l.mu.early = append(l.mu.early, fmt.Errorf("instance %s of %s ended during set-up: %s", start.ID, start.App, cmp.Or(why, "it did not say why")))
	if start.Intact {
		l.log.Remove(start)
	}
	return start.Intact
}

func (l *Listener) seconds() float64 { return record.Seconds(max(0, l.now())) }

// track notes a process, and returns an id that no other has.
func (l *Listener) track(conn *net.UnixConn) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.count++
	l.mu.live[conn] = peerPID(conn)
	return fmt.Sprintf("%s/%d/%d", l.cluster, l.machine, l.mu.count)
}

func (l *Listener) forget(conn *net.UnixConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.mu.live, conn)
}

func (l *Listener) add(event record.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.mu.closed {
		l.log.Add(event)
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
