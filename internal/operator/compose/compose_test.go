package compose_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/operator/apply"
	"lodestar/internal/operator/compose"
	"lodestar/internal/protocol/spec"
)

var ships = spec.FileTargets{Targets: spec.Targets{Labels: map[string]string{"kind": "ship"}}, Waves: []map[string]string{{"ring": "canary"}}}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// project writes some files, and converts the compose.yaml among them.
func project(t *testing.T, files map[string]string) (stack compose.Stack, out string) {
	dir := filepath.Join(t.TempDir(), "shop")
	for name, text := range files {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	out = filepath.Join(dir, "apps")
	return must(compose.Convert(t.Context(), []string{filepath.Join(dir, "compose.yaml")}, out, ships)), out
}

// applied reads a stack back as apply does.
func applied(stack compose.Stack, out string) map[string]apply.File {
	must(0, stack.Write())
	files := map[string]apply.File{}
	for _, file := range must(apply.Read(out, func() ([]string, error) { return nil, nil })).Files {
		files[file.Metadata.Name] = file
	}
	return files
}

func TestAProjectBecomesAppsThatApplyReads(t *testing.T) {
	stack, out := project(t, map[string]string{
		".env": "DB_PASSWORD=open-sesame\n", "web.env": "MODE=1.10\n", "conf/site.conf": "listen 80;", "token": "abc\n",
		"compose.yaml": `
services:
  main_db:
    image: postgres:17
    container_name: shop-db
    command: -c max_connections=5
    environment: {POSTGRES_PASSWORD: "${DB_PASSWORD}", PORT: 5432, DEBUG: "no"}
    volumes: [rows:/var/lib/postgresql/data/]
    healthcheck: {test: pg_isready -p $$(PORT)}
    stop_grace_period: 1m
    mem_limit: 512m
  migrate:
    image: shop
    entrypoint: [./migrate]
    command: [up]
    depends_on: [main_db]
  web:
    build: .
    working_dir: /srv
    env_file: web.env
    environment: {URL: "postgres://shop:${DB_PASSWORD}@main_db"}
    ports: ["8080:80", "443:443"]
    depends_on: {migrate: {condition: service_completed_successfully}}
    extra_hosts: [plc=10.0.0.7]
    secrets: [token]
    volumes: ["./conf:/etc/conf.d:ro"]
secrets: {token: {file: token}}
volumes: {rows: {}}
`})
	apps := applied(stack, out)
	db, web, migrate := apps["main-db"], apps["web"], apps["migrate"]
	for want, got := range map[string][]any{
		"docker://postgres:17 [-c max_connections=5] 5432 true [/var/lib/postgresql/data] ":                      {db.Spec.Artifact, db.Spec.Args, db.Spec.Port, db.Spec.Stateful, spec.OwnVolumes(db.Spec.App), db.Spec.Privilege()},
		"map[COMPOSE_PROJECT_NAME:shop DEBUG:no HOME:$(HOME)] map[POSTGRES_PASSWORD:open-sesame]":                {db.Spec.Env, db.Secrets},
		"[/bin/sh -c pg_isready -p $$(PORT)] 1m0s 536870912":                                                     {db.Spec.Health.Exec, db.Spec.Stop.Period(), int64(db.Spec.Resources.Memory)},
		"true [./migrate up] map[main-db:0]":                                                                     {migrate.Spec.Job, migrate.Spec.Command, migrate.Spec.Needs},
		"80 [{8080 80 }] map[migrate:0] [main-db web] /srv false":                                                {web.Spec.Port, web.Spec.Publish, web.Spec.Needs, web.Spec.Discover, web.Spec.WorkingDir, web.Spec.Stateful},
		"map[main_db:main-db plc:10.0.0.7 shop-db:main-db]":                                                      {web.Spec.Hosts},
		"map[COMPOSE_PROJECT_NAME:shop MODE:1.10] map[SECRET_TOKEN:abc URL:postgres://shop:open-sesame@main_db]": {web.Spec.Env, web.Secrets},
		"map[/etc/conf.d/site.conf:{listen 80; } /run/secrets/token:{$(SECRET_TOKEN) }]":                         {web.Spec.Files},
		"web.tar {{[] map[kind:ship]} [map[ring:canary]]}":                                                       {filepath.Base(web.Spec.Artifact), web.Spec.Targets},
	} {
		if got := strings.TrimSuffix(fmt.Sprintln(got...), "\n"); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
	for _, file := range apps {
		if text := string(must(os.ReadFile(file.Path))); strings.Contains(text, "open-sesame") {
			t.Errorf("%s has the password", file.Name)
		}
	}

	t.Log("It can be repeated, but overwrites no edit.")
	must(0, stack.Write())
	must(0, os.WriteFile(web.Path, []byte("edited"), 0o644))
	must(0, os.Remove(db.Path))
	if err := stack.Write(); err == nil || string(must(os.ReadFile(web.Path))) != "edited" {
		t.Error("an edit was lost")
	} else if _, err := os.Stat(db.Path); err == nil {
		t.Error("part of it was written")
	}
}

func TestWhatIsNotKeptIsListed(t *testing.T) {
	for keys, want := range map[string]string{
		"ulimits: {nofile: 5}": "ulimits.nofile not kept",
		"cap_drop: [ALL]":      "cap_drop not kept",
		"pid: host":            "pid not kept",
		"x-note: a":            "x-note not kept",
		"deploy: {placement: {constraints: [a==b]}}": "deploy.placement.constraints not kept",
		"healthcheck: {test: 'true', interval: 5s}":  "healthcheck.interval not kept",
		"post_start: [{command: 'true'}]":            "post_start not kept",
		"environment: [A-B=c]":                       "environment.A-B not kept",
		"environment: {A: '${LODESTAR_NEVER_SET}'}":  "variable is not set",
		"ports: ['5353:53/udp']":                     "53/udp is not published",
		"ports: ['127.0.0.1:5432:5432']":             "open on all the machine's addresses",
		"expose: [80]":                               "b takes port 80 too",
		"networks: [inside]":                         "networks.inside.internal not kept",
		"volumes: [nas:/a]":                          "volumes./a.driver_opts.type not kept",
		"volumes: [shared:/a]":                       "so it is /srv/shop/shared",
		"volumes: [{type: volume, source: nas, target: /a, volume: {nocopy: true}}]": "volumes./a.volume.nocopy not kept",
		"volumes: [/etc/localtime:/etc/localtime:ro]":                                "takes a privileged token",
		"volumes: [./absent.conf:/a.conf]":                                           "apply needs it",
		"volumes: [./large:/a]":                                                      "large is more than the 32 KiB",
		"volumes: [/var/run/docker.sock:/var/run/docker.sock]":                       "Docker's socket",
		"build: ., volumes: [./large:/a]":                                            "mount a named volume there",
		"build: ., volumes: ['./large:/a:ro']":                                       "large is not mounted",
		"build: large, volumes: [./large:/a]":                                        "lasts for one start",
		"build: data, volumes: ['./data:/a']":                                        "mount a named volume there",
		"command: seed":                                                              "restarted whenever it ends",
		"environment: {PORT: 80}":                                                    "b takes port 80 too",
		"ports: ['9229:9229', '3000:3000']":                                          "PORT is 9229",
		"depends_on: [b]":                                                            "waits until that is healthy",
		"restart: always":                                                            "found only once that is healthy",
		"volumes: ['shared:/a:ro']":                                                  "hides the image's files",
		"user: me":                                                                   "compose.override.yml was not read",
		"privileged: true":                                                           "privileged: no container",
		"network_mode: service:b":                                                    "confine its traffic",
		"env_file: absent.env":                                                       "absent.env",
		"profiles: [debug]":                                                          "only in the profile debug",
	} {
		stack, _ := project(t, map[string]string{"large/file": strings.Repeat("x", spec.MaxAppSize), "data/shop.db": "\x00\xff", "compose.override.yml": "", "compose.yaml": `
services: {a: {image: a, ` + keys + `}, b: {image: b, expose: [80], healthcheck: {test: ask}, volumes: [shared:/b]}}
networks: {inside: {internal: true}}
volumes: {shared: {}, nas: {driver_opts: {type: nfs}}}`})
		if said := fmt.Sprint(stack.Services[1].Refusal, stack.Services[0].Refusal, stack.Services[0].Notes, stack.Notes); !strings.Contains(said, want) {
			t.Errorf("%s: %s", keys, said)
		}
	}
}

func TestTheExampleStackConvertsWholeWithASecretForEachShip(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "ship")
	must(0, os.CopyFS(dir, os.DirFS("../../../examples/ship")))
	must(0, os.MkdirAll(filepath.Join(dir, "keys"), 0o755))
	must(0, os.WriteFile(filepath.Join(dir, "keys/aurora"), []byte("northern"), 0o600))
	t.Setenv("SHIP", "$(LODESTAR_CLUSTER)")
	out := filepath.Join(dir, "apps")
	stack := must(compose.Convert(t.Context(), []string{filepath.Join(dir, "compose.yaml")}, out, ships))
	apps := applied(stack, out)
	for _, name := range []string{"broker", "flows", "history", "bridge"} {
		if app := apps[name].Spec; app.Port == 0 || app.Privilege() != "" || len(app.Health.Exec) == 0 {
			t.Errorf("%s: %+v", name, app)
		}
	}
	broker := apps["broker"]
	if mistakes := broker.ReadClusterSecrets(map[string]map[string]string{"aurora": nil}); mistakes != nil || broker.ClusterSecrets["aurora"]["SECRET_PASSWORD"] != "northern" {
		t.Error(broker.ClusterSecrets, mistakes)
	}
	if said := fmt.Sprint(stack.Services[0].Notes, stack.Services[1].Notes, stack.Services[2].Notes, stack.Services[3].Notes); strings.Contains(said, "not kept") {
		t.Error(said)
	}
}

func TestAClustersNameIsFilledInOrRefused(t *testing.T) {
	t.Setenv("SHIP", "$(LODESTAR_CLUSTER)")
	convert := func(keys string) (compose.Stack, string) {
		return project(t, map[string]string{"compose.yaml": `{services: {a: {image: a, ` + keys + `}}, configs: {own: {file: "${SHIP}.conf"}}}`})
	}
	app := applied(convert(`command: [--name, "${SHIP}"], healthcheck: {test: [CMD, ask, "${SHIP}"]}`))["a"].Spec
	if got := spec.ExpandCommand(append(app.Args, app.Health.Exec...), map[string]string{"LODESTAR_CLUSTER": "aurora"}); fmt.Sprint(got) != "[--name aurora ask aurora]" {
		t.Error(got)
	}
	for _, keys := range []string{
		`volumes: ["./sites/${SHIP}:/etc/app:ro"]`, `volumes: ["/srv/${SHIP}:/data"]`, `configs: [own]`,
		`env_file: [{path: "${SHIP}.env", required: false}]`, `environment: {URL: "mqtt://${SHIP}:open-sesame@broker"}`,
	} {
		if stack, _ := convert(keys); !strings.Contains(stack.Services[0].Refusal, "cluster") {
			t.Errorf("%s: %+v", keys, stack.Services[0])
		}
	}
}

func TestNoServiceHasAnothersSecretInTheClear(t *testing.T) {
	t.Setenv("COMPOSE_ENV_FILES", filepath.Join(t.TempDir(), "live.env"))
	must(0, os.WriteFile(os.Getenv("COMPOSE_ENV_FILES"), []byte("MODE=live\n"), 0o600))
	apps := applied(project(t, map[string]string{".env": "MODE=trial\n", "db.env": "DB_PASSWORD=open-sesame\n", "conf/.DS_Store": "\x00\xff", "compose.yaml": `
services:
  db: {image: db, env_file: db.env, environment: {RANDOM_ROOT_PASSWORD: 1, ALLOW_EMPTY_PASSWORD: "yes", TOKEN_TTL: 3600}}
  web:
    image: web
    volumes: ["./conf:/conf:ro"]
    environment: {LOGIN: app/open-sesame, DSN: "Host=db;Password=x1", TS_AUTHKEY: abcd, CONSOLE_PW: efgh, MODE: "${MODE}"}
`}))
	got := fmt.Sprint(apps["db"].Secrets, slices.Sorted(maps.Keys(apps["web"].Secrets)), apps["web"].Spec.Env["MODE"])
	if want := "map[DB_PASSWORD:open-sesame] [CONSOLE_PW DSN LOGIN TS_AUTHKEY]live"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAPasswordOrAKeyInsideAValueMakesItSecret(t *testing.T) {
	web := applied(project(t, map[string]string{"compose.yaml": `
services:
  web:
    image: web
    environment:
      PEM: "-----BEGIN PRIVATE KEY-----\nabcd\n-----END PRIVATE KEY-----"
      DSN: app:hunter22@tcp(db:3306)/app
      URL: postgres://app:x9/Kq+w0rd@db/app
      OPTS: -Djavax.net.ssl.keyStorePassword=changeme
      INFLUX: http://influx:8086?token=abcdef
      CONFIG: '{"password": "abcdefgh"}'
      NEO4J_AUTH: neo4j/s3cret
      BASIC_AUTH: none
      PROXY_AUTH: http://sso:8080/check
      LIMITS: max_tokens=100
`}))["web"]
	if plain := slices.Sorted(maps.Keys(web.Spec.Env)); len(web.Secrets) != 7 || slices.Contains(plain, "DSN") || !slices.Contains(plain, "PROXY_AUTH") {
		t.Errorf("%v are plain, and %d secret", plain, len(web.Secrets))
	}
}

func TestPlainSettingsStayPlainAndShortPasswordsSecret(t *testing.T) {
	t.Setenv("OLDPWD", "/var/www")
	apps := applied(project(t, map[string]string{"compose.yaml": `
services:
  db: {image: "postgres:17", environment: {POSTGRES_PASSWORD: postgres}}
  web:
    image: web
    environment: {ROOT: /var/www/html, SORTKEY: created_at, CACHE_BYPASS: /health, DSN: "app:postgres@db", SECRET_COMMONKEY: x9f3, TOKEN_BYPASS: k2m8, MAX_TOKENS: 100, DB_PASSWORD: 123, ADMIN_PW: ab}
`}))
	if got := fmt.Sprint(apps["db"].Secrets, apps["web"].Secrets); got != "map[POSTGRES_PASSWORD:postgres] map[ADMIN_PW:ab DB_PASSWORD:123 DSN:app:postgres@db SECRET_COMMONKEY:x9f3 TOKEN_BYPASS:k2m8]" {
		t.Errorf("the secrets are %s", got)
	}
}
