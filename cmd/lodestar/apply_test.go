package main

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

func writeApplied(t *testing.T, dir, app, targets, more string) string {
	t.Helper()
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 600")
	return write(t, filepath.Join(dir, app+".yaml"), fmt.Sprintf(
		"metadata: {name: %s}\nspec:\n  artifact: files\n  command: [sh, run.sh]\n  targets: %s\n%s", app, targets, more))
}

// applies checks what apply did, as "app action generation" for each entry.
func (s *station) applies(arguments, want string) {
	s.t.Helper()
	printed := s.run("apply -o json -f "+arguments, 0)
	var results []struct {
		App, Action string
		Generation  int
	}
	if err := json.NewDecoder(strings.NewReader(printed[strings.Index(printed, "[\n"):])).Decode(&results); err != nil {
		s.t.Fatalf("%v in %s", err, printed)
	}
	if got := fmt.Sprint(results); got != want {
		s.t.Fatalf("apply -f %s did %s, want %s:\n%s", arguments, got, want, printed)
	}
}

func TestApplySavesOnlyWhatDiffers(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t).with("PASSWORD=one"), t.TempDir()
	const rest = `  secrets: {PASSWORD: {env: PASSWORD}}
  overrides: [{clusters: [mars], replicas: all}]
  env: {A: "no", B: "1.10", C: "two\nlines ", D: ""}
  files: {a.conf: {text: "  indented\n\ttabbed\r\n\n"}}
  resources: {memory: 512MiB, cpu: 0.5}
  rollout: {maxUnavailable: 25%, minHealthy: 0s}
`
	writeApplied(t, dir, "web", "{labels: {ring: canary}}", rest)
	writeApplied(t, dir, "api", "{clusters: [moon]}", "  needs: {web: 1}\n")
	s.run("apply --dry-run -f "+dir, 0, "2 would be saved", "install")
	s.applies(dir, "[{web saved 1} {api saved 1}]")
	s.applies(dir, "[{web unchanged 1} {api unchanged 1}]")

	s = s.with("PASSWORD=two")
	s.run("apply --dry-run -f "+dir, 0, "secrets.PASSWORD")
	s.applies(dir, "[{web saved 2} {api unchanged 1}]")

	// A further target gets a generation, and the others none.
	writeApplied(t, dir, "web", "{clusters: [moon, mars]}", rest)
	s.applies(dir, "[{web saved 3} {api unchanged 1}]")
	if rows := must(s.client().Status(t.Context(), api.Query{App: "web"})); rows[0].Desired.Generation != 3 || rows[1].Desired.Generation != 2 {
		t.Errorf("web is wanted as %+v", rows)
	}

	s.applies(write(t, filepath.Join(t.TempDir(), "got.yaml"), s.run("get web", 0, "- mars")), "[{web unchanged 3}]")
	s.applies(write(t, filepath.Join(t.TempDir(), "got.json"), s.run("get web -o json", 0)), "[{web unchanged 3}]")
	s.run("get web --generation 9", 2, "generation 9")

	s.run("remove web --cluster mars", 0)
	s.run("alerts", 0, "web.yaml targets this cluster")
	s.applies(dir, "[{web saved 5} {api unchanged 1}]")
	if printed := s.run("alerts", 0); strings.Contains(printed, "targets this cluster") {
		t.Errorf("the alert outlasted its cause:\n%s", printed)
	}
	s.run("rollback web --cluster moon", 0)
	s.run("apply -f "+dir, 0, "web was rolled back on moon", "1 saved")

	viewer := s.with("LODESTAR_TOKEN=" + must(s.client().CreateToken(t.Context(), "eve", []api.Grant{{Role: api.Viewer}}, 0)))
	viewer.run("apply --dry-run -f "+dir, 3, "not a deployer")
}

