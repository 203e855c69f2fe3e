package process

import (
	"os"
	"strings"
	"testing"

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
