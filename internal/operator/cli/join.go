//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/cluster/crew"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/message"
)

func init() { register(newJoin) }

// unitsDir is where the package's units look for their nodes, each under the name of its role.
const unitsDir = "/var/lib/lodestar"

// unnumbered stands for a number that was not given.
const unnumbered = -1

type joining struct {
	ticket          config.Ticket
	roles           []string
	name, out       string
	number, machine int
	again           bool
	// notes are for the person who joins.
	notes []string
}

// joined is one node, as the command reports it.
type joined struct {
	Target string      `json:"target"`
	Role   config.Role `json:"role"`
	Config string      `json:"config"`
	Key    string      `json:"key"`
}

func newJoin(term *terminal) *cobra.Command {
	var j joining
	command := &cobra.Command{
		Use: "join TICKET --as ROLES", Short: "Make this computer a node of a ticket's site, and start it", GroupID: groupNodes, Args: cobra.ExactArgs(1),
		Example: `  lodestar join aurora.ticket --as controller,agent
  lodestar join aurora.ticket --as agent --name spare`,
		RunE: func(cmd *cobra.Command, args []string) error { return j.run(cmd.Context(), term, args[0]) },
	}
	flags := command.Flags()
	flags.Var((*names)(&j.roles), "as", "controller, agent, both, or relay (default: all that a relay's or a crew's ticket allows)")
	flags.StringVar(&j.name, "name", "", "what the list of keys calls the node (default: its role and number)")
	flags.IntVar(&j.number, "number", unnumbered, "the node's number in its site (default: by this computer's address, or else as the site's controllers say)")
	flags.IntVar(&j.machine, "machine", unnumbered, "the agent's number, where it joins beside a controller (default: the controller's)")
	flags.StringVar(&j.out, "out", "", "write the nodes' directories here, and start nothing (default: "+unitsDir+", and start their units)")
	// Keeps a node's data, and founds no group. Off because a new site would then wait for a round trip; give it
	// wherever the site has run before. Its gain was not measured; see journal/joining.md.
	flags.BoolVar(&j.again, "again", false, "the site has run before: give any node that is here a new key, and keep its data")
	for _, name := range []string{"number", "machine"} {
		flags.Lookup(name).DefValue = "0" // so that the help shows no other default
	}
	return command
}

func (j *joining) run(ctx context.Context, term *terminal, path string) (err error) {
	if j.ticket, err = config.ReadTicket(path); err != nil {
		return err
	}
	nodes, err := j.plan(ctx)
	if err != nil {
		return err
	}
	var result []joined
	for i, node := range nodes {
		name, founding := j.name, !j.again && j.ticket.MayFound(node, time.Now())
		if name != "" && i > 0 {
			name += "-agent"
		}
		key, err := j.ticket.Join(node, name, founding)
		if err != nil {
			return err
		}
		result = append(result, joined{node.Target(), node.AgentPart().Role, node.Path(), key.String()})
		if founding {
			if err := j.ticket.NoteFounded(path, node.Index); err != nil {
				j.notes = append(j.notes, fmt.Sprintf("The ticket cannot note that it was used (%v), so give --again whenever you use it from now on.", err))
			}
		}
	}
	if j.out == "" {
		if err := startUnits(ctx, result); err != nil {
			return err
		}
	}
	return term.print(result, func(w io.Writer) { j.report(w, result) })
}

func (j *joining) report(w io.Writer, result []joined) {
	for _, node := range result {
		fmt.Fprintf(w, "Joined as %s, with the key %s.\n", node.Target, node.Key)
		if j.out != "" {
			fmt.Fprintf(w, "Start it with:\n  lodestar %s --config %s\n", node.Role, node.Config)
		}
	}
	fmt.Fprintln(w, strings.Join(append(j.notes, "Keep the ticket in a safe, and off this computer: whoever has it can join."), "\n"))
}

func startUnits(ctx context.Context, nodes []joined) error {
	for _, node := range nodes {
		for _, verb := range []string{"enable", "restart"} {
			if said, err := exec.CommandContext(ctx, "systemctl", verb, "lodestar-"+string(node.Role)).CombinedOutput(); err != nil {
				return fmt.Errorf("the node has joined, but systemd did not start it; run `lodestar %s --config %s` under a supervisor: %w\n%s", node.Role, node.Config, err, said)
			}
		}
	}
	return nil
}

