package upgrade

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// Dir is the real Disk: the small files, and a directory for each release.
type Dir string

// Release is where a release's files are installed.
func (d Dir) Release(id digest.Sum) string { return d.path(id.String()) }

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// Read implements Disk.
func (d Dir) Read(name string) ([]byte, error) { return os.ReadFile(d.path(name)) }

// Write implements Disk.
func (d Dir) Write(name string, data []byte) error {
	if err := files.MakeDir(string(d)); err != nil {
		return err
	}
	if err := renameio.WriteFile(d.path(name), data, 0o600, renameio.WithTempDir(string(d))); err != nil {
		return err
	}
	return files.SyncDir(string(d))
}

// Hash implements Disk.
func (d Dir) Hash(id digest.Sum, name string) (sum digest.Sum, err error) {
	file, err := os.Open(filepath.Join(d.Release(id), name))
	if err != nil {
		return sum, err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return sum, err
	}
	return digest.Sum(hash.Sum(nil)), errors.Join(file.Sync(), files.SyncDir(filepath.Dir(file.Name())))
}

// Sweep implements Disk.
func (d Dir) Sweep(keep []digest.Sum) (err error) {
	entries, _ := os.ReadDir(string(d)) // a node that was never upgraded has none
	for _, entry := range entries {
		var id digest.Sum
		if id.UnmarshalText([]byte(entry.Name())) == nil && !slices.Contains(keep, id) {
			err = errors.Join(err, release.Remove(d.Release(id)))
		}
	}
	return err
}
