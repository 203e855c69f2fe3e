package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

func TestNginxRunsAsADaemonFromAFileInItsSpec(t *testing.T) {
	t.Parallel()
	nginx := tooltest.Path(t, "nginx")
	o := operateLab(t, "web", nil)
	version := func(text string) string {
		conf := `pid $(TMPDIR)/pid; error_log /dev/stderr notice; events {} http { access_log /dev/stdout;`
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			conf += kind + "_temp_path $(TMPDIR);"
		}
		conf += `server { listen 127.0.0.1:$(PORT); return 200 "` + text + ` $(KEY) $uri"; } }`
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
