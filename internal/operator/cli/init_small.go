package cli

import (
	"fmt"
	"io"
	"strings"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// warnOfSingleDisks says what the order of generations rests on, where one computer has all of a cluster's record.
func warnOfSingleDisks(w io.Writer, fleet spec.Fleet) {
	var alone, crowded []string
	for _, cluster := range fleet.Clusters {
		if addresses := cluster.Addresses; lan.Places(len(addresses)) == 1 {
			alone = append(alone, cluster.Name)
		} else if addresses[0].Host == addresses[1].Host && addresses[0].Host == addresses[2].Host {
			crowded = append(crowded, cluster.Name)
		}
	}
	if len(alone) > 0 {
		fmt.Fprintf(w, "One controller decides for %s, and trusts its disk. If you put that back from an image or a backup, "+
			"run `lodestar site restored` before it starts, or an older generation may start and a hook run again.\n", someOf(alone))
	}
	if len(crowded) > 0 {
		fmt.Fprintf(w, "Three controllers share one host at %s, which is no safer than one: they lose their disks together. A new site needs only one address.\n", someOf(crowded))
	}
}

func someOf(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
