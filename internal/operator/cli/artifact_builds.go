package cli

import (
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/protocol/spec"
)

// buildsToKeep names the architectures for which a cluster's release of an archive needs builds. None stands for all: a pod may
// run on any node, an app of all machines on one that joins later, and a signature names the release with every build.
func (o *artifactOpener) buildsToKeep(source *openSource, app spec.App, cluster api.Cluster) ([]string, error) {
	if app.Runtime != spec.Container || app.Replicas == spec.All || o.signed || !takesDerived(cluster) {
		return nil, nil
	}
	if images, _ := image.Read(filetree.Release(source.Manifest, source)); len(images) < 2 { // its inspection explains any damage
		return nil, nil
	}
	promoted, err := o.promotedTo()
	if len(promoted) == 0 {
		promoted = []api.Cluster{cluster}
	}
	var architectures []string
	for _, other := range promoted {
		// A machine that is down may never have told its own.
		if len(architecturesOf(other)) == 0 || other.MachinesDown > 0 {
			return nil, err
		}
		architectures = append(architectures, architecturesOf(other)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(architectures))), err
}

// servedByOne gives the clusters that one release must serve, or none if each target may have its own. A
// promotion with --release takes the release of a target with the same processors, or else the only one.
func servedByOne(caller api.Caller, targets, fleet []api.Cluster) []api.Cluster {
	seesAll := slices.ContainsFunc(caller.Grants, func(grant api.Grant) bool { return len(grant.Clusters) == 0 && grant.Sees("", "") })
	if !seesAll {
		return []api.Cluster{{}} // which stands for those that it cannot see, whose processors are unknown
	}
	kindOf := func(c api.Cluster) string { return fmt.Sprint(c.Architectures, architecturesOf(c)) }
	names, kinds := map[string]bool{}, map[string]bool{}
	for _, target := range targets {
		names[target.Name], kinds[kindOf(target)] = true, len(target.Architectures) > 0
	}
	if slices.ContainsFunc(fleet, func(c api.Cluster) bool { return !names[c.Name] && !kinds[kindOf(c)] }) {
		return fleet
	}
	return nil
}
