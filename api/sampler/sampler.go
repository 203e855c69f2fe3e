// Package sampler makes a dry run's forecast closer, at the price of linking the patch engine.
// Give New to api.ClientConfig.Sampler.
package sampler

import (
	"context"

	"lodestar/api"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

// New returns the sampler that the command line uses.
func New() api.Sampler { return sampler{} }

type sampler struct{}

func (sampler) Sample(artifact *release.Artifact, lacked []uint32) ([]byte, error) {
	sample, err := guess.Take(artifact.Manifest, lacked, artifact)
	return wire.Encode(sample), err
}

func (sampler) GuessInstall(ctx context.Context, artifact *release.Artifact) (int64, error) {
	bytes, _, err := guess.Patch(ctx, artifact.Manifest, nil, artifact)
	return bytes, err
}
