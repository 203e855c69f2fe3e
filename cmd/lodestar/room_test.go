package main

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/platform/exit"
)

// sealedApp writes an app that has some random bytes.
func sealedApp(t *testing.T, size int) string {
	content, dir := make([]byte, size), t.TempDir()
	rand.Read(content)
	write(t, filepath.Join(dir, "files", "model.enc"), string(content))
	return write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: sealed}\nspec: {artifact: files, command: [sleep, '600']}\n")
}

func TestDeployAndExplainNameTheDearestFiles(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster moon -f "+sealedApp(t, 100_000), 0, "cost the most", `"model.enc"`, "plain bytes")
	s.shows("explain sealed", "it went as plain bytes")
}

func TestTheLastOfTheGroundsDiskIsForUrgentDeploys(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	var fills []func()
	for index, target := range three("ground") {
		s.killGround(index)
		fills = append(fills, smallDisk(t, s.node(target).Data))
		s.startGround(index)
	}
	for range 2 {
		s.run("deploy --cluster moon -f "+sealedApp(t, 1000), 0)
	}
	for index, target := range three("ground") {
		spacer := write(t, filepath.Join(s.node(target).Data, "spacer"), string(make([]byte, 10<<20)))
		fills[index]()
		must(0, os.Remove(spacer))
	}
	s.shows("replicas", "short of disk")
	s.run("deploy --cluster moon -f "+sealedApp(t, 1000), int(exit.Error), "short of disk")
	s.run("rollback sealed --cluster moon", 0)
	s.run("deploy --cluster moon --priority urgent -f "+sealedApp(t, 100_000), 0)
	eventually(t, "three replicas to say that they are short", func() bool { return s.metric("lodestar_disk_short", three("ground")...) == 3 })
}
