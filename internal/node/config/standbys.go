package config

import (
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// OlderClusterWithStandbys names a cluster that gains its first standby in the next fleet, and may have the package
// of release 7496711. That program reads node.yaml before it hands over to an upgrade, and refuses a fourth address.
func (f CharterFile) OlderClusterWithStandbys(next spec.Fleet) string {
	for _, cluster := range next.Clusters {
		// A charter has no addresses if every site has a radio. Any standby may then be the first.
		was, known := f.Charter.Member(cluster.Node)
		if known && was.Level == level.First && len(was.Addresses) <= lan.Replicas && len(cluster.Addresses) > lan.Replicas {
			return cluster.Name
		}
	}
	return ""
}
