// Package tunnel carries sealed datagrams over a WebSocket on TLS, for networks that pass no UDP.
//
// TLS is there only to look like HTTPS to firewalls and proxies. The datagrams prove their own
// sender, so no certificate is checked, and a proxy that opens TLS learns nothing.
package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/via"
)

const (
	path     = "/lodestar/link/1"
	dialTime = 20 * time.Second
	// mostCallers bounds the tunnels that others have open here.
	mostCallers = 8192
	// failedDial is the IP bytes of a connection that is tried for dialTime.
	failedDial = 400
)

// Way is what a tunnel is for, and how to dial it.
type Way struct {
	Peer   contact.Node
	Bearer contact.BearerID
	// To is the far end, as the user knows it. Host is what to dial, and is empty if the peer has dialled.
	To               netip.AddrPort
	Host, Via, Proxy string
	// Direct is set if, with no Proxy, it must not take the environment's.
	Direct bool
}

// User is called from any goroutine.
type User interface {
	// Receive may block, and owns the datagrams.
	Receive(datagrams [][]byte, from netip.AddrPort)
	// Charge gives IP bytes beyond those of the same datagrams over UDP.
	Charge(way Way, bytes int64)
	Failed(way Way, err error)
}

// Config is a node's means.
type Config struct {
	// Listener is nil on a node that only dials. Otherwise it needs Certificates.
	Listener     net.Listener
	Certificates []tls.Certificate
	// Dial is for a way with no Via.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Switch holds a node's tunnels.
type Switch struct {
	config  Config
	user    User
	open    context.Context
	callers *semaphore.Weighted

	mutex sync.Mutex
	// An accepted tunnel's key has only To.
	lines map[Way]*line
}

// New does nothing until Start.
func New(config Config) *Switch {
	return &Switch{config: config, lines: map[Way]*line{}, callers: semaphore.NewWeighted(mostCallers)}
}

// Start serves and dials until ctx ends.
func (s *Switch) Start(ctx context.Context, user User) {
	s.open, s.user = ctx, user
	if s.config.Listener == nil {
		return
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+path, s.accept)
	server := &http.Server{
		Handler: routes, ReadTimeout: dialTime, MaxHeaderBytes: 8 << 10, ErrorLog: log.New(io.Discard, "", 0),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
	}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // nothing is left to do
	secure := &tls.Config{Certificates: s.config.Certificates, MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true}
	go func() { _ = server.Serve(tls.NewListener(s.config.Listener, secure)) }() // it returns once closed
}

type connKey struct{}

// Send never blocks. Like UDP, it drops what cannot go.
func (s *Switch) Send(way Way, datagrams [][]byte) {
	key := way
	if way.Host == "" {
		key = Way{To: way.To}
	}
	s.mutex.Lock()
	l := s.lines[key]
	if l == nil && way.Host != "" {
		l = s.add(key)
		go s.dial(l, way)
	}
	s.mutex.Unlock()
	if l != nil {
		l.send(way, datagrams)
	}
}

// add needs the mutex.
func (s *Switch) add(key Way) *line {
	l := newLine(s.open, s.user, key)
	s.lines[key] = l
	context.AfterFunc(l.alive, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.lines[key] == l {
			delete(s.lines, key)
		}
	})
	return l
}

func (s *Switch) accept(w http.ResponseWriter, r *http.Request) {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	if err != nil || !s.callers.TryAcquire(1) {
		http.Error(w, "there are too many tunnels", http.StatusServiceUnavailable)
		return
	}
	defer s.callers.Release(1)
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has answered
	}
	s.mutex.Lock()
	l := s.add(Way{To: netip.AddrPortFrom(from.Addr().Unmap().WithZone(""), from.Port())})
	s.mutex.Unlock()
	if conn, ok := r.Context().Value(connKey{}).(*tls.Conn); ok {
		l.attach(conn.NetConn())
	}
	_ = l.run(socket) // the caller is the one to complain
}

func (s *Switch) dial(l *line, way Way) {
	proxies := []func(*http.Request) (*url.URL, error){func(*http.Request) (*url.URL, error) { return url.Parse(way.Proxy) }}
	if way.Proxy == "" {
		// HTTPS_PROXY may be meant for other programs, or lie beyond another bearer.
		proxies = append(proxies[:0], nil)
		if proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: way.Host}}); proxy != nil && !way.Direct {
			proxies, way.Proxy = append(proxies[:0], http.ProxyURL(proxy), nil), proxy.Redacted()
		}
	}
	var failure error
	for _, proxy := range proxies {
		socket, err := s.connect(l, way, proxy)
		failure = errors.Join(failure, err)
		if err == nil {
			failure = l.run(socket)
			break
		}
		s.user.Charge(way, failedDial)
	}
	l.end()
	if s.open.Err() == nil && !l.answered.Load() {
		s.user.Failed(way, failure)
	}
}

func (s *Switch) connect(l *line, way Way, proxy func(*http.Request) (*url.URL, error)) (*websocket.Conn, error) {
	exit, err := via.Find(way.Via)
	if err != nil {
		return nil, err
	}
	dial := exit.Dialer().DialContext
	if way.Via == "" {
		dial = s.config.Dial
	}
	transport := &http.Transport{
		Proxy: proxy,
		// A post-quantum key share would add 2 kB to each dial, and protect nothing.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err == nil {
				l.attach(conn)
			}
			return conn, err
		},
	}
	defer transport.CloseIdleConnections()
	dialling, cancel := context.WithTimeout(l.alive, dialTime)
	defer cancel()
	socket, _, err := websocket.Dial(dialling, "wss://"+way.Host+path, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}) //nolint:bodyclose // Dial closes it
	return socket, err
}
