// Package config reads a node's directory, and writes the directories of a
// whole fleet.
//
// A node's directory holds node.yaml, which people may edit; keys, own and charter,
// which they may not; and data, which the node owns.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

// FileName is the configuration's name in a node's directory.
const FileName = "node.yaml"

const apiVersion = "lodestar/v1"

// Role is what a process does. Each is also the command that runs it.
type Role string

// The roles.
const (
	Ground     Role = "ground"
	Relay      Role = "relay"
	Controller Role = "controller"
	Agent      Role = "agent"
	Builder    Role = "builder"
)

// Node is a node.yaml.
type Node struct {
	APIVersion string `yaml:"apiVersion"`
	Role       Role   `yaml:"role"`
	Site       string `yaml:"site"`
	// Index is a replica's or a machine's number in its site.
	Index int `yaml:"index"`
	// Data is relative to the file, until Read resolves it.
	Data string `yaml:"data"`
	// Listen is the first of the node's ports. An agent may have none.
	Listen spec.Address `yaml:"listen,omitempty"`
	// Replicas and Machines are where the site's members listen.
	Replicas []spec.Address `yaml:"replicas,omitempty,flow"`
	Machines []spec.Address `yaml:"machines,omitempty,flow"`
	// MachineCount is how many agents the cluster has.
	MachineCount int `yaml:"machineCount,omitempty"`
	// Agent makes a controller run the machine of its own number too, in the same process.
	Agent bool `yaml:"agent,omitempty"`
	// Datagrams go to Radio if there is one, and otherwise to the charter's addresses.
	Radio    spec.Address   `yaml:"radio,omitempty"`
	Gateways []spec.Gateway `yaml:"gateways,omitempty"`
	Clock    Clock          `yaml:"clock,omitempty"`
	// Labels describe an agent's machine, for the specs that choose machines.
	Labels map[string]string `yaml:"labels,omitempty"`
	// Resources are what apps may reserve on an agent's machine. Its memory and cpu are unset because apps whose limits add up
	// to more would then wait; set them where no app may take another's. See journal/reservations.md.
	Resources spec.Offer `yaml:"resources,omitempty"`
	// AppUser is who an agent runs all apps as, in place of a user for each.
	// They can then use what that account owns. It is unset because apps that share a user are less well apart;
	// set it where the machine's rules allow only known accounts. Its gain was not measured; see
	// journal/process-runtime.md.
	AppUser string `yaml:"appUser,omitempty"`
	// Kubernetes lets an agent run kubernetes apps.
	Kubernetes spec.KubernetesAccess `yaml:"kubernetes,omitempty"`
	Logbook    Logbook               `yaml:"logbook,omitempty"`
	LogLevel   slog.Level            `yaml:"logLevel,omitempty"`

	// Dir holds the file.
	Dir string `yaml:"-"`
}

// Clock makes fleet time differ from the wall clock, for rehearsals: it reads
// Epoch at the wall time Start, and runs Speed times as fast. The zero Clock is
// the wall clock.
type Clock struct {
	Epoch time.Time `yaml:"epoch" cbor:"1,keyasint"`
	Start time.Time `yaml:"start" cbor:"2,keyasint"`
	Speed float64   `yaml:"speed" cbor:"3,keyasint"`
}

// IsZero reports whether c is the wall clock.
func (c Clock) IsZero() bool { return c == Clock{} }

// Now is fleet time.
func (c Clock) Now() time.Time {
	if c.IsZero() {
		return time.Now()
	}
	return c.Epoch.Add(time.Duration(float64(time.Since(c.Start)) * c.Speed))
}

// A node's ports count from its address. The first is used twice: by the
// site's sessions over TCP, and by links over UDP.
const (
	ContentPort = 1 + iota
	MetricsPort
	APIPort
)

