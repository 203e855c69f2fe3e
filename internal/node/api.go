package node

import (
	"crypto/tls"
	"net/http"
	"os"

	"lodestar/internal/ground/front"
	"lodestar/internal/ground/server"
	"lodestar/internal/node/config"
	"lodestar/internal/operator/console"
)

// serveAPI serves operators, and serves the site its routes, with those by which
// the other replicas pass on operators' requests.
func (p *process) serveAPI(parts server.Config, site *http.ServeMux) error {
	parts.PartsDir = p.dataPath("parts")
	if err := os.RemoveAll(parts.PartsDir); err != nil {
		return err
	}
	operators := server.New(parts)
	own := front.Named(p.Index, operators)
	site.Handle("/v1/", own)
	site.HandleFunc("GET "+server.VerdictPath, operators.ServeVerdict)
	if err := p.serveContent(site); err != nil {
		return err
	}
	routed, err := front.Forward(p.Index, p.ReplicaURLs(), p.siteClient().Transport, own)
	if err != nil {
		return err
	}
	// Operators prove themselves by token, not by certificate.
	public := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: p.tls.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	return p.serve(p.Listen.Plus(config.APIPort), public, front.Compress(console.Handler(routed)))
}
