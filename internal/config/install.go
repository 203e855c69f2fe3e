package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/digest"
	"lodestar/internal/exit"
	"lodestar/internal/keys"
	"lodestar/internal/message"
	"lodestar/internal/replica"
	"lodestar/internal/spec"
)

// Files at the top of an installation's directory, for operators.
const (
	EnvFile = "env"
	CAFile  = "ca.pem"
)

// Installation is a fleet with addresses, and the directory that its nodes'
// files are written under.
type Installation struct {
	Dir       string
	Authority keys.Authority
	Fleet     spec.Fleet
	Charter   message.Charter
}

// Open prepares an installation in dir, under the authority found there or
// else a new one. plan is a contact plan in its wire form.
func Open(dir string, fleet spec.Fleet, plan []byte) (*Installation, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	authority, err := authorityFile.read(dir)
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = found(dir)
	}
	if err != nil {
		return nil, err
	}
	return &Installation{Dir: dir, Authority: authority, Fleet: fleet, Charter: authority.Charter(fleet, plan)}, nil
}

func found(dir string) (keys.Authority, error) {
	authority := keys.NewAuthority()
	if _, err := os.Stat(filepath.Join(dir, rosterFile.name)); err == nil {
		return authority, exit.BadInput.Errorf("%s holds a fleet but not its %s; put that file back, or choose another directory", dir, authorityFile.name)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return authority, err
	}
	return authority, authorityFile.write(dir, authority)
}

// Nodes lists the configuration of every process, site by site.
func (in *Installation) Nodes() []Node {
	nodes := in.replicas(Ground, in.Fleet.Ground, nil)
	for _, relay := range in.Fleet.Relays {
		node := in.replicas(Relay, relay.Site, nil)[0]
		node.Replicas = nil
		nodes = append(nodes, node)
	}
	for _, cluster := range in.Fleet.Clusters {
		for _, controller := range in.replicas(Controller, cluster.Site, cluster.MachineAddresses) {
			controller.MachineCount = cluster.Machines
			nodes = append(nodes, controller)
		}
		for index := range cluster.Machines {
			agent := in.node(Agent, cluster.Site, index, cluster.MachineAddresses)
			if agent.MachineCount = cluster.Machines; len(agent.Machines) > 0 {
				agent.Listen = agent.Machines[index]
			}
			nodes = append(nodes, agent)
		}
	}
	return nodes
}

func (in *Installation) node(role Role, site spec.Site, index int, machines []spec.Address) Node {
	node := Node{APIVersion: apiVersion, Role: role, Site: site.Name, Index: index, Replicas: site.Addresses, Machines: machines}
	node.Dir = filepath.Join(in.Dir, node.Target())
	node.Data = filepath.Join(node.Dir, "data")
	return node
}

func (in *Installation) replicas(role Role, site spec.Site, machines []spec.Address) []Node {
	var nodes []Node
	for index, address := range site.Addresses {
		node := in.node(role, site, index, machines)
		node.Listen, node.Radio, node.Gateways = address, site.Radio, site.Gateways
		nodes = append(nodes, node)
	}
	return nodes
}

