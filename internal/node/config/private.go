package config

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
)

// Private lists what no app may read: the node's own files, and the whole of
// init's output if the node is run from inside it.
func (n Node) Private() []string {
	kubernetes := n.Kubernetes.Beside(n.Path())
	paths := []string{n.Dir, n.Data, filepath.Join(n.Dir, secretsFile.name)}
	paths = slices.Concat(paths, withSuccessors(kubernetes.Kubeconfig), withSuccessors(kubernetes.Key))
	for dir := filepath.Dir(n.Dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, authorityFile.name)); err == nil {
			paths = append(paths, dir)
		} else if _, err := ReadCharter(dir); err == nil {
			paths = append(paths, dir)
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == "" })
	for i, path := range paths {
		paths[i] = filepath.Clean(path)
	}
	return paths
}

// withSuccessors adds the directories of a file that is renewed from time to time.
// Landlock's rules follow files, not names, so a successor that lay beside it when
// an app started would stay readable once it had taken its place. Directories
// that every program needs, such as /etc or a home, are left out.
func withSuccessors(file string) []string {
	paths := []string{file}
	home, _ := os.UserHomeDir()              // there may be none
	target, _ := filepath.EvalSymlinks(file) // it may have yet to be written
	for _, name := range []string{file, target} {
		if dir := filepath.Dir(name); filepath.IsAbs(dir) && filepath.Dir(dir) != "/" && dir != home && dir != "/var/lib" && dir != "/var/tmp" {
			paths = append(paths, dir)
		}
	}
	return paths
}

const groupAccess, othersAccess = 0o070, 0o007

// KeepPrivate takes away other users' access to a file or a directory, as a copy
// by way of a FAT stick gives it. Where that fails, a group may keep its access.
func KeepPrivate(path string) error {
	info, err := os.Stat(path)
	// Windows shows every file as open to all. Its access lists come from the directory.
	if err != nil || runtime.GOOS == "windows" || info.Mode()&(groupAccess|othersAccess) == 0 {
		return err
	}
	// Some file systems ignore this, so only a second look tells.
	_ = os.Chmod(path, info.Mode()&^(groupAccess|othersAccess))
	if info, err = os.Stat(path); err == nil && info.Mode()&othersAccess != 0 {
		return fmt.Errorf("every user can read %s, and its mode cannot be changed from %#o; move it to where it can be private", path, info.Mode().Perm())
	}
	return err
}
