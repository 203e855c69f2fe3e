package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/pull"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/heaplimit"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// architectureLabel stands in for what a cluster reports, as before its first report.
const architectureLabel = "architecture"

// artifactSources are paths or images' names: one, or else one for each architecture.
type artifactSources struct {
	one            string
	byArchitecture map[string]string
	// notes are the app file's, and are printed if it is deployed.
	notes []string
}

func sourcesOf(file spec.AppFile) artifactSources {
	return artifactSources{one: file.Spec.Artifact, byArchitecture: file.Spec.Artifacts, notes: file.Notes}
}

// identify tells one artifact or image from another, at less cost than making its release.
func (t *terminal) identify(ctx context.Context, name string) (digest.Sum, error) {
	if reference, ok := strings.CutPrefix(name, spec.RegistryPrefix); ok {
		spool, err := release.NewArtifact()
		if err != nil {
			return digest.Sum{}, err
		}
		defer spool.Close()
		image, err := pull.Open(ctx, reference, spool, t.err)
		if err != nil {
			return digest.Sum{}, blame(fmt.Errorf("%s: %w", name, err))
		}
		return image.ID(), nil
	}
	manifest, err := release.Read(ctx, name, release.Discard)
	if err != nil {
		return digest.Sum{}, blame(err)
	}
	return manifest.ID(), nil
}

// blame marks the errors that a user's file or name causes.
func blame(err error) error {
	for _, bad := range []error{release.ErrInvalid, pull.ErrBadName, patch.ErrMalformed, patch.ErrVersion, patch.ErrBase, fs.ErrNotExist, fs.ErrPermission} {
		if errors.Is(err, bad) {
			return exit.BadInput.Wrap(err)
		}
	}
	return err
}

func architecturesOf(cluster api.Cluster) []string {
	if label := cluster.Labels[architectureLabel]; spec.ArchitectureNamed(label) != 0 {
		return []string{label}
	}
	return cluster.Architectures
}

func (s artifactSources) of(cluster api.Cluster) (string, error) {
	switch has := architecturesOf(cluster); {
	case s.one != "":
		return s.one, nil
	case len(has) == 0:
		return "", exit.BadInput.Errorf("%s has not reported its architecture; give it a label such as %s: arm64 in the fleet's file, or use --artifact", cluster.Name, architectureLabel)
	case len(has) > 1:
		return "", exit.BadInput.Errorf("%s has machines of %s, and runs one release on them all; use --artifact with a multi-platform image, or with spec.machines",
			cluster.Name, strings.Join(has, " and "))
	case s.byArchitecture[has[0]] == "":
		return "", exit.BadInput.Errorf("%s is %s, and spec.artifacts has nothing for that", cluster.Name, has[0])
	default:
		return s.byArchitecture[has[0]], nil
	}
}

// artifactOpener makes the release for each of a deploy's targets, reading each source once.
type artifactOpener struct {
	ctx        context.Context
	term       *terminal
	client     *api.Client
	submission api.Submission

	opened map[string]*openSource
	// names has the source of each release, for messages.
	names map[digest.Sum]string
}

type openSource struct {
	*release.Artifact
	// image is set for one in a registry, and platforms then has its releases so far, by their architectures.
	image     *pull.Image
	platforms map[platforms]*release.Artifact
}

// platforms are what a cluster needs of an image.
type platforms struct {
	architectures string
	someWillDo    bool
}

func (o *artifactOpener) close() {
	for _, source := range o.opened {
		source.Close()
	}
}

func (o *artifactOpener) open(sources artifactSources) (api.Artifacts, error) {
	heaplimit.Start()
	o.opened, o.names = map[string]*openSource{}, map[digest.Sum]string{}
	clusters, err := o.targets(sources)
	if err != nil {
		return nil, err
	}
	given := api.Artifacts{}
	for _, cluster := range clusters {
		name, _ := sources.of(cluster)
		artifact, err := o.read(name, cluster)
		if err != nil {
			return nil, blame(err)
		}
		given[cluster.Name], o.names[artifact.ID()] = artifact, name
	}
	artifacts, err := o.inflate(given, clusters)
	if err != nil {
		return nil, err
	}
	for _, cluster := range clusters {
		name, _ := sources.of(cluster)
		if image := o.opened[name].image; image != nil {
			o.submission.NoteSource(cluster.Name, image.ID())
		} else if id := given[cluster.Name].ID(); id != artifacts[cluster.Name].ID() {
			o.submission.NoteSource(cluster.Name, id)
		}
	}
	if err := o.inspect(artifacts); err != nil {
		return nil, err
	}
	return artifacts, o.noteProcessors(artifacts, clusters)
}

// noteProcessors names the targets that have machines on which their release cannot start.
func (o *artifactOpener) noteProcessors(artifacts api.Artifacts, clusters []api.Cluster) (err error) {
	forAll := artifacts[""]
	if forAll != nil {
		if inspect.Processors(o.submission.Spec, forAll.Manifest, forAll, spec.ArchitectureNames) == "" {
			return nil // it runs anywhere, so the ground need not be asked
		}
		if clusters, err = o.client.Clusters(o.ctx, o.submission.Targets); err != nil && !o.mayBeRepeated(err) {
			return err
		}
	}
	for _, cluster := range clusters {
		artifact, app := cmp.Or(forAll, artifacts[cluster.Name]), o.submission.Spec.For(cluster.Name, cluster.Labels)
		if note := inspect.Processors(app, artifact.Manifest, artifact, architecturesOf(cluster)); note != "" {
			fmt.Fprintf(o.term.err, "%s: %s\n", cluster.Name, plain(note))
		}
	}
	return nil
}

