package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func init() { register(newDeploy) }

type deployOptions struct {
	submitOptions
	file, artifact, release string
	key                     signingKey
}

func newDeploy(term *terminal) *cobra.Command {
	var options deployOptions
	command := &cobra.Command{
		Use:   "deploy -f app.yaml (--cluster a,b | -l key=value)",
		Short: "Install or upgrade an app",
		Example: `  lodestar deploy -f app.yaml --cluster moon-01 --dry-run
  lodestar deploy -f app.yaml -l region=mars --wave ring=canary -m "new maps"
  lodestar deploy -f app.yaml -l region=mars --hotfix running`,
		GroupID: groupApps,
		Args:    cobra.NoArgs,
	}
	options.bind(command, api.Deploy)
	command.Flags().StringVarP(&options.file, "file", "f", "", "the app's spec")
	command.Flags().StringVar(&options.artifact, "artifact", "", "a directory, an archive or docker://IMAGE, in place of the spec's")
	// Makes every target run this generation. Off because newer ones must then wait for its bytes and its rollout;
	// use it for a migration that later releases need. Its gain was not measured; see journal/intents.md.
	command.Flags().BoolVar(&options.submission.Required, "required", false, "this generation may not be skipped")
	command.Flags().StringVar(&options.release, "release", "", "in place of an artifact, the release of this generation, or 'running': what each cluster last reported good")
	options.hotfix.bind(command, "first, and urgently, put the settings on the release that is 'running', or on this artifact, a fix built on that release")
	command.Flags().Uint64Var(&options.hotfix.builtOn, "built-on", 0, "the generation whose release that fix was built on (default the oldest that a target runs)")
	options.key.bind(command, "signs the deploy, if the fleet requires that: "+anySigner)
	command.MarkFlagsMutuallyExclusive("artifact", "release")
	requireFlags(command, "file")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		return options.deploy(cmd, term, client)
	})
}

func (o *deployOptions) deploy(cmd *cobra.Command, term *terminal, client *api.Client) error {
	file, err := appReader(cmd.Context(), term, client, o.dryRun)(o.file)
	if err != nil {
		return err
	}
	submission, err := o.finish(cmd, file.Metadata.Name)
	if err != nil {
		return err
	}
	waves := cmp.Or(submission.Waves, api.WavesOf(file))
	if submission.Targets.IsZero() {
		submission.Targets, submission.Waves = api.TargetsOf(file), waves
	} else if submission.Waves == nil {
		if submission.Waves, err = wavesAmong(cmd.Context(), client, waves, submission); err != nil {
			return err
		}
	}
	if submission.Targets.IsZero() {
		return api.ErrNoTargets
	}
	submission.Spec, submission.Required = file.Spec.App, submission.Required || file.Spec.Required
	submission.Secrets, submission.Version = file.Secrets, file.Metadata.Version
	sources := sourcesOf(o.file, file)
	switch {
	case cmd.Flags().Changed("release"):
		submission.Running = o.release == "running"
		if !submission.Running {
			if submission.ReleaseOf, err = strconv.ParseUint(o.release, 10, 64); err != nil || submission.ReleaseOf == 0 {
				return exit.BadInput.Errorf("--release takes a generation's number or the word running, not %q", o.release)
			}
		}
	case o.artifact != "":
		sources.one = o.artifact
	case file.NamesRelease():
		submission.Release = file.Spec.Release
	default:
		return exit.BadInput.Errorf("%s: spec.artifact is needed, unless --artifact or --release gives one", o.file)
	}
	mayRepeat := submission.RequestID != ""
	submission.RequestID = cmp.Or(submission.RequestID, rand.Text())
	// A wrong token or cluster should not wait for gigabytes to be read. But a repeat gets its answer though its targets have gone.
	_, err = client.Status(api.WithPurpose(cmd.Context(), submission), api.Query{App: submission.App, Targets: submission.Targets, NoForecast: true})
	if err != nil && (!mayRepeat || api.KindOf(err) != api.NotFound) {
		return err
	}
	if mayRepeat && !o.dryRun {
		sources.lacking = &unready{clusters: map[string]bool{}}
	}
	if submission, err = withClusterSecrets(cmd.Context(), client, file, submission, sources.lacking); err != nil {
		return err
	}
	deploy, err := prepareDeploy(cmd.Context(), term, client, submission, sources)
	switch {
	case err == nil:
		deploy.submission.Choices = deploy.choices(waves, sources, mayRepeat)
	case mayRepeat && api.KindOf(err) == api.NotFound:
		// No target is left to choose an artifact by. The ground knows a repeat by its choices, and can save no such release.
		deploy = &preparedDeploy{sources: sources, artifactOpener: artifactOpener{ctx: cmd.Context(), term: term, client: client, submission: submission}}
		choices := deploy.choices(waves, sources, true)
		if choices.IsZero() {
			return err
		}
		deploy.submission.Choices, deploy.submission.Release, deploy.submission.OwnReleases = choices, choices, sources.namesCluster()
	default:
		return err
	}
	defer deploy.close()
	if err := deploy.openFix(o.hotfix); err != nil {
		return err
	}
	if err := deploy.sign(o.file, o.key); err != nil {
		return err
	}
	return o.report(cmd, term, client, deploy.submission, func(submission api.Submission) (api.Saved, error) {
		progress, end := progressBar(term, "Uploading")
		defer end()
		saved, err := deploy.send(submission, o.dryRun, progress)
		return saved, sources.lacking.explain(err)
	})
}

