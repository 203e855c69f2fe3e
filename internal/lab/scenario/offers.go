package scenario

import (
	"slices"
	"time"

	"lodestar/internal/platform/yamlfile"
)

// OffersFile lists the builds that a pipeline sends ahead. A scenario need not have one.
const OffersFile = "offers.jsonl"

// unusedVersions is above the version of any deploy.
const unusedVersions = 100_000

// Offer is one line of offers.jsonl.
type Offer struct {
	// Line counts offers from 1.
	Line int `yaml:"-" json:"-"`
	// At is in seconds.
	At       float64  `yaml:"At"`
	App      string   `yaml:"App"`
	Clusters []string `yaml:"Clusters"`
	// Version is the one that is sent. With a Change, it is another build on that version, which is never deployed.
	Version int     `yaml:"Version"`
	Change  float64 `yaml:"Change" json:",omitempty"`
	// Withdraw recalls Version instead.
	Withdraw bool `yaml:"Withdraw" json:",omitempty"`
}

// Time is when it is due.
func (o Offer) Time() time.Duration { return time.Duration(o.At * float64(time.Second)) }

// Edit is what makes the build from its Version, if it has a Change.
func (o Offer) Edit() *Op {
	return &Op{Kind: Deploy, App: o.App, Version: unusedVersions + o.Line, Change: o.Change}
}

// BuiltAt is from when a deploy's new bytes may travel: its own time, or that of the first offer which has them.
func (s *Scenario) BuiltAt(op *Op) time.Duration {
	at := slices.IndexFunc(s.Offers, func(o Offer) bool { return o.App == op.App && o.Version >= op.Version && !o.Withdraw })
	if at < 0 {
		return op.At
	}
	return min(op.At, s.Offers[at].Time())
}

func (r *reader) offers(path string, data []byte) error {
	deploys := r.Deploys()
	return eachLine(path, data, func(line []byte) error {
		o := Offer{Line: len(r.Offers) + 1}
		if _, err := yamlfile.Parse(path, line, &o); err != nil {
			return err
		}
		switch {
		case !(o.At >= 0 && o.At < 1e9) || len(r.Offers) > 0 && o.At < r.Offers[len(r.Offers)-1].At:
			return yamlfile.Field("At", "offers must be in order of time, in seconds from 0")
		case r.App(o.App) == nil:
			return yamlfile.Field("App", "%q is not in %s", o.App, HeaderFile)
		case len(o.Clusters) == 0 || slices.ContainsFunc(o.Clusters, func(name string) bool { return r.Cluster(name) == nil }):
			return yamlfile.Field("Clusters", "at least one is needed, and each must be in %s", FleetFile)
		case o.Version < 0 || o.Version > len(deploys[o.App]):
			return yamlfile.Field("Version", "%s has no version %d in %s", o.App, o.Version, OpsFile)
		case !(o.Change >= 0 && o.Change <= 1) || o.Withdraw && o.Change != 0:
			return yamlfile.Field("Change", "it must be a fraction from 0 to 1, and a withdrawal has none")
		}
		r.Offers = append(r.Offers, o)
		return nil
	})
}
