// Package tlsnet is lan.Net over mutual TLS on TCP.
//
// An agent dials every controller, and a replica those with a higher index.
package tlsnet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
)

// The wait before dialling again starts at firstRedial and doubles up to a
// third of the session's silence.
const firstRedial = 20 * time.Millisecond

// Config is one node's place in its site.
type Config struct {
	Self lan.Peer
	// Replicas holds the addresses of the site's replicas, by index. One that is empty is not dialled.
	Replicas []string
	// Locate, if set, replaces each of those at every dial. It is called off the loop.
	Locate func(index int) string
	// Listener accepts TCP connections. An agent has none.
	Listener net.Listener
	// Dial makes TCP connections. If nil, a net.Dialer does.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Lookup gives at least one address for a host, or fails. If nil, the system's resolver does.
	Lookup func(ctx context.Context, host string) ([]string, error)
	// TLS serves and dials. It must accept only certificates of this site, and
	// Identify says whose one is.
	TLS      *tls.Config
	Identify func(tls.ConnectionState) (lan.Peer, error)
	// ServerName, if set, replaces that of TLS at every dial. It is called off the loop.
	ServerName func() string
	// OnCopy, if set, hears on the loop of each computer that is kept out because
	// another has its identity.
	OnCopy func(peer lan.Peer, host string)
}

// Net is a lan.Net. Its maps belong to the loop.
type Net struct {
	config   Config
	loop     loop.Loop
	handlers map[lan.Channel]lan.Handler
	sessions map[lan.Peer]*session
	// seats admit one process as each peer. They are used off the loop.
	seats sync.Map
}

var _ lan.Net = (*Net)(nil)

// Start keeps sessions until ctx ends, and then closes them and the listener.
func Start(ctx context.Context, l loop.Loop, config Config) *Net {
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	if config.Lookup == nil {
		config.Lookup = net.DefaultResolver.LookupHost
	}
	n := &Net{config: config, loop: l, handlers: map[lan.Channel]lan.Handler{}, sessions: map[lan.Peer]*session{}}
	if config.Listener != nil {
		context.AfterFunc(ctx, func() { _ = config.Listener.Close() })
		go n.accept(ctx)
	}
	for index, address := range config.Replicas {
		if dials(config.Self, lan.Replica(index)) && (address != "" || config.Locate != nil) {
			go n.dial(ctx, lan.Replica(index), address)
		}
	}
	return n
}

func dials(from, to lan.Peer) bool { return !to.Machine && (from.Machine || from.Index < to.Index) }

func (n *Net) accept(ctx context.Context) {
	for {
		conn, err := n.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || ctx.Err() != nil {
			return
		} else if err != nil {
			n.loop.Log().Warn("cannot accept a LAN connection", "error", err)
			time.Sleep(time.Second)
			continue
		}
		go func() {
			secure := func(c net.Conn) *tls.Conn { return tls.Server(c, n.config.TLS) }
			s, err := n.greet(ctx, conn, secure, func(p lan.Peer) bool { return dials(p, n.config.Self) })
			if err != nil {
				n.loop.Log().Debug("refused a LAN connection", "from", conn.RemoteAddr(), "error", err)
				return
			}
			s.run(ctx)
		}()
	}
}

func (n *Net) dial(ctx context.Context, to lan.Peer, address string) {
	pause, complained := firstRedial, false
	for {
		if n.config.Locate != nil {
			address = n.config.Locate(to.Index)
		}
		if address == "" {
			pause = n.silence(to) / 3
		} else if s, err := n.connect(ctx, to, address); err == nil {
			s.run(ctx)
			pause, complained = firstRedial, false
		} else if longest := n.silence(to) / 3; pause < longest {
			pause = min(2*pause, longest)
		} else if !complained {
			complained = true
			n.loop.Log().Warn("cannot reach a peer", "peer", to, "address", address, "error", err)
		}
		if !wait.For(ctx, pause/2+rand.N(pause/2)) {
			return
		}
	}
}

func (n *Net) connect(ctx context.Context, to lan.Peer, address string) (*session, error) {
	conn, err := n.reach(ctx, address, n.silence(to))
	if err != nil {
		return nil, fmt.Errorf("dialling: %w", err)
	}
	settings := n.config.TLS
	if n.config.ServerName != nil {
		settings = settings.Clone()
		settings.ServerName = n.config.ServerName()
	}
	secure := func(c net.Conn) *tls.Conn { return tls.Client(c, settings) }
	return n.greet(ctx, conn, secure, func(p lan.Peer) bool { return p == to })
}

// reach gives each of a host's addresses its own patience, and the lookup none
// of it: a resolver that falls back to its second server takes five seconds.
func (n *Net) reach(ctx context.Context, address string, patience time.Duration) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	found, err := n.config.Lookup(ctx, host)
	for _, ip := range found {
		dialling, cancel := context.WithTimeout(ctx, patience)
		conn, err = n.config.Dial(dialling, "tcp", net.JoinHostPort(ip, port))
		cancel()
		if err == nil {
			break
		}
	}
	return conn, err
}

// Handle registers a channel's handler, and posts an Up for each session.
func (n *Net) Handle(channel lan.Channel, handler lan.Handler) {
	n.handlers[channel] = handler
	n.loop.Post(func() {
		for _, s := range n.sessions {
			n.tell(s, channel)
		}
	})
}

// Send queues a message. A peer that falls too far behind loses its session.
func (n *Net) Send(to lan.Peer, channel lan.Channel, message []byte) {
	if len(message) > lan.MaxMessage {
		// Ending the session would stop its other channels too, and again at each Up.
		n.loop.Log().Error("dropped a message that is too large for the LAN", "peer", to, "channel", channel, "bytes", len(message))
	} else if s := n.sessions[to]; s != nil {
		s.enqueue(frame{channel, message})
	}
}

// Recheck ends each session whose peer Identify no longer accepts.
func (n *Net) Recheck() {
	sessions := slices.Collect(maps.Values(n.sessions))
	go func() {
		for _, s := range sessions {
			s.recheck()
		}
	}()
}

// attach replaces any session with the same peer, which must have lost it.
func (n *Net) attach(s *session) {
	if old := n.sessions[s.peer]; old != nil {
		old.end(errors.New("the peer began a new session"))
		n.detach(old)
	}
	n.sessions[s.peer] = s
	go s.recheck() // it was not yet among those of any Recheck since its handshake
	for _, channel := range slices.Sorted(maps.Keys(n.handlers)) {
		n.tell(s, channel)
	}
}

func (n *Net) detach(s *session) {
	if n.sessions[s.peer] != s {
		return
	}
	delete(n.sessions, s.peer)
	for _, channel := range s.told {
		n.handlers[channel].Down(s.peer)
	}
}

// tell gives a channel its Up, if that is owed.
func (n *Net) tell(s *session, channel lan.Channel) {
	if !slices.Contains(s.told, channel) {
		s.told = append(s.told, channel)
		n.handlers[channel].Up(s.peer)
	}
}

func (n *Net) deliver(s *session, f frame) {
	if handler := n.handlers[f.channel]; handler != nil && n.sessions[s.peer] == s {
		n.tell(s, f.channel)
		handler.Receive(s.peer, f.message)
	}
}
