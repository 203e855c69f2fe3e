package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/lab/family"
	"lodestar/internal/node/config"
)

// killNodes ends for good the nodes whose targets begin in some way.
func (o operator) killNodes(prefixes ...string) {
	var nodes []struct {
		Target string
		PID    int
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(o.dir, "nodes.json"))), &nodes))
	for _, node := range nodes {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(node.Target, prefix) }) {
			family.Signal(syscall.SIGKILL, node.PID)
		}
	}
}

// machineOf gives the number of the machine that has a path which find has returned.
func machineOf(path string) string {
	_, rest, _ := strings.Cut(path, "/mars/machine/")
	number, _, _ := strings.Cut(rest, "/")
	return number
}

func (o operator) crew(args ...string) string {
	o.t.Helper()
	return o.run(0, append(append([]string{"site"}, args...), "--config", filepath.Join(o.dir, "nodes/cluster/mars/controller/0/node.yaml"))...)
}

// awaitFile waits until some machine has a file of its apps with a text, and gives its path.
func (o operator) awaitFile(pattern, want string) (path string) {
	o.t.Helper()
	eventually(o.t, pattern+" with "+want, func() bool {
		return slices.ContainsFunc(o.find(pattern), func(found string) bool {
			text, _ := os.ReadFile(found) // it may have been set aside just now
			path = found
			return strings.Contains(string(text), want)
		})
	})
	return path
}

// keep has the cluster take a file from the app's own box.
func (o operator) keep(name, text string) {
	o.t.Helper()
	folder := o.find("volumes/" + o.app + "/%outbox/copies")[0]
	put(o.t, folder, name, []byte(text))
	shows(o.t, environment(o.dir), []string{"outbox", "list", o.app + "/copies"}, name)
}

func TestPostgreSQLReturnsWithItsRowsAfterTheCrewRetiresItsMachineOutOfContact(t *testing.T) {
	t.Parallel()
	repository, programs := exampleRepository(t)
	o := operateLab(t, "db", nil)
	must(0, os.RemoveAll(filepath.Join(repository.dir, "web")))
	repository.edit("schema/app.yaml", "-1, ", "") // no transaction can make a database
	repository.edit("schema/sql/schema.sql", ";", `;
create role reader login;
create database shop;
\connect shop
create table readings as select 213.5 as kelvin;
grant select on readings to reader;`)
	start(t, append(environment(o.dir), "DB_PASSWORD=sesame"), "apply", "-f", repository.dir).exits(0)
	o.run(0, "wait", "schema")
	eventually(t, "a dump of the rows", func() bool { // an earlier one may hold half of the migration
		out := t.TempDir()
		<-start(t, environment(o.dir), "outbox", "get", "backup/dumps", "--cluster", "mars", "--newest", "--out", out).Done
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(out, "*.sql"))), func(path string) bool {
			return strings.Contains(string(must(os.ReadFile(path))), "213.5")
		})
	})

	lost := o.find("data/db/pg/postmaster.pid")[0]
	o.killNodes("ground/", "relay/", "cluster/mars/machine/"+machineOf(lost))
	family.Signal(syscall.SIGKILL, must(strconv.Atoi(strings.Fields(string(must(os.ReadFile(lost))))[0])))
	o.crew("retire", machineOf(lost), "--switched-off")
	eventually(t, "the rows, on another machine", func() bool {
		return slices.ContainsFunc(o.find("data/db/pg/postmaster.pid"), func(path string) bool {
			text, _ := os.ReadFile(path) // the server that loads the dump may have just stopped
			const portLine, addressLine = 3, 5
			lines := strings.Split(string(text), "\n")
			if path == lost || len(lines) <= addressLine || lines[addressLine] == "" {
				return false
			}
			address := fmt.Sprintf("postgresql://admin:sesame@127.0.0.1:%s/shop", lines[portLine])
			query := launch(t, []string{filepath.Join(programs, "psql")}, nil, address, "-c", "select kelvin from readings")
			<-query.Done
			return strings.Contains(query.printed(), "213.5")
		})
	})
}

