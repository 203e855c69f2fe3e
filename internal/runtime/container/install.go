package container

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/runtime/process"
)

// What a release's directory holds. The seal is the fingerprint of imageDir.
// A release that cannot be unpacked has only problemFile.
const (
	imageDir    = "image"
	rootDir     = "image/root"
	configFile  = "image/config.json"
	sealFile    = "seal"
	problemFile = "problem"
)

// install leaves a release's image unpacked in dir. It reads every byte of one
// that is there already. A bad image is no error here, but at its start: that
// fails the generation, where an error here would blame the machine.
func (l *launcher) install(id digest.Sum, dir string) error {
	if err := checkRunc(); err != nil {
		return nil // the start says so
	}
	if sealed, err := os.ReadFile(filepath.Join(dir, sealFile)); err == nil {
		if found, err := fingerprint(filepath.Join(dir, imageDir)); err == nil && bytes.Equal(found, sealed) {
			return nil
		}
	}
	var problem error
	if err := l.config.Read(id, func(files filetree.Tree) error {
		err := errors.Join(release.Remove(dir), os.Mkdir(dir, 0o700))
		if err == nil {
			problem = unpack(files, dir)
		}
		return err
	}); err != nil {
		return errors.Join(err, release.Remove(dir))
	}
	if problem != nil {
		if err := os.RemoveAll(filepath.Join(dir, imageDir)); err != nil || process.Exhausted(problem) {
			return errors.Join(problem, err)
		}
		return os.WriteFile(filepath.Join(dir, problemFile), []byte(problem.Error()), 0o600)
	}
	seal, err := fingerprint(filepath.Join(dir, imageDir))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, sealFile), seal, 0o600)
}

func unpack(files filetree.Tree, dir string) error {
	images, err := image.Read(files)
	if err != nil {
		return err
	}
	chosen, err := image.Only(images, runtime.GOARCH)
	if err != nil {
		return err
	}
	config, err := json.Marshal(chosen.Config.Config)
	if err := errors.Join(err, os.Mkdir(filepath.Join(dir, imageDir), 0o700), os.WriteFile(filepath.Join(dir, configFile), config, 0o600)); err != nil {
		return err
	}
	return chosen.Unpack(filepath.Join(dir, rootDir))
}

// installed reads what install left.
func installed(dir string) (config oci.ImageConfig, err error) {
	if problem, err := os.ReadFile(filepath.Join(dir, problemFile)); err == nil {
		return config, fmt.Errorf("the release: %s", problem)
	}
	data, err := os.ReadFile(filepath.Join(dir, configFile))
	if err == nil {
		err = json.Unmarshal(data, &config)
	}
	return config, err
}

// fingerprint sums every name, owner, mode, link and byte under dir.
func fingerprint(dir string) ([]byte, error) {
	var sums []*[sha256.Size]byte
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	err := filepath.WalkDir(dir, func(name string, _ fs.DirEntry, err error) error {
		sum := new([sha256.Size]byte)
		sums = append(sums, sum)
		group.Go(func() error { return sumEntry(sum, name, name[len(dir):]) })
		return err
	})
	if err := errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	all := sha256.New()
	for _, sum := range sums {
		all.Write(sum[:])
	}
	return all.Sum(nil), nil
}

func sumEntry(sum *[sha256.Size]byte, path, name string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	hash, stat := sha256.New(), info.Sys().(*syscall.Stat_t)
	defer func() { hash.Sum(sum[:0]) }()
	fmt.Fprintf(hash, "%q %o %d %d\n", name, stat.Mode, stat.Uid, stat.Gid)
	switch info.Mode().Type() {
	case fs.ModeSymlink:
		target, err := os.Readlink(path)
		hash.Write([]byte(target))
		return err
	case 0:
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(hash, io.LimitReader(file, info.Size())) // the limit keeps a small file's buffer small
		return err
	}
	return nil
}
