package spec

import (
	"path"

	"lodestar/internal/platform/yamlfile"
)

// TLS names the files of an organisation's own certificate, on each of the ground's computers.
type TLS struct {
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
}

// Validate reports the first mistake in a replica's own file.
func (t TLS) Validate() error { return t.check("") }

func (t TLS) check(prefix string) error {
	const text = "an absolute path on the ground's computers is needed, such as /etc/lodestar/%s"
	switch {
	case !path.IsAbs(t.Certificate):
		return yamlfile.Field(prefix+"certificate", text, "fullchain.pem")
	case !path.IsAbs(t.Key):
		return yamlfile.Field(prefix+"key", text, "privkey.pem")
	}
	return nil
}

func checkTLS(path string, site Site) error {
	switch {
	case site.TLS == TLS{}:
		return nil
	case site.Name != GroundName:
		return yamlfile.Field(path+".tls", "only the ground serves operators")
	}
	return site.TLS.check(path + ".tls.")
}
