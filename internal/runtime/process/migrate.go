package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// writers is a directory that notes which container has had each writable volume, and as which user.
// Release 2.0 gave a container its volume with no group, and so left it looking like one that an
// administrator has set up. Only a note tells them apart, and it outlasts the container as the volume does.
type writers string

func (r *Runtime) writers() writers { return writers(r.Path("writers")) }

func (w writers) link(volume string, uid int) string {
	return filepath.Join(string(w), fmt.Sprint(digest.Of([]byte(filepath.Clean(volume))), "-", uid))
}

// note needs no sync, since each start of the container or of the agent repeats it.
func (w writers) note(app string, wanted spec.App, uid int) error {
	if err := os.MkdirAll(string(w), 0o700); err != nil {
		return err
	}
	for _, volume := range spec.HostVolumes(wanted) {
		if volume.ReadOnly || uid <= 0 {
			continue
		}
		if err := os.Symlink(app, w.link(volume.Source(), uid)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// besides reports whether another app's container has had a volume as some user.
func (w writers) besides(app, volume string, uid int) bool {
	writer, err := os.Readlink(w.link(volume, uid))
	return err == nil && writer != app
}

// Recall implements agent.Recaller. An app's data directory belongs to the user that it last ran as.
func (r *Runtime) Recall(app string, ran spec.App) {
	var data unix.Stat_t
	if _, runsProcesses := r.launcher.(*native); !runsProcesses && unix.Stat(r.Path("data", app), &data) == nil {
		r.Warn("cannot note a container's volumes", r.writers().note(app, ran, int(data.Uid)))
	}
}
