package process

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestARecordThatCannotBeReadIsNotDamaged(t *testing.T) {
	needRoot(t) // any other agent bars its own user from its memory
	// Nothing is mapped at address 0, so a read of this file fails as a bad disk's does.
	if _, err := readRecord("/proc/self/mem", "a"); !errors.Is(err, unix.EIO) || errors.Is(err, errDamaged) {
		t.Errorf("it gave %v", err)
	}
}

func TestADamagedRecordNamesNoMachine(t *testing.T) {
	whole := record{Format: recordFormat, Instance: script("a", "true"), Shim: 3}
	whole.Instance.Env = map[string]string{"LODESTAR_CLUSTER": "mars"}
	path := filepath.Join(t.TempDir(), whole.Instance.ID)
	for want, data := range map[string][]byte{"mars": whole.encode(), "": bytes.Replace(whole.encode(), []byte("mars"), []byte("lars"), 1)} {
		must(0, os.WriteFile(path, data, 0o600))
		if got := RecordedEnv(path)["LODESTAR_CLUSTER"]; got != want {
			t.Errorf("it names %q, not %q", got, want)
		}
	}
}
