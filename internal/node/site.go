package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/dtn/tunnel"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/bulk"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/pebblekv"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/lan/tlsnet"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// openKV opens a relay's or a replica's state, and founds a new replica's group.
func (p *process) openKV(charter message.Charter) (disk.KV, error) {
	kv, err := pebblekv.Open(p.loop, p.dataPath("kv"), pebblekv.Options{Small: p.Role != config.Ground, Wide: p.Role == config.Ground, OnDamage: p.restart, OnFailure: p.stopForDisk})
	if err != nil {
		return nil, err
	}
	p.closeLater(kv)
	if err := p.claimData(func() string { return p.whoseKV(kv, charter) }); err != nil {
		return nil, err
	}
	return kv, replica.UseMarker(p.loop, p.Data, kv, p.Alone())
}

// joinSite keeps sessions with the site's other members.
func (p *process) joinSite(ctx context.Context) (_ lan.Net, err error) {
	settings := tlsnet.Config{Self: p.Peer(), Dial: p.outermost().source.noting(p.host.Dial), TLS: p.tls, Identify: p.members.identify, ServerName: p.members.ServerName}
	settings.OnCopy = func(peer lan.Peer, host string) {
		if p.onCopy != nil {
			p.onCopy(peer, host)
		}
	}
	for _, address := range p.Replicas {
		settings.Replicas = append(settings.Replicas, address.String())
	}
	if p.within != nil {
		settings.Replicas[p.Index] = ""
	}
	if p.Role != config.Agent {
		if settings.Listener, err = p.host.Listen(p.Listen.String()); err != nil {
			return nil, err
		}
	}
	if p.Role == config.Ground {
		settings.Replicas, settings.Locate = make([]string, lan.GroundComputers), func(number int) string { return p.groundView().Addresses[number] }
		settings.Listener, p.tunnels = tunnel.Share(settings.Listener, keys.MemberName)
	}
	sessions := tlsnet.Start(ctx, p.loop, settings)
	p.members.share(sessions)
	return sessions, nil
}

// lanTLS is how a process shows itself to its site. A builder is no member, and only answers.
func lanTLS(p *process) (*tls.Config, error) {
	place, joined := p.Peer().String(), p.secrets.Joined
	issued, _, err := p.secrets.Identity.Parse()
	switch {
	case p.Role == config.Builder:
		return p.secrets.Identity.MutualTLS()
	case err != nil:
		return nil, err
	case issued == nil && (joined == nil || !joined.Own.Badge.Holds(place)):
		return nil, fmt.Errorf("this node has no key for %s", place)
	}
	return p.members.TLS(place, issued), nil
}

func (p *process) depotConfig() ondisk.Config {
	return ondisk.Config{
		Dir: p.dataPath("depot"), Loop: p.loop, Self: p.place(), Machines: p.MachineCount, URL: p.contentURL,
		Client: p.siteClient(), Builders: p.builderClient(),
	}
}

func (p *process) siteClient() *http.Client {
	if p.members == nil { // a restore opens the depot, and reaches nobody
		return &http.Client{Transport: p.transport(nil)}
	}
	return &http.Client{Transport: p.members.Transport(p.transport(p.tls))}
}

func (p *process) transport(secure *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext: bulk.Dial(p.host.Dial), TLSClientConfig: secure, DisableCompression: true,
		MaxIdleConnsPerHost: 4, IdleConnTimeout: 30 * time.Second, TLSHandshakeTimeout: 10 * time.Second,
	}
}

func (p *process) setVoters(seats known.Seats) { p.voters.Store(&seats) }

// place is this node as its site's replicas know it: a ground replica or a
// controller goes by its place among the voters.
func (p *process) place() lan.Peer {
	if p.Role == config.Ground {
		return lan.Replica(p.groundPlace())
	}
	if voters := p.voters.Load(); voters != nil && p.Role == config.Controller {
		return lan.Replica(voters.Place(p.Index))
	}
	return p.Peer()
}

// contentURL takes a replica by its place. It is empty for a member whose address is unknown, and for the agent in this process.
func (p *process) contentURL(peer lan.Peer) string {
	if p.Role == config.Ground {
		return p.groundContentURL(peer)
	}
	addresses := p.Replicas
	if voters := p.voters.Load(); peer.Machine {
		addresses = p.Machines
	} else if voters != nil {
		peer.Index = voters.Holder(peer.Index)
	}
	if own := p.Agent && peer == lan.Machine(p.Index); own || peer.Index < 0 || peer.Index >= len(addresses) {
		return ""
	}
	return "https://" + addresses[peer.Index].Plus(config.ContentPort).String()
}

// serveContent lets the site's other members fetch from this one's depot.
func (p *process) serveContent(depot http.Handler) error {
	routes := http.NewServeMux()
	routes.Handle("/", depot)
	routes.HandleFunc("GET "+processPath, p.serveProcess)
	if p.Role == config.Ground {
		routes.HandleFunc("GET "+seatingPath, p.serveWhereabouts)
	}
	if p.Role == config.Controller {
		routes.Handle("GET "+charterPath, forReplicas(&p.charters))
	}
	return p.serve(p.Listen.Plus(config.ContentPort), p.tls, p.members.Handler(routes))
}

// serve answers HTTP until the node stops, under TLS unless secure is nil. A
// node with no address serves nothing.
func (p *process) serve(address spec.Address, secure *tls.Config, handler http.Handler) error {
	if address.Host == "" {
		return nil
	}
	listener, err := p.host.Listen(address.String())
	if err != nil {
		return err
	}
	if secure != nil {
		listener = tls.NewListener(bulk.Listener{Listener: listener}, secure)
	}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(p.log.Handler(), slog.LevelWarn),
		// An upload sends this much in each round trip. The default is a quarter of it, and this is the most allowed.
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerConnection: 4<<20 - 1},
	}
	p.closeLater(server)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			p.fail(fmt.Errorf("serving %s: %w", address, err))
		}
	}()
	return nil
}
