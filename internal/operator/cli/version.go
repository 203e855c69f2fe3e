package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/node/program"
)

func init() { register(newVersion) }

type versions struct {
	Client string `json:"client"`
	// Ground has several, comma-separated, while its replicas differ.
	Ground string `json:"ground,omitempty"`
}

func newVersion(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Show this program's version, and the ground's if one is set", GroupID: groupTools, Args: cobra.NoArgs}
	bindConnection(command)
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		found := versions{Client: program.Version()}
		login, err := resolveCredentials(cmd)
		if err == nil && login.Addr != "" {
			found.Ground, err = groundVersion(cmd.Context(), login)
		}
		if printErr := term.print(found, func(w io.Writer) {
			fmt.Fprintln(w, "Client:", found.Client)
			if found.Ground != "" {
				fmt.Fprintln(w, "Ground:", plain(found.Ground))
			}
		}); printErr != nil {
			return printErr
		}
		return err
	}
	return command
}

func groundVersion(ctx context.Context, login credentials) (string, error) {
	client, err := login.client()
	if err != nil {
		return "", err
	}
	defer client.Close()
	replicas, err := client.Replicas(ctx)
	var found []string
	for _, replica := range slices.DeleteFunc(replicas, func(r api.Replica) bool { return r.Version == "" }) {
		if !slices.Contains(found, replica.Version) {
			found = append(found, replica.Version)
		}
	}
	return strings.Join(found, ", "), err
}
