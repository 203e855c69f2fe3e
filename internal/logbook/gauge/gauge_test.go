package gauge

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lodestar/internal/logbook"
)

func TestAnAppIsMeasuredWithAllItsProcessesAndData(t *testing.T) {
	dir, noise := t.TempDir(), make([]byte, 2_000_000)
	_, _ = rand.Read(noise)
	_ = os.Mkdir(filepath.Join(dir, "api"), 0o755)
	_ = os.Symlink("/usr", filepath.Join(dir, "api/link"))
	if err := os.WriteFile(filepath.Join(dir, "api/rows"), noise, 0o600); err != nil {
		t.Fatal(err)
	}
	// The grandchild takes 20 MB, and spins for as long as its parent lives.
	app := exec.CommandContext(t.Context(), "sh", "-c", `(x=$(printf %20000000s); echo; while kill -0 $$; do :; done); exit`)
	out, _ := app.StdoutPipe()
	if err := app.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = app.Wait() })
	_, _ = out.Read(make([]byte, 1))
	g, values := Gauge{Source: "machine/0", Data: dir, AppData: dir}, map[string]float64{}
	for values[logbook.AppCPU] == 0 || values[logbook.MachineCPU] == 0 {
		disks := 0
		for _, reading := range g.Read(map[string]logbook.Footing{"api": {Root: os.Getpid(), Volumes: []string{dir + "/absent"}}}) {
			_, _, name := reading.Key.Parts()
			if values[name] = reading.Value; name == logbook.DiskFree {
				disks++
			}
		}
		if disks != 1 || values[logbook.AppMemory] < 20e6 || values[logbook.AppData] < 2e6 || values[logbook.AppData] > 3e6 || values[logbook.MachineMemory] == 0 {
			t.Fatalf("%d disks, and %v", disks, values)
		}
	}
}
