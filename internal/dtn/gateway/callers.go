package gateway

import (
	"cmp"
	"net"
	"slices"
	"sync"
)

// callers are the open connections to one listener, oldest first.
type callers struct {
	// most bounds them, and so their memory.
	most  int
	mutex sync.Mutex
	open  []*caller
	// spoken is set if one has spoken since the last look.
	spoken bool
}

// newCallers has room for each peer to call by itself, beside a dead connection of its own, and for some strangers.
func newCallers(peers int) *callers { return &callers{most: 2*peers + 6} }

type caller struct {
	conn  net.Conn
	shown standing
}

// standing is what a caller has shown of itself.
type standing uint8

const (
	silent standing = iota
	spoke           // it is a bundle node
	proven          // it has brought a bundle that a peer signed
)

// admit makes room for a connection, so that dead ones cannot lock the gateway
// out. Those that have shown least go first, so that probes and strangers end no session.
func (cs *callers) admit(conn net.Conn) *caller {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	if len(cs.open) == cs.most {
		i := slices.Index(cs.open, slices.MinFunc(cs.open, func(a, b *caller) int { return cmp.Compare(a.shown, b.shown) }))
		cs.open[i].conn.Close()
		cs.open = slices.Delete(cs.open, i, i+1)
	}
	c := &caller{conn: conn}
	cs.open = append(cs.open, c)
	return c
}

func (cs *callers) heard(c *caller, shown standing) {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	c.shown, cs.spoken = max(c.shown, shown), true
}

// called reports whether a caller is connected, or has spoken since the last look.
// An STCP gateway says nothing until it has a bundle.
func (cs *callers) called() bool {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	called := cs.spoken || len(cs.open) > 0
	cs.spoken = false
	return called
}

// leave reports whether the caller ever spoke.
func (cs *callers) leave(c *caller) bool {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	cs.open = slices.DeleteFunc(cs.open, func(other *caller) bool { return other == c })
	return c.shown > silent
}
