package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAMirrorRefusesAnotherFleetWhoseKeyIsLaterAndNamesAFileThatARestoreLacks(t *testing.T) {
	t.Parallel()
	ours, other := newStation(t), newStation(t)
	dir, others := t.TempDir(), t.TempDir()
	ours.run("backup --mirror "+dir, 0)
	other.run("backup --mirror "+others, 0)
	file := filepath.Join(other.dir, "..", "fleet.yaml")
	write(t, file, strings.Replace(string(must(os.ReadFile(file))), "{node: 1,", "{node: 1, keyVersion: 1,", 1))
	other.init()
	for index := range other.ground {
		other.killGround(index)
		other.startGround(index)
	}
	other.run("fleet apply "+other.dir, 0, "ground: key version 1")
	for version := range 5 { // so that its ledger is the longer
		other.run("deploy --cluster moon -f "+writeApp(t, version+1), 0)
	}
	other.run("backup --mirror "+dir, 3, "the ground is another")
	other.run("backup --mirror "+others, 0)

	chunk := must(filepath.Glob(others + "/store/*/*"))[0]
	must(0, os.Remove(chunk))
	other.killGround(0)
	must(0, os.RemoveAll(filepath.Join(other.dir, "ground/0/data")))
	other.run("restore "+others+" --config "+other.config("ground/0"), 1, chunk+" is missing")
}
