package process

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

// Launch is what a Launcher starts: an instance, and what the machine gives it.
type Launch struct {
	agent.Instance
	Port int
	// Files is the release's directory, and Config that of the spec's files.
	Files, Data, Services, Config, Outbox string
	// Used has the directory of each of the Files that the app uses, by name.
	Used map[string]string
	// RestoreFile is what a restore is to load.
	RestoreFile string
	// forwards takes the place of the addresses in Env.
	forwards map[string]string
	// common runs it as the common user, even if its app has its own.
	common  bool
	writers writers
	views   *views
	cores   unix.CPUSet
}

// MountData shows a hook the app's data as its own. It follows OwnMounts.
// A restore sees no later mounts, or it would write over the data on a disk that is mounted late.
func (l Launch) MountData() error {
	if l.Restore {
		if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
	}
	return l.views.attach()
}

// Command is the instance's, the hook's or the restore's.
func (l Launch) Command() []string {
	if l.Restore {
		return l.Spec.Restore.Command
	}
	if l.Hook {
		return l.Spec.Hooks.BeforeRollout
	}
	return l.Spec.Command
}

// StopSignal is the spec's, or else the image's if that can be read, or else SIGTERM.
func (l Launch) StopSignal(inImage string) unix.Signal {
	signal, _ := spec.ParseSignal(cmp.Or(l.Spec.Stop.Signal, inImage))
	return cmp.Or(signal, unix.SIGTERM)
}

// Environment adds the launch's variables to some defaults.
func (l Launch) Environment(defaults map[string]string) map[string]string {
	env := maps.Clone(defaults)
	maps.Copy(env, l.Env)
	maps.Copy(env, l.forwards)
	env["PORT"], env["LODESTAR_DATA"], env["LODESTAR_SERVICES"] = strconv.Itoa(l.Port), l.Data, l.Services
	if len(l.Spec.Files) > 0 {
		env[spec.FilesVariable] = l.Config
	}
	if len(l.Spec.Outbox) > 0 {
		env[spec.OutboxVariable] = l.Outbox
	}
	for name, dir := range l.Used {
		env[spec.UsesVariable(name)] = dir
	}
	if l.Restore {
		env[spec.RestoreVariable] = l.RestoreFile
	}
	expanded := l.Spec.ExpandEnv(l.known(env), defaults)
	for name := range env {
		env[name] = expanded[name]
	}
	return env
}

// Expand fills in a command's references, such as $(PORT).
func (l Launch) Expand(command []string, env map[string]string) []string {
	return spec.ExpandCommand(command, l.known(env))
}

// known adds the variable that a health command is not given, lest it be taken for the instance.
func (l Launch) known(env map[string]string) map[string]string {
	env = maps.Clone(env)
	env["LODESTAR_INSTANCE"] = l.ID
	return env
}

// List writes variables as exec takes them.
func List(env map[string]string) (list []string) {
	for _, name := range slices.Sorted(maps.Keys(env)) {
		list = append(list, name+"="+env[name])
	}
	return list
}

// WriteConfig lays out the spec's files in Config, with a mode and an owner.
// They may hold secrets, so the directory is closed to all who cannot read them.
func (l Launch) WriteConfig(env map[string]string, mode fs.FileMode, uid, gid int) error {
	if len(l.Spec.Files) == 0 {
		return nil
	}
	texts, err := l.Spec.ExpandFiles(l.known(env))
	if err != nil {
		return err
	}
	executable := mode | mode&0o444>>2
	for name, file := range l.Spec.Files {
		path := filepath.Join(l.Config, name)
		fileMode := mode
		if file.IsScript() {
			fileMode = executable
		}
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(texts[name]), 0o600), os.Chmod(path, fileMode)); err != nil {
			return errors.Join(err, os.RemoveAll(l.Config)) // a second attempt could not write over what is read-only
		}
	}
	var paths []string
	err = filepath.WalkDir(l.Config, func(path string, entry fs.DirEntry, err error) error {
		paths = append(paths, path)
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o200|executable)
	})
	// The top comes last, so that the owner can change nothing while the agent works there.
	for _, path := range slices.Backward(paths) {
		err = errors.Join(err, os.Lchown(path, uid, gid))
	}
	return err
}