func TestApplyNoticesAnArchiveThatChangedUnderTheSameSizeAndTime(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	write(t, filepath.Join(dir, "web.yaml"), "metadata: {name: web}\nspec: {artifact: web.tar, command: [sh, run.sh], targets: {clusters: [moon]}}\n")
	applies := func(script string, packed int64, want string) {
		t.Helper()
		var archive bytes.Buffer
		packer, stamp := tar.NewWriter(&archive), time.Unix(1e9, 0)
		err := packer.WriteHeader(&tar.Header{Name: "run.sh", Mode: 0o644, Size: int64(len(script)), ModTime: time.Unix(packed, 0)})
		must(packer.Write([]byte(script)))
		if err := errors.Join(err, packer.Close(), os.Chtimes(write(t, filepath.Join(dir, "web.tar"), archive.String()), stamp, stamp)); err != nil {
			t.Fatal(err)
		}
		s.applies(dir, want)
		if claims := must(s.client().Claims(t.Context())); len(claims[0].Archives) != 1 || claims[0].Archives[digest.Of(archive.Bytes()).String()].IsZero() {
			t.Fatalf("the claim does not know the archive: %+v", claims)
		}
	}
	applies("exec sleep 600", 1, "[{web saved 1}]")
	applies("exec sleep 600", 1, "[{web unchanged 1}]")
	applies("exec sleep 601", 1, "[{web saved 2}]")
	applies("exec sleep 601", 2, "[{web unchanged 2}]")
	applies("exec sleep 600", 1, "[{web saved 3}]")
}

func TestPruneRemovesOnlyWhatItsDirectoryDropped(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	const moon, both = "{clusters: [moon]}", "{clusters: [moon, mars]}"
	writeApplied(t, dir, "a", both, "")
	b := writeApplied(t, dir, "b", moon, "")
	writeApplied(t, dir, "c", moon, "")
	writeApplied(t, filepath.Join(dir, "team"), "d", moon, "")
	write(t, filepath.Join(dir, "files", "settings.yaml"), "{{ not: yaml")
	write(t, filepath.Join(dir, "fleet.yaml"), "ground: {node: 1}\n")
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	const unchanged = "[{a unchanged 1} {b unchanged 1} {c unchanged 1} {d unchanged 1}]"
	s.run("apply --prune -f "+dir, 0, "4 saved, 0 removed", "Passing over")

	for text, cause := range map[string]string{
		"": "empty", "metadata: {name: b\n": "b.yaml:", "colour: blue\n": "is still there",
		"metadata: {name: b}\nspec: {artifact: files, command: [sh]}\n":                                "spec.targets is needed",
		"metadata: {name: a}\nspec: {artifact: files, command: [sh], targets: {clusters: [moon]}}\n":   "both describe",
		"metadata: {name: b}\nspec: {artifact: lost, command: [sh], targets: {clusters: [moon]}}\n":    "does not exist",
		"metadata: {name: b}\nspec: {artifact: files, command: [sh], targets: {clusters: [mon]}}\n":    `did you mean "moon"`,
		"metadata: {name: b}\nspec: {artifact: files, command: [sh], targets: {labels: {ring: no}}}\n": "no cluster has those labels",
	} {
		write(t, b, text)
		s.run("apply --prune -f "+dir, 2, cause)
	}
	write(t, b, "metadata: {name: e}\nspec: {artifact: files, command: [./lost], targets: {clusters: [moon]}}\n")
	s.run("apply --prune -f "+dir, 3, "has gained e and lost b")
	s.run("apply --prune -f "+dir+" --set "+must(s.client().Claims(t.Context()))[0].Set, 2, "nothing was pruned")
	writeApplied(t, dir, "b", moon, "")

	s.run("apply --prune -f "+t.TempDir(), 2, "holds no app file")
	s.run("apply --prune -f "+filepath.Join(dir, "lost"), 2, "no such file")
	s.applies(b+" --prune", "[{b unchanged 1}]")
	s.applies(filepath.Join(dir, "team")+" --prune", "[{d unchanged 1}]")
	other := t.TempDir()
	writeApplied(t, other, "x", moon, "")
	s.applies(other+" --prune", "[{x saved 1}]")
	s.applies(dir+" --prune", unchanged)
	scratch := t.TempDir()
	writeApplied(t, scratch, "b", moon, "")
	s.run("apply --prune -f "+scratch, 3, "add --set")

	// A pipeline checks the same repository out somewhere else.
	moved := filepath.Join(t.TempDir(), "checkout")
	if err := os.CopyFS(moved, os.DirFS(dir)); err != nil || os.Remove(filepath.Join(moved, "b.yaml")) != nil {
		t.Fatal(err)
	}
	writeApplied(t, moved, "a", moon, "")
	s.run("apply -f "+moved, 0, "No file puts b on moon", "No file puts a on mars", "0 removed")
	set := must(s.client().Claims(t.Context()))[0].Set
	s.run("apply --prune -f "+moved, 3, fmt.Sprintf("add --set %q", set))
	moved += " --set " + set
	s.run("apply --prune --dry-run -f "+moved, 0, "2 removed", "keeping its data")
	s.applies(moved+" --prune", "[{c unchanged 1} {d unchanged 1} {a removed 2} {b removed 2}]")
	s.applies(moved+" --prune", "[{a unchanged 1} {c unchanged 1} {d unchanged 1}]")
	for _, row := range must(s.client().Status(t.Context(), api.Query{})) {
		if gone := row.App == "b" || row.Cluster == "mars"; gone != (row.Desired.Action == api.Remove) || row.Desired.Purge {
			t.Errorf("%s on %s is wanted as %+v", row.App, row.Cluster, row.Desired)
		}
	}
}

