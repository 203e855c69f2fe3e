package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/origin"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

// Two processes with one identity would vote twice, or report over each other.
// The one at the address that the fleet knows is the node. So each process asks
// that address who is there, and stops if it is another with its own certificate.

const (
	processPath = "/process"
	// copyPoll and copyPatience are in wall time.
	copyPoll, copyPatience = 2 * time.Second, time.Second
	// copyMemory is how long a copy that has asked is reported.
	copyMemory = time.Minute
)

// copies is what a process knows of others that have its identity.
type copies struct {
	// id tells this process from them.
	id string
	mu struct {
		sync.Mutex
		address string
		asked   time.Time
	}
}

// fleetAddress is where the others look for this node. It is zero for an agent
// that only dials out.
func (p *process) fleetAddress() (address spec.Address) {
	members := map[config.Role][]spec.Address{config.Ground: p.Replicas, config.Controller: p.Replicas, config.Agent: p.Machines}[p.Role]
	if p.Index < len(members) {
		return members[p.Index]
	}
	if installed, err := config.ReadCharter(p.Dir); err == nil {
		if self, _ := installed.Charter.Member(p.secrets.Site.Node); len(self.Addresses) > 0 && address.UnmarshalText([]byte(self.Addresses[0])) == nil {
			return address
		}
	}
	return p.Listen
}

// keepOutCopy fails if this process is a copy, and stops it if that shows later.
func (p *process) keepOutCopy(ctx context.Context) error {
	p.copies.id = rand.Text()
	p.probes = append(p.probes, p.copies.report)
	address := p.fleetAddress()
	if address.IsZero() {
		return nil
	}
	if _, err := p.askAddress(ctx, address); err != nil {
		return err
	}
	go func() {
		for settled := false; !settled && wait.For(ctx, copyPoll); {
			var err error
			if settled, err = p.askAddress(ctx, address); err != nil {
				p.fail(err)
			}
		}
	}()
	return nil
}

// askAddress reports whether this process answers at an address, and fails if
// another does so as this node. Silence proves nothing: a node behind address
// translation may be unable to reach itself.
func (p *process) askAddress(ctx context.Context, address spec.Address) (self bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	client := p.siteClient()
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address.Plus(config.ContentPort).String()+processPath+"?id="+p.copies.id, nil)
	if err != nil {
		return false, nil //nolint:nilerr // An address that fits no URL is only silent.
	}
	response, err := client.Do(request)
	if err != nil {
		return false, nil //nolint:nilerr // See above.
	}
	defer response.Body.Close()
	peer, unnamed := keys.PeerOf(*response.TLS)
	id, unread := io.ReadAll(io.LimitReader(response.Body, 64))
	if unnamed != nil || unread != nil || peer != p.Peer() || string(id) == p.copies.id {
		return string(id) == p.copies.id, nil
	}
	return false, fmt.Errorf("another computer is %s, at %s; %w", p.Target(), address, errCopy)
}

var errCopy = errors.New("this one is a copy, and stays out while that one runs")

// serveProcess answers askAddress, and takes note of a copy that asks.
func (p *process) serveProcess(w http.ResponseWriter, r *http.Request) {
	c := &p.copies
	_, _ = io.WriteString(w, c.id) // the asker has gone
	if peer, err := keys.PeerOf(*r.TLS); err != nil || peer != p.Peer() || r.FormValue("id") == c.id {
		return
	}
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	c.mu.Lock()
	defer c.mu.Unlock()
	if address != c.mu.address || time.Since(c.mu.asked) > copyMemory {
		p.log.Error("a second computer has this node's keys, and is kept out", "address", address)
	}
	c.mu.address, c.mu.asked = address, time.Now()
	p.loop.Post(func() {
		if p.onCopy != nil {
			p.onCopy(p.Peer(), address)
		}
	})
}

// seen is the address of a copy that has asked lately, or empty.
func (c *copies) seen() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.mu.asked) < copyMemory {
		return c.mu.address
	}
	return ""
}

func (c *copies) report(r *reading) {
	r.Copy = c.seen()
	r.gauge("copy_seen", "Whether a second computer tried to start as this node in the last minute.", oneIf(r.Copy != ""))
}

// checkOrigin tells an agent whether its data is a copy. Asking the fleet's address
// cannot show that while the original restarts or is frozen, or if it has none.
func (p *process) checkOrigin(parts *agent.Config) error {
	here, err := origin.Here(p.Data)
	if err != nil {
		return err
	}
	claim := func() {
		if err := here.Claim(); err != nil { // a full disk must not keep a node down
			p.log.Warn("cannot note where this data is used", "error", err)
		}
	}
	parts.Copied, parts.Claim = here.Copied(), func() { p.loop.Go(claim, func() {}) }
	if parts.Copied {
		p.log.Error("this data was last used elsewhere, so no stateful replica starts here until the machine is enlisted")
	} else {
		claim()
	}
	return nil
}
