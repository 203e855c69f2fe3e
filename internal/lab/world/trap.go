package world

import "slices"

// Action is something that a process does.
type Action uint8

// The actions that a trap can count.
const (
	Write        Action = iota // a batch or a blob
	Send                       // a message on the LAN
	WriteThrough               // a blocking write, as of a node that changes its program
)

type trap struct {
	action Action
	left   int
	spring func()
}

// Trap calls f, outside any process, once the host has done an action n more
// times. A fault begun from f strikes while the node is at work.
func (h *Host) Trap(action Action, n int, f func()) { h.traps = append(h.traps, trap{action, n, f}) }

func (h *Host) did(action Action) {
	for i := range h.traps {
		if t := &h.traps[i]; t.action == action {
			t.left--
			if t.left == 0 {
				h.world.After(0, t.spring)
			}
		}
	}
	h.traps = slices.DeleteFunc(h.traps, func(t trap) bool { return t.left <= 0 })
}
