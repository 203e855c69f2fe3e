package spec

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

// mounting is a stateful container with volumes such as /own and /host:/path.
func mounting(volumes string) App {
	app := DefaultApp()
	app.Runtime, app.Stateful = Container, true
	for _, text := range strings.Fields(volumes) {
		host, path, isHosts := strings.Cut(text, ":")
		if !isHosts {
			host, path = "", text
		}
		app.Volumes = append(app.Volumes, Volume{Host: host, Path: path})
	}
	return app
}

func TestAHotfixLeavesAnImageItsVolumes(t *testing.T) {
	for _, c := range []struct{ old, file, want string }{
		{"/old", "/new", "/old"},
		{"", "/new", ""},
		{"/old", "", "/old"},
		{"/disk:/old", "/disk:/new", "/disk:/old"},
		{"/data", "/disk:/data", "/data"},
		{"/data/db", "/disk:/data /certs:/certs", "/data/db /certs:/certs"},
		{"/disk:/old", "/other:/old /disk:/new", "/disk:/old"},
		{"/a:/x /b:/y", "/a:/y /b:/x", "/a:/x /b:/y"},
		{"/own /disk:/data", "/disk:/data /own", "/disk:/data /own"},
	} {
		spliced, _ := mounting(c.file).Onto(mounting(c.old))
		if err := CheckOnto(mounting(c.file), mounting(c.old), nil); err != nil || fmt.Sprint(spliced.Volumes) != fmt.Sprint(mounting(c.want).Volumes) {
			t.Errorf("%+v: got %v, %v", c, spliced.Volumes, err)
		}
	}
}

func TestASplicedSpecIsCheckedLikeAnyOther(t *testing.T) {
	for want, change := range map[string]func(old, file *App){
		"no variable LODESTAR_OUTBOX": func(old, _ *App) {
			old.Command, old.Outbox = []string{"dump", "$(LODESTAR_OUTBOX)/dumps"}, map[string]Box{"dumps": {}}
		},
		"names $(LODESTAR_OUTBOX)/dumps": func(old, file *App) {
			old.Command, old.Outbox, file.Outbox = []string{"dump", "$(LODESTAR_OUTBOX)/dumps"}, map[string]Box{"dumps": {}}, map[string]Box{"other": {}}
		},
		"no variable LODESTAR_FILES": func(old, _ *App) {
			old.Command, old.Files = []string{"serve", "$(LODESTAR_FILES)/conf"}, map[string]File{"conf": {Text: "a"}}
		},
		"names /etc/conf": func(old, _ *App) {
			old.Args, old.Files = []string{"--config=/etc/conf"}, map[string]File{"/etc/conf": {Text: "a"}}
		},
		"no variable " + UsesVariable("model"): func(_, file *App) {
			file.Uses, file.Env = []string{"model"}, map[string]string{"MODEL": "$(" + UsesVariable("model") + ")"}
		},
		"something else is at /data": func(old, file *App) {
			old.Volumes, file.Files = mounting("/data").Volumes, map[string]File{"/data": {Text: "a"}}
		},
		"writes to /data in /disk": func(old, file *App) {
			old.Volumes, file.Volumes = mounting("/disk:/data").Volumes, mounting("/other:/data").Volumes
		},
		"spec.env.DIR names /new": func(_, file *App) {
			file.Volumes, file.Env = mounting("/new").Volumes, map[string]string{"DIR": "/new/db"}
		},
		"<nil>": func(_, file *App) {
			file.Volumes, file.Env = mounting("/new").Volumes, map[string]string{"DIR": "/newer", "URL": "$(SECRET)"}
		},
	} {
		old, file := mounting(""), mounting("")
		change(&old, &file)
		if err := CheckOnto(file, old, []string{"SECRET"}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAHotfixIsNotRefusedForWhatItLeavesUnused(t *testing.T) {
	chart, needy, watched := DefaultApp(), DefaultApp(), mounting("")
	chart.Runtime, needy.Runtime, needy.Needs = Kubernetes, Kubernetes, Needs{"db": 2}
	watched.Metrics, watched.Rollout.Probation, watched.Rollout.FailIf = Metrics{HTTP: "/metrics", Keep: []string{"errors"}}, Duration(time.Hour), []string{"errors > 1"}
	if err := errors.Join(watched.Validate(), CheckOnto(needy, chart, nil), CheckOnto(mounting(""), watched, nil)); err != nil {
		t.Error(err)
	}
}
