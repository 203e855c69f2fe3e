package config

import (
	"cmp"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/share"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Files at the top of an installation's directory, for operators.
const (
	EnvFile          = "env"
	CAFile           = "ca.pem"
	MetricsTokenFile = "metrics.token"
)

// mostHistory bounds CharterFile.History.
const mostHistory = 200

// Installation is a fleet with addresses, and the directory that its nodes'
// files are written under.
type Installation struct {
	Dir       string
	Authority keys.Authority
	Fleet     spec.Fleet
	Charter   message.Charter
	History   []digest.Short
	// Combined counts, by cluster, the first controllers that each run a machine too.
	Combined map[contact.Node]int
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
		authority, err = newAuthority(dir)
	}
	if err != nil {
		return nil, err
	}
	charter := authority.Charter(fleet, plan)
	var history []digest.Short
	earlier, err := ReadCharter(dir)
	if err == nil {
		charter.KeepLevels(earlier.Charter)
		charter = charter.WithStatements(earlier.Charter.Ground().Statements)
		charter.Retired = formerSites(earlier.Charter, charter)
		// `keys revoke` takes a site out of the running fleet before it is taken out here.
		revoked, rest := earlier.Charter.Without(earlier.Fleet, charter.Retired...)
		history = append(earlier.History, earlier.Charter.Fingerprint(earlier.Fleet), revoked.Fingerprint(rest))
		// So does `replicas replace` put a new address in.
		if addresses := charter.Ground().Addresses; !slices.Equal(addresses, earlier.Charter.Ground().Addresses) {
			history = append(history, earlier.Charter.WithGroundAt(addresses).Fingerprint(earlier.Fleet))
		}
	}
	history = slices.Compact(append(history, charter.Fingerprint(fleet)))
	history = history[max(0, len(history)-mostHistory):]
	in := &Installation{Dir: dir, Authority: authority, Fleet: fleet, Charter: charter, History: history}
	in.statePolicy()
	return in, in.keepCombined(earlier)
}

