package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/api"
	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/runtime/kube/kubetest"
)

// newRelayedStation has its clusters moon and mars behind the relay hub, whose
// link with the ground opens after some seconds of fleet time.
func newRelayedStation(t *testing.T, opens int) *station {
	t.Helper()
	home := t.TempDir()
	var plan string
	for link, start := range map[string]int{"1 4": opens, "4 1": opens, "4 2": 0, "2 4": 0, "4 3": 0, "3 4": 0} {
		plan += fmt.Sprintf("a contact +%d +31536000 %s 100000\na range +0 +31536000 %[2]s 0\n", start, link)
	}
	write(t, filepath.Join(home, "contacts.ionrc"), plan)
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(`ground: {node: 1, addresses: %s}
relays: [{name: hub, node: 4, storage: 100MB, addresses: [%s]}]
clusters:
  - {name: moon, node: 2, machines: 2, quota: 10MB, addresses: %s}
  - {name: mars, node: 3, machines: 1, quota: 10MB, addresses: %s}
`, addresses(), loopback(), addresses(), addresses()))
	return install(t, home, 400)
}

func TestConsoleListsAndCountsEveryTroubleWithCausesFirst(t *testing.T) {
	t.Parallel()
	s := newRelayedStation(t, 0)
	relay := start(t, nil, "relay", "--config", s.config("relay/hub"))
	s.startMoon()
	machine := start(t, nil, "agent", "--config", s.config("cluster/moon/machine/1"))
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", "  machines: {gpu: ture}\n"), 0)
	b := s.console()
	b.sees("1 stuck", "label")
	machine.Signal(syscall.SIGKILL)
	b.sees("1 machine down", "moon/machine/1")
	// What the moon last says will stand, so it must not be that a node has stalled.
	client := s.client()
	eventually(t, "a report of those two troubles alone", func() bool {
		relay.Signal(syscall.SIGSTOP)
		troubles := slices.DeleteFunc(must(client.Alerts(t.Context())), func(a api.Alert) bool { return a.Cluster != "moon" || a.Kind == api.ClusterOverdue })
		if len(troubles) != 2 {
			relay.Signal(syscall.SIGCONT)
		}
		return len(troubles) == 2
	})
	s.killGround(2)
	relay.kill()
	b.sees("Need attention 6 1 replica down, 1 relay silent, 2 overdue, 1 machine down, 1 stuck", "perhaps because of hub")
	b.until(`/Replica down.*ground\/2.*Relay silent.*hub.*Overdue.*Machine down.*Stuck.*hello/s.test(document.querySelector('.card table').innerText)`)
	s.run("deploy --cluster moon -f "+writeApp(t, 2), 0, "Warning: on moon, relay hub on the way has gone silent")
	s.run("explain hello", 0, "this relay is silent")

	// The list outlasts the replica that gave it, and a visit to another page.
	b.sees("generation 2 is pending")
	s.ground[0].Signal(syscall.SIGSTOP)
	b.visit("audit")
	b.sees("No connection to the ground")
	b.visit("")
	b.sees("Need attention 6", "Relay silent")
	b.lacks("needs a person")
}

func TestConsolePromotesAllThatShareAnUplink(t *testing.T) {
	t.Parallel()
	s := newRelayedStation(t, 5_000_000)
	client := s.client()
	tinyDeploy(t, client, "hello", "one", "moon", "mars")
	b := s.console()
	eventually(t, "the uplink's cargo for both clusters", func() bool {
		return slices.ContainsFunc(must(client.Contacts(t.Context(), "hub", 100*24*time.Hour)), func(c api.Contact) bool {
			return c.From == "ground" && len(c.Cargo) == 1 && len(c.Cargo[0].Also) == 1
		})
	})
	b.goTo("q", "Queue")
	b.until(`[...document.querySelectorAll('.card')].some(card => /ground → hub.*mars, moon/s.test(card.innerText))`)
	b.press("Promote hello on mars, moon")
	b.confirm("Change priority")
	for _, row := range must(client.Status(t.Context(), api.Query{})) {
		if row.Desired.Priority != "urgent" {
			t.Errorf("%s was not promoted", row.Cluster)
		}
	}
}

func TestConsoleWaitsOutAnUnavailableGroundOnReload(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	b := s.console()
	s.killGround(1)
	s.killGround(2)
	b.do(chromedp.Reload())
	b.sees("Waiting for the ground. This page goes on by itself")
	b.lacks("Your token")
	s.startGround(1)
	s.startGround(2)
	b.sees("● Live")
}

