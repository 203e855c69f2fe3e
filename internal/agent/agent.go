// Package agent runs one machine's instances on its controllers' orders.
package agent

import (
	"lodestar/internal/depot"
	"lodestar/internal/disk"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/spec"
)

// Config is what an agent is made of.
type Config struct {
	Loop loop.Loop
	// KV may be shared; the agent uses the keys that start with "agent/".
	KV       disk.KV
	Net      lan.Net
	Depot    depot.Depot
	Runtimes map[spec.Runtime]Runtime
	// Cluster is the cluster's name, and Machine this machine's index in it.
	Cluster string
	Machine int
}

// Agent is one machine's agent.
type Agent struct{}

// New starts an agent. Call it on the loop. It fails on state from a newer version.
func New(config Config) (*Agent, error) { return &Agent{}, nil }
