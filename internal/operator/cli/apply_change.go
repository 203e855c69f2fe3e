package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/operator/apply"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

// saveTogether saves what differs, and what is pruned, as one change. results is nil if nothing was saved.
func (a *applier) saveTogether(ctx context.Context, set apply.Set, changes []*change) (results []applied, claims []api.Claim, failures []error) {
	var removals []api.Member
	claims = a.tidy(set, changes, func(removal api.Submission) bool {
		removals = append(removals, api.Member{Submission: removal})
		return true
	})
	differences := make([]*api.Difference, len(changes))
	for i, c := range changes {
		differences[i] = &c.Difference
	}
	apply.Carry(differences, removals)
	saved, failures := a.send(ctx, set, changes, removals)
	if len(saved) == 0 && len(failures) > 0 {
		if api.KindOf(failures[0]) == api.Conflict && a.savedMeanwhile(ctx, changes) {
			return a.saveTogether(ctx, set, changes)
		}
		if api.KindOf(failures[0]) == api.Unavailable || ctx.Err() != nil {
			return nil, nil, append(failures, errors.New("all of it was saved, or none; apply again"))
		}
		return nil, nil, append(failures, errors.New("nothing was saved, and nothing was pruned"))
	}
	type answer struct {
		api.Saved
		change uint64
	}
	var answers []answer
	for _, part := range saved {
		for _, app := range part.Apps {
			answers = append(answers, answer{app, part.Change})
		}
	}
	results = []applied{}
	for _, c := range changes {
		// An app's deploy comes before its removal from other clusters.
		if at := slices.IndexFunc(answers, func(r answer) bool { return r.App == c.App }); len(c.Differing) == 0 {
			results = append(results, c.unchanged())
		} else if at >= 0 {
			result := a.savedAs(c, answers[at].Saved)
			result.Change = answers[at].change
			results, answers = append(results, result), slices.Delete(answers, at, at+1)
		}
	}
	for _, other := range answers {
		action := actionSaved // the change has taken it along
		if slices.ContainsFunc(removals, func(removal api.Member) bool { return answersFor(other.Saved, removal.Submission) }) {
			action = actionRemoved
		}
		results = withResult(results, action, other.Saved, other.change)
	}
	if len(failures) > 0 { // each deploy that was saved has its claim
		claims = nil
	}
	return results, claims, failures
}

func answersFor(saved api.Saved, removal api.Submission) bool {
	return saved.App == removal.App && slices.ContainsFunc(saved.Clusters, func(t api.Target) bool { return slices.Contains(removal.Targets.Clusters, t.Name) })
}

// savedMeanwhile reports whether another pipeline has saved all that differed. The changes then say so.
// Each of those apps must have a newer generation, or a refusal that has another cause would be met again without end.
func (a *applier) savedMeanwhile(ctx context.Context, changes []*change) bool {
	differing := slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return len(c.Differing) == 0 })
	var deploys []api.Submission
	for _, c := range differing {
		deploys = append(deploys, c.deploy)
	}
	again, _ := a.client.Compare(ctx, deploys)
	for i, d := range again {
		if d.Refusal != nil || len(d.Differing) > 0 || d.Newest <= differing[i].Newest {
			return false
		}
	}
	for i, d := range again {
		differing[i].Difference = d
	}
	return len(again) > 0
}

// send prepares each deploy, a few at once, and then saves them all.
func (a *applier) send(ctx context.Context, set apply.Set, changes []*change, removals []api.Member) (saved []api.SavedChange, failures []error) {
	const atOnce = 4
	var renewers sync.WaitGroup
	defer renewers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	described := map[string]bool{}
	for _, c := range changes {
		described[c.App] = true
		if a.checkSpread(c) != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.file.Path, a.checkSpread(c)))
		}
	}
	if err := a.checkGroups(changes); err != nil {
		failures = append(failures, err)
	}
	if failures != nil {
		return nil, failures
	}
	differing := slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return len(c.Differing) == 0 })
	members, failures := make([]api.Member, len(differing)), make([]error, len(differing))
	var preparers errgroup.Group
	preparers.SetLimit(atOnce)
	for i, c := range differing {
		preparers.Go(func() (err error) {
			if members[i], err = a.prepare(ctx, c, described); err != nil {
				failures[i] = fmt.Errorf("%s: %w", c.file.Path, err)
				return nil
			}
			// The other uploads may take longer than the ground keeps a release that nothing names.
			renewers.Go(func() {
				for !a.dryRun && wait.For(ctx, depot.Grace/3) {
					_ = a.client.Renew(ctx, members[i]) // the change is refused if it has gone
				}
			})
			return nil
		})
	}
	_ = preparers.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(failures) > 0 {
		return nil, failures
	}
	if err := a.checkStillClaimed(ctx, set, removals); err != nil {
		return nil, []error{err}
	}
	parts := divide(slices.Concat(members, removals), api.MostChangePairs(len(a.clusters)))
	if len(parts) > 1 && !a.split {
		return nil, []error{exit.Refused.Errorf("this is more than one change can hold, so a part of it could be saved without the rest; apply less at once, or give --split")}
	} else if len(parts) > 1 {
		fmt.Fprintf(a.term.err, "This is more than one change can hold, so it is saved as %d, one after another.\n", len(parts))
	}
	for _, part := range parts {
		answer, err := a.savePart(ctx, part, differing, described)
		if err != nil {
			return saved, []error{withFile(err, differing)}
		}
		saved = append(saved, answer)
	}
	return saved, nil
}

