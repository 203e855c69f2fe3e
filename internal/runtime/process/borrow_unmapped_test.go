package process

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

// servingUnmapped has an instance named server, whose data is user 1000's, on a file system where users cannot be mapped.
func servingUnmapped(t *testing.T) (r *rig, data string) {
	needRoot(t)
	r = newRig(t)
	if err := unix.Mount("plain", r.Path("data"), "ramfs", 0, "mode=711"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { _ = unix.Unmount(r.Path("data"), unix.MNT_DETACH) })
	data = r.Path("data", "web")
	r.Start(script("server", `touch $LODESTAR_DATA/served && exec sleep 600`))
	r.loop.Await(func() bool { return unix.Access(data+"/served", unix.F_OK) == nil })
	must(0, unix.Chown(data, 1000, 1001))
	return r, data
}

func TestWhereUsersCannotBeMappedOnlyARollbacksHookTakesTheDataFromAnInstance(t *testing.T) {
	r, data := servingUnmapped(t)
	run := func(id string, isRollback bool) string {
		started := hook(id, "touch $LODESTAR_DATA/"+id)
		started.Rollback = isRollback
		r.Start(started)
		problem := r.awaitExit(id).Problem
		if owner := must(ownerOf(data)); owner.uid != 1000 {
			t.Errorf("after %s, the data is user %d's", id, owner.uid)
		}
		return problem
	}
	if refused, back := run("deploy", false), run("rollback", true); !strings.Contains(refused, "cannot map users") || back != "" {
		t.Errorf("a deploy's hook ends with %q, and a rollback's with %q", refused, back)
	}
	r.Stop("server")
	r.awaitExit("server")
	if problem := run("alone", false); problem != "" || must(ownerOf(data+"/alone")).uid != 1000 {
		t.Errorf("with no instance, it ends with %q", problem)
	}
}
