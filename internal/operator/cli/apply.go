package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/operator/apply"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func init() { register(newApply) }

// applied is what apply did to an app, or would do.
type applied struct {
	App        string       `json:"app"`
	Action     string       `json:"action"`
	Generation uint64       `json:"generation"`
	Change     uint64       `json:"change,omitempty"`
	Again      uint64       `json:"again,omitempty"`
	Clusters   []api.Target `json:"clusters,omitempty"`
	Warnings   api.Warnings `json:"warnings,omitempty"`
	Hotfix     *api.Saved   `json:"hotfix,omitempty"`
	// path is its file's.
	path string
}

const actionSaved, actionUnchanged, actionRemoved = "saved", "unchanged", "removed"

type applier struct {
	term   *terminal
	client *api.Client
	// clusters are those that the caller sees.
	clusters []api.Cluster

	path, setName, message string
	prune, dryRun, again   bool
	breakFreeze, abandon   bool
	split                  bool
	priority               message.Priority
	key                    signingKey
	hotfix                 hotfixFlags
	waveFlags              []string
	waves                  *api.Waves
	// typed is the command, for the offer of a hotfix.
	typed string
}

func newApply(term *terminal) *cobra.Command {
	a := applier{priority: message.Routine}
	command := &cobra.Command{
		Use:   "apply -f PATH",
		Short: "Deploy what differs from an app file, or a directory of them",
		Example: `  lodestar apply -f fleet/ --set fleet --prune --dry-run
  lodestar apply -f fleet/ --set fleet --prune -m "$(git log -1 --oneline)"`,
		GroupID: groupApps,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVarP(&a.path, "file", "f", "", "an app file, or a directory of them")
	// Makes deleting a file remove its app. Off because a partial copy of the directory looks the same; use it in
	// the pipeline that has all of it. Its gain was not measured; see journal/apply.md.
	flags.BoolVar(&a.prune, "prune", false, "remove what this directory put there earlier and no longer describes; data is kept")
	// Shows what a commit would deploy. Off because the command is there to save; use it when a change is
	// reviewed. Its gain was not measured; see journal/apply.md.
	flags.BoolVar(&a.dryRun, "dry-run", false, "show the differences and their forecast, and save nothing")
	// Lets a release that failed on one cluster go to others. Off because any later commit would then undo what its canary
	// was for; use it when the failure was that cluster's own. Its gain was not measured; see journal/going-back.md.
	flags.BoolVar(&a.again, "again", false, "send what has failed on one cluster to others too")
	flags.BoolVar(&a.abandon, "abandon", false, "waive the required generations of the changed apps that have not begun")
	flags.BoolVar(&a.split, "split", false, "save a commit that is too large for one change in parts, and let a group that is too large only start in order")
	a.hotfix.bind(command, "'running': first, and urgently, put each changed app's settings on the release that it runs")
	completeWords(command, "hotfix", onRunning)
	flags.StringArrayVar(&a.waveFlags, "wave", nil, "targets that go first, as a,b or key=value, in place of each file's; repeat for more waves")
	a.key.bind(command, "signs each app that the fleet requires it of: "+anySigner)
	breakFreezeFlag(command, &a.breakFreeze)
	flags.StringVar(&a.setName, "set", "", "the name under which these apps are applied and pruned together (default the host and path)")
	flags.StringVarP(&a.message, "message", "m", "", "a note for the history")
	priorityFlag(command, &a.priority)
	requireFlags(command, "file")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		a.client, a.term = client, &terminal{out: term.out, err: &lockedWriter{to: term.err}, format: term.format}
		if _, err := a.hotfix.hotfix(false); err != nil {
			return err
		}
		var err error
		if a.waves, err = parseWaves(a.waveFlags); err != nil {
			return err
		}
		a.typed = retyped(cmd)
		return a.run(cmd.Context())
	})
}

