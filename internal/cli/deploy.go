package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"sync"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"lodestar/internal/api"
	"lodestar/internal/exit"
	"lodestar/internal/frugal"
	"lodestar/internal/release"
	"lodestar/internal/spec"
)

func init() { register(newDeploy) }

type deployOptions struct {
	submitOptions
	file, artifact string
}

func newDeploy(term *terminal) *cobra.Command {
	var options deployOptions
	command := &cobra.Command{
		Use:   "deploy -f app.yaml (--cluster a,b | -l key=value)",
		Short: "Install or upgrade an app",
		Long:  "Install or upgrade an app. The command returns once the ground has saved it, with a forecast for each cluster.",
		Example: `  lodestar deploy -f app.yaml --cluster moon-01 --dry-run
  lodestar deploy -f app.yaml -l region=mars --wave ring=canary -m "new maps"`,
		GroupID: groupApps,
		Args:    cobra.NoArgs,
	}
	options.bind(command, api.Deploy)
	command.Flags().StringVarP(&options.file, "file", "f", "", "the app's spec")
	command.Flags().StringVar(&options.artifact, "artifact", "", "a directory or archive, in place of the spec's")
	command.Flags().BoolVar(&options.submission.Required, "required", false, "this generation may not be skipped")
	_ = command.MarkFlagRequired("file")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		return options.deploy(cmd, term, client)
	})
}

func (o *deployOptions) deploy(cmd *cobra.Command, term *terminal, client *api.Client) error {
	if o.submission.Targets.IsZero() {
		return api.ErrNoTargets
	}
	file, err := spec.ReadApp(o.file)
	if err != nil {
		return err
	}
	submission, err := o.finish(cmd, file.Metadata.Name)
	if err != nil {
		return err
	}
	submission.Spec, submission.Required = file.Spec.App, submission.Required || file.Spec.Required
	submission.Secrets = file.Secrets
	path := cmp.Or(o.artifact, file.Spec.Artifact)
	if path == "" {
		return exit.BadInput.Errorf("%s: spec.artifact is needed, unless --artifact gives one", o.file)
	}
	// A wrong token or cluster should not wait for gigabytes to be read.
	if _, err := client.Status(cmd.Context(), api.Query{App: submission.App, Targets: submission.Targets, NoForecast: true}); err != nil {
		return err
	}
	frugal.Start()
	artifact, err := release.Open(cmd.Context(), path)
	if errors.Is(err, release.ErrInvalid) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return exit.BadInput.Wrap(err)
	}
	if err != nil {
		return err
	}
	defer artifact.Close()
	if err := inspect(term, submission.Spec, artifact); err != nil {
		return exit.BadInput.Errorf("%s: %w", path, err)
	}
	return o.report(cmd.Context(), term, submission, func(submission api.Submission) (api.Saved, error) {
		if o.dryRun {
			return client.TryDeploy(cmd.Context(), submission, artifact)
		}
		progress, end := progressBar(term, "Uploading")
		defer end()
		return client.Deploy(cmd.Context(), submission, artifact, progress)
	})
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
