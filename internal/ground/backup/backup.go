// Package backup reads a backup of the ground, and keeps a mirror of it.
//
// A backup is the replica group's state, followed by a media file with every
// release that the state refers to. Both parts check themselves.
package backup

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// head is what a backup says of itself.
type head struct {
	media.Label
	version replica.Version
	// fleet is the ground's exchange key, which is never replaced.
	fleet [32]byte
}

// continues reports whether a backup has all that an earlier one had.
func (h head) continues(earlier head) bool {
	return h.fleet == earlier.fleet && h.version.Continues(earlier.version)
}

// Check reads a whole backup, and returns the label of its releases.
func Check(ctx context.Context, r io.Reader) (media.Label, error) {
	checked, err := check(ctx, r)
	return checked.Label, err
}

// Copy is Check, and writes what it reads. If that fails, the error is the writer's own.
func Copy(ctx context.Context, to io.Writer, from io.Reader) (media.Label, error) {
	copied, err := copyChecked(ctx, to, from)
	return copied.Label, err
}

func copyChecked(ctx context.Context, to io.Writer, from io.Reader) (head, error) {
	buffered := bufio.NewWriter(to) // which keeps its first error
	h, err := check(ctx, io.TeeReader(from, buffered))
	return h, cmp.Or(buffered.Flush(), err)
}

func check(ctx context.Context, r io.Reader) (h head, err error) {
	state := sieve{}
	if h.version, err = replica.RestoreVersion(state, r); err != nil {
		return h, err
	}
	if charter, ok := ledger.CharterIn(state); ok {
		h.fleet = charter.Ground().Keys.Exchange
	}
	releases, err := media.NewBackupReader(r)
	if err == nil {
		h.Label, err = releases.Label, releases.Check(ctx)
	}
	if err != nil {
		return h, fmt.Errorf("the backup's releases: %w", err)
	}
	return h, nil
}

var errOnlyLedger = exit.BadInput.Errorf("this is only a mirror's ledger; name the mirror's directory")

// Verify is Mirror.Verify for a file.
func Verify(ctx context.Context, r io.Reader) (Summary, error) {
	label, err := Check(ctx, r)
	if err == nil && len(label.Mirrored) > 0 {
		err = errOnlyLedger
	}
	return Summary{Releases: len(label.Releases) - label.Crates, Crates: label.Crates, Lacking: *cmp.Or(label.Lacking, new(0))}, err
}

// Label reads a backup as far as the label of its releases.
func Label(r io.Reader) (media.Label, error) {
	if err := replica.Restore(sieve{}, r); err != nil {
		return media.Label{}, err
	}
	releases, err := media.NewBackupReader(r)
	if err != nil {
		return media.Label{}, err
	}
	return releases.Label, nil
}

// Depot is where Restore puts releases.
type Depot interface {
	Unload(file *media.Reader) (letGo func(), err error)
}

// Target is the empty KV and the depot of a stopped replica.
type Target struct {
	KV    disk.KV
	Depot Depot
	// Ours says whether a charter is that of the replica's fleet.
	Ours func(message.Charter) bool
	// LeftOut is told of each release that is damaged in a mirror. If it is nil, such a mirror is refused.
	LeftOut func(release digest.Sum)
}

// Restore loads a backup's file, or a mirror's directory. The caller syncs the KV.
func Restore(ctx context.Context, file *os.File, into Target) error {
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return Mirror(file.Name()).Restore(ctx, into)
	}
	return into.load(file, func(own *media.Reader) (*media.Reader, error) {
		if len(own.Mirrored) > 0 {
			return nil, errOnlyLedger
		}
		return own, nil
	})
}

// load stores the state last, so that a restore that fails can be repeated. find gives the releases for the file's label.
func (t Target) load(file io.ReadSeeker, find func(*media.Reader) (*media.Reader, error)) error {
	state := sieve{}
	if err := replica.Restore(state, file); err != nil {
		return err
	}
	if charter, ok := ledger.CharterIn(state); ok && !t.Ours(charter) {
		return exit.BadInput.Errorf("this backup is of another fleet than the replica's keys")
	}
	releases, err := media.NewBackupReader(file)
	if err == nil {
		releases, err = find(releases)
	}
	if err == nil {
		// They stay held until the process ends, since no ledger retains them yet.
		_, err = t.Depot.Unload(releases)
	}
	if err != nil {
		return fmt.Errorf("the backup's releases: %w", err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return replica.Restore(t.KV, file)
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
