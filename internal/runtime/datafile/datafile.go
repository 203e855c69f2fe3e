// Package datafile reads a file of an app's data directory or volumes, and keeps a snapshot
// of it while it goes to the ground. It changes nothing in that directory.
package datafile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"lodestar/internal/protocol/message"
)

var errTooLarge = fmt.Errorf("it is over the limit of %d GiB", message.MaxFile>>30)

// Dir is a machine's data directories and snapshots. Its methods block.
type Dir struct {
	// Volumes holds a directory for each app whose container keeps any.
	Volumes         string
	data, snapshots string
	// taking is held while a snapshot is made, so that a second leader waits for the first one's.
	taking sync.Mutex
}

// Open takes two directories that each hold one for each app.
func Open(data, snapshots string) *Dir {
	d := &Dir{data: data, snapshots: snapshots}
	d.sweep()
	return d
}

// Modified gives the time of a file's last change, in Unix nanoseconds.
func (d *Dir) Modified(app, path string) (int64, error) {
	file, info, err := d.open(app, path)
	if err != nil {
		return 0, err
	}
	return info.ModTime().UnixNano(), file.Close()
}

// open follows no link out of the app's directory, since the agent may read
// what the app may not. Nor does it wait on a named pipe.
func (d *Dir) open(app, path string) (*os.File, os.FileInfo, error) {
	found, path, err := d.find(app, path)
	if err != nil {
		return nil, nil, err
	}
	root, err := os.OpenRoot(found.dir)
	if err != nil {
		return nil, nil, cause(err)
	}
	defer root.Close()
	if path, err = followLinks(root, found, path); err != nil {
		return nil, nil, err
	}
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, cause(err)
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = errors.New("it is not a regular file")
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// followLinks replaces each link on a path by its target. os.Root refuses every absolute
// link, even one into the directory itself, as a process or a container names that.
func followLinks(root *os.Root, found place, path string) (string, error) {
	const mostLinks = 40
	reached, rest := ".", strings.Split(path, "/")
	for links := 0; len(rest) > 0; {
		next := reached + "/" + rest[0]
		target, err := root.Readlink(next)
		rest = rest[1:]
		if err != nil { // it is no link, or else opening it fails too
			reached = next
			continue
		}
		links++
		if links > mostLinks {
			return "", syscall.ELOOP
		}
		if filepath.IsAbs(target) {
			within, ok := strings.CutPrefix(target+"/", root.Name()+"/")
			if !ok {
				within, ok = found.within(target)
			}
			if !ok {
				return "", errors.New("a link on its path escapes from the data directory")
			}
			reached, target = ".", strings.TrimSuffix(within, "/")
		}
		rest = append(strings.Split(target, "/"), rest...)
	}
	return reached, nil
}

// cause leaves out the path, which the operator knows.
func cause(err error) error {
	if failed, ok := errors.AsType[*os.PathError](err); ok {
		return failed.Err
	}
	return err
}
