package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

func newReplicasReplace(term *terminal) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use: "replace INDEX ADDRESS", Short: "Give a replica's place to another computer, while the ground runs", Args: cobra.ExactArgs(2),
		Example: "  lodestar replicas replace 2 10.3.0.9",
	}
	command.Flags().DurationVar(&timeout, "timeout", 0, "how long to wait for the new replica to be healthy (default without limit)")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		index, err := strconv.Atoi(strings.TrimPrefix(args[0], "ground/"))
		if err != nil || index < 0 || index >= lan.GroundComputers {
			return exit.BadInput.Errorf("%q is not an index that `lodestar replicas` shows", args[0])
		}
		var address spec.Address
		if err := address.UnmarshalText([]byte(args[1])); err != nil {
			return exit.BadInput.Wrap(err)
		}
		amendment, err := client.ReplaceReplica(cmd.Context(), api.Replacement{Replica: index, Address: address.String()})
		switch {
		case err != nil:
			return err
		case amendment.Applied:
			fmt.Fprintf(term.err, "The computer at %s takes the place. Keep the old one running until it has caught up.\n", address)
		default:
			fmt.Fprintf(term.err, "The computer at %s is a replica already.\n", address)
		}
		replicas, err := awaitHealthy(cmd.Context(), client, address.String(), amendment.Applied, timeout)
		if err != nil {
			return err
		}
		var urls []string
		for _, computer := range api.ComputersOf(replicas) {
			urls = append(urls, computer.URL)
		}
		if len(urls) > 0 {
			fmt.Fprintf(term.err, "It has caught up. Operators can now use:\n  export LODESTAR_ADDR=%s\n", plain(strings.Join(urls, ",")))
		}
		return showReplicas(term, replicas)
	})
}

// awaitHealthy returns once the computer at an address is a replica that has every release.
func awaitHealthy(ctx context.Context, client *api.Client, address string, changed bool, timeout time.Duration) ([]api.Replica, error) {
	const pause = 500 * time.Millisecond
	for began := time.Now(); wait.For(ctx, pause); {
		replicas, err := client.Replicas(ctx)
		if err != nil && api.KindOf(err) != api.Unavailable {
			return nil, err
		}
		if err == nil && !changed && len(api.ComputersOf(replicas)) == 0 { // the ground is as it was installed
			return replicas, nil
		}
		for _, replica := range replicas {
			if replica.Healthy && slices.ContainsFunc(replica.Computers, func(c api.Computer) bool { return c.Index == replica.Index && c.Address == address }) {
				return replicas, nil
			}
		}
		if timeout > 0 && time.Since(began) > timeout {
			return nil, exit.TimedOut.Errorf("the computer at %s has not caught up after %v, and goes on; see `lodestar replicas`", address, timeout)
		}
	}
	return nil, ctx.Err()
}

func newReplicasStandby(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "standby (ADDRESS | none)", Short: "Add, move or remove the ground's standby", Args: cobra.ExactArgs(1),
		Example: "  lodestar replicas standby 10.4.0.5",
	}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		standby := api.NewStandby{Address: args[0]}
		if args[0] == "none" {
			standby.Address = ""
		} else if err := new(spec.Address).UnmarshalText([]byte(args[0])); err != nil {
			return exit.BadInput.Wrap(err)
		}
		amendment, err := client.SetStandby(cmd.Context(), standby)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	})
}

func printComputers(w io.Writer, computers []api.Computer) {
	if len(computers) == 0 {
		return
	}
	fmt.Fprintln(w)
	out := newTable(w, "COMPUTER", "ADDRESS", "ZONE", "ROLE")
	for _, computer := range computers {
		role := "replica"
		if computer.Standby {
			role = "standby"
		}
		out.row(fmt.Sprint("ground/", computer.Index), computer.Address, computer.Zone, role)
	}
	out.end()
}
