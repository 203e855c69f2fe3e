package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/media"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

func backupLacking(t *testing.T, lacking *int) []byte {
	var file bytes.Buffer
	w := world.New(1)
	w.NewSite("ground").Add(lan.Replica(0), func(p *world.Process) {
		group, err := replica.New(replica.Config{Loop: p, KV: p.KV(), Net: p.Net()})
		if err != nil {
			t.Fatal(err)
		}
		group.Backup(&file, func(error) {})
	}).Start()
	w.Run(time.Minute)
	if err := media.Write(t.Context(), &file, media.Label{Lacking: lacking}, nil); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestOnlyAWholeBackupReplacesAFile(t *testing.T) {
	path, whole := filepath.Join(t.TempDir(), "ground.bak"), backupLacking(t, new(0))
	save := func(file []byte, saidToLack int) error {
		_, err := saveBackup(t.Context(), path, bytes.NewReader(file), api.Replica{Lacking: saidToLack})
		return err
	}
	if err := save(whole, 1); err != nil {
		t.Fatalf("from a replica that has since fetched what it lacked: %v", err)
	}
	if save(backupLacking(t, new(1)), 0) == nil || save(backupLacking(t, nil), 1) == nil {
		t.Error("a backup that lacks a release succeeded")
	}
	if err := save(whole[:len(whole)-1], 0); api.KindOf(err) != api.Unavailable {
		t.Errorf("a backup that is cut short gave %v", err)
	}
	kept, _ := os.ReadFile(path)
	if partial, _ := filepath.Glob(path + ".partial-*"); !bytes.Equal(kept, whole) || len(partial) != 2 {
		t.Errorf("the whole backup is kept: %v; beside it are %v", bytes.Equal(kept, whole), partial)
	}
}
