package ondisk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// incomingDir holds archives while they are read. A start empties it.
const incomingDir = "incoming"

// Receive stores the release in a whole archive, for a caller that cannot cut
// it into chunks, and the one that derive makes of it. Both are then kept as an uploaded one is.
func (g *Ground) Receive(ctx context.Context, archive io.Reader, derive release.Derive) (given, derived *release.Manifest, err error) {
	both, err := files.Guard(g.disk, func() (both [2]*release.Manifest, err error) {
		both[0], both[1], err = g.receive(ctx, archive, derive)
		return both, err
	})
	return both[0], both[1], err
}

func (g *Ground) receive(ctx context.Context, archive io.Reader, derive release.Derive) (given, derived *release.Manifest, err error) {
	// A zip is read from its end, so the archive cannot be read as it comes.
	dir := filepath.Join(g.config.Dir, incomingDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, nil, err
	}
	defer os.Remove(file.Name())
	size, err := io.Copy(file, io.LimitReader(&aboveFloor{Reader: archive, ground: g}, release.MaxSize+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, nil, err
	}
	if size > release.MaxSize {
		return nil, nil, fmt.Errorf("%w: it has more than %d bytes", release.ErrInvalid, release.MaxSize)
	}
	lease := g.store.Lease()
	given, built, err := release.ReadBuilt(ctx, file.Name(), g.store)
	if err == nil {
		derived, err = derive(given, built, g.store)
	} else if cause := errors.Unwrap(err); cause != nil {
		err = cause // The temporary file's name means nothing to the caller.
	}
	if err == nil {
		err = errors.Join(g.commitUpload(given), g.commitUpload(derived))
	}
	lease.Close()
	if err != nil {
		g.garbage.Store(true)
		return nil, nil, err
	}
	return given, derived, nil
}
