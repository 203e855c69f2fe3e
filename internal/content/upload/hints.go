package upload

import (
	"context"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// Hints are what whoever mounts a Server can tell its Begun of the deploy that will follow an upload.
type Hints struct {
	// Base gives the release that it will most likely be measured against, or zero.
	Base func() digest.Sum
	// Read does ahead of time what the deploy would need the files for. Their chunks come as they arrive.
	Read func(*release.Manifest, release.Source)
}

type hintsKey struct{}

// WithHints is for a request's context.
func WithHints(ctx context.Context, hints Hints) context.Context {
	return context.WithValue(ctx, hintsKey{}, hints)
}

// HintsOf returns them, if there are any.
func HintsOf(ctx context.Context) (Hints, bool) {
	hints, ok := ctx.Value(hintsKey{}).(Hints)
	return hints, ok
}
