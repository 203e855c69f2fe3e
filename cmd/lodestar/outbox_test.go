package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
)

// put does what an app would.
func put(t *testing.T, folder, name string, content []byte) {
	t.Helper()
	must(0, os.Rename(write(t, filepath.Join(folder, ".draft"), string(content)), filepath.Join(folder, name)))
}

func randomBytes(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

func checkFiles(t *testing.T, dir string, want map[string][]byte) {
	t.Helper()
	if entries := must(os.ReadDir(dir)); len(entries) != len(want) {
		t.Errorf("%s holds %v, and should hold %d files", dir, entries, len(want))
	}
	for name, content := range want {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || !bytes.Equal(got, content) {
			t.Errorf("%s has %d bytes that are not the app's %d: %v", name, len(got), len(content), err)
		}
	}
}

func TestAnOutboxBringsFilesHomeAsPatches(t *testing.T) {
	t.Parallel()
	o := operateLab(t, "backup", nil)
	const run = `echo hello >"$LODESTAR_DATA/note" && mv "$LODESTAR_DATA/note" "$LODESTAR_OUTBOX/notes/first note" && exec sleep 600`
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/run": []byte(run)}, "artifact: f, command: [sh, run], outbox: {notes: , dumps: {keep: 2, limit: 1MB}}, "+neverLate))
	home := func(box string, crate uint64) (row api.Outbox) {
		eventually(t, fmt.Sprint("crate ", crate, " of ", box), func() bool {
			var rows []api.Outbox
			must(0, json.Unmarshal([]byte(o.run(0, "outbox", "backup/"+box, "--cluster", "mars", "-o", "json")), &rows))
			row = rows[0]
			return row.Home.Crate == crate
		})
		return row
	}
	get := func(args ...string) string {
		out := t.TempDir()
		o.run(0, append([]string{"outbox", "get", "--out", out}, args...)...)
		return out
	}
	home("notes", 1)
	checkFiles(t, get("backup/notes"), map[string][]byte{"first note": []byte("hello\n")})
	o.says(0, " 1 releases and 1 crates", "backup", filepath.Join(t.TempDir(), "backup"))
	o.says(0, " 1 releases and 1 crates", "backup", "--mirror", t.TempDir())

	folder, dump := o.find("volumes/backup/%outbox/dumps")[0], randomBytes(204_000)
	for crate := range 3 {
		put(t, folder, "dump", dump[:200_000+crate*2000])
		home("dumps", uint64(crate+1))
	}
	if row := home("dumps", 3); row.Home.Files != 2 || row.Home.Sent > 210_000 {
		t.Errorf("of three dumps that grew, the ground has %+v", row.Home)
	}
	checkFiles(t, get("backup/dumps"), map[string][]byte{"dump": dump, "dump.~2~": dump[:202_000]})
	checkFiles(t, get("backup/dumps", "--newest"), map[string][]byte{"dump": dump})
	// A second get neither overwrites a file, nor takes it for another of its size and time.
	out, other := get("backup/dumps", "--through", "2"), randomBytes(len(dump))
	o.says(0, "Wrote 1 file", "outbox", "get", "backup/dumps", "--out", out)
	modified := must(os.Stat(filepath.Join(out, "dump"))).ModTime()
	must(0, os.Chtimes(write(t, filepath.Join(out, "dump"), string(other)), modified, modified))
	o.says(0, "Wrote 1 file", "outbox", "get", "backup/dumps", "--out", out)
	checkFiles(t, out, map[string][]byte{"dump": dump, "dump.~2~": dump[:202_000], "dump.~old1~": other})
	eventually(t, "an empty folder", func() bool { return len(must(os.ReadDir(folder))) == 0 })

	put(t, folder, "large", make([]byte, 2_000_000))
	shows(t, environment(o.dir), []string{"alerts"}, "outbox-stuck")
	o.says(0, `"large" has 2 MB, and is left where it is`, "outbox")
	must(0, os.Remove(filepath.Join(folder, "large")))

	viewer := strings.TrimSpace(o.run(0, "token", "create", "vi", "--role", "viewer", "--app", "backup"))
	stranger := strings.TrimSpace(o.run(0, "token", "create", "st", "--role", "deployer", "--app", "other"))
	o.says(0, "first note", "outbox", "list", "backup/notes", "--token", viewer)
	o.says(3, "not a deployer", "outbox", "discard", "backup/notes", "--through", "1", "--token", viewer)
	o.says(0, "No outbox", "outbox", "--token", stranger)
	o.says(3, "not a viewer", "outbox", "get", "backup/notes", "--cluster", "mars", "--token", stranger)
	o.says(2, "has no outbox", "outbox", "list", "backup/other", "--cluster", "mars")
	o.says(2, "has not come", "outbox", "discard", "backup/dumps", "--through", "4")
	o.says(0, "files: 1", "outbox", "discard", "backup/dumps", "--through", "2")
	o.says(0, "outbox-discard", "audit")

	b, downloads := o.console(), t.TempDir()
	must(chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads}))
	b.visit("app?name=backup&box=dumps+mars")
	b.press("Download")
	eventually(t, "the download", func() bool { return exists(filepath.Join(downloads, "dump")) })
	checkFiles(t, downloads, map[string][]byte{"dump": dump})
	b.press("Discard")
	b.confirm("Discard")
	b.sees("keeps none of its files")

	sent := home("dumps", 3).Home.Sent
	if put(t, folder, "dump", append(dump, 1)); home("dumps", 4).Home.Sent > sent+1000 {
		t.Error("after a discard, the next dump did not come as a patch")
	}

	o.settles(2, 0, "remove", "backup", "--purge")
	eventually(t, "the end of the site's copies", func() bool {
		return len(must(filepath.Glob(filepath.Join(o.dir, "nodes/cluster/mars/*/*/data/outbox/store/manifests/*")))) == 0
	})
	checkFiles(t, get("backup/notes"), map[string][]byte{"first note": []byte("hello\n")})
}

