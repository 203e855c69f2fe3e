// Package files holds the file operations that durable stores share.
package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Block is the unit in which file systems allocate space.
const Block = 4096

// MakeDir creates a private directory and its parents, durably.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	if err := MakeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(dir))
}

// CheckFormat creates a store's directory, and refuses one that a newer format
// has written. The version is a file's name, which damage to bytes cannot change.
func CheckFormat(dir string, version int) error {
	names, err := Names(dir)
	if err != nil {
		return err
	}
	marked := false
	for _, name := range names {
		var found int
		if _, err := fmt.Sscanf(name, "format-%d", &found); err != nil {
			continue
		}
		if found > version {
			return fmt.Errorf("%s has format %d, and this version of Lodestar reads up to %d", dir, found, version)
		}
		marked = marked || found == version
	}
	if marked {
		return nil
	}
	return os.WriteFile(filepath.Join(dir, fmt.Sprintf("format-%d", version)), nil, 0o600)
}

// Draft is a file that takes its name only when it is whole and durable.
type Draft struct{ *os.File }

const draftPrefix = ".draft-"

// NewDraft starts a file in dir. The caller must Discard it, even after Commit.
func NewDraft(dir string) (Draft, error) {
	file, err := create(dir, draftPrefix+rand.Text(), 0o600)
	return Draft{file}, err
}

// DraftBeside is NewDraft for a path that is in no store. The umask applies to its mode.
func DraftBeside(path string, mode os.FileMode) (Draft, error) {
	file, err := create(filepath.Dir(path), ".new-"+rand.Text(), mode)
	return Draft{file}, err
}

// Nameless makes a file that goes when it is closed, or its process ends. "" is the system's temporary directory.
func Nameless(dir, prefix string) (*os.File, error) {
	file, err := create(cmp.Or(dir, os.TempDir()), prefix+rand.Text(), 0o600)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Commit syncs the draft and names it, within its directory. After a failure
// the name holds either the old file or the whole new one.
func (d Draft) Commit(name string) error {
	dir := filepath.Dir(d.Name())
	if err := d.Sync(); err != nil {
		return err
	}
	if err := os.Rename(d.Name(), filepath.Join(dir, name)); err != nil {
		return err
	}
	return SyncDir(dir)
}

// Discard closes the draft, and deletes it unless it was committed.
func (d Draft) Discard() {
	_ = d.Close()
	_ = os.Remove(d.Name())
}

// Replace writes a file whole or not at all, with exactly that mode. Once it
// returns, a power cut loses neither the file nor its name.
func Replace(path string, data []byte, mode os.FileMode) error {
	draft, err := DraftBeside(path, mode)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	if err := draft.Chmod(mode); err != nil {
		return err
	}
	return draft.Commit(filepath.Base(path))
}

// IsFull reports whether an error comes of a full disk or a used-up quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Names lists a store's directory at its start, deleting drafts left by a crash.
func Names(dir string) ([]string, error) {
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	var names []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), draftPrefix) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		} else {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Free gives back the whole blocks between two offsets, which then read as
// zeros. A file system that cannot do so keeps them until the file is deleted.
func Free(file *os.File, from, to int64) {
	from, to = (from+Block-1)/Block*Block, to/Block*Block
	if from < to {
		punch(file, from, to-from)
	}
}
