package gateway

import (
	"cmp"
	"net"
	"slices"
	"sync"
)

// maxCallers bounds the open connections to one listener, and so their memory.
const maxCallers = 8

// callers are those connections, oldest first.
type callers struct {
	mutex sync.Mutex
	open  []*caller
}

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
	if len(cs.open) == maxCallers {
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
	c.shown = max(c.shown, shown)
}

// leave reports whether the caller ever spoke.
func (cs *callers) leave(c *caller) bool {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	cs.open = slices.DeleteFunc(cs.open, func(other *caller) bool { return other == c })
	return c.shown > silent
}
