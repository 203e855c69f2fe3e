package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
)

// refusesToStart starts a node, which must end at once and say why.
func refusesToStart(t *testing.T, node config.Node, status int, why string) {
	t.Helper()
	if said := start(t, nil, string(node.Role), "--config", node.Path()).exits(status); !strings.Contains(said, why) {
		t.Errorf("%s ended without %q: %s", node.Target(), why, said)
	}
}

func TestDataAndBackupsServeOnlyTheirOwnNode(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{2, 4}))
	in.init(fleet + clusterLine("phobos", 4))
	nodes := slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))
	in.install(nodes...)
	in.deploy(1, "mars", 1)
	backup := filepath.Join(t.TempDir(), "backup")
	in.operate("backup", backup)
	for _, node := range nodes {
		in.running[node].interrupt().exits(0)
	}
	staging, _, _ := newInstallation(t)
	fresh := func(of *installation, target string) config.Node {
		return must(config.Read(filepath.Join(of.out, target, config.FileName)))
	}

	// Without its owner file, a directory is as the first level left it.
	for _, claimed := range []bool{true, false} {
		for _, c := range []struct {
			data string
			node config.Node
			why  string
		}{
			{"cluster/mars/controller/1", fresh(in, "cluster/phobos/controller/1"), "mars"},
			{"cluster/mars/controller/1", fresh(staging, "cluster/mars/controller/1"), "another fleet"},
			{"cluster/mars/machine/0", fresh(in, "cluster/phobos/machine/0"), "cluster/mars/machine/0"},
			{"ground/0", fresh(staging, "ground/0"), "another fleet"},
			{"ground/0", fresh(in, "cluster/phobos/controller/0"), "holds the data of"},
			{"relay/orbiter", fresh(staging, "relay/orbiter"), "another fleet"},
		} {
			if c.node.Data = in.node(c.data).Data; !claimed {
				must(0, os.RemoveAll(filepath.Join(c.node.Data, "owner")))
			}
			must(0, c.node.Write())
			refusesToStart(t, c.node, 2, c.why)
		}
	}
	for _, node := range nodes {
		in.start(node)
	}
	in.deploy(2, "mars", 1)

	replica := fresh(staging, "ground/1")
	if said := start(t, nil, "restore", backup, "--config", replica.Path()).exits(2); !strings.Contains(said, "another fleet") {
		t.Errorf("restoring another fleet's backup: %s", said)
	}
	if os.Geteuid() != 0 {
		return
	}
	in.running["ground/0"].interrupt().exits(0)
	const user = 65534
	replica = in.node("ground/0")
	must(0, os.RemoveAll(replica.Data))
	must(0, os.Chown(replica.Dir, user, user))
	start(t, nil, "restore", backup, "--config", replica.Path()).exits(0)
	must(0, filepath.WalkDir(replica.Data, func(path string, _ fs.DirEntry, err error) error {
		if owner := must(os.Lstat(path)).Sys().(*syscall.Stat_t).Uid; owner != user {
			t.Errorf("%s belongs to user %d", path, owner)
		}
		return err
	}))
}

func TestASecondComputerWithANodesKeysIsKeptOutAndNamed(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	spares := map[string]config.Node{}
	for _, target := range []string{"ground/0", "relay/orbiter", "cluster/mars/controller/2"} {
		dir := filepath.Join(t.TempDir(), "spare")
		must(0, os.CopyFS(dir, os.DirFS(filepath.Join(in.out, target))))
		spare := must(config.Read(filepath.Join(dir, config.FileName)))
		spare.Listen.Host = loopback()
		must(0, spare.Write())
		spares[target] = spare
	}

	t.Log("A copy that was there first makes way.")
	early := start(t, nil, "ground", "--config", spares["ground/0"].Path())
	eventually(t, "the copy", func() bool { return strings.Contains(early.printed(), "started") })
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	early.exits(1)

	for target, spare := range spares {
		refusesToStart(t, spare, 1, "another computer is "+target)
		eventually(t, target+" to name its copy", func() bool {
			return stage.Health(in.node(target)).Copy != "" && strings.Contains(in.running[target].printed(), "a second computer")
		})
	}
	eventually(t, "the copies' alerts", func() bool {
		alerts := in.operate("alerts", "-o", "json")
		return strings.Contains(alerts, "replica-copied") && strings.Contains(alerts, "relay-problem")
	})
	in.deploy(1, "mars", 1)
}
