package process

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
)

func TestASetIDProgramGivesAnAppNothing(t *testing.T) {
	r := newRig(t)
	const looks = "grep NoNewPrivs /proc/self/status"
	r.prints(script("instance", looks), "NoNewPrivs:\t1\n")
	r.prints(hook("hook", looks), "NoNewPrivs:\t1\n")
	checked := script("checked", "exec sleep 100")
	checked.Spec.Health.Exec = []string{"./run", looks + " | grep 1"}
	r.Start(checked)
	r.awaitHealth("checked", true)
}

func TestAnAppCannotListAnothersFiles(t *testing.T) {
	for _, user := range []string{"", "4321"} {
		if user != "" && os.Geteuid() != 0 {
			continue
		}
		r := newRigAs(t, user)
		if !r.launcher.(*native).hasLandlock && !IsAppUser(r.userOf("web").uid) {
			t.Skip("this kernel has no Landlock")
		}
		db := script("db", `touch "$LODESTAR_DATA/name"`)
		db.App = "db"
		r.prepareFor("db", testRelease)
		r.prints(db, "")
		others := strings.Join([]string{r.Path("data", "db"), r.ReleaseFor("db", testRelease), r.Path("logs")}, " ")
		r.prints(script("web", `for d in `+others+`; do ls $d 2>/dev/null; done; ls . /usr $LODESTAR_DATA $LODESTAR_SERVICES $TMPDIR/ >/dev/null`), "")
	}
}

func TestAReleaseFromBeforeOwnUsersIsClosedToThem(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	shared := digest.Of([]byte("shared"))
	must(0, r.config.Install(shared, r.Release(shared), nobody, nobody))
	r.Close()
	r.open()
	r.prints(script("web", "head -c1 "+r.Release(shared)+"/run 2>/dev/null || echo closed"), "closed\n")
}

func TestAHookUsesAnotherUsersDataWithoutTakingIt(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	must(0, provideData(r.Path("data", "web"), 1000, 1001))
	probe, err := openViews([]string{r.Path("data", "web")}, account{1, 1}, account{2, 2})
	if probe.close(); errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.ENOSPC) {
		t.Skipf("this machine cannot map a mount's users: %v", err)
	}
	r.Start(hook("hook", `test -O $LODESTAR_DATA && touch $LODESTAR_DATA/new && exec sleep 100`))
	var made unix.Stat_t
	r.loop.Await(func() bool { return unix.Stat(r.Path("data", "web", "new"), &made) == nil })
	if made.Uid != 1000 || made.Gid != 1001 {
		t.Errorf("while it runs, its file is %d:%d's", made.Uid, made.Gid)
	}
}
