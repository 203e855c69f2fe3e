package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/exit"
)

// A Mirror is a directory that holds a backup:
//
//	ledger        a backup with no releases, whose label lists them as Mirrored
//	writer/       the format's number, and the writer's lock
//	releases/ID   a manifest
//	store/AB/SUM  a chunk
//
// Only the ledger, or a damaged file, is ever replaced. Chunks are durable before their manifest, and that before the ledger. So
// a mirror restores wherever it is cut off, and so does a copy that is made meanwhile in the order of the names.
type Mirror string

const ledgerFile, markerDir, releasesDir, storeDir = "ledger", "writer", "releases", "store"

func (m Mirror) path(names ...string) string {
	return filepath.Join(string(m), filepath.Join(names...))
}

func (m Mirror) manifestPath(id digest.Sum) string { return m.path(releasesDir, id.String()) }

func (m Mirror) chunkPath(sum digest.Sum) string {
	name := sum.String()
	return m.path(storeDir, name[:2], name)
}

func (m Mirror) chunkDirs() (dirs []string) {
	for first := range 256 {
		dirs = append(dirs, filepath.Dir(m.chunkPath(digest.Sum{byte(first)})))
	}
	return dirs
}

// stamp changes when a manifest or a chunk comes or goes.
func (m Mirror) stamp() (sum int64) {
	for _, dir := range append(m.chunkDirs(), m.path(storeDir), m.path(releasesDir)) {
		if info, err := os.Stat(dir); err == nil {
			sum += info.ModTime().UnixNano()
		}
	}
	return sum
}

func readChecked(path string, sum digest.Sum) ([]byte, error) {
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is missing", path)
	case err == nil && digest.Of(data) != sum:
		return nil, fmt.Errorf("%s is damaged", path)
	}
	return data, err
}

// Manifest implements media.Source.
func (m Mirror) Manifest(id digest.Sum) (*release.Manifest, error) {
	data, err := readChecked(m.manifestPath(id), id)
	if err != nil {
		return nil, err
	}
	return release.Decode(data)
}

// Append implements release.Source.
func (m Mirror) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	data, err := readChecked(m.chunkPath(chunk.Sum), chunk.Sum)
	return append(buf, data...), err
}

func (m Mirror) openLedger() (*os.File, error) {
	file, err := os.Open(m.path(ledgerFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, exit.BadInput.Errorf("%s is not a mirror, or its first backup has not finished", m)
	}
	return file, err
}

// holds gives the releases that belong with a ledger. The mirror may have some that the replica lacked.
func (m Mirror) holds(label media.Label) (held []digest.Sum, lacking int) {
	held = label.Mirrored
	for _, id := range label.Absent {
		if _, err := os.Stat(m.manifestPath(id)); err == nil {
			held = append(held, id)
		} else {
			lacking++
		}
	}
	return held, lacking
}

// Summary describes a backup.
type Summary struct {
	Releases int `json:"releases"`
	// Crates are those of the outboxes.
	Crates int `json:"crates"`
	// Lacking counts those that the ground should have had, and did not.
	Lacking int `json:"lacking"`
	// Copied is the bytes of chunks that an update has added.
	Copied int64 `json:"copied"`
}

// String says what the backup holds.
func (s Summary) String() string {
	if s.Crates == 0 {
		return fmt.Sprintf("the ground's state and %d releases", s.Releases)
	}
	return fmt.Sprintf("the ground's state, %d releases and %d crates", s.Releases, s.Crates)
}

// Verify checks every hash, and writes nothing. Its error has a line for each file that is wrong.
func (m Mirror) Verify(ctx context.Context) (Summary, error) {
	file, err := m.openLedger()
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	label, err := Check(ctx, bufio.NewReader(file))
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w", file.Name(), err)
	}
	held, lacking := m.holds(label)
	_, err = m.damaged(ctx, held)
	return Summary{Releases: len(held) - label.Crates, Crates: label.Crates, Lacking: lacking}, errors.Join(err, ctx.Err())
}

// damaged picks the releases that have a wrong file. Its error names each such file once.
func (m Mirror) damaged(ctx context.Context, releases []digest.Sum) (damaged map[digest.Sum]bool, _ error) {
	var faults []error
	damaged = map[digest.Sum]bool{}
	sound := map[release.Chunk]bool{}
	for _, id := range releases {
		manifest, err := m.Manifest(id)
		if err != nil {
			faults, damaged[id] = append(faults, err), true
			continue
		}
		for _, chunk := range manifest.Chunks() {
			if _, seen := sound[chunk]; !seen && ctx.Err() == nil {
				_, err := readChecked(m.chunkPath(chunk.Sum), chunk.Sum)
				sound[chunk] = err == nil
				if err != nil {
					faults = append(faults, err)
				}
			}
			if !sound[chunk] {
				damaged[id] = true
			}
		}
	}
	return damaged, errors.Join(faults...)
}

// Restore is that of a file, for a mirror.
func (m Mirror) Restore(ctx context.Context, into Target) error {
	file, err := m.openLedger()
	if err != nil {
		return err
	}
	defer file.Close()
	reader, writer := io.Pipe()
	defer reader.Close()
	unread := make(chan error, 1)
	err = into.load(file, func(listed *media.Reader) (*media.Reader, error) {
		if len(listed.Releases) > 0 {
			return listed, nil // somebody has put a whole backup there
		}
		held, _ := m.holds(listed.Label)
		if into.LeftOut != nil {
			damaged, _ := m.damaged(ctx, held)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			held = slices.DeleteFunc(held, func(id digest.Sum) bool {
				if damaged[id] {
					into.LeftOut(id)
				}
				return damaged[id]
			})
		}
		go func() {
			err := media.Write(ctx, writer, media.Label{Releases: held}, m)
			unread <- err
			writer.CloseWithError(err)
		}()
		return media.NewBackupReader(reader)
	})
	select {
	case cause := <-unread: // which names the file
		if cause != nil && ctx.Err() == nil {
			return fmt.Errorf("%w; put it back from a copy, or give --partial to restore all but the releases that are damaged", cause)
		}
	default:
	}
	return err
}
