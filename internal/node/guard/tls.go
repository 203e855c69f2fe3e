package guard

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"slices"
	"sync/atomic"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/wire"
)

// TicketHolder is the place of someone who has a ticket, and is about to join. It is no lan.Peer.
const TicketHolder = "ticket"

// grantedName is dialled by a node that asks for keys. As a server, it asks by naming no issuer.
const grantedName = "granted." + keys.MemberName

// ServerName is what to dial by what is known now.
func (g *Guard) ServerName() string {
	if g.known.Load().asks() {
		return grantedName
	}
	return keys.MemberName
}

// TLS serves and dials the site's other members, in one place. issued is nil on a node that has joined.
func (g *Guard) TLS(place string, issued *tls.Certificate) *tls.Config {
	pick := func(peerTakesIssued bool) (*tls.Certificate, error) {
		known := g.known.Load()
		switch {
		case issued != nil && peerTakesIssued && !g.hasOnlyItsKey(known, place):
			return issued, nil
		case len(known.own.Keys) > 0:
			return known.certificate(place), nil
		}
		vouched := *issued
		vouched.Certificate = append(slices.Clip(issued.Certificate), g.config.Issuer.Raw)
		return &vouched, nil
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: g.ServerName(), ClientAuth: tls.RequireAnyClientCert,
		InsecureSkipVerify: true, VerifyConnection: g.Check, //nolint:gosec // Check takes the place of the usual verification.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return pick(hello.ServerName != grantedName)
		},
		GetClientCertificate: func(asked *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return pick(len(asked.AcceptableCAs) > 0)
		},
	}
	if issued == nil {
		config.Certificates = []tls.Certificate{*g.known.Load().certificate(place)}
		return config
	}
	config.Certificates = []tls.Certificate{*issued}
	asking := config.Clone()
	config.ClientCAs = x509.NewCertPool()
	config.ClientCAs.AddCert(g.config.Issuer)
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if g.known.Load().asks() {
			return asking, nil
		}
		return config, nil
	}
	return config
}

// hasOnlyItsKey is true of a cluster's member that was approved in a revoked one's place. A peer that waits for approval does not ask.
func (g *Guard) hasOnlyItsKey(known *knowledge, place string) bool {
	_, good := known.good()
	return good && !g.config.Ground && g.isEnded(known, keys.IssuerKey(g.config.Issuer), place)
}

// certificate is of the node's latest good key, or with none of its latest, which others may know to be approved.
func (k *knowledge) certificate(place string) *tls.Certificate {
	if made, ok := k.shown.Load(place); ok {
		return made.(*tls.Certificate) //nolint:forcetypeassert // nothing else is stored
	}
	secret, good := k.good()
	if !good {
		secret = k.own.Keys[len(k.own.Keys)-1]
	}
	made := secret.Certificate(place, wire.Encode(k.chain()))
	k.shown.Store(place, made)
	return made
}

// Handler refuses a peer that was revoked after it had connected.
func (g *Guard) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.Check(*r.TLS); err != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Transport does the same for a client. It keeps no connection across news of keys, since its peer may have been
// revoked, or have shown a key that it has replaced since, and would then be refused for as long as that was kept.
func (g *Guard) Transport(inner *http.Transport) http.RoundTripper {
	c := &checked{guard: g, byName: map[string]*http.Transport{keys.MemberName: inner.Clone(), grantedName: inner.Clone()}}
	for name, transport := range c.byName {
		transport.TLSClientConfig.ServerName = name
	}
	return c
}

type checked struct {
	// byName has one for each ServerName.
	byName map[string]*http.Transport
	guard  *Guard
	// under is what was known at the last request.
	under atomic.Pointer[knowledge]
}

func (c *checked) CloseIdleConnections() {
	for _, transport := range c.byName {
		transport.CloseIdleConnections()
	}
}

func (c *checked) RoundTrip(request *http.Request) (*http.Response, error) {
	if known := c.guard.known.Load(); c.under.Swap(known) != known {
		c.CloseIdleConnections()
	}
	response, err := c.byName[c.guard.ServerName()].RoundTrip(request)
	if err != nil || response.TLS == nil {
		return response, err
	}
	if err := c.guard.Check(*response.TLS); err != nil { // the connection was busy when the news came
		_ = response.Body.Close() // it is refused anyway
		c.CloseIdleConnections()
		return nil, err
	}
	return response, nil
}
