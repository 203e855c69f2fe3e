package spec

import (
	"errors"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAShellsCommandInEnvChangesAnAppUnlisted(t *testing.T) {
	saved := App{Env: map[string]string{"STAMP": "echo $(date)"}}
	knownbug.Shows(t, func() error {
		if saved.Derive() != saved.Derived && len(saved.Literal()) == 0 {
			return errors.New("its next deploy is another version, and no changed setting says so")
		}
		return nil
	})
}
