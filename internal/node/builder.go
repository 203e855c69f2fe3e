package node

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/platform/cores"
	"lodestar/internal/protocol/keys"
)

func (p *process) startBuilder(context.Context) error {
	cores.Oversubscribe()
	if err := p.claimData(func() string { return "" }); err != nil {
		return err
	}
	builder, err := ondisk.OpenBuilder(ondisk.Config{Dir: p.dataPath("depot"), Loop: p.loop})
	if err != nil {
		return err
	}
	p.closeLater(builder)
	p.probes = append(p.probes, func(r *reading) {
		r.gauge("builder_patches_making", "Patches that this builder is making.", float64(builder.Making.Load()))
		r.add(prometheus.CounterValue, "builder_patches_made_total", "Patches that it has made.", float64(builder.Made.Load()))
		r.add(prometheus.CounterValue, "builder_patches_failed_total", "Patches that it could not make.", float64(builder.Failed.Load()))
		r.add(prometheus.CounterValue, "builder_patches_checked_total", "Other builders' patches that it has passed.", float64(builder.Checked.Load()))
		r.gauge("builder_cached_bytes", "The chunks that it keeps of recent releases.", float64(builder.Stored()))
	})
	return p.serve(p.Listen, p.tls, builder.Handler())
}

// builderClient reaches the ground's builders, and nothing else.
func (p *process) builderClient() *http.Client {
	secure, err := p.secrets.Identity.MutualTLS()
	if err != nil { // only the ground has builders, and it has an issuer
		return p.siteClient()
	}
	secure.ServerName = keys.BuilderName
	return &http.Client{Transport: p.transport(secure)}
}
