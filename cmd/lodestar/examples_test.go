package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/kube/kubetest"
)

// exampleCopy is a copy of the examples.
type exampleCopy struct {
	t   *testing.T
	dir string
}

func (e exampleCopy) edit(file, old, replacement string) {
	e.t.Helper()
	path := filepath.Join(e.dir, file)
	text := string(must(os.ReadFile(path)))
	if !strings.Contains(text, old) {
		e.t.Fatalf("%s has no %q", file, old)
	}
	write(e.t, path, strings.Replace(text, old, replacement, 1))
}

// exampleRepository fits the examples to the lab, and also gives the directory of PostgreSQL's programs.
func exampleRepository(t *testing.T) (repository exampleCopy, programs string) {
	installed := must(filepath.Glob("/usr/lib/postgresql/*/bin"))
	if len(installed) == 0 {
		tooltest.Lacks(t, "Debian's postgresql")
	}
	repository = exampleCopy{t, t.TempDir()}
	must(0, os.CopyFS(repository.dir, os.DirFS("../../examples")))
	repository.edit("db/app.yaml", "/usr/lib/postgresql/15/bin", installed[0])
	// The lab's clock would leave initdb 18 seconds. A busy disk can take minutes over its thousand syncs.
	repository.edit("db/app.yaml", "initdb -D", "initdb --no-sync -D")
	repository.edit("db/app.yaml", "hooks:\n", "hooks:\n    timeout: 5h\n")
	repository.edit("db/app.yaml", "deadline: 1h", "deadline: 5h")
	repository.edit("backup/app.yaml", "30 2 * * *", "*/5 * * * *")
	return repository, installed[0]
}

func TestTheExampleRepositoryIsAppliedUpgradedAndRolledBack(t *testing.T) {
	t.Parallel()
	tooltest.Path(t, "nginx")
	examples, _ := exampleRepository(t)
	o, repository, edit := operateLab(t, "web", nil), examples.dir, examples.edit
	apply := func(saved int) {
		t.Helper()
		printed := start(t, append(environment(o.dir), "DB_PASSWORD=open sesame"), "apply", "-f", repository, "--prune", "-o", "json").exits(0)
		if got := strings.Count(printed, `"saved"`); got != saved {
			t.Fatalf("%d apps were saved, not %d:\n%s", got, saved, printed)
		}
		for _, app := range []string{"db", "schema", "backup", "web"} {
			o.run(0, "wait", app)
		}
	}
	dumps := func(text string) {
		t.Helper()
		eventually(t, "a dump with "+text, func() bool {
			// The job may not have run yet, or may be writing.
			out := t.TempDir()
			c := start(t, environment(o.dir), "fetch", "backup", "--cluster", "mars", "dump.sql", "--out", out, "--wait")
			if <-c.Done; c.Status != 0 {
				t.Log(c.printed())
				return false
			}
			dump := string(must(os.ReadFile(filepath.Join(out, "dump.sql"))))
			return strings.Contains(dump, text) && strings.Contains(dump, "database dump complete")
		})
	}
	serves := func(text string) {
		t.Helper()
		eventually(t, text, func() bool { return strings.Contains(fetch("http://127.0.0.1:"+o.portOf("web")+"/"), text) })
	}
	apply(4)
	serves("Station news")
	dumps("kelvin real NOT NULL")
	apply(0)

	edit("db/app.yaml", "max_connections = 20", "max_connections = 30")
	edit("web/site/index.html", "Station news", "Storm warning")
	apply(2)
	serves("Storm warning")
	edit("schema/sql/schema.sql", ";", "; alter table readings add column if not exists sensor text;")
	apply(1)
	dumps("sensor text")

	o.settles(3, 0, "rollback", "web")
	serves("Station news")
	o.app = "db"
	o.settles(3, 0, "rollback", "db")
	eventually(t, "the report of a run", func() bool {
		var rows []api.Status
		must(0, json.Unmarshal([]byte(o.run(0, "status", "backup", "-o", "json")), &rows))
		runs := rows[0].Observed.Runs
		return runs != nil && runs.Count > runs.Failures+1 && !runs.Failing
	})
	o.says(0, "kind: Job", "get", "backup")
}

func TestTheExampleChartIsRenderedAppliedUpgradedAndRolledBack(t *testing.T) {
	t.Parallel()
	helm, k, chart := tooltest.Path(t, "helm"), kubetest.Start(t, runInFamily), t.TempDir()
	o := operateLab(t, "status-page", nil, "--kubeconfig", k.Kubeconfig)
	must(0, os.CopyFS(chart, os.DirFS("../../examples/status-page")))
	// The test's kubelet pulls an image, and does not run it.
	image := imagetest.Image{Name: "nginx:1.27", Layers: [][]byte{imagetest.Layer(imagetest.File("version", "1.27"))}}
	imagetest.Files{"release/images/nginx.tar": image.Docker().Tar()}.Write(chart)
	apply := func(action string, generation int, values ...string) {
		t.Helper()
		rendered := must(os.Create(filepath.Join(chart, "release/page.yaml")))
		must(0, runInFamily(t.Context(), rendered, append([]string{helm, "template", o.app, chart}, values...)...))
		must(0, rendered.Close())
		o.says(0, action, "apply", "-f", filepath.Join(chart, "app.yaml"), "-o", "json")
		o.run(0, "wait", o.app, "--generation", fmt.Sprint(generation))
	}
	shows := func(message string, replicas int) (checksum string) {
		t.Helper()
		const core = "/api/v1/namespaces/default/"
		k.Await("the pods", func() bool { return len(k.Pods()) == replicas })
		if page := k.Get(core+"configmaps/status-page").Text("data", "index.html"); page != "<h1>"+message+"</h1>" || k.Get(core+"services/status-page") == nil {
			t.Fatalf("the page is %q, or has no service", page)
		}
		return k.Pods()[0].Text("metadata", "annotations", "checksum/page")
	}
	apply(`"saved"`, 1)
	first := shows("All systems normal", 2)
	apply(`"unchanged"`, 1)
	apply(`"saved"`, 2, "--set", "message=Dust storm,replicas=3")
	second := shows("Dust storm", 3)
	o.settles(3, 0, "rollback", o.app)
	if third := shows("All systems normal", 2); second == first || third != first {
		t.Errorf("the pods had the pages %s, %s and %s", first, second, third)
	}
}