// Write writes the directories of some nodes, and then the operators' files.
// It leaves existing data alone. A site that the directory's earlier charter
// did not list is new, and only its replicas may found a group.
func (in *Installation) Write(nodes []Node) error {
	earlier, err := ReadRoster(in.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sites := map[string]spec.Site{}
	for _, site := range in.Fleet.Sites() {
		if member, ok := earlier.Charter.Member(site.Node); ok && member.Name != site.Name {
			return exit.BadInput.Errorf("node %d is %s; give %s a number of its own, since keys follow the number", site.Node, member.Name, site.Name)
		}
		sites[site.Name] = site
	}
	// Each file is synced, which is far quicker many at a time.
	var writers errgroup.Group
	writers.SetLimit(32)
	for _, node := range nodes {
		_, known := earlier.Charter.Member(sites[node.Site].Node)
		writers.Go(func() error { return in.writeNode(node, sites[node.Site], !known) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return errors.Join(
		writeFile(filepath.Join(in.Dir, CAFile), in.Authority.Issuer(in.Fleet.Ground).PEM(), 0o644),
		in.WriteEnv(in.Dir),
		rosterFile.write(in.Dir, Roster{Charter: in.Charter, Fleet: in.Fleet}),
	)
}

func (in *Installation) writeNode(node Node, site spec.Site, founding bool) error {
	if err := os.MkdirAll(node.Data, 0o755); err != nil {
		return err
	}
	var secrets Secrets
	var hosts []string
	roster := Roster{Charter: in.Charter}
	if node.Role == Ground {
		secrets.AdminToken = digest.Of([]byte(in.Authority.AdminToken()))
		hosts, roster.Fleet = []string{site.Addresses[node.Index].Host}, in.Fleet
	}
	secrets.Identity = in.Authority.Issuer(site).Issue(node.Peer(), hosts...)
	if node.Role != Agent {
		secrets.Site = in.Authority.Private(site)
		if err := rosterFile.write(node.Dir, roster); err != nil {
			return err
		}
	}
	if founding && (node.Role == Ground || node.Role == Controller) {
		if err := replica.WriteMarker(node.Data); err != nil {
			return err
		}
	}
	return errors.Join(secretsFile.write(node.Dir, secrets), node.update())
}

// update writes what follows from the fleet file into the node's node.yaml, and
// keeps whatever else someone has set there.
func (n Node) update() error {
	edited, err := Read(n.Path())
	if errors.Is(err, fs.ErrNotExist) {
		return n.Write()
	} else if err != nil {
		return err
	}
	next := edited
	next.Replicas, next.Machines, next.MachineCount, next.Radio, next.Gateways = n.Replicas, n.Machines, n.MachineCount, n.Radio, n.Gateways
	if next.Listen = n.Listen; net.ParseIP(edited.Listen.Host).IsUnspecified() {
		next.Listen = spec.Address{Host: edited.Listen.Host, Port: cmp.Or(n.Listen.Port, edited.Listen.Port)}
	}
	if reflect.DeepEqual(next, edited) {
		return nil
	}
	return next.Write()
}

// Write writes the node's node.yaml.
func (n Node) Write() error {
	if relative, err := filepath.Rel(n.Dir, n.Data); err == nil && filepath.IsLocal(relative) {
		n.Data = relative
	}
	text, err := yaml.Marshal(n)
	if err != nil {
		return err
	}
	return writeFile(n.Path(), text, 0o644)
}

// URLs are those of the ground's API.
func (in *Installation) URLs() []string {
	var urls []string
	for _, address := range in.Fleet.Ground.Addresses {
		urls = append(urls, "https://"+address.Plus(APIPort).String())
	}
	return urls
}

// Env is the environment with which the command line acts as the first operator.
func (in *Installation) Env() []string {
	return []string{
		"LODESTAR_ADDR=" + strings.Join(in.URLs(), ","),
		"LODESTAR_TOKEN=" + in.Authority.AdminToken(),
		"LODESTAR_CACERT=" + filepath.Join(in.Dir, CAFile),
	}
}

// WriteEnv writes Env into dir, for a shell to source.
func (in *Installation) WriteEnv(dir string) error {
	var script []byte
	for _, variable := range in.Env() {
		name, value, _ := strings.Cut(variable, "=")
		if !plainWord.MatchString(value) {
			value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		script = fmt.Appendf(script, "export %s=%s\n", name, value)
	}
	return writeFile(filepath.Join(dir, EnvFile), script, 0o600)
}

// plainWord matches what a shell needs no quotes around.
var plainWord = regexp.MustCompile(`^[\w,./:-]*$`)

// writeFile replaces a file whole or not at all.
func writeFile(path string, data []byte, mode os.FileMode) error {
	return renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
}