func (a *applier) run(ctx context.Context) error {
	dir, err := apply.ReadWith(a.path, clusterNames(ctx, a.client), appReader(ctx, a.term, a.client, a.dryRun))
	if err != nil {
		return err
	}
	for _, path := range dir.Foreign {
		fmt.Fprintf(a.term.err, "Passing over %s, which is no app file.\n", plain(path))
	}
	for _, path := range dir.Shipped {
		fmt.Fprintf(a.term.err, "Passing over %s, which lies in another app's artifact.\n", plain(path))
	}
	for _, stray := range dir.Strays {
		fmt.Fprintf(a.term.err, "Passing over %s, since only .yaml and .yml files outside Helm charts are read.\n", plain(stray.Path))
	}
	for _, path := range dir.Linked {
		fmt.Fprintf(a.term.err, "Passing over %s, a link to a directory; link its files, or apply it by itself.\n", plain(path))
	}
	claims, err := a.client.Claims(ctx)
	if err != nil {
		return err
	}
	if a.clusters, err = a.client.Clusters(ctx, api.Targets{}); err != nil {
		return err
	}
	set := dir.Set(a.setName, claims, a.clusters)
	if err := set.CheckPrune(); a.prune && err != nil {
		return err
	}
	if err := set.CheckTaken(); err != nil {
		return err
	}
	if taken := set.Taken; taken.App != "" && set.Resembles == "" {
		fmt.Fprintf(a.term.err, "%s on %s leaves the set %q, which no longer prunes it.\n", taken.App, a.term.names(taken.Clusters), taken.Set)
	}
	if set.Resembles != "" {
		fmt.Fprintf(a.term.err, "These files begin a set of their own. If they are those of an earlier one, add --set %q, or what that has dropped is never pruned.\n", set.Resembles)
	}
	changes, err := a.compare(ctx, dir.Files, set)
	if err == nil {
		err = a.spareVerbatim(ctx, changes, set)
	}
	if err == nil {
		err = a.widen(ctx, changes)
	}
	if err != nil {
		return err
	}
	results, claims, failures := a.saveTogether(ctx, set, changes)
	if results == nil && errors.Is(failures[0], errTakenOver) { // the set no longer has that app, so another pass leaves it alone
		return a.run(ctx)
	} else if results == nil {
		return apply.Join(failures)
	}
	if !a.dryRun {
		if err := a.client.Claim(ctx, claims); err != nil {
			failures = append(failures, err)
		}
	}
	a.dropMended(results, changes)
	if err := a.checkHeard(changes); err != nil {
		failures = append(failures, err)
	}
	if err := a.nameStillFrozen(ctx, changes); err != nil {
		failures = append(failures, err)
	}
	return apply.Join(append(failures, a.term.print(results, func(w io.Writer) {
		a.print(w, results)
		if !a.dryRun {
			offerContacts(ctx, w, a.client, results...)
		}
	})))
}

// change is a file, and how it differs from what is wanted.
type change struct {
	file apply.File
	// deploy has the identities in place of its releases, so it serves only to compare.
	deploy     api.Submission
	identities []apply.Identity
	// claim is saved with the deploy.
	claim api.Claim
	api.Difference
}

