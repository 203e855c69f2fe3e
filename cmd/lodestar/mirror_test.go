package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
)

func TestAMirrorThatFollowsTheGroundOutlivesIt(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	nightly, dir := s.as("nightly", "backup"), filepath.Join(t.TempDir(), "mirror")
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	s.as("guest", "deployer").run("backup --mirror "+dir, 3)
	nightly.run("relays", 3, "may only back up")
	nightly.run("backup --mirror "+s.dir, 2, "neither empty nor a mirror")
	nightly.run("backup --follow file", 2, "needs --mirror")
	piped := start(t, nightly.env, "backup", "-")
	piped.exits(0)
	s.run("backup verify "+piped.output, 0, "1 releases")

	following := start(t, nightly.env, "backup", "--mirror", dir, "--follow")
	mirrors := func(releases int) {
		eventually(t, "the mirror", func() bool { return strings.Contains(following.printed(), fmt.Sprint(releases, " releases")) })
	}
	mirrors(1)
	nightly.run("backup --mirror "+dir, 1, "another backup")
	s.killGround(0)
	s.run("deploy --cluster moon -f "+writeApp(t, 2), 0)
	mirrors(2)
	following.interrupt().exits(0)
	s.run("deploy --cluster moon -f "+writeApp(t, 3), 0)
	s.run("wait hello", 0)

	for index := range s.ground {
		s.killGround(index)
		must(0, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("ground/", index), "data")))
	}
	s.run("backup verify "+dir, 0, "2 releases")
	s.run("restore "+dir+"/ledger --config "+s.config("ground/0"), 2, "name the mirror's directory")
	s.run("restore "+dir+" --config "+s.config("ground/0"), 0)
	for index := range s.ground {
		s.startGround(index)
	}
	eventually(t, "a vouching", func() bool { return s.client().Vouch(t.Context()) == nil })
	s.shows("alerts", "generation-lost")
	s.run("rollback hello --cluster moon --to 2", 0)
	s.run("wait hello", 0, "running")
	s.run("backup --mirror "+dir, 3, "restored or vouched for since")
	must(0, os.Remove(filepath.Join(dir, "ledger")))
	s.run("backup --mirror "+dir, 0, "0 B was new")
}

func TestATokenThatHasMadeNoBackupRaisesAnAlert(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	nightly := s.as("nightly", "backup")
	old := func() (count int) {
		for _, alert := range must(s.client().Alerts(t.Context())) {
			if alert.Kind == api.BackupOld {
				count++
			}
		}
		return count
	}
	if old() != 0 {
		t.Error("a new token is overdue")
	}
	for index := range s.ground {
		s.killGround(index)
	}
	s.clock.Epoch = s.clock.Epoch.Add(31 * time.Hour)
	s.foundGround()
	s.shows("alerts", "backup-old", "backup/nightly")
	nightly.run("backup "+filepath.Join(t.TempDir(), "file"), 0)
	eventually(t, "the alert's end", func() bool { return old() == 0 })
}

// Four releases of 250 MB of noise are mirrored, and then one in which 1 MB has changed.
func TestWhatResticStoresOfAMirror(t *testing.T) {
	in, fleet, _ := newInstallationOf(t, measuredProgram(t))
	in.out, in.clock.Speed = t.TempDir(), 1
	in.init(strings.ReplaceAll(fleet, "1GB", "10GB"))
	in.install(three("ground")...)
	dir, repository := t.TempDir(), t.TempDir()
	restic := func(args ...string) string {
		return launch(t, []string{tooltest.Path(t, "restic"), "--no-cache", "--repo", repository}, []string{"RESTIC_PASSWORD=test"}, args...).exits(0)
	}
	timed := func(args ...string) {
		began := time.Now()
		t.Log(strings.TrimSpace(in.operate(args...)), time.Since(began).Round(10*time.Millisecond))
	}
	backUp := func() {
		timed("backup", "--mirror", dir)
		t.Log(regexp.MustCompile("Added to.*").FindString(restic("backup", dir)))
	}
	restic("init")
	var app string
	for _, name := range []string{"a", "b", "c", "d"} {
		app = heavyApp(t, name, 250e6)
		in.operate("deploy", "--cluster", "mars", "-f", app)
	}
	backUp()
	data := must(os.OpenFile(filepath.Join(filepath.Dir(app), "files", "data"), os.O_WRONLY, 0))
	must(io.CopyN(io.NewOffsetWriter(data, 100e6), rand.Reader, 1e6))
	must(0, data.Close())
	in.operate("deploy", "--cluster", "mars", "-f", app)
	backUp()
	backUp()
	restored := t.TempDir()
	restic("restore", "latest", "--target", restored)
	timed("backup", "verify", filepath.Join(restored, dir))
}
