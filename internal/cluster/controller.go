// Package cluster is the controller: it decides what runs on a cluster's
// machines, and tells the ground.
package cluster

import (
	"lodestar/internal/depot"
	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
)

// Config is what a controller is made of.
type Config struct {
	Loop loop.Loop
	// KV is shared with the node, and has had replica.Init if the group is new.
	KV    disk.KV
	Net   lan.Net
	Depot depot.Cluster
	// Node is this controller's store-and-forward node, not yet activated.
	Node   *custody.Node
	Ground contact.Node
	// Index is 0, 1 or 2.
	Index int
	// Machines counts the cluster's agents, which are numbered from 0.
	Machines int
	// PatchFormat is the newest patch format that Depot applies.
	PatchFormat uint8
}

// Controller is one of a cluster's three.
type Controller struct{}

// New starts a controller, with its replica group and its intake. Call it on
// the loop. It fails on state from a newer version.
func New(config Config) (*Controller, error) { return &Controller{}, nil }
