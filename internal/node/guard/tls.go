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

// grantedName is asked for by a node that has joined, and so knows no issuer.
const grantedName = "granted." + keys.MemberName

// TLS serves and dials the site's other members, in one place. issued is nil on a node that has joined.
func (g *Guard) TLS(place string, issued *tls.Certificate) *tls.Config {
	pick := func(peerKnowsIssuer bool) (*tls.Certificate, error) {
		known := g.known.Load()
		switch {
		case issued != nil && peerKnowsIssuer:
			return issued, nil
		case len(known.own.Keys) > 0:
			return known.certificate(place), nil
		}
		vouched := *issued
		vouched.Certificate = append(slices.Clip(issued.Certificate), g.config.Issuer.Raw)
		return &vouched, nil
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: grantedName, ClientAuth: tls.RequireAnyClientCert,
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
	config.ServerName, config.Certificates, config.ClientCAs = keys.MemberName, []tls.Certificate{*issued}, x509.NewCertPool()
	config.ClientCAs.AddCert(g.config.Issuer)
	return config
}

// certificate is of the node's latest good key, or with none of its latest, which others may know to be approved.
func (k *knowledge) certificate(place string) *tls.Certificate {
	if made, ok := k.shown.Load(place); ok {
		return made.(*tls.Certificate) //nolint:forcetypeassert // nothing else is stored
	}
	secret := k.own.Keys[len(k.own.Keys)-1]
	for _, key := range k.own.Keys {
		if _, good := k.roll().Good(key.Public()); good {
			secret = key
		}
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
	return &checked{Transport: inner, guard: g}
}

type checked struct {
	*http.Transport
	guard *Guard
	// under is what was known at the last request.
	under atomic.Pointer[knowledge]
}

func (c *checked) RoundTrip(request *http.Request) (*http.Response, error) {
	if known := c.guard.known.Load(); c.under.Swap(known) != known {
		c.CloseIdleConnections()
	}
	response, err := c.Transport.RoundTrip(request)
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