// wavesAmong keeps those of a file's waves that order the targets which flags have chosen.
func wavesAmong(ctx context.Context, client *api.Client, waves *api.Waves, submission api.Submission) (*api.Waves, error) {
	if waves == nil {
		return waves, nil
	}
	later, err := client.Clusters(api.WithPurpose(ctx, submission), submission.Targets)
	if kind := api.KindOf(err); kind == api.NotFound || kind == api.Forbidden {
		return waves, nil // the deploy is refused in its own words, or is a repeat
	} else if err != nil {
		return nil, err
	}
	var kept *api.Waves
	for _, wave := range waves.First {
		before := len(later)
		later = slices.DeleteFunc(later, func(cluster api.Cluster) bool { return wave.Picks(cluster.Name, cluster.Labels) })
		if len(later) > 0 && len(later) < before {
			kept = cmp.Or(kept, &api.Waves{})
			kept.First = append(kept.First, wave)
		}
	}
	return kept, nil
}

// preparedDeploy has its artifacts open, unless it names a release that the ground has.
type preparedDeploy struct {
	artifactOpener
	artifacts api.Artifacts
	// fixes are those of its hotfix, which fix has opened.
	fixes   api.Artifacts
	fix     artifactOpener
	sources artifactSources
}

func (d *preparedDeploy) close() {
	d.artifactOpener.close()
	d.fix.close()
}

func prepareDeploy(ctx context.Context, term *terminal, client *api.Client, submission api.Submission, sources artifactSources) (_ *preparedDeploy, err error) {
	for _, note := range sources.notes {
		fmt.Fprintln(term.err, note)
	}
	submission.OwnReleases = sources.namesCluster()
	deploy := &preparedDeploy{sources: sources, artifactOpener: artifactOpener{ctx: ctx, term: term, client: client, submission: submission}}
	if submission.Reuses() || !submission.Release.IsZero() {
		return deploy, nil
	}
	if deploy.artifacts, err = deploy.open(sources); err != nil {
		deploy.close()
	}
	return deploy, err
}

func (d *preparedDeploy) send(submission api.Submission, dryRun bool, progress func(sent, total int64)) (api.Saved, error) {
	switch {
	case d.artifacts == nil && d.fixes == nil:
		return sendPlain(d.ctx, d.client, submission, dryRun)
	case dryRun:
		return d.client.TryDeployHotfix(d.ctx, submission, d.artifacts, d.fixes)
	}
	return d.client.DeployHotfix(d.ctx, submission, d.artifacts, d.fixes, progress)
}

// progressBar draws only on a terminal, and only once there is something to move.
func progressBar(term *terminal, label string) (progress func(done, total int64), end func()) {
	bars := mpb.New(mpb.WithOutput(term.err), mpb.WithWidth(40))
	var bar *mpb.Bar
	var first sync.Once
	progress = func(done, total int64) {
		if total == 0 {
			return
		}
		first.Do(func() {
			bar = bars.AddBar(0, mpb.BarRemoveOnComplete(), mpb.PrependDecorators(decor.Name(label+" ")),
				mpb.AppendDecorators(decor.CountersKiloByte("% .1f of % .1f  "), decor.AverageSpeed(decor.SizeB1000(0), "% .1f")))
		})
		bar.SetTotal(total, false)
		bar.SetCurrent(done)
	}
	return progress, func() {
		if bar != nil {
			bar.Abort(true)
		}
		bars.Wait()
	}
}
