package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
)

const (
	// keepFor is how long a release outlives the last ledger that listed it, which someone may be copying.
	keepFor = 24 * time.Hour
	// writers share the file system's commits.
	writers = 64
)

// Source is one ground replica.
type Source interface {
	// Ledger is nil if it has not changed since a version.
	Ledger(ctx context.Context, since string) (io.ReadCloser, error)
	Manifest(ctx context.Context, id string) (io.ReadCloser, error)
	Chunks(ctx context.Context, id string, positions []uint32) (io.ReadCloser, error)
}

// Updater is the one writer of a mirror.
type Updater struct {
	mirror Mirror
	lock   *os.File
	// last is the mirror's ledger, if it has a sound one.
	last *head
	// damaged is set if it has one that cannot be read.
	damaged bool
	// This process has seen the files of the whole releases, and of the present chunks.
	whole, present map[digest.Sum]bool
	// hashed are the chunks that this update has read or written.
	hashed map[digest.Sum]bool
	// stamp is the mirror's as of then.
	stamp int64
	// listed is when each release was last in a ledger.
	listed map[digest.Sum]time.Time
	swept  time.Time
	// fetched is set once this process has finished an update.
	fetched bool
}

// Update makes the mirror if need be, and locks it.
func (m Mirror) Update() (_ *Updater, err error) {
	entries, _ := os.ReadDir(string(m)) // MakeDir says what is wrong
	other := func(e fs.DirEntry) bool { return e.Name() != "lost+found" }
	if _, err := os.Stat(m.path(markerDir)); err != nil && slices.ContainsFunc(entries, other) {
		return nil, exit.BadInput.Errorf("%s is neither empty nor a mirror", m)
	}
	if err := files.MakeDir(m.path(markerDir)); err != nil {
		return nil, exit.BadInput.Wrap(err)
	}
	u := &Updater{mirror: m, whole: map[digest.Sum]bool{}, present: map[digest.Sum]bool{}, hashed: map[digest.Sum]bool{}, listed: map[digest.Sum]time.Time{}}
	if u.lock, err = os.OpenFile(m.path(markerDir, "lock"), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return nil, err
	}
	taken, err := files.TryLock(u.lock)
	if taken {
		err = u.open()
	} else if err == nil {
		err = fmt.Errorf("another backup is writing to %s", m)
	}
	if err != nil {
		return nil, errors.Join(err, u.Close())
	}
	return u, nil
}

func (u *Updater) open() error {
	if err := files.CheckFormat(u.mirror.path(markerDir), 1); err != nil {
		return err
	}
	if _, err := files.Names(string(u.mirror)); err != nil { // which deletes a crash's draft
		return err
	}
	file, err := os.Open(u.mirror.path(ledgerFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	last, err := check(context.Background(), bufio.NewReader(file))
	u.damaged = err != nil
	if !u.damaged {
		u.last = &last
	}
	return nil
}

// Close lets go of the lock.
func (u *Updater) Close() error { return u.lock.Close() }

// From brings the mirror up to date. After an error that is api.Unavailable, another call goes on from where it stopped.
func (u *Updater) From(ctx context.Context, source Source) (Summary, error) {
	summary, err := u.update(ctx, source)
	// What a failed update has copied would keep the disk full, even once the ground had let go of it.
	if files.IsFull(err) && u.last != nil {
		u.list(u.last)
		err = errors.Join(err, u.sweep())
	}
	return summary, err
}

func (u *Updater) update(ctx context.Context, source Source) (Summary, error) {
	draft, err := files.NewDraft(string(u.mirror))
	if err != nil {
		return Summary{}, err
	}
	defer draft.Discard()
	next, err := u.fetchLedger(ctx, source, draft)
	if err != nil {
		return Summary{}, err
	}
	var summary Summary
	earlier := map[digest.Sum]bool{}
	if u.last != nil {
		for _, id := range u.last.Mirrored {
			earlier[id] = true
		}
	}
	for done := false; !done; done = u.intact() {
		clear(u.hashed)
		for _, id := range next.Mirrored {
			copied, err := u.fetchRelease(ctx, source, id, !earlier[id])
			summary.Copied += copied
			if err != nil {
				return summary, err
			}
		}
	}
	if next != u.last {
		if err := draft.Commit(ledgerFile); err != nil {
			return summary, err
		}
	}
	u.list(u.last)
	u.list(next)
	u.last, u.damaged, u.fetched = next, false, true
	summary.Lacking = u.lacking(ctx, next.Absent)
	summary.Releases, summary.Crates = len(next.Mirrored)+len(next.Absent)-summary.Lacking-next.Crates, next.Crates
	if time.Since(u.swept) < keepFor {
		return summary, nil
	}
	return summary, u.sweep()
}

// list spares the releases of a ledger, which may be nil, for keepFor.
func (u *Updater) list(ledger *head) {
	if ledger != nil {
		for _, id := range slices.Concat(ledger.Mirrored, ledger.Absent) {
			u.listed[id] = time.Now()
		}
	}
}

// lacking counts the releases that the replica lacks, and that are not whole here either.
func (u *Updater) lacking(ctx context.Context, absent []digest.Sum) int {
	damaged, _ := u.mirror.damaged(ctx, absent) // verify names the files
	return len(damaged)
}

// intact reports whether every file that this process has seen is still there, and forgets them all if not.
// Someone may have deleted a damaged one, and the stamp cannot tell that from the process's own writes.
func (u *Updater) intact() bool {
	stamp := u.mirror.stamp()
	if stamp != u.stamp && (!allIn(u.whole, u.mirror.path(releasesDir)) || !allIn(u.present, u.mirror.chunkDirs()...)) {
		clear(u.whole)
		clear(u.present)
		return false
	}
	u.stamp = stamp
	return true
}

// allIn reports whether each sum names a file in one of the directories. One that cannot be read shows no loss.
func allIn(sums map[digest.Sum]bool, dirs ...string) bool {
	found := 0
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return true
		}
		for _, entry := range entries {
			if sum := (digest.Sum{}); sum.UnmarshalText([]byte(entry.Name())) == nil && sums[sum] {
				found++
			}
		}
	}
	return found >= len(sums)
}