// savePart saves some members as one change. It prepares again those whose upload the ground has lost meanwhile, as by a restart.
func (a *applier) savePart(ctx context.Context, members []api.Member, changes []*change, described map[string]bool) (api.SavedChange, error) {
	const rounds = 3
	for round := 1; ; round++ {
		saved, err := a.client.SaveChange(ctx, api.Change{Members: members, Message: a.message, DryRun: a.dryRun})
		if api.KindOf(err) != api.Incomplete || a.dryRun || round == rounds {
			return saved, err
		}
		for i, member := range members {
			if member.Submission.Action != api.Deploy || api.KindOf(a.client.Renew(ctx, member)) != api.Incomplete {
				continue
			}
			at := slices.IndexFunc(changes, func(c *change) bool { return c.App == member.Submission.App })
			if members[i], err = a.prepare(ctx, changes[at], described); err != nil {
				return saved, fmt.Errorf("%s: %w", member.Submission.App, err)
			}
		}
	}
}

// checkStillClaimed refuses to prune what another set has taken over while the releases were read and uploaded.
func (a *applier) checkStillClaimed(ctx context.Context, set apply.Set, removals []api.Member) error {
	if len(removals) == 0 {
		return nil
	}
	claims, err := a.client.Claims(ctx)
	for _, claim := range claims {
		taken := func(removal api.Member) bool {
			return removal.Submission.App == claim.App && slices.ContainsFunc(removal.Submission.Targets.Clusters, func(cluster string) bool { return slices.Contains(claim.Clusters, cluster) })
		}
		if claim.Set != set.Name && slices.ContainsFunc(removals, taken) {
			return fmt.Errorf("%w: %s", errTakenOver, claim.App)
		}
	}
	return err
}

var errTakenOver = errors.New("another set has taken an app over meanwhile")

// checkGroups refuses to upgrade more apps that need each other than can revert together.
func (a *applier) checkGroups(changes []*change) error {
	if a.split {
		return nil
	}
	needs, upgraded := map[string]map[string]spec.Needs{}, map[string]bool{}
	for _, c := range changes {
		for _, cluster := range c.Differing {
			if needs[cluster] == nil {
				needs[cluster] = map[string]spec.Needs{}
			}
			needs[cluster][c.App], upgraded[c.App] = c.deploy.Spec.AllNeeds(), c.Generation > 0
		}
	}
	for _, cluster := range slices.Sorted(maps.Keys(needs)) {
		for _, group := range apply.Groups(needs[cluster]) {
			if len(group) > api.MaxGroup && slices.ContainsFunc(group, func(app string) bool { return upgraded[app] }) {
				return exit.Refused.Errorf("on %s, needs join %d of the changed apps, and at most %d can revert together (%s); change fewer at once, or give --split to have them only start in order",
					cluster, len(group), api.MaxGroup, a.term.names(group))
			}
		}
	}
	return nil
}

// withFile names the file of the app that the ground's error begins with, if it begins with one.
func withFile(err error, changes []*change) error {
	for _, c := range changes {
		if strings.HasPrefix(err.Error(), c.App+": ") {
			return fmt.Errorf("%s: %w", c.file.Path, err)
		}
	}
	return err
}

func (a *applier) prepare(ctx context.Context, c *change, described map[string]bool) (api.Member, error) {
	deploy := a.deployOf(c)
	deploy.Claim = &c.claim
	prepared, err := prepareDeploy(ctx, a.term, a.client, deploy, sourcesOf(c.file.Path, c.file.AppFile))
	if err != nil {
		return api.Member{}, err
	}
	defer prepared.close()
	if err := prepared.sign(c.file.Path, a.key); err != nil {
		return api.Member{}, err
	}
	member := api.Member{Submission: prepared.submission}
	member.Described = slices.DeleteFunc(slices.Sorted(maps.Keys(deploy.Spec.AllNeeds())), func(app string) bool { return !described[app] })
	return a.client.Prepare(ctx, member, prepared.artifacts, a.dryRun)
}

// divide keeps each part within the limits of a change, and of a request. Nearly always there is one.
func divide(members []api.Member, mostPairs int) (parts [][]api.Member) {
	const mostBytes, mostStored = 3 << 20, 6 << 20
	var pairs, bytes, stored int
	for _, member := range members {
		deploy, copies := member.Submission, 1
		encoded, _ := json.Marshal(member)
		deploy.Spec.Overrides = nil // those and each cluster's own secrets are stored about twice, not once for each cluster
		settings, _ := json.Marshal([]any{deploy.Spec, deploy.Secrets})
		own, _ := json.Marshal([]any{member.Submission.Spec.Overrides, deploy.ClusterSecrets})
		if member.Submission.DiffersByCluster() {
			copies += len(deploy.Targets.Clusters)
		}
		size := copies*len(settings) + 2*len(own)
		pairs, bytes, stored = pairs+len(deploy.Targets.Clusters), bytes+len(encoded), stored+size
		full := pairs > mostPairs || bytes > mostBytes || stored > mostStored
		if parts == nil || full || len(parts[len(parts)-1]) == api.MaxChangeApps {
			parts, pairs, bytes, stored = append(parts, nil), len(deploy.Targets.Clusters), len(encoded), size
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], member)
	}
	return parts
}

