package spec

import (
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/platform/yamlfile"
)

const mostMetrics = 32

var metricName = regexp.MustCompile(`^[a-zA-Z_:][a-zA-Z0-9_:]{0,199}$`)

// Metrics says which of an app's own metrics are sampled.
type Metrics struct {
	// HTTP is a path on the instance's port that answers in Prometheus's text format.
	HTTP string   `cbor:"1,keyasint,omitempty" yaml:"http" json:"http,omitempty"`
	Keep []string `cbor:"2,keyasint,omitempty" yaml:"keep" json:"keep,omitempty"`
}

// IsZero reports whether none are.
func (m Metrics) IsZero() bool { return m.HTTP == "" && len(m.Keep) == 0 }

// Keeps reports whether the series of one name are sampled. The name of a histogram or a summary stands for its parts.
func (m Metrics) Keeps(name string) bool {
	return slices.ContainsFunc(m.Keep, func(kept string) bool {
		part, found := strings.CutPrefix(name, kept)
		return found && slices.Contains([]string{"", "_bucket", "_sum", "_count"}, part)
	})
}

func (a App) checkMetrics() error {
	switch m := a.Metrics; {
	case m.IsZero():
		return nil
	case a.Job || a.Runtime != Process && a.Runtime != Container:
		return yamlfile.Field("spec.metrics", "only a process or a container that stays up is sampled")
	case !isURLPath(m.HTTP):
		return yamlfile.Field("spec.metrics.http", "expected a path such as /metrics, not %q", m.HTTP)
	case len(m.Keep) == 0 || len(m.Keep) > mostMetrics:
		return yamlfile.Field("spec.metrics.keep", "list 1 to %d names of metrics, such as [requests_total]", mostMetrics)
	}
	for _, name := range a.Metrics.Keep {
		if !metricName.MatchString(name) {
			return yamlfile.Field("spec.metrics.keep", "%q is not the name of a metric; give no labels or patterns", name)
		}
		if strings.HasPrefix(name, "lodestar_") {
			return yamlfile.Field("spec.metrics.keep", "%q begins as Lodestar's own series do", name)
		}
	}
	return nil
}
