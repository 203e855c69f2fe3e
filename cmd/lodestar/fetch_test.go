package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"lodestar/internal/content/image/imagetest"
)

func TestAFileIsFetchedFromTheCommandLineAndTheConsole(t *testing.T) {
	t.Parallel()
	o, out := operateLab(t, "camera", nil), t.TempDir()
	const run = `cd "$LODESTAR_DATA"; head -c 150000 /dev/urandom >draft; truncate -s 2G large; ln -s .. up; mv draft photo; exec sleep 600`
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/run": []byte(run)}, "artifact: f, replicas: 2, command: [sh, run], "+neverLate))
	eventually(t, "the photo", func() bool { return len(o.find("data/camera/photo")) == 2 })
	photos := o.find("data/camera/photo")
	must(0, os.Chtimes(photos[0], time.Time{}, time.Now().Add(-time.Hour)))
	sample := must(os.ReadFile(photos[1]))[8192:][:32] // gzip stores such noise as it is
	same := func(dir string) bool {
		got, _ := os.ReadFile(filepath.Join(dir, "photo")) // it is compared
		return bytes.Equal(got, must(os.ReadFile(photos[1])))
	}
	o.says(0, "requests 1 --wait --out "+out, "fetch", "camera", "--cluster", "mars", "photo", "--out", out)
	if o.says(0, "SHA-256", "requests", "1", "--wait", "--out", out); !same(out) {
		t.Error("the file is not the newest copy")
	}
	older := filepath.Base(strings.TrimSuffix(photos[0], "/data/apps/data/camera/photo"))
	if o.says(0, "from machine "+older, "fetch", "camera", "--cluster", "mars", "photo", "--machine", older, "--out", out, "--wait"); same(out) {
		t.Error("the file is not that of the machine named")
	}
	o.says(0, `"photo"`, "audit")
	o.says(2, "within the app's data directory", "fetch", "camera", "--cluster", "mars", "../other")
	o.says(4, "escapes", "fetch", "camera", "--cluster", "mars", "up/camera/photo", "--wait")
	o.says(4, "over the limit", "fetch", "camera", "--cluster", "mars", "large", "--wait")
	viewer := strings.TrimSpace(o.run(0, "token", "create", "vi", "--role", "viewer"))
	o.says(3, "not a deployer", "fetch", "camera", "--cluster", "mars", "photo", "--token", viewer)
	o.says(3, "not a deployer", "requests", "1", "--out", out, "--token", viewer)
	o.says(3, "not a deployer", "requests", "1", "--discard", "--token", viewer)
	o.says(0, "Discarded", "requests", "1", "--discard")
	if c := start(t, environment(o.dir), "requests", "1", "--out", out); !strings.Contains(c.exits(2), "the file is gone") {
		t.Errorf("a discarded file gave %s", c.printed())
	}

	b, downloads := o.console(), t.TempDir()
	must(chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads}))
	b.visit("app?name=camera")
	b.press("Fetch a file")
	b.fill("Path in the data directory", "photo")
	b.confirm("Fetch")
	b.sees("from machine")
	b.press("Download")
	eventually(t, "the download", func() bool { return same(downloads) })

	kept := func() bool {
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(o.dir, "nodes/ground/*/data/fetched/*"))), func(name string) bool {
			data, _ := os.ReadFile(name) // it may have just gone
			return bytes.Contains(data, sample)
		})
	}
	if !kept() {
		t.Fatal("the ground's disks do not show the file")
	}
	o.settles(2, 0, "remove", "camera", "--purge")
	eventually(t, "the end of the snapshots", func() bool { return len(o.find("fetched/camera")) == 0 })
	if !kept() {
		t.Fatal("the purge took the ground's copies")
	}
	for _, request := range []string{"2", "5"} {
		o.says(0, "Discarded", "requests", request, "--discard")
	}
	eventually(t, "the end of the ground's copies", func() bool { return !kept() })
}