// cutOff marks an error as the replica's, unless it is this disk's.
func cutOff(err error) error {
	if _, local := errors.AsType[*fs.PathError](err); local {
		return err
	}
	return api.Errorf(api.Unavailable, "copying from the ground: %v", err)
}

// fetchLedger returns last if nothing has changed.
func (u *Updater) fetchLedger(ctx context.Context, source Source, draft io.Writer) (*head, error) {
	since := ""
	// Another fleet may have the same version, so a process's first ledger comes whole.
	if _, err := os.Stat(u.mirror.path(ledgerFile)); err == nil && u.fetched && len(u.last.Absent) == 0 {
		since = u.last.version.String()
	}
	body, err := source.Ledger(ctx, since)
	if err != nil {
		return nil, err
	} else if body == nil {
		return u.last, nil
	}
	defer body.Close()
	next, err := copyChecked(ctx, draft, body)
	if err != nil {
		return nil, cutOff(err)
	}
	if u.last != nil && !next.continues(*u.last) {
		return nil, api.Errorf(api.Conflict, "%s may hold what this ground lacks: the ground is another, or has been restored or vouched for since. "+
			"Use a new directory, or delete %s to give that up", u.mirror, u.mirror.path(ledgerFile))
	}
	if u.damaged {
		return &next, u.checkNothingElse(next)
	}
	return &next, nil
}

// checkNothingElse is for a mirror whose ledger cannot say whether the ground has been restored since.
// That is replaced only if the next lists every release, since the mirror may have the last copy of any other.
func (u *Updater) checkNothingElse(next head) error {
	names, err := files.Names(u.mirror.path(releasesDir))
	others := map[string]bool{}
	for _, name := range names {
		others[name] = true
	}
	for _, id := range slices.Concat(next.Mirrored, next.Absent) {
		delete(others, id.String())
	}
	if err == nil && len(others) > 0 {
		return api.Errorf(api.Conflict, "%s is damaged, and the mirror has %d releases that this ground does not list. They may be the last copies, if the ground has been restored. "+
			"Use a new directory, or delete that file to give them up", u.mirror.path(ledgerFile), len(others))
	}
	return err
}

// fetchRelease reads the chunks that a new release shares with others, or it would be damaged from the start by one that has rotted.
func (u *Updater) fetchRelease(ctx context.Context, source Source, id digest.Sum, isNew bool) (copied int64, err error) {
	if u.whole[id] {
		return 0, nil
	}
	manifest, absent := u.mirror.Manifest(id)
	if absent != nil {
		if manifest, err = fetchManifest(ctx, source, id); err != nil {
			return 0, err
		}
	}
	chunks := manifest.Chunks()
	for positions := range slices.Chunk(u.missing(manifest, isNew || absent != nil), api.MostBackupChunks) {
		if err := u.fetchChunks(ctx, source, manifest, positions); err != nil {
			return copied, err
		}
		copied += manifest.SizeAt(positions)
		for _, position := range positions {
			u.present[chunks[position].Sum], u.hashed[chunks[position].Sum] = true, true
		}
	}
	if absent != nil {
		err = save(u.mirror.manifestPath(id), manifest.Encode())
	}
	if err == nil {
		u.whole[id] = true
	}
	return copied, err
}