// plan checks everything before any file is written.
func (j *joining) plan(ctx context.Context) (nodes []config.Node, _ error) {
	if err := errors.Join(j.checkRoles(), checkKeyName(j.name)); err != nil {
		return nil, err
	}
	has := func(role config.Role) bool { return slices.Contains(j.roles, string(role)) }
	both := has(config.Controller) && has(config.Agent)
	switch {
	case j.number < unnumbered || j.machine < unnumbered:
		return nil, exit.BadInput.Errorf("a node's number is 0 or more")
	case j.machine != unnumbered && !both:
		return nil, exit.BadInput.Errorf("--machine goes with --as controller,agent; give --number")
	}
	for _, role := range []config.Role{config.Relay, config.Controller, config.Agent} {
		if !has(role) {
			continue
		}
		node, err := j.node(ctx, role, both, nodes)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	// One process serves a computer of a small site, and it is installed as a machine is.
	if both && nodes[0].Alone() && nodes[0].Index == nodes[1].Index && !config.HasKeys(nodes[0].Dir) {
		nodes[0].Agent, nodes[0].Dir, nodes[0].Data = true, nodes[1].Dir, nodes[1].Data
		nodes = nodes[:1]
	}
	for _, node := range nodes {
		if err := node.Validate(); err != nil {
			return nil, exit.BadInput.Errorf("%s cannot be joined: %w", node.Target(), err)
		}
		if _, err := node.CheckData(j.ticket.Owner(node)); err != nil {
			return nil, err
		}
		if there, err := config.Read(node.Path()); err == nil && (there.Target() != node.Target() || there.Agent != node.Agent) {
			return nil, exit.BadInput.Errorf("%s is that of %s, or runs other roles; join as that, or move the directory away", node.Path(), there.Target())
		}
	}
	return nodes, nil
}

func (j *joining) checkRoles() error {
	allowed := []string{string(config.Controller), string(config.Agent)}
	if j.ticket.Site().Role == message.Relay {
		allowed = []string{string(config.Relay)}
	} else if j.ticket.ForCrew() {
		allowed = []string{string(config.Agent)}
	}
	if len(j.roles) == 0 && len(allowed) == 1 {
		j.roles = allowed
	}
	if len(j.roles) == 0 || slices.ContainsFunc(j.roles, func(role string) bool { return !slices.Contains(allowed, role) }) {
		return exit.BadInput.Errorf("with this ticket, a computer joins %s --as %s", j.ticket.Site().Name, strings.Join(allowed, " or "))
	}
	return nil
}

func (j *joining) dir(role config.Role) (string, error) {
	if j.out == "" {
		return filepath.Join(unitsDir, string(role)), nil
	}
	return filepath.Abs(filepath.Join(j.out, string(role)))
}

// node numbers one of the computer's. before has its controller, if it has both.
func (j *joining) node(ctx context.Context, role config.Role, both bool, before []config.Node) (config.Node, error) {
	dir, err := j.dir(role)
	if err != nil {
		return config.Node{}, err
	}
	if config.HasKeys(dir) && !j.again {
		return config.Node{}, exit.BadInput.Errorf("%s has a node already; give --again for a new key with the same data", dir)
	}
	number := j.number
	if len(before) > 0 {
		number = j.machine
	}
	there, unread := config.Read(filepath.Join(dir, config.FileName))
	switch local := localAmong(j.ticket, role); {
	case number != unnumbered:
	case unread == nil:
		number = there.Index
	case len(local) == 1:
		number = local[0]
	case both && role == config.Agent && before[0].Index < j.ticket.Kit.Machines:
		number = before[0].Index
	case role == config.Agent && !both:
		number, err = j.askNumber(ctx)
	case role == config.Agent:
		err = exit.BadInput.Errorf("%s has no machine of this controller's number; give --machine, or join only as a controller", j.ticket.Site().Name)
	case len(j.ticket.Listeners(role)) == 1:
		number = 0
	default:
		err = exit.BadInput.Errorf("this computer has %d of the controllers' addresses, %v; give --number, counting those from 0", len(local), j.ticket.Listeners(role))
	}
	return j.ticket.Node(role, number, dir), err
}

// localAmong gives the numbers of a role's addresses that are this computer's.
func localAmong(ticket config.Ticket, role config.Role) (numbers []int) {
	for number, address := range ticket.Listeners(role) {
		if socket, err := net.ListenPacket("udp", net.JoinHostPort(address.Host, "0")); err == nil {
			_ = socket.Close() // nothing was sent
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (j *joining) askNumber(ctx context.Context) (int, error) {
	var controllers []string
	for _, address := range j.ticket.Listeners(config.Controller) {
		controllers = append(controllers, address.Plus(config.ContentPort).String())
	}
	vacancy, err := crew.AskVacancy(ctx, controllers, j.ticket.LAN())
	switch {
	case vacancy.Retired:
		j.notes = append(j.notes, fmt.Sprintf("Machine %d was retired. Run `lodestar site enlist %[1]d` on a controller to give it apps.", vacancy.Number))
	case vacancy.Beyond:
		j.notes = append(j.notes, fmt.Sprintf("The site has all its machines, so this one gets apps once the fleet file says `machines: %d`.", vacancy.Number+1))
	}
	return vacancy.Number, err
}
