package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newReplicas) }

func newReplicas(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "replicas", Short: "Show the health of the ground's replicas, replace one, or vouch for the survivors", GroupID: groupFleet, Args: cobra.NoArgs}
	vouch := &cobra.Command{
		Use: "vouch", Short: "Let a waiting ground go on from the best log that two replicas have", Args: cobra.NoArgs,
	}
	command.AddCommand(newReplicasReplace(term), newReplicasStandby(term), operatorCommand(vouch, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if err := client.Vouch(cmd.Context()); err != nil {
			return err
		}
		tokens, err := client.Tokens(cmd.Context())
		if err != nil {
			return err
		}
		replicas, err := client.Replicas(cmd.Context())
		if err != nil {
			return err
		}
		if slices.ContainsFunc(tokens, func(token api.Token) bool { return token.Suspended }) {
			fmt.Fprintln(term.err, "The other tokens are suspended, since a revocation may have been lost. Check `lodestar token list`, and run `lodestar token resume`.")
		}
		return showReplicas(term, replicas)
	}))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		replicas, err := client.Replicas(cmd.Context())
		if err != nil {
			return err
		}
		return showReplicas(term, replicas)
	})
}

func showReplicas(term *terminal, replicas []api.Replica) error {
	return term.print(replicas, func(w io.Writer) {
		out := newTable(w, "URL", "INDEX", "PHASE", "HEALTHY", "VERSION", "LEDGER", "DISK FREE", "NOTE")
		for _, replica := range replicas {
			if replica.Error != "" {
				out.row(replica.URL, "", replica.Phase, false, "", "", "", replica.Error)
			} else {
				out.row(replica.URL, replica.Index, replica.Phase, replica.Healthy, replica.Version, ledgerText(replica), diskText(replica), replica.Describe())
			}
		}
		out.end()
		printComputers(w, api.ComputersOf(replicas))
	})
}

func ledgerText(replica api.Replica) string {
	if replica.Digest == "" {
		return ""
	}
	return fmt.Sprintf("%.8s at %d", replica.Digest, replica.Applied)
}

func diskText(replica api.Replica) string {
	if replica.DiskSize == 0 {
		return ""
	}
	return size(replica.DiskFree) + " of " + size(replica.DiskSize)
}
