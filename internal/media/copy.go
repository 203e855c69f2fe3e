package media

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"lodestar/internal/disk/files"
	"lodestar/internal/release"
)

// Contents sums up a file that has been checked.
type Contents struct {
	Site     string `json:"site"`
	Notices  int    `json:"notices"`
	Releases int    `json:"releases"`
	Bytes    int64  `json:"bytes"`
}

// Copy checks a file while it passes from r to the file at path, which appears
// only once it is whole and durable. accept may refuse it by its label.
func Copy(ctx context.Context, path string, r io.Reader, accept func(Label) error) (Contents, error) {
	draft, err := files.NewDraft(filepath.Dir(path))
	if err != nil {
		return Contents{}, err
	}
	defer draft.Discard()
	adoptOwner(draft.Name())
	reader, err := NewReader(io.TeeReader(r, draft))
	if err != nil {
		return Contents{}, err
	}
	if err := accept(reader.Label); err != nil {
		return Contents{}, err
	}
	if err := reader.Unload(ctx, checkOnly{release.Discard}); err != nil {
		return Contents{}, err
	}
	size, err := draft.Seek(0, io.SeekCurrent)
	if err == nil {
		err = draft.Commit(filepath.Base(path))
	}
	return Contents{Site: reader.Site, Notices: len(reader.Notices), Releases: len(reader.Releases), Bytes: size}, err
}

type checkOnly struct{ release.Sink }

func (checkOnly) Commit(*release.Manifest) error { return nil }

// adoptOwner gives a file to its directory's owner, so that a node can read
// what root left for it. Anyone else's attempt fails, and changes nothing.
func adoptOwner(path string) {
	if dir, err := os.Stat(filepath.Dir(path)); err == nil {
		owner := dir.Sys().(*syscall.Stat_t)
		_ = os.Lchown(path, int(owner.Uid), int(owner.Gid))
	}
}