func TestAFullOutboxDropsNothingAndIsEmptiedByCarriedMedia(t *testing.T) {
	t.Parallel()
	s := stationWithNoLink(t)
	controller, balanced := " --config "+s.config("cluster/moon/controller/1"), s.behindNginx()
	carryOut := func() {
		file := filepath.Join(t.TempDir(), "media")
		s.run("export moon "+file, 0)
		s.run("import "+file+controller, 0)
	}
	// carryBack repeats until a command prints some words, since the report follows the files.
	carryBack := func(command, words string) (file string) {
		file = filepath.Join(t.TempDir(), "media")
		eventually(t, words, func() bool {
			export := start(t, nil, strings.Fields("export ground "+file+controller)...)
			if <-export.Done; export.Status.ExitStatus() != 0 {
				return false
			}
			balanced.run("import "+file, 0)
			return strings.Contains(start(t, s.env, strings.Fields(command)...).exits(0), words)
		})
		return file
	}
	s.run("deploy --cluster moon -f "+scriptWith(t, "exec sleep 600", "  outbox: {science: {limit: 2MB, within: 1000h}}\n  "+neverLate), 0)
	carryOut()
	s.startMoon()
	folder := filepath.Join(filepath.Dir(s.config("cluster/moon/machine/0")), "data/apps/volumes/hello/%outbox/science")
	eventually(t, "the folder", func() bool { return exists(folder) })
	files := map[string][]byte{"a": randomBytes(1_300_000), "b": randomBytes(1_300_000)}
	put(t, folder, "a", files["a"])
	eventually(t, "the taking of the first file", func() bool { return !exists(filepath.Join(folder, "a")) })
	put(t, folder, "b", files["b"])

	first := carryBack("alerts", "outbox-full")
	s.as("onlooker", "viewer").run("import "+first, 3, "not a deployer")
	if checkFiles(t, folder, map[string][]byte{"b": files["b"]}); bytes.Contains(must(os.ReadFile(first)), files["a"][5000:5032]) {
		t.Error("the media hold the file in the clear")
	}
	carryOut()
	carryBack("outbox", "2 files")
	s.run("import "+first, 0)
	out := t.TempDir()
	s.run("outbox get hello/science --out "+out, 0, "The last crate is 2")
	checkFiles(t, out, files)
}

func TestAMirrorBringsBackTheFilesOfAContainersOutbox(t *testing.T) {
	t.Parallel()
	built := imagetest.Image{Name: "hello:1", Layers: [][]byte{imagetest.Shell(t)}}
	s, app := newStationOf(t, "100MB"), operator{t: t, app: "hello"}
	s.startMoon()
	// Carried, since the race detector would take minutes over the image's patch.
	image := filepath.Join(t.TempDir(), "media")
	s.run("deploy --cluster moon -f "+app.file(imagetest.Files{"image.tar": imagetest.Layout(built).Tar()}, "runtime: container, artifact: image.tar, outbox: {notes: {}}, "+neverLate+
		`, command: [sh, -c, 'cd $LODESTAR_OUTBOX/notes && pwd >.draft && mv .draft where && exec sleep 600']`), 0)
	s.run("export moon "+image, 0)
	s.run("import "+image+" --config "+s.config("cluster/moon/controller/0"), 0)
	s.shows("outbox list hello/notes", "where")
	s.run("storage", 0, "keeps 1 file")
	mirror, out := filepath.Join(t.TempDir(), "mirror"), t.TempDir()
	s.run("backup --mirror "+mirror, 0)
	for index := range s.ground {
		s.killGround(index)
		must(0, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("ground/", index), "data")))
	}
	s.run("restore "+mirror+" --config "+s.config("ground/0"), 0)
	for index := range s.ground {
		s.startGround(index)
	}
	eventually(t, "a vouching", func() bool { return s.client().Vouch(t.Context()) == nil })
	s.shows("outbox list hello/notes", "where")
	s.run("outbox", 0, "may have lost files taken after")
	s.run("outbox get hello/notes --out "+out, 0)
	checkFiles(t, out, map[string][]byte{"where": []byte("/lodestar/outbox/notes\n")})
}
