package cli

import (
	"fmt"
	"io"
	"reflect"
	"slices"

	"lodestar/api"
)

// printRemovals says what a removal would do in Kubernetes, once for all the clusters on which that is the same.
func printRemovals(w io.Writer, targets []api.Target, submission api.Submission) {
	targets = slices.DeleteFunc(slices.Clone(targets), func(target api.Target) bool { return target.Removal == nil })
	for len(targets) > 0 {
		var clusters []string
		removal := targets[0].Removal
		targets = slices.DeleteFunc(targets, func(target api.Target) bool {
			same := reflect.DeepEqual(target.Removal, removal)
			if same {
				clusters = append(clusters, target.Name)
			}
			return same
		})
		fmt.Fprintf(w, "In Kubernetes on %s, by the manifests of generation %d:\n", api.Names(clusters, ", "), removal.Generation)
		list := func(what string, names ...string) {
			for _, name := range names {
				fmt.Fprintf(w, "  %-11s%s\n", what, plain(name))
			}
		}
		list("runs first", removal.Before...)
		for _, name := range removal.Deletes {
			if slices.Contains(removal.Unsure, name) {
				name += ", if it is there"
			}
			list("deletes", name)
		}
		if removal.Unpruned != "" {
			list("deletes", "what is still to be pruned, once it can: "+removal.Unpruned)
		}
		if submission.Purge {
			list("deletes", "any data that earlier generations or the app's operators have left")
		}
		list("runs last", removal.After...)
		if submission.Abandon && len(removal.Before)+len(removal.After) > 0 {
			list("skips", "those hooks, if an earlier removal is stuck or was called off")
		}
		list("keeps", removal.Keeps...)
		if removal.Unread != "" {
			list("unknown", removal.Unread)
		}
	}
}
