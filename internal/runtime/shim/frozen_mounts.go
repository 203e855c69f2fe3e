package shim

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// FreezeMounts has a shim that an agent without root starts see only the mounts that there are now. That takes a user
// namespace, in which the shim has no user until its Request has this one as Self. The agent cannot give it one, since
// it is closed to tracing, and so the shim keeps the capability for that until it starts its command.
func FreezeMounts(cmd *exec.Cmd) {
	attributes := cmd.SysProcAttr
	attributes.Cloneflags |= unix.CLONE_NEWUSER
	attributes.Unshareflags |= unix.CLONE_NEWNS // Go then makes every mount private
	attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
}

// CanFreezeMounts reports whether this machine allows that. Many forbid user namespaces.
func CanFreezeMounts() bool {
	cmd := Command("mounts")
	FreezeMounts(cmd)
	idle, err := Start(cmd, (*exec.Cmd).Start)
	if err != nil {
		return false
	}
	idle.Close()
	_ = cmd.Wait() // its start was all that it was for
	return true
}

// become gives the shim's user namespace its one user.
func become(self User) error {
	write := func(name, text string) error { return os.WriteFile("/proc/self/"+name, []byte(text), 0) }
	return cmp.Or(write("setgroups", "deny"), write("uid_map", fmt.Sprint(self.UID, self.UID, 1)), write("gid_map", fmt.Sprint(self.GID, self.GID, 1)))
}
