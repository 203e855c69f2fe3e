package node

import (
	"crypto/tls"
	"net/http"
	"os"

	"lodestar/internal/ground/front"
	"lodestar/internal/ground/server"
	"lodestar/internal/node/config"
	"lodestar/internal/operator/console"
	"lodestar/internal/platform/certs"
	"lodestar/internal/protocol/keys"
)

// serveAPI serves operators, and serves the site its routes, with those by which
// the other replicas pass on operators' requests.
func (p *process) serveAPI(parts server.Config, site *http.ServeMux) error {
	parts.PartsDir = p.dataPath("parts")
	if err := os.RemoveAll(parts.PartsDir); err != nil {
		return err
	}
	operators := server.New(parts)
	operators.Follow()
	own := front.Named(p.Index, operators)
	site.Handle("/v1/", own)
	site.HandleFunc("GET "+server.VerdictPath, operators.ServeVerdict)
	site.Handle("GET "+server.UploaderPath, parts.Uploaders)
	if err := p.serveContent(site); err != nil {
		return err
	}
	return p.serveOperators(front.Forward(p.Index, p.answerer, p.siteClient().Transport, own))
}

func (p *process) serveOperators(routed http.Handler) error {
	shown := &certs.Server{Fleets: &p.tls.Certificates[0], Read: p.OwnCertificate, Log: p.log}
	shown.Reload()
	// Operators prove themselves by token, not by certificate.
	public := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: shown.Certificate, NextProtos: []string{"h2", "http/1.1"}}
	return p.serve(p.Listen.Plus(config.APIPort), public, front.Compress(console.Handler(routed)))
}

// forReplicas refuses a site's machines, whose keys lie beside its apps.
func forReplicas(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if peer, err := keys.PeerOf(*r.TLS); err != nil || peer.Machine {
			http.Error(w, "only a controller may ask this", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