func fetchManifest(ctx context.Context, source Source, id digest.Sum) (*release.Manifest, error) {
	body, err := source.Manifest(ctx, id.String())
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, release.MaxManifest))
	if err != nil || digest.Of(data) != id {
		return nil, cutOff(fmt.Errorf("the manifest of %s did not arrive whole", id.Short()))
	}
	return release.Decode(data)
}

// missing goes by each chunk's size, or by its hash if thorough is set.
func (u *Updater) missing(manifest *release.Manifest, thorough bool) (positions []uint32) {
	asked := map[digest.Sum]bool{}
	for i, chunk := range manifest.Chunks() {
		if !asked[chunk.Sum] && !u.has(chunk, thorough) {
			positions, asked[chunk.Sum] = append(positions, uint32(i)), true
		}
	}
	return positions
}

func (u *Updater) has(chunk release.Chunk, thorough bool) bool {
	path := u.mirror.chunkPath(chunk.Sum)
	switch {
	case u.hashed[chunk.Sum], u.present[chunk.Sum] && !thorough:
		return true
	case thorough:
		if _, err := readChecked(path, chunk.Sum); err != nil {
			delete(u.present, chunk.Sum)
			return false
		}
		u.hashed[chunk.Sum] = true
	default:
		if info, err := os.Stat(path); err != nil || info.Size() != int64(chunk.Size) {
			return false
		}
	}
	u.present[chunk.Sum] = true
	return true
}

func (u *Updater) fetchChunks(ctx context.Context, source Source, manifest *release.Manifest, positions []uint32) error {
	body, err := source.Chunks(ctx, manifest.ID().String(), positions)
	if err != nil {
		return err
	}
	defer body.Close()
	saving, failed := errgroup.WithContext(context.WithoutCancel(ctx))
	saving.SetLimit(writers)
	chunks := manifest.Chunks()
	for i := 0; i < len(positions) && failed.Err() == nil; i++ {
		chunk := chunks[positions[i]]
		data := make([]byte, chunk.Size)
		_, err := io.ReadFull(body, data)
		saving.Go(func() error {
			if err != nil || release.ChunkOf(data) != chunk {
				return cutOff(fmt.Errorf("the release %s did not arrive whole", manifest.ID().Short()))
			}
			return save(u.mirror.chunkPath(chunk.Sum), data)
		})
	}
	return saving.Wait()
}

// save goes by way of a draft, so that a sweep deletes what a crash leaves of it.
func save(path string, data []byte) error {
	dir, name := filepath.Dir(path), filepath.Base(path)
	draft, err := files.NewDraft(dir)
	if errors.Is(err, fs.ErrNotExist) {
		if err = files.MakeDir(dir); err == nil {
			draft, err = files.NewDraft(dir)
		}
	}
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.Commit(name)
}

// sweep deletes the releases that no recent ledger lists, and then the chunks of none.
func (u *Updater) sweep() error {
	u.swept = time.Now()
	maps.DeleteFunc(u.listed, func(_ digest.Sum, at time.Time) bool { return time.Since(at) > keepFor })
	clear(u.whole)
	clear(u.present)
	if err := keepOnly(u.mirror.path(releasesDir), u.listed); err != nil {
		return err
	}
	used := map[digest.Sum]struct{}{}
	for id := range u.listed {
		if manifest, err := u.mirror.Manifest(id); err == nil {
			for _, chunk := range manifest.Chunks() {
				used[chunk.Sum] = struct{}{}
			}
		} else if _, absent := os.Stat(u.mirror.manifestPath(id)); !errors.Is(absent, fs.ErrNotExist) {
			return nil // its chunks cannot be told from garbage
		}
	}
	for _, dir := range u.mirror.chunkDirs() {
		if err := keepOnly(dir, used); err != nil {
			return err
		}
	}
	return nil
}

func keepOnly[T any](dir string, kept map[digest.Sum]T) error {
	names, err := files.Names(dir)
	removed := false
	for _, name := range names {
		var sum digest.Sum
		if sum.UnmarshalText([]byte(name)) != nil {
			continue
		}
		if _, keep := kept[sum]; !keep {
			removed, err = true, errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	if removed {
		err = errors.Join(err, files.SyncDir(dir))
	}
	return err
}
