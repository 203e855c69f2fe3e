package config

import (
	"net/url"

	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
)

// Logbook is what a ground replica does with the sites' logbooks.
type Logbook struct {
	Size units.Size `yaml:"size,omitempty"`
	// RemoteWrite puts the samples in your own dashboards. It is off because it needs a receiver that takes
	// late samples; set it once you have one. See journal/logbook.md.
	RemoteWrite string            `yaml:"remoteWrite,omitempty"`
	Headers     map[string]string `yaml:"headers,omitempty"`
}

// IsZero reports whether no key is set.
func (l Logbook) IsZero() bool { return l.Size == 0 && l.RemoteWrite == "" && len(l.Headers) == 0 }

func (l Logbook) check(role Role) error {
	address, err := url.Parse(l.RemoteWrite)
	isURL := err == nil && address.Host != "" && (address.Scheme == "http" || address.Scheme == "https")
	switch {
	case l.IsZero():
	case role != Ground:
		return yamlfile.Field("logbook", "only a ground replica has this key")
	case l.Size != 0 && l.Size < 1_000_000:
		return yamlfile.Field("logbook.size", "it must be at least 1MB")
	case !isURL && (l.RemoteWrite != "" || len(l.Headers) > 0):
		return yamlfile.Field("logbook.remoteWrite", "expected a URL such as http://prometheus:9090/api/v1/write")
	}
	return nil
}
