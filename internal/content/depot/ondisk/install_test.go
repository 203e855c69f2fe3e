package ondisk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnInstalledReleaseIsClosedToOtherUsers(t *testing.T) {
	agent, s, dir := newSite(t, 1)[3], newSample(t, []byte("private")), filepath.Join(t.TempDir(), "release")
	agent.plant(t, s)
	ok(t, agent.Install(s.ID(), dir, os.Getuid(), os.Getgid()))
	info, err := os.Stat(dir)
	if ok(t, err); info.Mode().Perm() != 0o700 {
		t.Errorf("its mode is %v", info.Mode())
	}
}