func TestConsoleReachesOlderEntriesAndRequests(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client := s.client()
	busy := tinyDeploy(t, client, "busy", "one", "mars")
	for range 110 {
		must(client.Submit(t.Context(), busy))
	}
	tinyDeploy(t, client, "hello", "one", "mars")
	for machine := range 7 {
		must(client.Ask(t.Context(), api.OneOff{Action: []string{"restart", "logs"}[min(machine, 1)], App: "hello", Targets: busy.Targets}))
	}
	b := s.console()
	b.goTo("u", "Audit")
	b.press("Older")
	b.until(`location.hash.includes('from=') && !document.body.innerText.includes('hello')`)
	b.fill("An app’s whole name", "hello")
	b.until(`document.querySelectorAll('tbody tr').length === 8`)

	for _, page := range []string{"app?name=hello", "cluster?name=mars"} {
		b.visit(page)
		b.sees("Logs of hello")
		b.lacks("Restart of hello")
		b.press("Older requests")
		b.sees("Restart of hello")
	}
}

func TestConsoleFiltersByTeamAndPatternAndShowsLongNames(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client, long := s.client(), "nav-"+strings.Repeat("terrain-", 6)+"maps"
	submission := tinyDeploy(t, client, "old-nav-core", "one", "mars")
	for app, team := range map[string]string{long: "", "nav-core": "flight", "radio": "flight", "oven": "galley"} {
		submission.App, submission.Spec.Team = app, team
		must(client.Submit(t.Context(), submission))
	}
	b := s.console()
	for _, filter := range [][2]string{{"flight", "nav-core,radio"}, {"team=g*", "oven"}, {"nav-*", "nav-core," + long}} {
		b.visit("apps?apps=" + filter[0])
		b.until(fmt.Sprintf(`[...document.querySelectorAll('[role=rowheader]')].map(name => name.innerText).join() === %q`, filter[1]))
	}
	b.until(`[...document.querySelectorAll('[role=rowheader]')].every(name => name.scrollWidth <= name.clientWidth)`)
}

// console opens a lab's.
func (o operator) console() browser {
	o.t.Helper()
	return (&station{t: o.t, env: environment(o.dir)}).console()
}

func TestConsoleDeploysAContainerAndRefusesAPlainArchive(t *testing.T) {
	t.Parallel()
	shell := imagetest.Shell(t)
	o := operateLabOf(t, withoutRaceDetector(t), "web", nil)
	built := imagetest.Image{Name: "web:1", Config: oci.ImageConfig{Cmd: []string{"sh", "-c", "echo inside the box; exec sleep 600"}}, Layers: [][]byte{shell}}
	app := o.file(imagetest.Files{"web.tar": imagetest.Layout(built).Tar(), "plain/run": nil}, "runtime: container, rollout: {deadline: 5h}")
	b := o.console()
	b.goTo("d", "Deploy")
	b.choose("spec", app)
	b.choose("archive", zipOf(t, filepath.Join(filepath.Dir(app), "plain")))
	b.fill("mars", " ")
	b.sees("it is not an image")
	b.until(`document.querySelector('footer .primary').disabled`)
	b.choose("archive", filepath.Join(filepath.Dir(app), "web.tar"))
	b.press("Deploy generation 1")
	b.sees("Running 1 1/1 healthy")
	b.press("Logs")
	b.confirm("Ask")
	b.sees("inside the box")
	o.settles(2, 0, "remove", "web")
}

func TestConsoleDeploysAKubernetesApp(t *testing.T) {
	t.Parallel()
	k := kubetest.Start(t, runInFamily)
	o := operateLab(t, "shop", nil, "--kubeconfig", k.Kubeconfig)
	built := imagetest.Image{Name: "web:1", Layers: [][]byte{imagetest.Layer(imagetest.File("version", "1"))}}
	files := imagetest.Files{"k/web.yaml": fmt.Appendf(nil, manifests, "1"), "k/images/web.tar": built.Docker().Tar(), "bad/web.yaml": []byte("kind: [")}
	app := o.file(files, "runtime: kubernetes, rollout: {deadline: 5h}")
	b := o.console()
	b.goTo("d", "Deploy")
	b.choose("spec", app)
	b.choose("archive", zipOf(t, filepath.Join(filepath.Dir(app), "bad")))
	b.fill("mars", " ")
	b.until(`document.querySelector('.forecast .problem')?.innerText.includes('web.yaml')`)
	b.choose("archive", zipOf(t, filepath.Join(filepath.Dir(app), "k")))
	b.press("Deploy generation 1")
	b.sees("Running 1", "Succeeded on mars")
	if pods := k.Pods(); len(pods) != 2 {
		t.Errorf("%d pods run", len(pods))
	}
	b.press("Remove")
	b.fill("mars", " ")
	b.sees("In Kubernetes on mars", "Deployment web", "Keeps: PersistentVolumeClaim data")
	b.fill("Delete its data too", " ")
	b.until(`/Deletes: .*PersistentVolumeClaim data/.test(document.querySelector('.forecast').innerText)`)
}
