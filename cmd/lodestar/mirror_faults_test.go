package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	other.run("restore "+others+" --config "+other.config("ground/0"), 1, chunk+" is missing", "--partial")
}

func TestAMirrorWithADamagedReleaseRestoresTheOthers(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	first, second := writeApp(t, 1), writeApp(t, 2)
	s.run("deploy --cluster moon -f "+first, 0)
	s.run("backup --mirror "+dir, 0)
	before := must(filepath.Glob(dir + "/store/*/*"))
	s.run("deploy --cluster moon -f "+second, 0)
	s.run("backup --mirror "+dir, 0, "2 releases")
	for _, chunk := range must(filepath.Glob(dir + "/store/*/*")) {
		if !slices.Contains(before, chunk) {
			must(0, os.Remove(chunk))
		}
	}
	for index := range s.ground {
		s.killGround(index)
		must(0, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("ground/", index), "data")))
	}
	s.run("restore "+dir+" --partial --config "+s.config("ground/0"), 0, "Left out the release")
	for index := range s.ground {
		s.startGround(index)
	}
	eventually(t, "a vouching", func() bool { return s.client().Vouch(t.Context()) == nil })
	s.run("backup --mirror "+t.TempDir(), 1, "without 1 releases")
	const lost = "no replica of the ground has its release"
	var explained string
	eventually(t, "the loss to be known", func() bool { explained = s.run("explain hello", 0); return strings.Contains(explained, lost) })
	if strings.Contains(explained, "Hop") || strings.Contains(explained, "Patch") {
		t.Errorf("a release that nobody has is on its way:\n%s", explained)
	}
	s.run("deploy --cluster moon -f "+second, 0)
	eventually(t, "the answering replica to have the release", func() bool { return !strings.Contains(s.run("explain hello", 0), lost) })
	s.shows("backup --mirror "+t.TempDir(), "state and 2 releases")
}
