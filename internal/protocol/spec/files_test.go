package spec

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestAnExecutableSourceThatIsNoScriptIsNamed(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"app.yaml": {Data: []byte("metadata: {name: a}\nspec: {command: [x], files: {a: {file: bare.sh}, b: {file: script.sh}, c: {file: plain}, d: {text: x}}}")},
		"bare.sh":  {Data: []byte("echo"), Mode: 0o755}, "script.sh": {Data: []byte("#!/bin/sh"), Mode: 0o755}, "plain": {Data: []byte("x")},
	})
	if err != nil {
		t.Fatal(err)
	}
	if file, err := ReadApp(dir + "/app.yaml"); err != nil || len(file.Notes) != 1 || !strings.Contains(file.Notes[0], "bare.sh") {
		t.Errorf("got %q and %v", file.Notes, err)
	}
}
