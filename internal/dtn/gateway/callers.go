package gateway

import (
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
	conn net.Conn
	// spoke is set once it has shown itself to be a bundle node.
	spoke bool
}

// admit makes room for a connection, so that dead ones cannot lock the gateway
// out. Those that have not spoken go first, so that probes end no session.
func (cs *callers) admit(conn net.Conn) *caller {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	if len(cs.open) == maxCallers {
		i := max(slices.IndexFunc(cs.open, func(c *caller) bool { return !c.spoke }), 0)
		cs.open[i].conn.Close()
		cs.open = slices.Delete(cs.open, i, i+1)
	}
	c := &caller{conn: conn}
	cs.open = append(cs.open, c)
	return c
}

func (cs *callers) heard(c *caller) {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	c.spoke = true
}

// leave reports whether the caller ever spoke.
func (cs *callers) leave(c *caller) bool {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	cs.open = slices.DeleteFunc(cs.open, func(other *caller) bool { return other == c })
	return c.spoke
}
