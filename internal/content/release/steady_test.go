package release

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

var longAgo = time.Unix(1e9, 0)

type sinkFunc func()

func (f sinkFunc) Put(Chunk, []byte) error { f(); return nil }

func grow(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, tarBlock))
	return errors.Join(err, file.Close())
}

func wantInvalid(t *testing.T, what string, err error, text string) {
	t.Helper()
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), text) {
		t.Errorf("%s: got %v, want %q", what, err, text)
	}
}

func TestAnArtifactThatChangesWhileItIsReadIsRefusedByName(t *testing.T) {
	for name, c := range map[string]struct {
		artifact, named string
		change          func(dir string) error
	}{
		"a file grows":     {".", "model/weights", func(dir string) error { return grow(dir + "/model/weights") }},
		"a file is cut":    {".", "model/weights", func(dir string) error { return os.Truncate(dir+"/model/weights", 1) }},
		"a file is added":  {".", "model", func(dir string) error { return os.WriteFile(dir+"/model/second", nil, 0o644) }},
		"an archive grows": {"app.tar", "app.tar", func(dir string) error { return grow(dir + "/app.tar") }},
	} {
		dir := t.TempDir()
		ok(t, errors.Join(os.Mkdir(dir+"/model", 0o755), os.WriteFile(dir+"/model/weights", noise(1, 1000), 0o644),
			os.WriteFile(dir+"/app.tar", tarOf(regular("run", noise(2, 1000))), 0o644), os.Chtimes(dir+"/model", longAgo, longAgo)))
		_, err := Read(t.Context(), filepath.Join(dir, c.artifact), sinkFunc(sync.OnceFunc(func() { ok(t, c.change(dir)) })))
		wantInvalid(t, name, err, c.named+" changed while")
	}
}

func TestALargeFileIsRefusedUntilItsWriterHasFinished(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says who writes")
	}
	dir := t.TempDir()
	ok(t, os.WriteFile(dir+"/deploy.log", nil, 0o644))
	writer := must(os.Create(dir + "/weights"))
	must(writer.Write(noise(1, largeFile)))
	_, err := Open(t.Context(), dir)
	wantInvalid(t, "a stalled download", err, "weights is still being written")

	ok(t, errors.Join(writer.Close(), os.Chtimes(dir+"/weights", longAgo, longAgo)))
	artifact := must(Open(t.Context(), dir))
	defer artifact.Close()
	ok(t, errors.Join(grow(dir+"/deploy.log"), artifact.CheckSteady(), grow(dir+"/weights")))
	wantInvalid(t, "during the upload", artifact.As(artifact.Manifest).CheckSteady(), "weights changed")
}
