// Package backup reads a backup of the ground.
//
// A backup is the replica group's state, followed by a media file with every
// release that the state refers to. Both parts check themselves.
package backup

import (
	"context"
	"fmt"
	"io"
	"strings"

	"lodestar/internal/content/media"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// Check reads a whole backup, and returns the label of its releases.
func Check(ctx context.Context, r io.Reader) (media.Label, error) {
	if err := replica.Restore(sieve{}, r); err != nil {
		return media.Label{}, err
	}
	label, _, err := media.Check(ctx, r, media.Any)
	if err != nil {
		return label, fmt.Errorf("the backup's releases: %w", err)
	}
	return label, nil
}

// Label reads a backup as far as the label of its releases.
func Label(r io.Reader) (media.Label, error) {
	if err := replica.Restore(sieve{}, r); err != nil {
		return media.Label{}, err
	}
	releases, err := media.NewReader(r)
	if err != nil {
		return media.Label{}, err
	}
	return releases.Label, nil
}

// Depot is where Restore puts releases.
type Depot interface {
	Unload(file *media.Reader) (letGo func(), err error)
}

// Restore loads a backup into the empty KV and the depot of a stopped replica.
// The state goes last, so that a restore that fails can be repeated. The caller
// syncs the KV. ours says whether a charter is that of the replica's fleet.
func Restore(file io.ReadSeeker, kv disk.KV, depot Depot, ours func(message.Charter) bool) error {
	state := sieve{}
	if err := replica.Restore(state, file); err != nil {
		return err
	}
	if charter, ok := ledger.CharterIn(state); ok && !ours(charter) {
		return exit.BadInput.Errorf("this backup is of another fleet than the replica's keys")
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

// sieve is a KV that keeps only what says which fleet a backup is of.
type sieve map[string][]byte

func (s sieve) Get(key string) ([]byte, bool) { value, ok := s[key]; return value, ok }

func (s sieve) Write(batch *disk.Batch) {
	for _, change := range batch.Changes {
		if change.Key == replica.MetaKey || strings.HasSuffix(change.Key, ledger.CharterKey) {
			s[change.Key] = change.Value
		}
	}
}

func (sieve) Scan(string, func(string, []byte) bool)             {}
func (sieve) ScanFrom(string, string, func(string, []byte) bool) {}
func (sieve) Sync(func())                                        {}
