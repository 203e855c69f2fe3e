package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/operator/apply"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// takesChanges reports whether the ground saves several apps at once. The rest of this file is for one that does not.
func takesChanges(ctx context.Context, client *api.Client) (bool, error) {
	sites, err := client.Levels(ctx)
	return slices.ContainsFunc(sites, func(site api.SiteLevel) bool {
		return site.Role == message.Ground.String() && site.Level >= level.Third.Number()
	}), err
}

// saveEach is saveTogether, one app at a time.
func (a *applier) saveEach(ctx context.Context, set apply.Set, changes []*change) ([]applied, []api.Claim, []error) {
	if err := a.rehearse(ctx, changes); err != nil {
		return nil, nil, []error{err}
	}
	results, failures := a.save(ctx, changes)
	if len(failures) > 0 && a.prune {
		// An app that failed may be the replacement of one that is gone.
		a.prune = false
		failures = append(failures, fmt.Errorf("nothing was pruned, since %d of the apps failed", len(failures)))
	}
	claims := a.tidy(set, changes, func(removal api.Submission) bool {
		saved, err := sendPlain(ctx, a.client, removal, a.dryRun)
		if err != nil {
			failures = append(failures, fmt.Errorf("removing %s: %w", removal.App, err))
			return false
		}
		results = withResult(results, actionRemoved, saved, 0)
		return true
	})
	return results, claims, failures
}

// rehearse tries each deploy, so that a mistake in one stops the others. A refusal that is no file's mistake does not.
func (a *applier) rehearse(ctx context.Context, changes []*change) error {
	differing := slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return len(c.Differing) == 0 })
	if a.dryRun || len(differing) < 2 {
		return nil
	}
	trial := *a
	trial.dryRun, trial.term = true, &terminal{out: io.Discard, err: io.Discard}
	_, failures := trial.save(ctx, differing)
	return apply.Join(slices.DeleteFunc(failures, func(err error) bool { return api.KindOf(err) == api.OverQuota || api.KindOf(err) == api.Conflict }))
}

// save deploys what differs, a few apps at once, and each after those that it needs.
func (a *applier) save(ctx context.Context, changes []*change) (results []applied, failures []error) {
	const atOnce = 4
	all, errs, ended := make([]applied, len(changes)), make([]error, len(changes)), map[string]chan struct{}{}
	var savers errgroup.Group
	savers.SetLimit(atOnce)
	for i, c := range changes {
		needed := map[string]chan struct{}{}
		for app := range c.deploy.Spec.Needs {
			if ended[app] != nil {
				needed[app] = ended[app]
			}
		}
		end := make(chan struct{})
		ended[c.App] = end
		savers.Go(func() error {
			defer close(end)
			for _, other := range needed {
				<-other
			}
			all[i], errs[i] = a.saveOne(ctx, c, slices.Collect(maps.Keys(needed)))
			return nil
		})
	}
	_ = savers.Wait()
	results = []applied{}
	for i, c := range changes {
		c.failed = errs[i] != nil
		if c.failed {
			failures = append(failures, fmt.Errorf("%s: %w", c.file.Path, errs[i]))
		} else {
			results = append(results, all[i])
		}
	}
	return results, failures
}

// saveOne takes the apps that this one needs among those that are being saved.
func (a *applier) saveOne(ctx context.Context, c *change, needed []string) (applied, error) {
	if err := a.checkSpread(c); err != nil {
		return applied{}, err
	}
	for len(c.Differing) > 0 {
		deploy := a.deployOf(c)
		if a.dryRun && len(needed) > 0 {
			// The ground would refuse it for needing apps that this trial has not saved.
			deploy.Spec.Needs = a.savedNeeds(ctx, deploy.Spec.Needs, needed)
		}
		prepared, err := prepareDeploy(ctx, a.term, a.client, deploy, sourcesOf(c.file.AppFile))
		if err != nil {
			return applied{}, err
		}
		var saved api.Saved
		if err = prepared.sign(c.file.Path, a.key); err == nil {
			saved, err = prepared.send(prepared.submission, a.dryRun, nil)
		}
		prepared.close()
		if api.KindOf(err) == api.Conflict {
			// Another pipeline may have saved the same meanwhile.
			if again, _ := a.client.Compare(ctx, []api.Submission{c.deploy}); len(again) == 1 && again[0].Refusal == nil && len(again[0].Differing) == 0 {
				c.Difference = again[0]
				continue
			}
		}
		if err != nil {
			return applied{}, err
		}
		return a.savedAs(c, saved), nil
	}
	return c.unchanged(), nil
}

// savedNeeds leaves out those of some apps that the ground has never had.
func (a *applier) savedNeeds(ctx context.Context, needs map[string]uint64, some []string) map[string]uint64 {
	apps, _ := a.client.Apps(ctx)
	known := map[string]uint64{}
	for app, generation := range needs {
		if slices.Contains(apps, app) || !slices.Contains(some, app) {
			known[app] = generation
		}
	}
	return known
}
