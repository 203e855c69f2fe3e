// Package backup reads a backup of the ground.
//
// A backup is the replica group's state, followed by a media file with every
// release that the state refers to. Both parts check themselves.
package backup

import (
	"context"
	"fmt"
	"io"

	"lodestar/internal/disk"
	"lodestar/internal/media"
	"lodestar/internal/replica"
)

// Check reads a whole backup, and counts its releases.
func Check(ctx context.Context, r io.Reader) (releases int, err error) {
	if err := replica.Restore(nowhere{}, r); err != nil {
		return 0, err
	}
	_, contents, err := media.Check(ctx, r, func(media.Label) error { return nil })
	if err != nil {
		return 0, fmt.Errorf("the backup's releases: %w", err)
	}
	return contents.Releases, nil
}

// Depot is where Restore puts releases.
type Depot interface {
	Unload(file *media.Reader) (letGo func(), err error)
}

// Restore loads a backup into the empty KV and the depot of a stopped replica.
// The state goes last, so that a restore that fails can be repeated. The caller
// syncs the KV.
func Restore(file io.ReadSeeker, kv disk.KV, depot Depot) error {
	if err := replica.Restore(nowhere{}, file); err != nil {
		return err
	}
	releases, err := media.NewReader(file)
	if err == nil {
		// They stay held until the process ends, since no ledger retains them yet.
		_, err = depot.Unload(releases)
	}
	if err != nil {
		return fmt.Errorf("the backup's releases: %w", err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return replica.Restore(kv, file)
}

// nowhere is a KV that stays empty.
type nowhere struct{}

func (nowhere) Get(string) ([]byte, bool)                          { return nil, false }
func (nowhere) Scan(string, func(string, []byte) bool)             {}
func (nowhere) ScanFrom(string, string, func(string, []byte) bool) {}
func (nowhere) Write(*disk.Batch)                                  {}
func (nowhere) Sync(func())                                        {}
