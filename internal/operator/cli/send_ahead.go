package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/operator/apply"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/spec"
)

func init() { register(newSendAhead) }

type aheadSender struct {
	term   *terminal
	client *api.Client

	path, artifact string
	targets        api.Targets
	withdraw, all  bool
	key            signingKey
}

func newSendAhead(term *terminal) *cobra.Command {
	s := aheadSender{term: term}
	command := &cobra.Command{
		Use:   "send-ahead -f PATH [--cluster a,b | -l key=value]",
		Short: "Send a build in idle time, before it is deployed",
		Example: `  lodestar send-ahead -f fleet/
  lodestar send-ahead -f app.yaml --artifact dist/app.tar.gz -l region=mars
  lodestar send-ahead -f app.yaml --withdraw`,
		GroupID: groupApps,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVarP(&s.path, "file", "f", "", "an app file, or a directory of them")
	flags.StringVar(&s.artifact, "artifact", "", "a directory, an archive or docker://IMAGE, in place of one app file's")
	flags.BoolVar(&s.withdraw, "withdraw", false, "recall these builds, and have the clusters delete them")
	flags.BoolVar(&s.all, "all", false, "with --withdraw, recall every build of these apps, and read no artifact")
	bindTargets(command, &s.targets)
	s.key.bind(command, "signs each app that the fleet requires it of: "+anySigner)
	command.MarkFlagsMutuallyExclusive("all", "artifact")
	requireFlags(command, "file")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		s.client = client
		return s.run(cmd.Context())
	})
}

// run goes on after one app has failed, since no build depends on another.
func (s *aheadSender) run(ctx context.Context) error {
	if s.all && !s.withdraw {
		return exit.BadInput.Errorf("--all goes with --withdraw")
	}
	if info, err := os.Stat(s.path); err == nil && info.IsDir() && s.artifact != "" {
		return exit.BadInput.Errorf("--artifact is for one app file, and %s is a directory", s.path)
	}
	dir, err := apply.ReadBuilds(s.path, clusterNames(ctx, s.client))
	if err != nil {
		return err
	}
	results := []api.SentAhead{}
	var failures []error
	for _, file := range dir.Files {
		if dir.Whole && file.Metadata.Name == spec.SelfApp {
			fmt.Fprintf(s.term.err, "Passing over %s, since Lodestar's own upgrades are not sent ahead.\n", plain(file.Path))
			continue
		}
		sent, err := s.send(ctx, file)
		if err == nil {
			results = append(results, sent)
			continue
		}
		failures = append(failures, fmt.Errorf("%s: %w", file.Path, err))
		if kind := api.KindOf(err); kind == api.Unavailable || kind == api.Unauthenticated || ctx.Err() != nil {
			break
		}
	}
	if len(results) > 0 || len(failures) == 0 {
		failures = append(failures, s.term.print(results, func(w io.Writer) { s.print(w, results) }))
	}
	return apply.Join(failures)
}

func (s *aheadSender) send(ctx context.Context, file apply.File) (api.SentAhead, error) {
	deploy := api.DeployOf(file.AppFile)
	var err error
	if deploy.Targets, err = s.targetsOf(ctx, deploy); err != nil {
		return api.SentAhead{}, err
	}
	build := api.Build{App: deploy.App, Targets: deploy.Targets, Withdraw: s.withdraw}
	if s.all {
		return s.client.SendAhead(ctx, build, nil, nil)
	}
	sources := sourcesOf(file.Path, file.AppFile)
	if s.artifact != "" {
		sources.one, deploy.Release = s.artifact, digest.Sum{}
	} else if !file.NamesRelease() {
		return api.SentAhead{}, exit.BadInput.Errorf("spec.artifact is needed, unless --artifact gives one")
	}
	// A wrong token or cluster should not wait for gigabytes to be read.
	if _, err := s.client.Ahead(ctx, api.Query{App: deploy.App, Targets: deploy.Targets}); err != nil {
		return api.SentAhead{}, err
	}
	if deploy, err = withClusterSecrets(ctx, s.client, file.AppFile, deploy, nil); err != nil {
		return api.SentAhead{}, err
	}
	prepared, err := prepareDeploy(ctx, s.term, s.client, deploy, sources)
	if err != nil {
		return api.SentAhead{}, err
	}
	defer prepared.close()
	build.Release, build.Version = deploy.Release, deploy.Version
	if !s.withdraw {
		if err := prepared.sign(file.Path, s.key); err != nil {
			return api.SentAhead{}, err
		}
		build.Spec, build.Secrets, build.Signature = deploy.Spec, slices.Sorted(maps.Keys(deploy.Secrets)), prepared.submission.Signature
		build.ClusterSecrets = deploy.ClusterSecrets
	}
	progress, end := progressBar(s.term, "Uploading")
	defer end()
	return s.client.SendAhead(ctx, build, prepared.artifacts, progress)
}

// targetsOf takes the flags, or else the file's targets, or else the clusters that have the app or are being sent it.
func (s *aheadSender) targetsOf(ctx context.Context, deploy api.Submission) (api.Targets, error) {
	for _, given := range []api.Targets{s.targets, deploy.Targets} {
		if !given.IsZero() {
			return given, nil
		}
	}
	var names []string
	rows, err := s.client.Status(ctx, api.Query{App: deploy.App, NoForecast: true})
	for _, row := range rows {
		if row.Desired.Release != "" {
			names = append(names, row.Cluster)
		}
	}
	if err == nil && s.withdraw {
		var ahead []api.Ahead
		ahead, err = s.client.Ahead(ctx, api.Query{App: deploy.App})
		for _, one := range ahead {
			names = append(names, one.Cluster)
		}
	}
	if len(names) == 0 {
		return api.Targets{}, cmp.Or(err, error(api.ErrNoTargets))
	}
	slices.Sort(names)
	return api.Targets{Clusters: slices.Compact(names)}, err
}

// print has a line for each app's clusters that fare alike.
func (s *aheadSender) print(w io.Writer, results []api.SentAhead) {
	for _, sent := range results {
		var kinds []api.AheadTarget
		clusters := map[api.AheadTarget][]string{}
		for _, target := range sent.Clusters {
			kind := api.AheadTarget{Release: target.Release, Hindrance: target.Hindrance}
			if clusters[kind] == nil {
				kinds = append(kinds, kind)
			}
			clusters[kind] = append(clusters[kind], target.Name)
		}
		for _, kind := range kinds {
			what := "every build"
			if kind.Release != "" {
				what = "release " + versioned(kind.Release, sent.Version)
			}
			fmt.Fprintf(w, "%s: %s %s.\n", sent.App, what, s.outcome(kind, s.term.names(clusters[kind])))
		}
	}
}

func (s *aheadSender) outcome(target api.AheadTarget, clusters string) string {
	switch {
	case target.Hindrance == "" && s.withdraw:
		return "is withdrawn from " + clusters
	case target.Hindrance == "":
		return "goes to " + clusters + " in idle time"
	case s.all:
		return "is gone from " + clusters + " already"
	case s.withdraw:
		return "was not being sent to " + clusters + "; --all withdraws the app's other builds"
	}
	return "is not sent to " + clusters + ", since " + target.Hindrance.Words()
}
