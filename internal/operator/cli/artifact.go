package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	oci "github.com/opencontainers/go-digest"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/pull"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/heaplimit"
	"lodestar/internal/protocol/spec"
)

// architectureLabel stands in for what a cluster reports, as before its first report.
const architectureLabel = "architecture"

// artifactSources are paths or images' names: one, or else one for each architecture.
type artifactSources struct {
	// lacking is set for a deploy that may be a repeat, and isFix for the artifacts of its hotfix.
	lacking        *unready
	isFix          bool
	one            string
	byArchitecture map[string]string
	// notes are the app file's, and are printed if it is deployed.
	notes []string
	// signed is set if a signature lies beside the app file. It names an archive's release with all its platforms.
	signed bool
	// secrets are the names of those that the file gives every cluster, and ownBuild is its OwnBuild.
	secrets  []string
	ownBuild string
	// atHand, if set, is the file's SecretsAtHand.
	atHand func() spec.ClusterSecrets
}

func sourcesOf(path string, file spec.AppFile) artifactSources {
	_, unsigned := config.ReadSignature(path)
	return artifactSources{one: file.Spec.Artifact, byArchitecture: file.Spec.Artifacts, notes: file.Notes, signed: unsigned == nil,
		secrets: slices.Collect(maps.Keys(file.Spec.Secrets)), ownBuild: file.OwnBuild(), atHand: func() spec.ClusterSecrets { return file.SecretsAtHand(path) }}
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

// of names a cluster's artifact. If that is its own, it must be there.
func (s artifactSources) of(cluster api.Cluster) (string, error) {
	name, err := s.written(cluster)
	if err != nil || !spec.NamesCluster(name) {
		return name, err
	}
	if name, err = spec.PathOn(name, cluster.Name); err == nil && !strings.HasPrefix(name, spec.RegistryPrefix) {
		_, err = os.Stat(name)
	}
	if err != nil {
		return "", exit.BadInput.Errorf("%s has no artifact: %w", cluster.Name, err)
	}
	return name, nil
}

// servesAll reports whether every cluster has the same source.
func (s artifactSources) servesAll() bool { return s.one != "" && !spec.NamesCluster(s.one) }

// namesCluster reports whether a cluster's name stands in its source's.
func (s artifactSources) namesCluster() bool {
	return spec.NamesCluster(s.one) || s.one == "" && slices.ContainsFunc(slices.Collect(maps.Values(s.byArchitecture)), spec.NamesCluster)
}

var errNoRole = api.Errorf(api.Forbidden, "you have no role on those clusters")

func (s artifactSources) written(cluster api.Cluster) (string, error) {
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
	// signed is that of its sources.
	signed bool
	// atHand are the app's secrets on this computer, also those of clusters that are no targets.
	atHand spec.ClusterSecrets
	layers *image.Learnt
	// promotedTo is servedByOne, which asks the ground once at most.
	promotedTo func() ([]api.Cluster, error)
}

type openSource struct {
	*release.Artifact
	// image is set for one in a registry.
	image    *pull.Image
	inflater *inflate.Inflater
	forms    map[platforms]*forms
}

func (o *artifactOpener) close() {
	for _, source := range o.opened {
		source.Close()
	}
}

func (o *artifactOpener) open(sources artifactSources) (api.Artifacts, error) {
	heaplimit.Start()
	o.opened, o.names = map[string]*openSource{}, map[digest.Sum]string{}
	o.signed, o.layers = sources.signed, new(image.Learnt)
	if sources.atHand != nil {
		o.atHand = sources.atHand()
	}
	clusters, err := o.targets(sources)
	if err != nil {
		return nil, err
	}
	o.promotedTo = sync.OnceValues(func() ([]api.Cluster, error) {
		caller, unknown := o.client.Caller(o.ctx)
		fleet, err := o.client.Clusters(o.ctx, api.Targets{})
		return servedByOne(caller, clusters, fleet), cmp.Or(unknown, err)
	})
	offered := map[string]*forms{}
	for _, cluster := range clusters {
		name, _ := sources.of(cluster)
		if offered[cluster.Name], err = o.formsFor(name, cluster); err != nil {
			return nil, blame(err)
		}
	}
	artifacts, err := o.choose(offered, clusters)
	if err != nil {
		return nil, blame(err)
	}
	for _, cluster := range clusters {
		name, _ := sources.of(cluster)
		source, id := o.opened[name], artifacts[cluster.Name].ID()
		o.names[id] = name
		if source.image != nil {
			o.submission.NoteSource(cluster.Name, source.image.ID())
		} else if id != source.ID() {
			o.submission.NoteSource(cluster.Name, source.ID())
		}
	}
	if err := o.inspect(artifacts); err != nil {
		return nil, err
	}
	if err := o.noteProcessors(artifacts, clusters); err != nil {
		return nil, err
	}
	// Any other release is only for the targets that were read. The ground refuses one that has gained the label since.
	if len(o.names) == 1 && (sources.servesAll() || o.submission.App == spec.SelfApp) {
		return api.Artifacts{"": artifacts[clusters[0].Name]}, nil
	}
	return artifacts, nil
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
	if runtime := o.submission.Spec.Runtime; sources.servesAll() && runtime != spec.Container && runtime != spec.Kubernetes {
		return []api.Cluster{{}}, nil
	}
	clusters, err := o.client.Clusters(o.ctx, o.submission.Targets)
	for _, cluster := range clusters {
		// The ground saves a deploy that lacks a cluster's fix, so only one that it will refuse anyway may do without.
		_, err := sources.of(cluster)
		if err != nil && !sources.lacking.has(cluster) && (sources.isFix || !sources.namesCluster() || !sources.lacking.leavesOut(cluster.Name, err)) {
			return nil, err
		}
	}
	all := len(clusters)
	switch clusters = slices.DeleteFunc(clusters, sources.lacking.has); {
	case len(clusters) == 0 && all > 0:
		return nil, sources.lacking.first
	case sources.servesAll() && o.mayBeRepeated(err):
		return []api.Cluster{{}}, nil
	case err != nil || len(clusters) > 0:
		return clusters, err
	case sources.servesAll():
		return []api.Cluster{{}}, nil // the ground refuses the deploy, and audits that
	}
	return nil, errNoRole
}

// mayBeRepeated reports whether it is for the ground to judge a deploy with no target. It may have had some under the same request id.
func (o *artifactOpener) mayBeRepeated(err error) bool {
	return o.submission.RequestID != "" && api.KindOf(err) == api.NotFound
}

// read opens each source once. Of an image in a registry, it fetches nothing yet.
func (o *artifactOpener) read(name string) (_ *openSource, err error) {
	if o.opened[name] != nil {
		return o.opened[name], nil
	}
	source := &openSource{forms: map[platforms]*forms{}}
	reference, isPulled := strings.CutPrefix(name, spec.RegistryPrefix)
	switch {
	case !isPulled:
		source.Artifact, err = release.Open(o.ctx, name)
	case o.submission.Spec.Runtime != spec.Container:
		err = exit.BadInput.Errorf("%s: an image from a registry needs runtime: container", name)
	default:
		source.Artifact, err = release.NewArtifact()
	}
	if err != nil {
		return nil, err
	}
	o.opened[name] = source
	source.inflater = inflate.Borrowing(source.Artifact, o.layers, func(ctx context.Context, contents []oci.Digest) []image.Known {
		return o.client.KnownLayers(ctx, o.submission.App, contents)
	})
	if isPulled {
		source.image, err = pull.Open(o.ctx, reference, source.Artifact, o.term.err)
	}
	return source, named(name, err)
}

func named(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (o *artifactOpener) inspect(artifacts api.Artifacts) error {
	inspected, noted := map[digest.Sum]bool{}, map[string]bool{}
	for _, cluster := range slices.Sorted(maps.Keys(artifacts)) {
		artifact := artifacts[cluster]
		if inspected[artifact.ID()] {
			continue
		}
		inspected[artifact.ID()] = true
		notes, err := inspect.Release(o.submission.Spec, artifact.Manifest, artifact, o.layers)
		further, unmeant := inspect.Meant(o.submission.Spec, artifact.Manifest, artifact, &artifact.Built)
		leaks, unread := inspect.NoteSecrets(o.submission.Secrets, o.submission.ClusterSecrets, artifact.Manifest, artifact)
		err = cmp.Or(unmeant, err, unread, inspect.Secrets(o.submission.Secrets, o.submission.ClusterSecrets, artifact.Manifest, artifact),
			inspect.Secrets(nil, o.atHand, artifact.Manifest, artifact))
		if err != nil {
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
