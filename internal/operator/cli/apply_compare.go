package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/pull"
	"lodestar/internal/content/release"
	"lodestar/internal/operator/apply"
	"lodestar/internal/protocol/spec"
)

// allowForFleet takes retired clusters out of a file's targets, and lifts the refusal of
// one that the fleet has left with none, so that it holds up no other file.
func (a *applier) allowForFleet(c *change, set apply.Set) {
	targets := &c.file.Spec.Targets
	if len(c.Retired) > 0 {
		fmt.Fprintf(a.term.err, "%s names %s, which has left the fleet.\n", plain(c.file.Path), strings.Join(c.Retired, ","))
		targets.Clusters = slices.DeleteFunc(slices.Clone(targets.Clusters), func(name string) bool { return slices.Contains(c.Retired, name) })
	}
	if c.Vacant && c.Newest > 0 && !set.Retargeted(c.file) {
		fmt.Fprintf(a.term.err, "The targets of %s pick no cluster now.\n", plain(c.file.Path))
		c.Refusal = nil
	}
}

// spareVerbatim finds the differing directories that are wanted with every file and mode as
// they lie here, which is how release 2.0 read them. The ground cannot tell that of one
// whose images it stores inflated.
func (a *applier) spareVerbatim(ctx context.Context, changes []*change, set apply.Set) error {
	identities := set.Identities(ctx, func(ctx context.Context, name string) (digest.Sum, error) {
		if !isDirectory(name) {
			return a.term.identify(ctx, name)
		}
		artifact, err := release.OpenVerbatim(ctx, name)
		if err != nil {
			return digest.Sum{}, err
		}
		return artifact.ID(), artifact.Close()
	})
	for _, c := range changes {
		names := slices.AppendSeq([]string{c.file.Spec.Artifact}, maps.Values(c.file.Spec.Artifacts))
		if len(c.Differing) == 0 || c.Generation == 0 || !slices.ContainsFunc(names, isDirectory) {
			continue
		}
		// What cannot be read so, such as a socket under .git, was not applied so either.
		verbatim := &change{file: c.file}
		if a.describe(verbatim, identities) != nil || slices.Equal(verbatim.identities, c.identities) {
			continue
		}
		differences, err := a.client.Compare(ctx, []api.Submission{verbatim.deploy})
		if err != nil {
			return err
		}
		again := differences[0]
		again.Differing = slices.DeleteFunc(slices.Clone(c.Differing), func(cluster string) bool { return !slices.Contains(again.Differing, cluster) })
		if again.Refusal == nil && len(again.Differing) < len(c.Differing) {
			again.Warnings, again.TurnedBack = c.Warnings, c.TurnedBack
			c.Difference = again
		}
	}
	return nil
}

// widen compares by its release an image whose cluster has gained a processor. Its source is the same for all its builds.
func (a *applier) widen(ctx context.Context, changes []*change) error {
	for _, c := range changes {
		if len(c.Widened) == 0 || c.file.Spec.Runtime != spec.Container || c.file.Spec.Artifact == "" {
			continue
		}
		deploy := api.DeployOf(c.file.AppFile)
		deploy.Targets, deploy.Waves = api.Targets{Clusters: c.Widened}, nil
		prepared, err := prepareDeploy(ctx, a.term, a.client, deploy, sourcesOf(c.file.Path, c.file.AppFile))
		if errors.Is(err, pull.ErrBadName) { // it has no such build, and the fleet's change must not hold up the other files
			fmt.Fprintf(a.term.err, "%s stays as it is on %s: %s\n", c.App, a.term.names(c.Widened), plain(err.Error()))
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", c.file.Path, err)
		}
		deploy.Releases = map[string]digest.Sum{}
		for _, cluster := range c.Widened {
			if artifact := cmp.Or(prepared.artifacts[cluster], prepared.artifacts[""]); artifact != nil {
				deploy.Release, deploy.Releases[cluster] = artifact.ID(), artifact.ID()
			}
		}
		prepared.close()
		differences, err := a.client.Compare(ctx, []api.Submission{deploy})
		if err != nil {
			return err
		}
		c.Differing = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Differing, differences[0].Differing))))
	}
	return nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// checkHeard fails an apply that has sent nothing where it cannot tell what runs.
func (a *applier) checkHeard(changes []*change) error {
	var clusters []string
	for _, c := range changes {
		clusters = append(clusters, c.Unheard...)
	}
	slices.Sort(clusters)
	if len(clusters) == 0 || a.dryRun {
		return nil
	}
	return api.Errorf(api.Conflict, "the ground was restored, and cannot tell whether the unchanged apps run as their files say on %s; apply again after the next report, or `lodestar deploy` them",
		a.term.names(slices.Compact(clusters)))
}
