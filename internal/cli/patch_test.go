package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/exit"
	"lodestar/internal/patch/patchtest"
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