// compare finds what differs, and the mistakes that show without a look into an artifact.
func (a *applier) compare(ctx context.Context, files []apply.File, set apply.Set) ([]*change, error) {
	identities := set.Identities(ctx, a.term.identify)
	changes, deploys, mistakes := make([]*change, len(files)), make([]api.Submission, len(files)), make([]error, len(files))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, file := range files {
		changes[i] = &change{file: file}
		readers.Go(func() error {
			if err := cmp.Or(a.checkWaves(file.AppFile), a.describe(changes[i], identities)); err != nil {
				mistakes[i] = fmt.Errorf("%s: %w", file.Path, err)
			}
			deploys[i] = changes[i].deploy
			return ctx.Err()
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	mistakes = slices.DeleteFunc(mistakes, func(err error) bool { return err == nil })
	if len(mistakes) > 0 {
		return nil, apply.Join(mistakes)
	}
	differences, err := a.client.Compare(ctx, deploys)
	if err != nil {
		return nil, err
	}
	for i, difference := range differences {
		changes[i].Difference = difference
		a.allowForFleet(changes[i], set)
		if changes[i].Refusal != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", files[i].Path, difference.Refusal))
		}
		changes[i].claim, _ = set.Claim(changes[i].file, difference.Targeted, nil)
	}
	return changes, apply.Join(mistakes)
}

// describe fills in a change's deploy and identities.
func (a *applier) describe(c *change, identities apply.Identities) error {
	if err := readClusterSecrets(&c.file.AppFile, api.TargetsOf(c.file.AppFile), a.clusters); err != nil {
		return err
	}
	c.deploy = api.DeployOf(c.file.AppFile)
	if !c.deploy.Release.IsZero() {
		return nil
	}
	identify := func(name string) error {
		identity, err := identities.Of(c.deploy.App, name)
		c.deploy.Release, c.identities = identity.Release, append(c.identities, identity)
		return err
	}
	sources := sourcesOf(c.file.Path, c.file.AppFile)
	if sources.servesAll() {
		return identify(c.file.Spec.Artifact)
	}
	clusters := slices.DeleteFunc(slices.Clone(a.clusters), func(cluster api.Cluster) bool { return !c.deploy.Targets.Picks(cluster.Name, cluster.Labels) })
	if len(clusters) == 0 { // any release will do for the ground to say why
		c.deploy.Release = digest.Of(nil)
		return nil
	}
	c.deploy.Releases = map[string]digest.Sum{}
	for _, cluster := range clusters {
		name, err := sources.of(cluster)
		if err != nil {
			return err
		}
		if err := identify(name); err != nil {
			return err
		}
		c.deploy.Releases[cluster.Name] = c.deploy.Release
	}
	return nil
}

// tidy has what is no longer described removed, or says that it stays, and gives the claims that must change.
func (a *applier) tidy(set apply.Set, changes []*change, send func(removal api.Submission) (removed bool)) (claims []api.Claim) {
	fix, _ := a.hotfix.hotfix(false) // only that breaks a freeze, if there is one
	remove := func(app string, clusters []string) (removed bool) {
		// Dropping an upgrade's file must not take a site back to the program that it was installed with.
		if len(clusters) == 0 || app == spec.SelfApp {
			return false
		}
		if !a.prune {
			fmt.Fprintf(a.term.err, "No file puts %s on %s any more; --prune removes it.\n", app, a.term.names(clusters))
			return false
		}
		return send(api.Submission{Action: api.Remove, App: app, Targets: api.Targets{Clusters: clusters}, Message: a.message, Priority: &a.priority, BreakFreeze: a.breakFreeze && fix == nil, Abandon: a.abandon})
	}
	for _, c := range changes {
		if c.Vacant { // its claim stays as it is, and loses each cluster with the removal
			remove(c.App, set.Untargeted(c.App, nil))
			continue
		}
		if len(c.Differing) > 0 {
			// The deploy read its archives itself. If a claim were wrong about one, the app would differ for ever.
			c.identities = slices.DeleteFunc(c.identities, func(i apply.Identity) bool { return i.Claimed })
		}
		if claim, held := set.Claim(c.file, c.Targeted, c.identities); remove(c.App, set.Untargeted(c.App, c.Targeted)) || !held {
			claims = append(claims, claim)
		}
	}
	for _, claim := range set.Gone() {
		if remove(claim.App, claim.Clusters) || len(claim.Clusters) == 0 {
			claims = append(claims, api.Claim{App: claim.App, Set: claim.Set, File: claim.File})
		}
	}
	return claims
}

// withResult adds one to some results, in place of any that calls its app unchanged.
func withResult(results []applied, action string, saved api.Saved, change uint64) []applied {
	results = slices.DeleteFunc(results, func(r applied) bool { return r.App == saved.App && r.Action == actionUnchanged })
	return append(results, applied{App: saved.App, Action: action, Generation: saved.Generation, Change: change, Again: saved.Again, Clusters: saved.Clusters, Warnings: saved.Warnings})
}

func (a *applier) print(w io.Writer, results []applied) {
	count := map[string]int{}
	for _, result := range results {
		count[result.Action]++
		if result.Action != actionUnchanged {
			fmt.Fprintf(w, "%s, generation %d:\n", result.App, result.Generation)
			if result.Again != 0 {
				fmt.Fprintf(w, "It repeats generation %d, whose group is not known to have passed. Where that still runs, nothing restarts.\n", result.Again)
			}
			printSaved(a.term, w, api.Saved{App: result.App, Generation: result.Generation, Clusters: result.Clusters, Warnings: result.Warnings, Hotfix: result.Hotfix})
			offerHotfix(a.term, w, a.hotfixCommand(result), result.Clusters)
			fmt.Fprintln(w)
		} else if len(result.Warnings) > 0 {
			fmt.Fprintf(w, "%s is unchanged.\n", result.App)
			printWarnings(a.term, w, result.Warnings)
		}
	}
	a.printChanges(w, results)
	summary := "%d saved, %d removed, %d unchanged.\n"
	if a.dryRun {
		summary = "Nothing was saved. %d would be saved, %d removed and %d unchanged.\n"
	}
	fmt.Fprintf(w, summary, count[actionSaved], count[actionRemoved], count[actionUnchanged])
}

// lockedWriter lets several deploys write their notes.
type lockedWriter struct {
	mu sync.Mutex
	to io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(data)
}
