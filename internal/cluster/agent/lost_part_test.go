package agent

import (
	"testing"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

func TestAReplicaWithARestoreWaitsIfOneFolderOfSeveralIsEmptied(t *testing.T) {
	for name, c := range map[string]struct{ restores, logs, ended, waits bool }{
		"beside logs":           {restores: true, logs: true, waits: true},
		"as the logs were":      {restores: true},
		"as the app ended":      {restores: true, logs: true, ended: true},
		"with nothing to load ": {logs: true},
	} {
		s, app := newBench(t).agent.slot("web"), spec.DefaultApp()
		if app.Stateful = true; c.restores {
			app.Restore = spec.Restore{From: "web/dumps", Command: []string{"load"}}
		}
		s.Version, s.DataSince, s.replica = order.NewVersion(digest.Of(nil), app, 0), 1, 1
		find := func(rows, logs, ended bool) {
			s.weighContents(Contents{Folders: map[string]Folder{"-rows": {Identity: 1, Files: rows}, "-logs": {Identity: 3, Files: logs}}}, ended)
		}
		find(true, true, false)
		for range 2 {
			if find(false, c.logs, c.ended); s.lacksData(s.Version) != c.waits {
				t.Errorf("%s: whether it waits is %v", name, !c.waits)
			}
		}
	}
}
