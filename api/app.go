package api

import (
	"context"

	"lodestar/internal/content/release"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// These name what a Submission is made of, for programs outside this module.
type (
	// App is how an app runs. Its JSON has the names of an app file's spec.
	App = spec.App
	// Artifact is a release, read in place.
	Artifact = release.Artifact
	// Priority orders what shares a link.
	Priority = message.Priority
)

// The priorities.
const (
	Urgent  = message.Urgent
	Routine = message.Routine
	Bulk    = message.Bulk
)

// DefaultApp has the defaults of an app file.
func DefaultApp() App { return spec.DefaultApp() }

// OpenArtifact reads a directory, a tar, a zip or an image archive. The caller must Close it.
func OpenArtifact(ctx context.Context, path string) (*Artifact, error) {
	return release.Open(ctx, path)
}
