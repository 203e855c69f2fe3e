package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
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
			out := newTable(w, "CLUSTER", "MACHINES UP", "APPS", "PENDING", "QUOTA USED", "AS OF", "NEXT REACH", "VERSION", "LABELS", "NOTE")
			for _, c := range clusters {
				up, note := fmt.Sprintf("?/%d", c.Machines), ""
				if c.Observed != nil {
					up = fmt.Sprintf("%d/%d", c.Machines-c.MachinesDown, c.Machines)
				}
				if c.Recovering {
					note = "its controllers have asked for a new epoch"
				} else if c.Hold != "" {
					note = "held by the crew: " + c.Hold
				} else if c.ControllersDown > 0 {
					note = fmt.Sprintf("%d of 3 controllers down", c.ControllersDown)
				}
				out.row(c.Name, up, c.Apps, c.Pending, size(c.QuotaUsed)+" of "+size(c.Quota), sightingText(c.Observed), optionalStamp(c.Reach), c.Version, api.LabelText(c.Labels), note)
			}
			out.end()
		})
	})
}

func sightingText(seen *api.Sighting) string {
	if seen == nil {
		return "no report"
	}
	return ageText(seen.AgeSeconds, seen.Overdue)
}
