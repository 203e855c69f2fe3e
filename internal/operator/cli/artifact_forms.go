package cli

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"lodestar/api"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/level"
)

// platforms are what a cluster needs of an image. With no architectures, that is every build.
type platforms struct {
	architectures string
	someWillDo    bool
}

// forms are the releases that a source makes for some platforms. Each is made once, and only if it is asked for.
type forms struct {
	source *release.Artifact
	// inflated gives nil if it would be no other than given.
	given, inflated func() (*release.Manifest, error)
}

func (o *artifactOpener) formsFor(name string, cluster api.Cluster) (*forms, error) {
	source, err := o.read(name)
	if err != nil {
		return nil, err
	}
	app, architectures := o.submission.Spec.For(cluster.Name, cluster.Labels), architecturesOf(cluster)
	if source.image == nil {
		if architectures, err = o.buildsToKeep(source, app, cluster); err != nil {
			return nil, err
		}
	}
	key := platforms{strings.Join(architectures, " and "), source.image != nil && len(app.Machines) > 0}
	switch {
	case source.forms[key] != nil:
	case source.image != nil:
		fmt.Fprintf(o.term.err, "Pulling %s for %s.\n", plain(name), cmp.Or(key.architectures, "every architecture"))
		source.forms[key], err = o.pulledForms(name, source, architectures, key.someWillDo)
	default:
		source.forms[key], err = o.archivedForms(source, architectures)
	}
	return source.forms[key], err
}

// takesDerived is false at the first level, whose patches cannot see into zstd layers that it holds. They would all be sent again.
func takesDerived(cluster api.Cluster) bool { return cluster.Level >= level.Second.Number() }

func (o *artifactOpener) pulledForms(name string, source *openSource, architectures []string, someWillDo bool) (*forms, error) {
	builds, err := source.image.Select(o.ctx, architectures, someWillDo)
	if err != nil {
		return nil, named(name, err)
	}
	once := func(fetch func() (*release.Manifest, error)) func() (*release.Manifest, error) {
		return sync.OnceValues(func() (*release.Manifest, error) {
			m, err := fetch()
			return m, named(name, err)
		})
	}
	return &forms{source.Artifact, once(builds.Release), once(func() (*release.Manifest, error) { return source.inflater.Layout(o.ctx, builds.Files()) })}, nil
}

func (o *artifactOpener) archivedForms(source *openSource, architectures []string) (*forms, error) {
	given, err := inflate.OnlyFor(architectures, source.Manifest, source)
	if err != nil {
		return nil, err
	}
	return &forms{source.Artifact, func() (*release.Manifest, error) { return given, nil }, sync.OnceValues(func() (*release.Manifest, error) {
		m, err := source.inflater.Images(o.ctx, o.submission.Spec.Runtime, given)
		if m == given {
			return nil, err
		}
		return m, err
	})}, nil
}

// choose inflates the images of every target that would not be the worse for it.
func (o *artifactOpener) choose(offered map[string]*forms, clusters []api.Cluster) (api.Artifacts, error) {
	artifacts := api.Artifacts{}
	for _, cluster := range clusters {
		if !takesDerived(cluster) {
			continue
		}
		m, err := offered[cluster.Name].inflated()
		if err != nil {
			return nil, err
		} else if m != nil {
			artifacts[cluster.Name] = offered[cluster.Name].source.As(m)
		}
	}
	var refusals map[string]error
	if len(artifacts) > 0 {
		var err error
		if refusals, err = o.client.OverQuota(o.ctx, o.submission, artifacts); err != nil {
			return nil, err
		}
	}
	for _, cluster := range clusters {
		if refusal := refusals[cluster.Name]; refusal != nil {
			fmt.Fprintf(o.term.err, "The layers stay compressed for %s, so its upgrades may cost more. Inflated, %s.\n", cluster.Name, plain(refusal.Error()))
		} else if artifacts[cluster.Name] != nil {
			continue
		}
		m, err := offered[cluster.Name].given()
		if err != nil {
			return nil, err
		}
		artifacts[cluster.Name] = offered[cluster.Name].source.As(m)
	}
	return artifacts, nil
}