// formerSites are those that this directory once had. A site that is installed
// now might otherwise take a retired relay's introduction, and its old charters.
func formerSites(earlier, present message.Charter) []contact.Node {
	nodes := slices.Clone(earlier.Retired)
	for _, member := range earlier.Members {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(nodes, func(node contact.Node) bool {
		_, listed := present.Member(node)
		return listed
	})
}

// newAuthority refuses a directory that has lost its own. New keys would shut out every installed node.
func newAuthority(dir string) (keys.Authority, error) {
	authority := keys.NewAuthority()
	if _, err := os.Stat(filepath.Join(dir, charterFile.name)); err == nil {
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
	for index, address := range in.Fleet.Builders {
		builder := in.node(Builder, in.Fleet.Ground, index, nil)
		builder.Listen, builder.Replicas = address, nil
		nodes = append(nodes, builder)
	}
	for _, relay := range in.Fleet.Relays {
		node := in.replicas(Relay, relay.Site, nil)[0]
		node.Replicas = nil
		nodes = append(nodes, node)
	}
	for _, cluster := range in.Fleet.Clusters {
		for _, controller := range in.replicas(Controller, cluster.Site, cluster.MachineAddresses) {
			controller.MachineCount, controller.Agent = cluster.Machines, controller.Index < in.combined(cluster)
			if controller.Agent { // it is installed as a machine is, with the agent's unit
				machine := in.node(Agent, cluster.Site, controller.Index, nil)
				controller.Dir, controller.Data = machine.Dir, machine.Data
			}
			nodes = append(nodes, controller)
		}
		for index := in.combined(cluster); index < cluster.Machines; index++ {
			agent := in.node(Agent, cluster.Site, index, cluster.MachineAddresses)
			agent.MachineCount = cluster.Machines
			if len(agent.Machines) > 0 {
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
// It leaves alone existing data, and files that would not change. A site that the directory's earlier charter
// did not list is new, and only its replicas may found a group.
func (in *Installation) Write(nodes []Node) error {
	earlier, err := ReadCharter(in.Dir)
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
	plan := new(contact.Plan)
	if len(in.Charter.Plan) > 0 {
		if plan, err = contact.Decode(in.Charter.Plan); err != nil {
			return err
		}
	}
	shares := share.NewAtlas(in.Charter, plan)
	// Each file is synced, which is far quicker many at a time.
	var writers errgroup.Group
	writers.SetLimit(32)
	for _, node := range nodes {
		_, known := earlier.Charter.Member(sites[node.Site].Node)
		writers.Go(func() error { return in.writeNode(node, sites[node.Site], shares, !known) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return errors.Join(
		replaceChanged(filepath.Join(in.Dir, CAFile), in.Authority.Issuer(in.Fleet.Ground).LimitedPEM(), 0o644),
		replaceChanged(filepath.Join(in.Dir, MetricsTokenFile), []byte(in.Authority.MetricsToken()+"\n"), 0o600),
		in.WriteEnv(in.Dir),
		charterFile.write(in.Dir, CharterFile{
			Charter: in.Charter, Fleet: in.Fleet, Layouts: in.Fleet.Layouts(), History: in.History, Combined: in.Combined,
			Endorsement: in.Authority.EndorseMembers(wire.Encode(in.Charter.Members)),
		}),
	)
}

func (in *Installation) writeNode(node Node, site spec.Site, shares *share.Atlas, founding bool) error {
	if err := os.MkdirAll(node.Data, 0o755); err != nil {
		return err
	}
	secrets := Secrets{Owner: Owner{Fleet: in.Authority.Public(), Node: site.Node, Site: site.Name, Role: node.Role, Index: node.Index}}
	secrets.MetricsToken = digest.Of([]byte(in.Authority.MetricsToken()))
	if node.Role == Builder {
		secrets.Identity = in.Authority.Issuer(site).IssueBuilder(node.Index)
		return errors.Join(secretsFile.write(node.Dir, secrets), node.update())
	}
	var hosts []string
	installed := CharterFile{Charter: in.Charter}
	if node.Role == Ground {
		// A ledger is founded on this charter, and only `fleet apply` retires a number for good.
		installed.History, installed.Charter.Retired = in.History, nil
		secrets.AdminToken = digest.Of([]byte(in.Authority.AdminToken()))
		hosts, installed.Fleet = []string{site.Addresses[node.Index].Host}, in.Fleet
		installed.Layouts = in.Fleet.Layouts()
		if err := node.writeTLS(site.TLS); err != nil {
			return err
		}
	}
	// A certificate differs each time that it is signed, so one that was issued for the same is kept.
	secrets.Issued = digest.Of(wire.Encode([]any{secrets.Owner, site.LANKeyVersion, hosts, node.Agent})).Short()
	if written, err := secretsFile.read(node.Dir); err == nil && written.Issued == secrets.Issued {
		secrets.Identity, secrets.Machine = written.Identity, written.Machine
	} else {
		issuer := in.Authority.Issuer(site)
		secrets.Identity = issuer.Issue(node.Peer(), hosts...)
		if node.Agent {
			secrets.Machine = issuer.Issue(node.AgentPart().Peer())
		}
	}
	if node.Role == Relay {
		secrets.Introduction = in.Authority.Introduction(site)
	}
	if node.Role != Agent {
		secrets.Site = in.Authority.Private(site)
		if node.Role != Ground {
			installed.Charter = shares.Installed(site.Node)
		}
		if err := charterFile.write(node.Dir, installed); err != nil {
			return err
		}
	}
	if founding && (node.Role == Ground || node.Role == Controller) && node.Index < lan.Places(len(site.Addresses)) {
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
	next.Agent = n.Agent
	next.Listen = n.Listen
	if net.ParseIP(edited.Listen.Host).IsUnspecified() {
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
	text, err := yamlfile.Marshal(n.asStored())
	if err != nil {
		return err
	}
	return files.Replace(n.Path(), text, 0o644)
}
