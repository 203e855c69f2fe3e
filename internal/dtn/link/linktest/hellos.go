// Package linktest has stand-ins for what the links of any kind are given.
package linktest

import (
	"bytes"
	"sync/atomic"

	"lodestar/internal/dtn/contact"
)

// HelloSize takes two datagrams.
const HelloSize = 2000

// Keys are one node's link.Keys and link.Hellos. A hello tells of a later key than the first.
type Keys struct{ version atomic.Uint64 }

// Rotate changes the key.
func (k *Keys) Rotate() { k.version.Add(1) }

// Key is the same for every peer.
func (k *Keys) Key(contact.Node) ([32]byte, bool) { return [32]byte{byte(k.Edition())}, true }

// Edition implements link.Hellos.
func (k *Keys) Edition() uint64 { return k.version.Load() }

// Hello implements link.Hellos.
func (k *Keys) Hello(contact.Node) []byte {
	if k.Edition() == 0 {
		return nil
	}
	return bytes.Repeat([]byte{byte(k.Edition())}, HelloSize)
}

// Hear implements link.Hellos.
func (k *Keys) Hear(_ contact.Node, hello []byte) (wasted bool) {
	if len(hello) != HelloSize {
		return true
	}
	k.version.Store(max(k.Edition(), uint64(hello[0])))
	return false
}