// targets lists the clusters, each of which has a source. Where one release will serve all, a nameless one stands for them.
func (o *artifactOpener) targets(sources artifactSources) ([]api.Cluster, error) {
	if runtime := o.submission.Spec.Runtime; sources.one != "" && runtime != spec.Container && runtime != spec.Kubernetes {
		return []api.Cluster{{}}, nil
	}
	clusters, err := o.client.Clusters(o.ctx, o.submission.Targets)
	for _, cluster := range clusters {
		if _, err := sources.of(cluster); err != nil {
			return nil, err
		}
	}
	switch {
	case sources.one != "" && o.mayBeRepeated(err):
		return []api.Cluster{{}}, nil
	case err != nil || len(clusters) > 0:
		return clusters, err
	case sources.one != "":
		return []api.Cluster{{}}, nil // the ground refuses the deploy, and audits that
	}
	return nil, api.Errorf(api.Forbidden, "you have no role on those clusters")
}

// mayBeRepeated reports whether it is for the ground to judge a deploy with no target. It may have had some under the same request id.
func (o *artifactOpener) mayBeRepeated(err error) bool {
	return o.submission.RequestID != "" && api.KindOf(err) == api.NotFound
}

func (o *artifactOpener) read(name string, cluster api.Cluster) (*release.Artifact, error) {
	if strings.HasPrefix(name, spec.RegistryPrefix) {
		artifact, err := o.pull(name, cluster)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		return artifact, nil
	}
	if o.opened[name] == nil {
		artifact, err := release.Open(o.ctx, name)
		if err != nil {
			return nil, err
		}
		o.opened[name] = &openSource{Artifact: artifact}
	}
	return o.opened[name].Artifact, nil
}

// pull takes only the platforms that a cluster has, or all of them if that is not known.
func (o *artifactOpener) pull(name string, cluster api.Cluster) (*release.Artifact, error) {
	if o.submission.Spec.Runtime != spec.Container {
		return nil, exit.BadInput.Errorf("an image from a registry needs runtime: container")
	}
	source := o.opened[name]
	if source == nil {
		spool, err := release.NewArtifact()
		if err != nil {
			return nil, err
		}
		source = &openSource{Artifact: spool, platforms: map[platforms]*release.Artifact{}}
		o.opened[name] = source
		if source.image, err = pull.Open(o.ctx, strings.TrimPrefix(name, spec.RegistryPrefix), spool, o.term.err); err != nil {
			return nil, err
		}
	}
	architectures := architecturesOf(cluster)
	key := platforms{strings.Join(architectures, " and "), len(o.submission.Spec.For(cluster.Name, cluster.Labels).Machines) > 0}
	if source.platforms[key] == nil {
		fmt.Fprintf(o.term.err, "Pulling %s for %s.\n", plain(name), cmp.Or(key.architectures, "every architecture"))
		m, err := source.image.Release(o.ctx, architectures, key.someWillDo)
		if err != nil {
			return nil, err
		}
		source.platforms[key] = source.As(m)
	}
	return source.platforms[key], nil
}

// inflate inflates the images of every target that would not be the worse for it.
func (o *artifactOpener) inflate(given api.Artifacts, clusters []api.Cluster) (api.Artifacts, error) {
	artifacts, inflated := maps.Clone(given), map[digest.Sum]*release.Artifact{}
	for _, cluster := range clusters {
		// The first level's patches cannot see into zstd layers that it holds, so they would all be sent again.
		if cluster.Level < level.Second.Number() {
			continue
		}
		artifact := given[cluster.Name]
		if inflated[artifact.ID()] == nil {
			m, err := inflate.Images(o.ctx, o.submission.Spec.Runtime, artifact.Manifest, artifact)
			if err != nil {
				return nil, err
			}
			inflated[artifact.ID()], o.names[m.ID()] = artifact.As(m), o.names[artifact.ID()]
		}
		artifacts[cluster.Name] = inflated[artifact.ID()]
	}
	larger := maps.Clone(artifacts)
	maps.DeleteFunc(larger, func(cluster string, artifact *release.Artifact) bool { return artifact.ID() == given[cluster].ID() })
	if len(larger) == 0 {
		return given, nil
	}
	refusals, err := o.client.OverQuota(o.ctx, o.submission, larger)
	for _, cluster := range clusters {
		if refusal := refusals[cluster.Name]; refusal != nil {
			fmt.Fprintf(o.term.err, "The layers stay compressed for %s, so its upgrades may cost more. Inflated, %s.\n", cluster.Name, plain(refusal.Error()))
			artifacts[cluster.Name] = given[cluster.Name]
		}
	}
	return artifacts, err
}

func (o *artifactOpener) inspect(artifacts api.Artifacts) error {
	inspected, noted := map[digest.Sum]bool{}, map[string]bool{}
	for _, cluster := range slices.Sorted(maps.Keys(artifacts)) {
		artifact := artifacts[cluster]
		if inspected[artifact.ID()] {
			continue
		}
		inspected[artifact.ID()] = true
		notes, err := inspect.Release(o.submission.Spec, artifact.Manifest, artifact)
		further, unmeant := inspect.Meant(o.submission.Spec, artifact.Manifest, artifact, &artifact.Built)
		leaks, unread := inspect.NoteSecrets(o.submission.Secrets, artifact.Manifest, artifact)
		if err = cmp.Or(unmeant, err, unread, inspect.Secrets(o.submission.Secrets, artifact.Manifest, artifact)); err != nil {
			return exit.BadInput.Errorf("%s: %w", o.names[artifact.ID()], err)
		}
		for _, note := range slices.Concat(notes, further, leaks) {
			if !noted[note] {
				noted[note] = true
				fmt.Fprintln(o.term.err, note)
			}
		}
	}
	return nil
}
