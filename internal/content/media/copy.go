package media

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// Contents sums up a file that has been checked.
type Contents struct {
	Site     string `json:"site"`
	Notices  int    `json:"notices"`
	Releases int    `json:"releases"`
	Bytes    int64  `json:"bytes"`
}

// Check reads a whole file. accept may refuse it early by its label, or decrypt it.
func Check(ctx context.Context, r io.Reader, accept func(*Reader) error) (Label, Contents, error) {
	var size counter
	reader, err := NewReader(io.TeeReader(r, &size))
	if err == nil {
		err = accept(reader)
	}
	if err == nil {
		err = reader.Check(ctx)
	}
	if err != nil {
		return Label{}, Contents{}, err
	}
	return reader.Label, Contents{Site: reader.Site, Notices: len(reader.Notices), Releases: max(len(reader.Releases), reader.Hidden), Bytes: int64(size)}, nil
}

// Check is Unload, and keeps nothing.
func (r *Reader) Check(ctx context.Context) error { return r.Unload(ctx, checkOnly{release.Discard}) }

// Any accepts every file.
func Any(*Reader) error { return nil }

type checkOnly struct{ release.Sink }

func (checkOnly) Commit(*release.Manifest) error { return nil }

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// Writable says why Copy could not write to a path, if it could not.
func Writable(path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	draft, err := files.NewDraft(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	draft.Discard()
	return nil
}

// Copy is Check, and writes the file to a path, where it appears only once it
// is whole and durable.
func Copy(ctx context.Context, path string, r io.Reader, accept func(*Reader) error) (Contents, error) {
	draft, err := files.NewDraft(filepath.Dir(path))
	if err != nil {
		return Contents{}, err
	}
	defer draft.Discard()
	adoptOwner(draft.Name())
	_, contents, err := Check(ctx, io.TeeReader(r, draft), accept)
	if err != nil {
		return contents, err
	}
	return contents, draft.Commit(filepath.Base(path))
}

// adoptOwner gives a file to its directory's owner, so that a node can read
// what root left for it. Anyone else's attempt fails, and changes nothing.
func adoptOwner(path string) {
	if dir, err := os.Stat(filepath.Dir(path)); err == nil {
		uid, gid := files.Owner(dir)
		_ = os.Lchown(path, uid, gid)
	}
}
