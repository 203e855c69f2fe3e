package cli

import (
	"errors"
	"maps"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// choices is the api.Submission.Choices of a deploy, given the waves as its file or its flags have them.
// It is zero if a source is unknown. Those that no target needs are read only if readAll is set.
func (o *artifactOpener) choices(waves *api.Waves, sources artifactSources, readAll bool) digest.Sum {
	names, ids := maps.Clone(sources.byArchitecture), map[string]digest.Sum{}
	if o.submission.Reuses() || !o.submission.Release.IsZero() {
		names = nil
	} else if sources.one != "" {
		names = map[string]string{"": sources.one}
	}
	for architecture, name := range names {
		switch source := o.opened[name]; {
		case spec.NamesCluster(name): // the ground compares each target's own
		case source != nil && source.image != nil:
			ids[architecture] = source.image.ID()
		case source != nil:
			ids[architecture] = source.ID()
		case !readAll:
			return digest.Sum{}
		default:
			id, err := o.term.identify(o.ctx, name)
			if err != nil && !errors.Is(err, release.ErrInvalid) { // a pipeline may build only what its targets need
				return digest.Sum{}
			}
			ids[architecture] = id
		}
	}
	return digest.Of(wire.Encode([]any{waves, o.submission.Release, ids}))
}