// Read reads and checks a node.yaml.
func Read(path string) (Node, error) {
	node := Node{Data: "data"}
	if _, err := yamlfile.Read(path, &node); errors.Is(err, syscall.EISDIR) {
		return node, fmt.Errorf("%w; did you mean %s?", err, filepath.Join(path, FileName))
	} else if err != nil {
		return node, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	node.Dir = dir
	if !filepath.IsAbs(node.Data) {
		node.Data = filepath.Join(dir, node.Data)
	}
	return node.fromStored(), err
}

// CheckVersion refuses a file of another version.
func (n Node) CheckVersion() error {
	if n.APIVersion != "" && n.APIVersion != apiVersion {
		return yamlfile.Field("apiVersion", "this version of Lodestar reads %s, not %q", apiVersion, n.APIVersion)
	}
	return nil
}

// Validate reports the first mistake, as a yamlfile.Field.
func (n Node) Validate() error {
	switch {
	case n.APIVersion == "":
		return yamlfile.Field("apiVersion", "%s is needed", apiVersion)
	case !slices.Contains([]Role{Ground, Relay, Controller, Agent, Builder}, n.Role):
		return yamlfile.Field("role", "%q is not ground, relay, controller, agent or builder", n.Role)
	case n.Site == "":
		return yamlfile.Field("site", "the site's name is needed")
	case n.Data == "":
		return yamlfile.Field("data", "a directory is needed")
	case n.Index < 0 || (n.Role != Agent && n.Role != Builder && n.Index >= max(1, len(n.Replicas)) && (n.Role == Controller || n.Index >= lan.Replicas)):
		return yamlfile.Field("index", "%d is out of range", n.Index)
	case n.Role != Relay && n.Role != Ground && n.Role != Builder && len(n.Replicas) == 0:
		return yamlfile.Field("replicas", "the controllers' addresses are needed")
	case n.Role == Ground && len(n.Replicas) != lan.Replicas && len(n.Replicas) != lan.GroundComputers:
		return yamlfile.Field("replicas", "it must list %d addresses, not %d, and may add a standby's", lan.Replicas, len(n.Replicas))
	case len(n.Replicas) > lan.MostControllers:
		return yamlfile.Field("replicas", "it may list %d addresses at most, not %d", lan.MostControllers, len(n.Replicas))
	case n.Role == Controller && (n.MachineCount < 1 || n.MachineCount > spec.MaxMachines):
		return yamlfile.Field("machineCount", "it must be from 1 to %d", spec.MaxMachines)
	case n.Agent && (n.Role != Controller || n.Index >= n.MachineCount):
		return yamlfile.Field("agent", "only a controller can run one, and only for a machine of its own number")
	case n.Role != Agent && n.Listen.IsZero():
		return yamlfile.Field("listen", "an address is needed")
	case !n.Clock.IsZero() && (n.Clock.Speed <= 0 || n.Clock.Epoch.IsZero() || n.Clock.Start.IsZero()):
		return yamlfile.Field("clock", "it needs an epoch, a start and a speed above 0")
	}
	if err := cmp.Or(n.Resources.Check("resources"), n.Logbook.check(n.Role)); err != nil {
		return err
	}
	return n.Kubernetes.Check()
}

// Peer is the node's name inside its site.
func (n Node) Peer() lan.Peer { return lan.Peer{Machine: n.Role == Agent, Index: n.Index} }

// Target is the node's name in the fleet, and its directory under init's output.
func (n Node) Target() string {
	switch n.Role {
	case Ground:
		return fmt.Sprintf("ground/%d", n.Index)
	case Builder:
		return fmt.Sprintf("builder/%d", n.Index)
	case Relay:
		return "relay/" + n.Site
	case Controller:
		return fmt.Sprintf("cluster/%s/controller/%d", n.Site, n.Index)
	}
	return fmt.Sprintf("cluster/%s/machine/%d", n.Site, n.Index)
}

// Path is the node's configuration file.
func (n Node) Path() string { return filepath.Join(n.Dir, FileName) }

// ReplicaURLs are where the site's replicas serve its other members.
func (n Node) ReplicaURLs() (urls []string) {
	for _, address := range n.Replicas {
		urls = append(urls, "https://"+address.Plus(ContentPort).String())
	}
	return urls
}
