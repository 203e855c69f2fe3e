package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

// bindTargets adds the flags that pick clusters.
func bindTargets(command *cobra.Command, targets *api.Targets) {
	command.Flags().Var((*names)(&targets.Clusters), "cluster", "clusters by name, comma-separated")
	command.Flags().VarP((*labels)(&targets.Labels), "selector", "l", "clusters with all these labels")
	command.MarkFlagsMutuallyExclusive("cluster", "selector")
	_ = command.RegisterFlagCompletionFunc("cluster", completeClusters)
}

func parseWave(text string) (targets api.Targets, err error) {
	if strings.Contains(text, "=") {
		err = (*labels)(&targets.Labels).Set(text)
	} else {
		err = (*names)(&targets.Clusters).Set(text)
	}
	return targets, err
}
