package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

// file is a request whose body is a file, to be read as it comes.
type file struct {
	Name    string `query:"name" maxLength:"255" doc:"The file's name, for messages"`
	content io.Reader
}

// Resolve implements huma.Resolver.
func (f *file) Resolve(ctx huma.Context) []error {
	f.Name, f.content = cmp.Or(f.Name, "the file"), ctx.BodyReader()
	return nil
}

// addFiles does for a browser what the command line does on the operator's machine.
func (s *Server) addFiles() {
	takeFile(s, "/v1/specs", "read-spec", "Read an app's YAML file", make(specTurns, 2).readSpec)
	takeFile(s, "/v1/archives", "store-archive", "Store the release in a whole archive", s.storeArchive)
}

func takeFile[Out any](s *Server, path, id, summary string, take func(context.Context, *file) (Out, error)) {
	operation := huma.Operation{OperationID: id, Method: http.MethodPost, Path: path, Summary: summary, RequestBody: &huma.RequestBody{
		Content: map[string]*huma.MediaType{"application/octet-stream": {}},
	}}
	huma.Register(s.api, operation, func(ctx context.Context, in *file) (*body[Out], error) {
		if err := checkDeployer(callerOf(ctx)); err != nil {
			return nil, err
		}
		out, err := take(ctx, in)
		return &body[Out]{out}, err
	})
}

// specTurns bounds how many files are parsed at once, since each takes many times its size.
type specTurns chan struct{}

func (turns specTurns) readSpec(ctx context.Context, in *file) (api.AppFile, error) {
	text, err := io.ReadAll(io.LimitReader(in.content, yamlfile.MaxSize+1))
	if err != nil {
		return api.AppFile{}, api.Errorf(api.Unavailable, "receiving %s: %v", in.Name, err)
	}
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return api.AppFile{}, ctx.Err()
	}
	parsed, err := spec.ParseApp(in.Name, text)
	if err != nil {
		return api.AppFile{}, api.Errorf(api.Invalid, "%v", err)
	}
	return api.AppFile{
		App: parsed.Metadata.Name, Version: parsed.Metadata.Version, Spec: parsed.Spec.App, Required: parsed.Spec.Required, Secrets: slices.Sorted(maps.Keys(parsed.Spec.Secrets)),
		Targets: api.TargetsOf(parsed), Waves: api.WavesOf(parsed), Release: parsed.Spec.Release, ArtifactBy: artifactBy(parsed),
	}, nil
}

func artifactBy(file spec.AppFile) string {
	switch {
	case file.HasOwnArtifacts():
		return "cluster"
	case len(file.Spec.Artifacts) > 0:
		return "architecture"
	}
	return ""
}

func (s *Server) storeArchive(ctx context.Context, in *file) (api.Archive, error) {
	var runtime spec.Runtime
	var built release.Built
	manifest, inflated, err := s.config.Receive(ctx, in.content, func(m *release.Manifest, left release.Built, chunks release.Store) (*release.Manifest, error) {
		runtime, built = inflate.Guess(m, chunks), left
		return inflate.New(chunks, s.config.Layers.Memory).Images(ctx, runtime, m)
	})
	if err == nil {
		err = s.config.Uploaders.noteArchive(callerOf(ctx).Name, &built, manifest.ID(), inflated.ID())
	}
	if errors.Is(err, release.ErrInvalid) {
		return api.Archive{}, api.Errorf(api.Invalid, "%s: %v", in.Name, err)
	} else if err != nil {
		return api.Archive{}, api.Errorf(api.Unavailable, "this replica cannot store %s: %v", in.Name, err)
	}
	archive := api.Archive{Release: manifest.ID(), Size: manifest.UniqueSize()}
	if inflated.ID() != manifest.ID() {
		archive.Inflated = &api.Inflated{Release: inflated.ID(), Size: inflated.UniqueSize(), Runtime: runtime}
	}
	return archive, nil
}
