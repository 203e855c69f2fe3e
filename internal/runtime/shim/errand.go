package shim

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// A shim may have an errand besides its command. The package that knows the errand then calls Serve, from its own init.
const errandVariable = "LODESTAR_SHIM_ERRAND"

func isShim() bool { return len(os.Args) > 0 && filepath.Base(os.Args[0]) == Name }

// GiveErrand is for a Command that has yet to start. An errand may make any amount of garbage, so that is collected as usual.
func GiveErrand(cmd *exec.Cmd, errand string) {
	cmd.Env = append(cmd.Env, errandVariable+"="+errand, "GOGC=50", "GOMEMLIMIT=off")
}

// Errand is empty unless this process is a shim that has one.
func Errand() string {
	if !isShim() {
		return ""
	}
	return os.Getenv(errandVariable)
}

// Serve is the rest of a shim's life. finish ends its errand, after the command. If the errand could not
// begin, the command does not either.
func Serve(finish func(), unbegun error) {
	serve(finish, unbegun)
	syscall.Exit(0)
}
