package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
)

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

// commaList refuses an empty list, as from an unset variable, since no list often stands for everything.
func commaList(text string) (items []string, err error) {
	for item := range strings.SplitSeq(text, ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	if items == nil {
		return nil, errors.New("it is empty")
	}
	return items, nil
}

// names is a flag that takes a,b and may be repeated.
type names []string

func (n *names) String() string { return strings.Join(*n, ",") }
func (n *names) Type() string   { return "names" }

func (n *names) Set(text string) error {
	items, err := commaList(text)
	*n = append(*n, items...)
	return err
}

// labels is a flag that takes a=1,b=2 and may be repeated.
type labels map[string]string

func (l *labels) String() string { return "" }
func (l *labels) Type() string   { return "key=value" }

func (l *labels) Set(text string) error {
	items, err := commaList(text)
	if *l == nil {
		*l = labels{}
	}
	for _, item := range items {
		key, value, ok := strings.Cut(item, "=")
		if !ok {
			return fmt.Errorf("%q is not key=value", item)
		}
		if earlier, given := (*l)[key]; given && earlier != value {
			return fmt.Errorf("a cluster must have all the labels, and its %s cannot be both %q and %q", key, earlier, value)
		}
		(*l)[key] = value
	}
	return err
}
