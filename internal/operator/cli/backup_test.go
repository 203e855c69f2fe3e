package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

func backupLacking(t *testing.T, lacking *int) []byte {
	return backupOf(t, media.Label{Lacking: lacking}, nil)
}

func backupOf(t *testing.T, label media.Label, source media.Source) []byte {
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
	if err := media.Write(t.Context(), &file, label, source); err != nil {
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

func TestAPartialBackupReplacesOnlyOneThatHasNothingThatItLacks(t *testing.T) {
	source, err := store.Open(t.TempDir(), func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	kept, err := release.New(nil)
	if err == nil {
		err = source.Commit(kept)
	}
	if err != nil {
		t.Fatal(err)
	}
	path, lost := filepath.Join(t.TempDir(), "ground.bak"), digest.Of([]byte("lost"))
	one := media.Label{Lacking: new(1), Absent: []digest.Sum{lost}, Releases: []digest.Sum{kept.ID()}}
	both := media.Label{Lacking: new(2), Absent: []digest.Sum{lost, kept.ID()}}
	for i, step := range []struct {
		label media.Label
		name  string
	}{{one, ".partial-1"}, {one, ".partial-1"}, {both, ".partial-2"}, {both, ".partial-2"}, {one, ".partial-1"}} {
		step.label.Site = fmt.Sprint(i)
		file := backupOf(t, step.label, source)
		_, err := saveBackup(t.Context(), path, bytes.NewReader(file), api.Replica{})
		if written, _ := os.ReadFile(path + step.name); err == nil || !bytes.Equal(written, file) {
			t.Errorf("backup %d should fail, and be in ground.bak%s: %v", i, step.name, err)
		}
	}
}
