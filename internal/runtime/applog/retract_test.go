package applog

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARetractedWriteLeavesNoTrace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	w := NewWriter(path)
	defer w.Close()
	_, _ = w.Write([]byte("key"))
	_, _ = w.Write([]byte("Y29\n"))
	w.Retract(4)
	_, _ = w.Write([]byte("***\n"))
	if text, err := os.ReadFile(path); string(text) != "key***\n" {
		t.Errorf("the log has %q: %v", text, err)
	}
}