func TestASettingOnTheRunningReleasePassesBulkBytes(t *testing.T) {
	t.Parallel()
	s := newStationOf(t, "1GB")
	s.startMoon()
	first := script(t, `echo "first, with $MODE"; exec sleep 600`, "  env: {MODE: old}\n")
	s.run("deploy --cluster moon --release running -f "+first, 2, "no release to take")
	s.run("deploy --cluster moon -f "+first, 0)
	s.run("wait hello", 0, "running")

	// The bulk would take this link more than five hours.
	s.run("contacts apply --epoch "+s.clock.Epoch.UTC().Format(time.RFC3339)+" "+write(t, filepath.Join(t.TempDir(), "slow.ionrc"),
		"a contact +0 +864000 1 2 1000\na contact +0 +864000 2 1 100000\na range +0 +864000 1 2 0\n"), 0)
	bulk, noise := script(t, "echo second; exec sleep 600", ""), make([]byte, 20<<20)
	_, _ = rand.Read(noise)
	write(t, filepath.Join(bulk, "..", "files", "noise"), string(noise))
	s.run("deploy --cluster moon --priority bulk -f "+bulk, 0, "generation 2")

	fix := write(t, filepath.Join(t.TempDir(), "fix.yaml"), "metadata: {name: hello}\nspec: {command: [sh, run.sh], env: {MODE: new}, "+neverLate+"}\n")
	s.run("deploy --cluster moon -f "+fix, 2, "--release")
	s.run("deploy --cluster moon --release latest -f "+fix, 2, "running")
	s.run("deploy --cluster moon --release 7 -f "+fix, 2, "no generation 7")
	s.run("deploy --cluster moon,mars --release running -f "+fix, 3, "mars has reported no release")
	for range 2 {
		s.run("deploy --cluster moon --release running --priority urgent --request-id fix -f "+fix, 0, "generation 3", "env.MODE", " 0 B ")
	}
	s.run("wait hello", 0, "running")
	s.shows("logs hello --cluster moon --wait", "first, with new")
	history := must(s.client().History(t.Context(), "hello", api.Page{}))
	if took := history[0].Clusters[0].Time.Sub(history[0].Time); took > time.Hour {
		t.Errorf("the setting took %v", took)
	}

	s.run("deploy --cluster mars --release 1 -f "+fix, 0, "generation 4")
	if history = must(s.client().History(t.Context(), "hello", api.Page{})); history[0].Release != history[3].Release {
		t.Errorf("mars was given %s, and not generation 1's %s", history[0].Release, history[3].Release)
	}
}