// checkSpread refuses to take a failure to further clusters, unless they wait for a new try where it failed.
func (a *applier) checkSpread(c *change) error {
	for _, w := range c.Warnings {
		if w.Kind == api.WarnFailedElsewhere && !a.again && !a.deployOf(c).Waves.Guards(w.FailedOn, w.Clusters) {
			return api.Errorf(api.Conflict, "%s, so it is not sent to %s; deploy it there until it succeeds, or give --again", w.Message, a.term.names(w.Clusters))
		}
	}
	return nil
}

// deployOf is a file's deploy, for the clusters where it differs.
func (a *applier) deployOf(c *change) api.Submission {
	deploy := api.DeployOf(c.file.AppFile)
	deploy.Targets, deploy.IfGeneration, deploy.Message, deploy.Priority = api.Targets{Clusters: c.Differing}, &c.Newest, a.message, &a.priority
	deploy.ClusterSecrets = deploy.ClusterSecrets.Only(c.Differing)
	unproven := c.Unproven
	if !a.again {
		unproven = slices.Concat(unproven, c.Failed)
	}
	labels := map[string]map[string]string{}
	for _, cluster := range a.clusters {
		labels[cluster.Name] = cluster.Labels
	}
	deploy.Waves = cmp.Or(a.waves, deploy.Waves, c.Waves).Among(c.Differing, unproven, func(cluster string) map[string]string { return labels[cluster] })
	hotfix, _ := a.hotfix.hotfix(false)
	if c.Newest > 0 && c.App != spec.SelfApp && deploy.Spec.TakesHotfix() {
		deploy.Hotfix = hotfix
	}
	// With --hotfix only the fixes break a freeze. A migration, Files or a first install waits with the new code.
	deploy.BreakFreeze, deploy.Abandon = a.breakFreeze && (hotfix == nil || deploy.Hotfix != nil), a.abandon
	return deploy
}

// checkWaves refuses a wave that no cluster is in. A misspelt canary would let all the others go at once.
// The waves of --wave serve every file, but a file's own must pick among its targets, if the fleet has left it any.
func (a *applier) checkWaves(file spec.AppFile) error {
	picks := func(targets ...api.Targets) bool {
		return slices.ContainsFunc(a.clusters, func(cluster api.Cluster) bool {
			return !slices.ContainsFunc(targets, func(t api.Targets) bool { return !t.Picks(cluster.Name, cluster.Labels) })
		})
	}
	own := api.TargetsOf(file)
	for i, wave := range cmp.Or(a.waves, api.WavesOf(file), &api.Waves{}).First {
		if !picks(wave) {
			return api.Errorf(api.Invalid, "wave %d picks no cluster; `lodestar clusters` lists them", i+1)
		} else if a.waves == nil && picks(own) && !picks(wave, own) {
			return api.Errorf(api.Invalid, "wave %d must pick among the targets", i+1)
		}
	}
	return nil
}

func (c *change) unchanged() applied {
	return applied{App: c.App, Action: actionUnchanged, Generation: c.Generation, Warnings: c.Warnings}
}

func (a *applier) savedAs(c *change, saved api.Saved) applied {
	if len(c.TurnedBack) > 0 {
		fmt.Fprintf(a.term.err, "%s was rolled back on %s, and %s undoes that.\n", c.App, strings.Join(c.TurnedBack, ","), plain(c.file.Path))
	}
	return applied{App: c.App, Action: actionSaved, Generation: saved.Generation, Clusters: saved.Clusters, Warnings: saved.Warnings, Hotfix: saved.Hotfix, path: c.file.Path}
}

// printChanges names each change, its apps, and when the last of them should run.
func (a *applier) printChanges(w io.Writer, results []applied) {
	apps, ends, untimed := map[uint64][]string{}, map[uint64]time.Time{}, map[uint64]bool{}
	for _, result := range results {
		apps[result.Change] = append(apps[result.Change], result.App)
		for _, target := range result.Clusters {
			if target.ETA == nil {
				untimed[result.Change] = true
			} else if target.ETA.After(ends[result.Change]) {
				ends[result.Change] = *target.ETA
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(apps)) {
		if number == 0 || a.dryRun {
			continue
		}
		fmt.Fprintf(w, "Change %d: %s.", number, a.term.names(apps[number]))
		if !untimed[number] {
			fmt.Fprintf(w, " All of it should run by %s.", stamp(ends[number]))
		}
		fmt.Fprintln(w)
	}
}
