package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"lodestar/api"
)

func TestEachFileOfABoxGetsANameOfItsOwnOnEverySystem(t *testing.T) {
	var box []api.OutboxFile
	const names = "Case case \u00e5 a\u030a dot. dot a:x a%3Ax CON nul.txt"
	for name := range strings.FieldsSeq(names) {
		box = append(box, api.OutboxFile{Name: name, Crate: 1})
	}
	for on, want := range map[system]string{
		"linux":   names,
		"darwin":  "Case.~1~ case \u00e5.~1~ a\u030a dot. dot a:x a%3Ax CON nul.txt",
		"windows": "Case.~1~ case \u00e5.~1~ a\u030a dot%2E dot a%3Ax.~1~ a%3Ax %43ON %6Eul.txt",
	} {
		var got []string
		for _, file := range placeFiles(on, box, "") {
			got = append(got, file.Path)
		}
		if !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("on %s they are %q", on, got)
		}
	}
}

// Any system may have a disk that folds names, such as a stick with exFAT.
func TestADownloadNeverReplacesAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "case")
	var naming sync.Mutex
	save := func(text string) error {
		return writeNew(path, &naming, func(w io.Writer) error { _, err := io.WriteString(w, text); return err })
	}
	first, second := save("first"), save("second")
	if text, _ := os.ReadFile(path); first != nil || second == nil || string(text) != "first" {
		t.Errorf("the file has %q, after %v and %v", text, first, second)
	}
}