// restoringApp loads a file until it meets the word "wait" or "fail" there. Each start notes what it found.
const restoringApp = `stateful: true, outbox: {copies: }, rollout: {deadline: 5h},
  command: [sh, -c, 'cd "$LODESTAR_DATA"; echo "served $(cat rows)" >>served; exec sleep 600'],
  restore: {from: notes/copies, timeout: 100h, command: [sh, -ec, 'cd "$LODESTAR_DATA"; test ! -e rows; echo half >rows;
    if grep -q fail "$LODESTAR_RESTORE"; then echo "cannot read $LODESTAR_RESTORE_NAME"; exit 3; fi;
    while grep -q wait "$LODESTAR_RESTORE" && test ! -e go; do echo $$ >pid; sleep 0.1; done; cat "$LODESTAR_RESTORE" >rows']}`

func TestARestoreOutlivesItsAgentAndHalfOfOneIsNeverServed(t *testing.T) {
	t.Parallel()
	o := operateLab(t, "notes", nil)
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/unused": nil}, "artifact: f, "+restoringApp))
	shows(t, environment(o.dir), []string{"status"}, "notes/copies has no file on this cluster yet")
	o.keep("monday", "wait for these rows")
	o.crew("retire", machineOf(o.awaitFile("data/notes/served", "served")))
	shows(t, environment(o.dir), []string{"status"}, "is restoring its replica from notes/copies")

	pid := o.awaitFile("data/notes/pid", "\n")
	endTry(t, pid)
	o.awaitFile("aside/notes/*/data/rows", "half")
	o.awaitFile("data/notes/pid", "\n")
	o.restartAgents()
	// One that ends while no agent runs is made again.
	agent := must(config.Read(filepath.Join(o.dir, "nodes/cluster/mars/machine", machineOf(pid), config.FileName)))
	eventually(t, "its agent's return", func() bool {
		return strings.Contains(fetch("http://"+agent.Listen.Plus(config.MetricsPort).String()+"/healthz"), `"ready":true`)
	})
	write(t, filepath.Join(filepath.Dir(pid), "go"), "")
	served := string(must(os.ReadFile(o.awaitFile("data/notes/served", "served wait for these rows"))))
	if strings.Contains(served, "half") || len(o.find("aside/notes/*")) != 1 {
		t.Errorf("it noted %q, and %v were set aside", served, o.find("aside/notes/*"))
	}
	shows(t, environment(o.dir), []string{"events", "notes"}, `restored from "monday" of notes/copies`)
}

func TestARestoreThatKeepsFailingSaysWhyAndWaitsForAPerson(t *testing.T) {
	t.Parallel()
	o := operateLab(t, "notes", nil)
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/unused": nil}, "artifact: f, "+restoringApp))
	o.keep("monday", "fail")
	o.crew("retire", machineOf(o.awaitFile("data/notes/served", "served")))
	shows(t, environment(o.dir), []string{"status"}, `the restore from "monday" of notes/copies failed: exit status 3`)
	o.says(0, "cannot read monday", "logs", "notes", "--cluster", "mars", "--hook", "--wait")
	eventually(t, "each try set aside", func() bool { return len(o.find("aside/notes/*/data/rows")) == 3 })
	if served, left := o.find("data/notes/served"), o.find("data/notes/rows"); len(served) != 1 || len(left) != 0 {
		t.Fatalf("it has served on %v, and left %v in place", served, left)
	}
	apps, _, _ := strings.Cut(o.find("aside/notes/*")[0], "/aside/")
	rows := write(t, filepath.Join(apps, "data/notes/rows"), "mended by hand")
	o.run(0, "data", "adopt", "notes", "--cluster", "mars", "--machine", machineOf(rows))
	o.awaitFile("data/notes/served", "served mended by hand")
}

func TestAContainerIsRestoredBeforeItsHook(t *testing.T) {
	t.Parallel()
	built := imagetest.Image{Name: "notes:1", Layers: [][]byte{imagetest.Shell(t)}}
	o := operateLab(t, "notes", nil)
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/unused": nil}, "artifact: f, "+restoringApp))
	o.keep("monday", "old rows")
	o.keep("tuesday", "new rows")
	o.app = "twin"
	const hook = `hooks: {timeout: 5h, beforeRollout: [sh, -c, 'echo migrated >>"$LODESTAR_DATA/rows"']}, `
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"notes.tar": imagetest.Layout(built).Tar()}, "runtime: container, artifact: notes.tar, "+hook+restoringApp))
	o.awaitFile("data/twin/served", "served new rowsmigrated")
}
