package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/tooltest"
)

// portOf reads the port of an app that discovers itself.
func (o operator) portOf(app string) (port string) {
	eventually(o.t, "the address of "+app, func() bool {
		for _, path := range o.find("services/" + app) {
			text, _ := os.ReadFile(path) // it is tried again
			if _, found, ok := strings.Cut(strings.TrimSpace(string(text)), ":"); ok {
				port, _, _ = strings.Cut(found, "\n")
			}
		}
		return port != ""
	})
	return port
}

func nginxConf(server string) string {
	conf := `pid $(TMPDIR)/pid; error_log /dev/stderr notice; events {} http { access_log /dev/stdout;`
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		conf += kind + "_temp_path $(TMPDIR);"
	}
	return conf + `server { ` + server + ` } }`
}

func TestOneReplicaBehindNginxUpgradesWithNoFailedPost(t *testing.T) {
	t.Parallel()
	nginx, api := tooltest.Path(t, "nginx"), operateLab(t, "api", nil)
	front := operator{t: t, dir: api.dir, app: "front"}
	file := func(o operator, directives, keys string) string {
		return o.file(imagetest.Files{"f/empty": nil, "nginx.conf": []byte(nginxConf(directives))}, `artifact: f, health: {tcp: true}, stop: {grace: 5m},
  command: [`+nginx+`, -e, stderr, -c, $(LODESTAR_FILES)/nginx.conf], files: {nginx.conf: {file: nginx.conf}}, `+keys)
	}
	// An answer takes a second, so some are always under way.
	version := func(text string) string {
		return file(api, `listen $(PORT); limit_rate 400; return 200 "`+strings.Repeat(" ", 500)+text+`";`, "rollout: {maxSurge: 1, deadline: 5h}")
	}
	api.settles(1, 0, "deploy", "-f", version("one"))
	front.settles(1, 0, "deploy", "-f", file(front, "listen 127.0.0.1:$(PORT); location / { proxy_pass http://$(LODESTAR_SERVICE_API); }", "needs: {api: 1}, discover: [front], replicas: all, rollout: {deadline: 5h}"))
	url := "http://127.0.0.1:" + front.portOf("front")
	post := func() string {
		response, err := http.Post(url, "text/plain", strings.NewReader("row"))
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // one that is cut short lacks its text
		return strings.TrimSpace(string(body))
	}
	operator{t: t, dir: api.dir, app: "lodestar"}.settles(1, 0, "deploy", "-f", writeUpgrade(t, "good", ""))
	eventually(t, "an answer after the agents' upgrade", func() bool { return post() == "one" })

	loaded, unload := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer unload()
	for range 8 {
		clients.Go(func() {
			for loaded.Err() == nil {
				if got := post(); got != "one" && got != "two" {
					t.Errorf("a POST got %q", got)
					return
				}
			}
		})
	}
	api.settles(2, 0, "deploy", "-f", version("two"))
	if got := post(); got != "two" {
		t.Errorf("afterwards, a POST got %q", got)
	}
}

func TestNginxRunsAsADaemonFromAFileInItsSpec(t *testing.T) {
	t.Parallel()
	nginx := tooltest.Path(t, "nginx")
	o := operateLab(t, "web", nil)
	version := func(text string) string {
		conf := nginxConf(`listen 127.0.0.1:$(PORT); return 200 "` + text + ` $(KEY) $uri";`)
		return o.file(imagetest.Files{"f/empty": nil, "nginx.conf": []byte(conf), "key": []byte("sesame")}, `artifact: f, discover: [web],
  command: [`+nginx+`, -e, stderr, -c, $(LODESTAR_FILES)/nginx.conf], files: {nginx.conf: {file: nginx.conf}}, secrets: {KEY: {file: key}},
  health: {tcp: true}, stop: {signal: SIGQUIT}, rollout: {maxUnavailable: 50%, deadline: 5h}`)
	}
	answers := func(want string) {
		eventually(t, want, func() bool { return fetch("http://127.0.0.1:"+o.portOf("web")+"/page") == want+" sesame /page" })
	}
	o.settles(1, 0, "deploy", "-f", version("one"))
	answers("one")
	o.restartAgents()
	o.logs("GET /page")
	o.settles(2, 0, "deploy", "-f", version("two"))
	answers("two")
	o.settles(3, 0, "rollback", "web")
	answers("one")
	port := o.portOf("web")
	o.settles(4, 0, "remove", "web")
	// Another test's app may have the port by now.
	if got := fetch("http://127.0.0.1:" + port + "/gone"); strings.Contains(got, "sesame /gone") {
		t.Errorf("it still answers %q", got)
	}
}

func TestPostgreSQLKeepsItsRowsAndStopsCleanlyUnderAClient(t *testing.T) {
	t.Parallel()
	installed := must(filepath.Glob("/usr/lib/postgresql/*/bin/initdb"))
	if len(installed) == 0 {
		tooltest.Lacks(t, "Debian's postgresql")
	}
	bin, o := filepath.Dir(installed[0]), operateLab(t, "db", nil)
	version := func(connections int) string {
		return o.file(imagetest.Files{"f/empty": nil}, fmt.Sprintf(`artifact: f, stateful: true, discover: [db], env: {PATH: '%s:/bin'},
  command: [sh, -c, 'export PGDATA=$HOME/pg; test -d $PGDATA || initdb -N -U admin; exec postgres -h 127.0.0.1 -p $(PORT) -k $TMPDIR -N %d'],
  health: {exec: [pg_isready, -h, 127.0.0.1, -p, $(PORT)]}, stop: {signal: SIGINT, grace: 5m}, resources: {memory: 256MiB}, rollout: {deadline: 5h}`, bin, connections))
	}
	psql := func(statement string) *exec.Cmd {
		return exec.CommandContext(t.Context(), bin+"/psql", "-h", "127.0.0.1", "-p", o.portOf("db"), "-U", "admin", "-Atc", statement, "postgres")
	}
	gives := func(statement, want string) {
		eventually(t, want, func() bool {
			got, _ := psql(statement).Output() // it is tried again
			return strings.TrimSpace(string(got)) == want
		})
	}
	o.settles(1, 0, "deploy", "-f", version(20))
	gives("create table rows as select 'kept' as word", "SELECT 1")
	client := psql("select pg_sleep(600)")
	must(0, client.Start())
	gives("select count(*) from pg_stat_activity where wait_event = 'PgSleep'", "1")
	o.settles(2, 0, "deploy", "-f", version(30))
	gives("select word, current_setting('max_connections') from rows", "kept|30")
	if client.Wait() == nil {
		t.Error("the client was not sent away")
	}
	o.says(0, "database system was shut down at", "logs", "db", "--cluster", "mars", "--wait")
	o.settles(3, 0, "remove", "db", "--purge")
}
