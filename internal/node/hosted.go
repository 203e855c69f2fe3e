package node

import (
	"cmp"
	"context"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/lan"
)

// agentSeams are what an agent has of its own, or else shares with the controller that runs it.
type agentSeams struct {
	net lan.Net
	// depot is store, but for who decides what it keeps.
	store *ondisk.Depot
	depot depot.Depot
	// passive is as in upgrade.Runtime.
	passive bool
}

// hostedAgent is a machine's agent in a controller's process. It has its own identity
// and data, and shares the loop, the depot and the program.
type hostedAgent struct {
	*process
	net lan.Net
}

// hostAgent prepares the agent, and returns the controller's Net with a session to it.
func (p *process) hostAgent(ctx context.Context, site lan.Net) (*hostedAgent, lan.Net, error) {
	m := &process{Node: p.AgentPart(), within: p, members: p.members, host: p.host, upgrader: p.upgrader, log: p.log, loop: p.loop, fail: p.fail}
	m.secrets = config.Secrets{Identity: p.secrets.Machine, Joined: p.secrets.Joined, Owner: p.secrets.Owner, MetricsToken: p.secrets.MetricsToken}
	m.secrets.Owner.Role, m.copies.id = config.Agent, p.copies.id
	p.closeLater(closerFunc(m.close))
	var err error
	if m.tls, err = lanTLS(m); err != nil {
		return nil, nil, exit.BadInput.Errorf("%s says `agent: true`, but the keys beside it are not an agent's too", p.Path())
	}
	if err := m.lockData(); err != nil {
		return nil, nil, err
	}
	if err := m.claimData(m.whoseInstances); err != nil {
		return nil, nil, err
	}
	others, err := m.joinSite(ctx)
	if err != nil {
		return nil, nil, err
	}
	hosted := &hostedAgent{process: m}
	site, hosted.net = lan.Join(p.loop.Post, p.Peer(), site, m.Peer(), others)
	return hosted, site, nil
}

func (h *hostedAgent) start(ctx context.Context, seams agentSeams) error {
	seams.net = h.net
	err := h.runAgent(ctx, seams)
	h.within.probes = append(h.within.probes, h.probes...)
	return err
}

// outermost is the node that this process was started as.
func (p *process) outermost() *process { return cmp.Or(p.within, p) }

type closerFunc func() error

func (f closerFunc) Close() error { return f() }
