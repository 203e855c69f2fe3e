package main

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACommitIsSavedAwaitedAndUndoneAsOneChange(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	commit := func(mode, canary string) {
		targets, rest := "{clusters: [moon, mars], waves: [{ring: "+canary+"}]}", "  "+neverLate+"\n  env: {MODE: "+mode+"}\n"
		writeApplied(t, dir, "db", targets, rest)
		writeApplied(t, dir, "api", targets, rest+"  needs: [db]\n")
	}
	commit("one", "canery")
	s.run("apply -f "+dir, 2, "wave 1 picks no cluster")
	commit("one", "canary")
	tiles := make([]byte, 2<<20)
	rand.Read(tiles)
	write(t, filepath.Join(dir, "tiles", "all"), string(tiles))
	large := write(t, filepath.Join(dir, "maps.yaml"), "metadata: {name: maps}\nspec: {artifact: tiles, command: [sh], targets: {clusters: [moon]}}\n")
	s.run("apply -f "+dir, 3, "maps is over the quota", "nothing was saved")
	s.run("history db", 2, "no app")
	if err := os.Remove(large); err != nil {
		t.Fatal(err)
	}
	s.run("apply -f "+dir, 0, "Change 1: db,api.", "after wave 1")
	s.run("wait --change 1 --cluster moon", 0, "api", "db")
	s.run("wait --change 1 --timeout 1s", 5, "change 1 has not settled")
	s.run("wait --change 7", 2, "no change 7")
	s.run("wait db --change 1", 2, "| --change N}")

	commit("two", "canary")
	s.run("apply -o json -f "+dir, 0, `"change": 2`, `"group": [`)
	s.run("wait --change 2 -l ring=canary", 0)
	s.run("rollback --change 2 --cluster moon --dry-run", 0, "would be change 3", "back to generation 1")
	for range 2 {
		s.run("rollback --change 2 --cluster moon --request-id undo", 0, "Saved change 3", "api, generation 3", "db, generation 3")
	}
	s.run("wait --change 3", 0)

	b := s.console()
	b.visit("app?name=api")
	b.press("Change 2")
	b.sees("These were saved together", "db")
	b.confirm("Roll back the change")
	s.run("audit", 0, "in change 4")
}

func TestALaterCommitSharesTheFateOfTheGroupThatItJoins(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	describe := func(app, mode, hook, needs string) {
		writeApplied(t, dir, app, "{clusters: [moon]}", "  "+neverLate+"\n  env: {MODE: "+mode+"}\n  hooks: {beforeRollout: ['"+hook+"']}\n  needs: ["+needs+"]\n")
	}
	describe("db", "one", "true", "")
	s.run("apply -f "+dir, 0)
	s.run("wait --change 1", 0)
	describe("db", "two", "false", "")
	describe("api", "two", "false", "db")
	s.run("apply -f "+dir, 0)
	s.run("wait --change 2", 4, "of db failed")
	describe("db", "three", "true", "")
	s.run("apply -f "+dir, 0, "Change 3: db.")
	s.run("wait --change 3", 4, "of api failed")
	eventually(t, "the revert", func() bool { return strings.Contains(s.run("status db", 0), "failed") })
	must(0, os.Remove(filepath.Join(dir, "api.yaml")))
	s.run("apply --prune -f "+dir, 0, "Change 4: db,api.")
	s.run("wait --change 4", 0)
}

func TestAJobOfAnUndoneChangeIsShownToWait(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "api", "{clusters: [mars]}", "  needs: [schema]\n")
	write(t, filepath.Join(dir, "sql", "up"), "")
	write(t, filepath.Join(dir, "schema.yaml"), "kind: Job\nmetadata: {name: schema}\nspec: {artifact: sql, command: [sh], targets: {clusters: [mars]}}\n")
	s.run("apply -f "+dir, 0)
	s.run("rollback --change 1", 0)
	s.run("explain schema", 0, "api, which was rolled back there")
}
