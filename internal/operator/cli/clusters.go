package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newClusters) }

func newClusters(term *terminal) *cobra.Command {
	var targets api.Targets
	command := &cobra.Command{Use: "clusters", Short: "List the clusters, their quotas and their latest reports", GroupID: groupFleet, Args: cobra.NoArgs}
	bindTargets(command, &targets)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		clusters, err := client.Clusters(cmd.Context(), targets)
		if err != nil {
			return err
		}
		return term.print(clusters, func(w io.Writer) {
			if term.isLong(len(clusters)) {
				printFleetTotals(w, clusters)
			}
			shown, rest := cut(term, clusters, "clusters", func(a, b api.Cluster) int { return a.Rank() - b.Rank() })
			defer rest()
			out := newTable(w, "CLUSTER", "MACHINES UP", "APPS", "PENDING", "QUOTA USED", "AS OF", "NEXT REACH", "VERSION", "ARCH", "LABELS", "NOTE")
			for _, c := range shown {
				up := fmt.Sprintf("?/%d", c.Machines)
				if c.Observed != nil {
					up = fmt.Sprintf("%d/%d", c.Machines-c.MachinesDown-c.MachinesRetired, c.Machines)
				}
				out.row(c.Name, up, c.Apps, c.Pending, size(c.QuotaUsed)+" of "+size(c.Quota), sightingText(c.Observed), optionalStamp(c.Reach), c.Version, strings.Join(c.Architectures, ","), api.LabelText(c.Labels), clusterNote(c))
			}
			out.end()
		})
	})
}

func printFleetTotals(w io.Writer, clusters []api.Cluster) {
	var troubled, silent, machines, down int
	for _, c := range clusters {
		if c.Troubled() {
			troubled++
		}
		if c.Silent() {
			silent++
		}
		machines, down = machines+c.Machines, down+c.MachinesDown
	}
	fmt.Fprintf(w, "%d clusters: %d report trouble, and %d are overdue or have never reported. %d of %d machines are down.\n", len(clusters), troubled, silent, down, machines)
}

func clusterNote(c api.Cluster) string {
	notes := slices.Clone(c.Problems)
	if c.Recovering {
		notes = append(notes, "its controllers have asked for a new epoch")
	}
	if c.Hold != "" {
		notes = append(notes, "held by the crew: "+c.Hold)
	}
	if c.ControllersDown > 0 {
		notes = append(notes, fmt.Sprintf("%d of %d controllers down", c.ControllersDown, c.Controllers))
	}
	if c.MachinesRetired > 0 {
		notes = append(notes, fmt.Sprintf("machines retired: %d", c.MachinesRetired))
	}
	return strings.Join(notes, "; ")
}
