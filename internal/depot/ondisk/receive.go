package ondisk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"lodestar/internal/release"
)

// incomingDir holds archives while they are read. A start empties it.
const incomingDir = "incoming"

// Receive stores the release in a whole archive, for a caller that cannot cut
// it into chunks. It is then kept as an uploaded one is.
func (g *Ground) Receive(ctx context.Context, archive io.Reader) (*release.Manifest, error) {
	// A zip is read from its end, so the archive cannot be read as it comes.
	dir := filepath.Join(g.config.Dir, incomingDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	size, err := io.Copy(file, io.LimitReader(archive, release.MaxSize+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if size > release.MaxSize {
		return nil, fmt.Errorf("%w: it has more than %d bytes", release.ErrInvalid, release.MaxSize)
	}
	lease := g.store.Lease()
	m, err := release.Read(ctx, file.Name(), g.store)
	if err == nil {
		err = g.commitUpload(m)
	} else if cause := errors.Unwrap(err); cause != nil {
		err = cause // The temporary file's name means nothing to the caller.
	}
	if lease.Close(); err != nil {
		g.garbage.Store(true)
		return nil, err
	}
	return m, nil
}
