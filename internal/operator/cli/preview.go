package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"lodestar/api"
	"lodestar/internal/protocol/spec"
)

// appReader lets a token that can only make dry runs do without the real secrets. Any other's dry run fails where its deploy would.
func appReader(ctx context.Context, term *terminal, client *api.Client, dryRun bool) func(path string) (spec.AppFile, error) {
	onlyPreviews := sync.OnceValue(func() bool {
		caller, _ := client.Caller(ctx) // the next request fails too, and says why
		previews := slices.ContainsFunc(caller.Grants, func(grant api.Grant) bool { return grant.DryRuns })
		if !previews || slices.ContainsFunc(caller.Grants, func(grant api.Grant) bool { return grant.Role != api.Viewer }) {
			return false
		}
		fmt.Fprintln(term.err, "This token only previews, so the values of secrets are taken to be unchanged.")
		return true
	})
	return func(path string) (spec.AppFile, error) {
		if !dryRun {
			return spec.ReadApp(path)
		}
		file, err := spec.ReadAppToPreview(path)
		if err == nil && (len(file.Secrets) > 0 || file.ClusterSecrets != nil) && !onlyPreviews() {
			return spec.ReadApp(path)
		}
		return file, err
	}
}
