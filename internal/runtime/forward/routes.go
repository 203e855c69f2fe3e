package forward

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// retryAfter paces the readings of the list, and the attempts of a connection that waits.
	retryAfter = 25 * time.Millisecond
	// dialTimeout lets a lost packet be sent again once.
	dialTimeout = 2 * time.Second
	// shunFor is how long an instance that did not accept is tried last. A dead machine is listed for about as long.
	shunFor = 15 * time.Second
	// holdFor is how long connections wait for an instance, as during a restart. After that they fail at once.
	holdFor = 15 * time.Second
	// watchedWithin is how close two failed attempts at a listed instance must be to count as one outage.
	watchedWithin = 5 * time.Second
)

// routes chooses among an app's instances.
type routes struct {
	mutex   sync.Mutex
	service Service
	read    time.Time
	listed  []string
	spread  bool
	turn    int
	// notes has only listed addresses.
	notes map[string]note
	// failing is when a connection first found no instance, since one last did or the list was written, and failed when one last found none.
	failing, failed time.Time
	// written is the list's time. It is read only for a connection, so it may have changed and changed back.
	written time.Time
}

// note is how the last attempt at an address went. resolved saves the next a look-up of the machine's name.
type note struct {
	resolved netip.AddrPort
	failed   time.Time
}

// refresh needs the mutex, once there are goroutines.
func (r *routes) refresh() {
	if time.Since(r.read) < retryAfter {
		return
	}
	r.read = time.Now()
	text, err := os.ReadFile(r.service.List)
	if err != nil && r.notes != nil { // the last list is the best guess
		return
	}
	listed := strings.Fields(string(text))
	if len(listed) > 0 {
		r.service.Initial = ""
	} else {
		listed = strings.Fields(r.service.Initial)
	}
	_, err = os.Lstat(r.service.Spread)
	r.spread = err == nil
	if r.notes == nil || !slices.Equal(listed, r.listed) {
		r.listed, r.notes, r.failing = listed, map[string]note{}, time.Time{}
	}
}

// usable needs the mutex.
func (r *routes) usable() []string {
	r.refresh()
	if r.spread {
		return r.listed
	}
	return r.listed[:min(1, len(r.listed))]
}

func (r *routes) lists(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.usable(), address)
}

func (r *routes) shunned(address string) bool { return time.Since(r.notes[address].failed) < shunFor }

// proven is the instance whose turn it is, if the last connection to that worked. Otherwise resolved is not valid, and its turn waits for try.
func (r *routes) proven() (address string, resolved netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usable := r.usable()
	for range usable {
		address = usable[r.turn%len(usable)]
		if !r.shunned(address) {
			break
		}
		r.turn++
	}
	resolved = r.notes[address].resolved
	if resolved.IsValid() {
		r.turn++
	}
	return address, resolved
}

// next orders the instances for one attempt.
func (r *routes) next() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usable := r.usable()
	first := r.turn % max(1, len(usable))
	r.turn++
	var sound, shunned []string
	for _, address := range slices.Concat(usable[first:], usable[:first]) {
		if r.shunned(address) {
			shunned = append(shunned, address)
		} else {
			sound = append(sound, address)
		}
	}
	return append(sound, shunned...)
}

// try connects to the first instance that accepts. It gives nil if none does.
func (r *routes) try(network string) (conn net.Conn, address string) {
	for _, address := range r.next() {
		conn, _ = net.DialTimeout(network, address, dialTimeout) // nobody is there to be told why
		r.note(address, conn)
		if conn != nil {
			return conn, address
		}
	}
	return nil, ""
}

// note takes the connection that was made to an address, or nil.
func (r *routes) note(address string, conn net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream, accepted := conn.(*net.TCPConn)
	switch {
	case !slices.Contains(r.listed, address):
	case conn == nil:
		r.notes[address] = note{failed: time.Now()}
	case accepted:
		remote := stream.RemoteAddr().(*net.TCPAddr).AddrPort()
		r.notes[address], r.failing = note{resolved: netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())}, time.Time{}
	}
}

// dial waits for an instance, unless the app has had none for holdFor, or it is no longer wanted.
func (r *routes) dial(wanted func() bool) (net.Conn, error) {
	for began := time.Now(); ; time.Sleep(retryAfter) {
		if conn, _ := r.try("tcp"); conn != nil {
			return conn, nil
		}
		if max(r.outage(), time.Since(began)) > holdFor || !wanted() {
			return nil, errors.New("no instance accepts")
		}
	}
}

// outage follows an attempt that has failed.
func (r *routes) outage() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var written time.Time
	if list, err := os.Stat(r.service.List); err == nil {
		written = list.ModTime()
	}
	// An instance that is listed may have served while nobody tried it.
	unwatched := len(r.listed) > 0 && time.Since(r.failed) > watchedWithin
	if r.failing.IsZero() || unwatched || !written.Equal(r.written) {
		r.failing = time.Now()
	}
	r.failed, r.written = time.Now(), written
	return time.Since(r.failing)
}
