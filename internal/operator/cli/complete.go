package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
)

// completionPatience keeps the tab key quick when the ground is away.
const completionPatience = 2 * time.Second

// appCommand is a command whose one argument is an app.
func appCommand(use, short string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, GroupID: groupApps, Args: cobra.ExactArgs(1), ValidArgsFunction: firstArgument(completeApps)}
}

func firstArgument(complete cobra.CompletionFunc) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
		if len(args) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return complete(cmd, args, typed)
	}
}

func completeWords(command *cobra.Command, flag string, words ...string) {
	_ = command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp))
}

var (
	completeApps = fromGround(func(ctx context.Context, client *api.Client) ([]string, error) { return client.Apps(ctx) })

	completeClusters = fromGround(func(ctx context.Context, client *api.Client) (names []string, err error) {
		clusters, err := client.Clusters(ctx, api.Targets{})
		for _, cluster := range clusters {
			names = append(names, cluster.Name)
		}
		return names, err
	})
)

// fromGround completes the last word of a comma-separated list.
func fromGround(list func(context.Context, *api.Client) ([]string, error)) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, typed string) (words []cobra.Completion, _ cobra.ShellCompDirective) {
		client, err := dial(cmd)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		defer client.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), completionPatience)
		defer cancel()
		names, err := list(ctx, client)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		for _, name := range names {
			words = append(words, typed[:strings.LastIndex(typed, ",")+1]+name)
		}
		return words, cobra.ShellCompDirectiveNoFileComp
	}
}
