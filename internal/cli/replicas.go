package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
)

func init() { register(newReplicas) }

func newReplicas(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "replicas", Short: "Show the health of the ground's replicas, or vouch for the survivors", GroupID: groupFleet, Args: cobra.NoArgs}
	vouch := &cobra.Command{
		Use: "vouch", Short: "Let a waiting ground go on from the best log that two replicas have", Args: cobra.NoArgs,
		Long: `Let a ground that waits for a lost replica, or was restored from a backup, go on from the best log in reach.
Whatever only the lost replica had is gone. Generation numbers jump far ahead, and status is unknown until fresh reports come.`,
	}
	command.AddCommand(operatorCommand(vouch, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if err := client.Vouch(cmd.Context()); err != nil {
			return err
		}
		return showReplicas(cmd, term, client)
	}))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error { return showReplicas(cmd, term, client) })
}

func showReplicas(cmd *cobra.Command, term *terminal, client *api.Client) error {
	replicas, err := client.Replicas(cmd.Context())
	if err != nil {
		return err
	}
	return term.print(replicas, func(w io.Writer) {
		out := newTable(w, "URL", "INDEX", "PHASE", "HEALTHY", "VERSION", "NOTE")
		for _, replica := range replicas {
			if replica.Error != "" {
				out.row(replica.URL, "", replica.Phase, false, "", replica.Error)
			} else {
				out.row(replica.URL, replica.Index, replica.Phase, replica.Healthy, replica.Version, replicaNote(replica))
			}
		}
		out.end()
	})
}

func replicaNote(replica api.Replica) string {
	switch {
	case len(replica.WaitingFor) > 0:
		return fmt.Sprintf("waits for %v: start or replace them, or run `lodestar replicas vouch`", replica.WaitingFor)
	case replica.Phase == "waiting":
		return "waits for `lodestar replicas vouch`"
	case replica.Stalled:
		return "its disk takes no writes"
	case replica.Leader < 0:
		return "knows no leader"
	case replica.Lacking > 0:
		return fmt.Sprintf("lacks %d releases", replica.Lacking)
	case replica.Leader == replica.Index:
		return "leader"
	}
	return ""
}
