package config

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/node/guard"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Ticket is a ticket's file: all that a node needs to join its site with no link.
type Ticket struct {
	Secret keys.Ticket `cbor:"1,keyasint"`
	Kit    message.Kit `cbor:"2,keyasint"`
	// Issuers are those of the agents that init wrote for the site.
	Issuers []signing.Key `cbor:"3,keyasint,omitempty"`
	// Founds is until when, in Unix seconds, a controller that joins is taken for one of a site that has never run.
	// Founded are those that have joined so with this file.
	Founds  int64 `cbor:"4,keyasint,omitempty"`
	Founded []int `cbor:"5,keyasint,omitempty"`
}

// Common is what every node of a fleet has alike. It is message.Kit's.
type Common struct {
	MetricsToken digest.Sum `cbor:"1,keyasint,omitzero"`
	Clock        Clock      `cbor:"2,keyasint,omitzero"`
}

// Joined is what a ticket has given a node.
type Joined struct {
	Own     keys.Own       `cbor:"1,keyasint"`
	Origin  signing.Origin `cbor:"2,keyasint"`
	Issuers []signing.Key  `cbor:"3,keyasint,omitempty"`
}

func ticketFile(path string) pemFile[Ticket] {
	return pemFile[Ticket]{filepath.Base(path), "LODESTAR TICKET", 0o600}
}

// ReadTicket takes a file on any medium, whatever its mode.
func ReadTicket(path string) (Ticket, error) {
	file := ticketFile(path)
	file.mode = 0o644
	return file.read(filepath.Dir(path))
}

// Write replaces a ticket's file.
func (t Ticket) Write(path string) error { return ticketFile(path).write(filepath.Dir(path), t) }

// NoteFounded adds to the Founded of the file at a path, which must not be a pipe or a device.
func (t Ticket) NoteFounded(path string, controller int) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return errors.New("it is not a file")
	}
	t.Founded = append(slices.Clip(t.Founded), controller)
	return t.Write(path)
}

// Text is the file's content.
func (t Ticket) Text() []byte { return pem.EncodeToMemory(ticketFile("").block(t)) }

// Site is the charter's entry.
func (t Ticket) Site() message.Member {
	site, _ := t.Kit.Charter.Member(t.Secret.Site)
	return site
}

// ForCrew reports whether only agents can join with it.
func (t Ticket) ForCrew() bool { return t.Secret.Inbox == keys.Secret{} }

// LAN lets its holder ask the site's controllers for a machine's number.
func (t Ticket) LAN() *tls.Config {
	trusted := guard.Config{Fleet: t.Secret.Fleet, Origin: t.Site().Origin()}
	return guard.New(trusted, keys.Own{Keys: []keys.Secret{t.Secret.Granting}, Statements: t.Secret.Chain}).TLS(guard.TicketHolder, nil)
}

// Node is the configuration of one of the site's nodes, in a directory.
func (t Ticket) Node(role Role, index int, dir string) Node {
	layout := t.Kit.Layout
	common, _ := wire.Decode[Common](t.Kit.Common) // the file has a checksum
	node := Node{APIVersion: apiVersion, Role: role, Site: t.Site().Name, Index: index, Clock: common.Clock, Dir: dir, Data: filepath.Join(dir, "data")}
	if role != Relay {
		node.Replicas, node.Machines, node.MachineCount = layout.Addresses, layout.MachineAddresses, t.Kit.Machines
	}
	listeners := layout.MachineAddresses
	if role != Agent {
		listeners, node.Radio, node.Gateways = layout.Addresses, layout.Radio, layout.Gateways
	}
	if index >= 0 && index < len(listeners) {
		node.Listen = listeners[index]
	}
	return node
}

// Listeners are the addresses of the site's nodes of one role, by number.
func (t Ticket) Listeners(role Role) []spec.Address {
	if role == Agent {
		return t.Kit.Layout.MachineAddresses
	}
	return t.Kit.Layout.Addresses
}
