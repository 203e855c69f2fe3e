package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/platform/exit"
)

func TestPatchMakeAndApply(t *testing.T) {
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	text := patchtest.Text(1, 20_000)
	next := patchtest.Files{"bin/app": patchtest.Edit(1, text, 2), "notes": []byte("new")}
	patchtest.Must(t,
		os.WriteFile(at("old.tar.gz"), patchtest.Gzip(t, patchtest.Tar(t, patchtest.Files{"bin/app": text}), 6), 0o644),
		os.WriteFile(at("new.zip"), patchtest.Zip(t, next), 0o644))
	run := func(want exit.Code, says string, verb string, names ...string) patchResult {
		t.Helper()
		args := []string{"patch", verb, "-o", "json"}
		for _, name := range names {
			args = append(args, at(name))
		}
		var out, errs bytes.Buffer
		if code := Run(t.Context(), args, nil, &out, &errs); code != want || !strings.Contains(errs.String(), says) {
			t.Fatalf("%s %v: exit %d: %s", verb, names, code, errs.String())
		}
		var result patchResult
		if want == exit.Done {
			patchtest.Must(t, json.Unmarshal(out.Bytes(), &result))
		}
		return result
	}

	made := run(exit.Done, "", "make", "old.tar.gz", "new.zip", "patch")
	applied := run(exit.Done, "", "apply", "old.tar.gz", "patch", "applied")
	if made.PatchBytes > 150 || made.PatchBytes != applied.PatchBytes || made.Release != applied.Release {
		t.Errorf("made %+v, applied %+v", made, applied)
	}
	for name, want := range next {
		if got, err := os.ReadFile(filepath.Join(at("applied"), name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s is wrong: %v", name, err)
		}
	}

	run(exit.BadInput, "another base", "apply", "new.zip", "patch", "out")
	run(exit.BadInput, "not a patch", "apply", "old.tar.gz", "new.zip", "out")
	run(exit.BadInput, "must be an empty directory", "apply", "old.tar.gz", "patch", "applied")
	run(exit.BadInput, "would overwrite", "make", "old.tar.gz", "new.zip", "new.zip")
	run(exit.BadInput, "does not exist", "make", "old.tar.gz", "absent", "out")
	if _, err := os.Stat(at("out")); err == nil {
		t.Error("a refused command left something behind")
	}
}

func TestPatchesOfTheFirstFormatPassBothWaysWithTheFirstRelease(t *testing.T) {
	program, dir := os.Getenv("LODESTAR_FIRST"), t.TempDir()
	if program == "" {
		t.Skip("LODESTAR_FIRST names no program")
	}
	at := func(name string) string { return filepath.Join(dir, name) }
	released := func(args ...string) (string, bool) {
		out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
		return string(out), err == nil
	}
	current := func(args ...string) (string, bool) {
		var out bytes.Buffer
		code := Run(t.Context(), args, nil, &out, &out)
		return out.String(), code == exit.Done
	}
	succeeds := func(out string, ok bool) {
		if t.Helper(); !ok {
			t.Fatal(out)
		}
	}
	var files patchtest.Files
	for n, name := range []string{"old.tar", "new.tar"} {
		files = patchtest.Files{
			"amd64": patchtest.GoProgram(t, "amd64", 2*n+1), "arm64": patchtest.GoProgram(t, "arm64", 2*n+1), "lib.so": patchtest.Library(t, n+1),
			"notes.gz": patchtest.Gzip(t, patchtest.Edit(uint64(n), patchtest.Text(1, 50_000), 20), 6),
		}
		patchtest.Must(t, os.WriteFile(at(name), patchtest.Tar(t, files), 0o644))
	}
	succeeds(current("patch", "make", "--format", "1", at("old.tar"), at("new.tar"), at("ours")))
	succeeds(released("patch", "make", at("old.tar"), at("new.tar"), at("theirs")))
	succeeds(released("patch", "apply", at("old.tar"), at("ours"), at("from ours")))
	succeeds(current("patch", "apply", at("old.tar"), at("theirs"), at("from theirs")))
	for name, want := range files {
		for _, applied := range []string{"from ours", "from theirs"} {
			if got, err := os.ReadFile(filepath.Join(at(applied), name)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s is wrong %s: %v", name, applied, err)
			}
		}
	}
	for format, flags := range map[string][]string{"2": {"--format", "2"}, "3": {"--format", "3"}, "4": nil} {
		succeeds(current(append([]string{"patch", "make", at("old.tar"), at("new.tar"), at("later")}, flags...)...))
		if why, ok := released("patch", "apply", at("old.tar"), at("later"), at("refused")); ok || !strings.Contains(why, "has format "+format) {
			t.Errorf("the released program met format %s with: %s", format, why)
		}
	}
}
