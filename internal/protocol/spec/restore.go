package spec

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/yamlfile"
)

// These variables are set only for a restore's command. They have the path of the file to load, and the name that it had in its box.
const (
	RestoreVariable     = "LODESTAR_RESTORE"
	RestoreNameVariable = "LODESTAR_RESTORE_NAME"
)

const usualRestoreTimeout = Duration(6 * time.Hour)

// Restore says how a stateful replica that has no data gets some, before anything else of the app runs there.
type Restore struct {
	// From is an app and one of its boxes, such as backup/dumps.
	From    string   `cbor:"1,keyasint,omitempty" yaml:"from" json:"from"`
	Command []string `cbor:"2,keyasint,omitempty" yaml:"command" json:"command"`
	// Timeout is 0 for the default.
	Timeout Duration `cbor:"3,keyasint,omitempty" yaml:"timeout" json:"timeout,omitempty"`
}

// IsZero reports whether the app has no restore.
func (r Restore) IsZero() bool { return r.From == "" && len(r.Command) == 0 && r.Timeout == 0 }

// Source divides From.
func (r Restore) Source() (app, box string) {
	app, box, _ = strings.Cut(r.From, "/")
	return app, box
}

// Limit is Timeout, or the default.
func (r Restore) Limit() Duration { return cmp.Or(r.Timeout, usualRestoreTimeout) }

// RestoresUnasked reports whether the app has a restore that may follow a loss with no person's word. A
// volume that it can write may have outlived that loss, and the restore would put old data over it.
func (a App) RestoresUnasked() bool {
	return !a.Restore.IsZero() && !slices.ContainsFunc(HostVolumes(a), func(v Volume) bool { return !v.ReadOnly })
}

func (a App) checkRestore() error {
	switch app, box := a.Restore.Source(); {
	case a.Restore.IsZero():
		return nil
	case a.Runtime != Process && a.Runtime != Container:
		return yamlfile.Field("spec.restore", "only a process or a container has one")
	case a.Job:
		return yamlfile.Field("spec.restore", "a job has none; it belongs in the file of the service whose data it loads")
	case !a.Stateful:
		return yamlfile.Field("spec.restore", "it needs stateful: true")
	case CheckAppName(app) != nil || CheckAppName(box) != nil:
		return yamlfile.Field("spec.restore.from", "expected an app and one of its boxes, such as backup/dumps, not %q", a.Restore.From)
	case len(a.Restore.Command) == 0:
		return yamlfile.Field("spec.restore.command", "a command is needed that loads the file $%s, such as [./load.sh]", RestoreVariable)
	}
	for _, name := range []string{RestoreVariable, RestoreNameVariable} {
		if _, set := a.Env[name]; set {
			return yamlfile.Field("spec.env."+name, "Lodestar sets this variable itself")
		}
	}
	return checkDuration("spec.restore.timeout", a.Restore.Limit(), Duration(time.Second))
}
