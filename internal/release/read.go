package release

import "context"

// Read turns the artifact at a path into a manifest, giving its chunks to sink.
func Read(ctx context.Context, artifact string, sink Sink) (*Manifest, error) { panic("pending") }

// Write creates a release's files in dir, which must be empty or absent.
func Write(ctx context.Context, dir string, m *Manifest, source Source) error { panic("pending") }
