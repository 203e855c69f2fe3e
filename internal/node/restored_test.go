package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/cluster/agent/datatag"
	"lodestar/internal/node/config"
)

func TestRestoredFailsWhereItFindsNoState(t *testing.T) {
	image := t.TempDir()
	for name, data := range map[string]string{"a path that leads out of the image": filepath.Join(image, "absent"), "a partition that is not mounted": image} {
		if Restored(config.Node{Data: data}) == nil {
			t.Errorf("it says that %s has forgotten", name)
		}
	}
	if err := os.Mkdir(filepath.Join(image, "kv"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Restored(config.Node{Data: image}); err != nil {
		t.Error(err)
	}
}

func TestRestoredMakesAMachinesKeeperForgetToo(t *testing.T) {
	for name, node := range map[string]config.Node{"an agent": {Role: config.Agent}, "a controller's own": {Role: config.Controller, Agent: true}} {
		node.Data = t.TempDir()
		machine := node.AgentPart().Data
		slots, keeper := filepath.Join(machine, "kv"), filepath.Join(machine, "known")
		err := errors.Join(os.MkdirAll(slots, 0o700), os.MkdirAll(filepath.Join(node.Data, "kv"), 0o700), os.WriteFile(keeper, nil, 0o600))
		if err := errors.Join(err, Restored(node)); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(keeper); err == nil {
			t.Errorf("%s keeps its record", name)
		}
		if _, err := os.Stat(slots); err != nil {
			t.Errorf("%s has lost its slots: %v", name, err)
		}
	}
}

func TestRestoredMarksEachReplicasDataAsOld(t *testing.T) {
	for name, node := range map[string]config.Node{"an agent": {Role: config.Agent}, "a controller's own": {Role: config.Controller, Agent: true}} {
		node.Data = t.TempDir()
		machine := node.AgentPart().Data
		tags := filepath.Join(machine, "apps", "since")
		err := errors.Join(os.MkdirAll(tags, 0o700), os.MkdirAll(filepath.Join(node.Data, "kv"), 0o700), os.WriteFile(filepath.Join(machine, "known"), nil, 0o600))
		for _, tag := range []string{"web", "db", "db@replica"} {
			err = errors.Join(err, os.Symlink(datatag.Encode(1), filepath.Join(tags, tag)))
		}
		if err := errors.Join(err, Restored(node)); err != nil {
			t.Fatal(err)
		}
		if marked, _ := filepath.Glob(filepath.Join(tags, "*@putback")); len(marked) != 1 || filepath.Base(marked[0]) != "db@putback" {
			t.Errorf("%s has marked %v", name, marked)
		}
	}
}

func TestEachPageThatNamesTheAppsFolderNamesAHostedAgentsToo(t *testing.T) {
	hosted := filepath.Join(config.Node{Role: config.Controller, Agent: true, Data: "data"}.AgentPart().Data, appsDir)
	for _, pattern := range []string{"../../docs/*.md", "../operator/cli/*.go", "../operator/cli/help/*"} {
		pages, _ := filepath.Glob(pattern)
		for _, page := range pages {
			text, _ := os.ReadFile(page)
			if bytes.Contains(text, []byte("data/apps/")) && !bytes.Contains(text, []byte(hosted)) && !strings.HasSuffix(page, "_test.go") {
				t.Errorf("%s names data/apps, and not %s", page, hosted)
			}
		}
		if len(pages) == 0 {
			t.Errorf("nothing matches %s", pattern)
		}
	}
}

func TestAnAgentNoticesTheRestoredOfAnEarlierRelease(t *testing.T) {
	for files, marks := range map[string]int{"": 0, "known known.ballast": 0, "known.ballast": 1} {
		machine := &process{Node: config.Node{Data: t.TempDir()}}
		tags := machine.dataPath("apps/since")
		err := errors.Join(os.MkdirAll(tags, 0o700), os.Symlink(datatag.Encode(1), filepath.Join(tags, "db@replica")))
		for name := range strings.FieldsSeq(files) {
			err = errors.Join(err, os.WriteFile(machine.dataPath(name), nil, 0o600))
		}
		made := 0
		for range 2 {
			err = errors.Join(err, noteEarlierRestored(machine))
			if os.Remove(filepath.Join(tags, "db@putback")) == nil {
				made++
			}
		}
		if made != marks || err != nil {
			t.Errorf("with %q, two starts made %d marks: %v", files, made, err)
		}
	}
}
