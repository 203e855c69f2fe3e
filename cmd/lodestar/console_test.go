package main

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
)

// markup would add an element, if any page took text for HTML.
const markup = `<marquee>hi</marquee>`

// zipOf packs a directory's files.
func zipOf(t *testing.T, dir string) string {
	t.Helper()
	file := must(os.Create(dir + ".zip"))
	defer file.Close()
	archive := zip.NewWriter(file)
	if err := archive.AddFS(os.DirFS(dir)); err != nil || archive.Close() != nil {
		t.Fatal("writing the archive: ", err)
	}
	return file.Name()
}

// chooseApp gives the deploy page an app that script wrote.
func (b browser) chooseApp(app string) {
	b.t.Helper()
	b.choose("spec", app)
	b.choose("archive", zipOf(b.t, filepath.Join(filepath.Dir(app), "files")))
	b.sees("app.yaml: the app hello", "B, release")
}

func (b browser) seesMarkupAsText() {
	b.t.Helper()
	b.sees(markup)
	if evaluate[bool](b, `document.querySelector('marquee') !== null`) {
		b.t.Error("text became markup")
	}
}

func TestConsoleTakesACanaryThroughFailureLogsAndRollback(t *testing.T) {
	t.Parallel()
	chromium, s := tooltest.Path(t, "chromium"), newStation(t)
	s.startMoon()
	b := s.browse(chromium)
	b.signIn(s.variable("LODESTAR_TOKEN"))

	b.goTo("d", "Deploy")
	b.choose("spec", script(t, "", "  replcas: 2\n"))
	b.sees(`app.yaml:6: spec: unknown key`)
	b.choose("archive", write(t, filepath.Join(t.TempDir(), "cut.tar.gz"), "\x1f\x8b\x08"))
	b.sees("cut.tar.gz: invalid artifact")
	// The secret's file is on the operator's machine: the ground must not look for it.
	b.chooseApp(script(t, `echo "a key of ${#KEY}"; exec sleep 600`, "  secrets: {KEY: {file: absent.txt}}\n"))
	b.fill("Secret KEY", "sesame")
	b.press("all")
	b.sees("This would be generation 1 of hello on 2 clusters")
	b.fill("Message", kb.Enter)
	s.run("status -o json", 0, "[]")
	b.press("Deploy generation 1")
	b.sees("Running 1 1/1 healthy")
	b.press("moon")
	b.press("Logs")
	b.confirm("Ask")
	b.sees("a key of 6")

	b.goTo("d", "Deploy")
	b.chooseApp(failingScript(t, `printf '`+markup+` \033[2J\n'; exit 1`))
	b.press("Add a canary")
	b.press("ring=canary")
	b.fill("Message", markup)
	b.sees("after wave 1")
	b.press("Deploy generation 2")
	b.sees("Failed on moon", "halted: it failed on moon", `\u001b[2J`, "Promote next wave")
	b.seesMarkupAsText()

	b.goTo("t", "Today")
	b.sees("1 halted", "1 failed", "exit status 1")
	b.goTo("a", "Apps")
	b.tabTo("Under way")
	b.keys(kb.Tab + kb.ArrowDown + kb.End)
	b.until(`document.activeElement.title.startsWith('hello on moon: generation 2 failed')`)
	b.keys(kb.Enter)
	b.press("Roll back")
	b.sees("back to generation 1")
	b.confirm("Roll back")
	b.sees("Running 3 1/1 healthy")
	s.run("wait hello --generation 3 --cluster moon", 0, "running")

	b.goTo("u", "Audit")
	b.sees("rollback")
	b.goTo("f", "Fleet")
	b.press("moon")
	b.sees("4 up")
}

func TestConsoleSteersWhatWaits(t *testing.T) {
	t.Parallel()
	chromium, s := tooltest.Path(t, "chromium"), newStation(t)
	// The link to mars opens in two days, so the release stays in the queue.
	plan := "a contact +0 +99999999 1 2 1000\na contact +0 +99999999 2 1 1000\na range +0 +99999999 1 2 0\n" +
		"a contact +200000 +203600 1 3 1000\na contact +200000 +203600 3 1 1000\na range +200000 +203600 1 3 60\n"
	s.run("contacts apply "+write(t, filepath.Join(t.TempDir(), "plan.ionrc"), plan), 0)
	client := s.client()
	tinyDeploy(t, client, "hello", "one", "mars")
	desired := func() api.Desired { return must(client.Status(t.Context(), api.Query{App: "hello"}))[0].Desired }
	b := s.browse(chromium)
	b.signIn(s.variable("LODESTAR_TOKEN"))

	b.goTo("c", "Contacts")
	b.press("3 days")
	b.sees("ground → mars")
	b.tabTo("Change the plan")
	b.keys(kb.Tab + kb.ArrowDown + kb.Enter)
	b.sees("One way 1m")
	b.press("hello")
	b.sees("Journey to mars", "No report has confirmed it yet", "ground → mars")
	b.press("Pause")
	b.confirm("Pause")
	s.run("status hello", 0, "paused")
	b.press("Resume")
	b.confirm("Resume")

	b.goTo("q", "Queue")
	b.press("Promote hello on mars")
	b.confirm("Change priority")
	if got := desired(); got.Priority != "urgent" {
		t.Errorf("after a promotion, the generation is %+v", got)
	}

	// Another operator deploys between the forecast and the key. The page's timers
	// are stopped meanwhile, so that it cannot forecast again.
	b.press("Cancel hello on mars")
	b.sees("This would be generation 2")
	b.tabTo("Cancel the deploy")
	evaluate[bool](b, `window.realTimeout = setTimeout, window.setTimeout = () => 0, true`)
	tinyDeploy(t, client, "hello", "two", "mars")
	evaluate[bool](b, `window.setTimeout = realTimeout, document.activeElement.click(), true`)
	b.sees("the newest generation of hello is 2, not 1", "Generation 2 was saved since your first forecast", "This would be generation 3")
	b.confirm("Cancel the deploy")
	if got := desired(); got.Generation != 3 || got.Action != api.Cancel {
		t.Errorf("after a cancellation, the generation is %+v", got)
	}
}

func TestConsolePromotesAWaveByHand(t *testing.T) {
	t.Parallel()
	chromium, s := tooltest.Path(t, "chromium"), newStation(t)
	deploy := "deploy --cluster moon,mars --wave moon --manual -f " + writeApp(t, 1)
	s.run(deploy, 0)
	b := s.browse(chromium)
	b.signIn(s.variable("LODESTAR_TOKEN"))
	evaluate[string](b, `location.hash = '#/app?name=hello'`)
	b.press("Promote next wave")
	b.sees("This lets it begin on mars")
	s.run("rollout promote hello", 0)
	b.sees("That wave has opened meanwhile")
	b.confirm("Close")

	s.run(deploy, 0)
	b.press("Promote next wave")
	b.confirm("Open the wave")
	s.run("rollout promote hello", 3, "generation 2 of hello has no wave waiting")
}

func TestConsoleKeepsToRolesAndSaysWhenItIsOutOfTouch(t *testing.T) {
	t.Parallel()
	chromium, s := tooltest.Path(t, "chromium"), newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	tinyDeploy(t, s.client(), "hidden", "one", "mars")
	b := s.browse(chromium)
	b.fill("Your token", "wrong"+kb.Enter)
	b.sees("the token is not known")
	b.signIn(s.run("token create vi --role viewer --app hello", 0))
	b.goTo("a", "Apps")
	b.sees("1 app on 1 cluster")
	b.tabTo("Under way")
	b.keys(kb.Tab + kb.ArrowDown + kb.Enter)
	b.sees("Journey to mars")
	if page := evaluate[string](b, "document.body.innerText"); strings.Contains(page, "Roll back") {
		t.Errorf("a viewer is offered actions:\n%s", page)
	}
	for _, path := range []string{"specs", "archives"} {
		const post = `.then(({upload}) => upload(path, new File([''], 'x'))).catch(error => error.kind)`
		if kind := evaluate[string](b, `(path => import('/web/upload.js')`+post+`)('`+path+`')`); kind != string(api.Forbidden) {
			t.Errorf("a viewer's post to %s gave %q", path, kind)
		}
	}
	// A request without the header is all that another site could cause.
	if status := evaluate[int](b, `fetch('/v1/caller', {credentials: 'include'}).then(response => response.status)`); status != 401 {
		t.Errorf("the browser is let in by itself, with status %d", status)
	}

	s.ground[0].Signal(syscall.SIGSTOP)
	b.sees("No connection to the ground", "Not live")
	s.ground[0].Signal(syscall.SIGCONT)
	b.sees("● Live")
	s.run("token revoke vi", 0)
	b.sees("You were signed out")
}

func TestConsoleArrowsReachEveryLineOfALongGrid(t *testing.T) {
	t.Parallel()
	const apps = 80
	chromium, s := tooltest.Path(t, "chromium"), newStation(t)
	client := s.client()
	submission := tinyDeploy(t, client, "app-1", "one", "mars")
	for number := 2; number <= apps; number++ {
		submission.App = fmt.Sprint("app-", number)
		must(client.Submit(t.Context(), submission))
	}
	b := s.browse(chromium)
	b.signIn(s.variable("LODESTAR_TOKEN"))
	b.goTo("a", "Apps")
	b.tabTo("Under way")
	b.keys(kb.Tab)
	for number := 1; number <= apps; number++ {
		b.keys(kb.ArrowDown)
		b.until(fmt.Sprintf(`document.activeElement.innerText === 'app-%d'`, number))
	}
	b.fill("Filter apps", "app-7")
	b.sees("11 apps on 1 cluster", "app-79")
}

func TestConsoleMarksOverdueReports(t *testing.T) {
	t.Parallel()
	chromium, s := tooltest.Path(t, "chromium"), newStation(t)
	clusters := month{station: s, client: s.client(), fleet: readInstallation(s.dir)}
	clusters.deploys = map[string]api.Submission{"hello": tinyDeploy(t, clusters.client, "hello", "one", "moon", "mars")}
	clusters.settle()
	b := s.browse(chromium)
	b.signIn(s.variable("LODESTAR_TOKEN"))
	b.sees("of 2 installations")

	s.killGround(0)
	s.clock.Epoch = s.clock.Epoch.Add(3 * 24 * time.Hour)
	s.startGround(0)
	b.sees("Clusters reporting on time 0 of 2", "Its report is overdue")
	b.goTo("a", "Apps")
	b.until(`document.querySelector('.cell.overdue')?.innerText.includes('3d!')`)
}

func TestConsoleSingleSignOn(t *testing.T) {
	t.Parallel()
	chromium := tooltest.Path(t, "chromium")
	var claims atomic.Value
	claims.Store(`"aud": "lodestar", "groups": ["flight"]`)
	provider := newIdentityProvider(t, &claims)
	issuer, certificate := provider.issuer, provider.certificate
	s := newStation(t).with("SSL_CERT_FILE=" + certificate)
	s.killGround(0)
	s.startGround(0)
	s.run("sso enable --client-id lodestar --issuer "+issuer+" --addr "+s.url(0), 0) // only that replica trusts the provider
	b := s.browse(chromium)
	b.press("Sign on at")
	b.sees("in no group")
	s.run("sso grant flight --role viewer", 0)
	evaluate[bool](b, fmt.Sprintf(loseOneAnswer, "v1/caller"))
	b.press("Sign on at")
	b.sees("sso:ada@example.com", "● Live")
}

func TestConsoleTicksTheClustersOfTheFileThatWasChosenLast(t *testing.T) {
	t.Parallel()
	b := newStation(t).console()
	b.goTo("d", "Deploy")
	b.sees("moon", "mars")
	choose := func(name, targets, ticked string) {
		t.Helper()
		b.choose("spec", write(t, filepath.Join(t.TempDir(), "app.yaml"), "metadata: {name: "+name+"}\nspec: {command: [run], targets: {clusters: ["+targets+"]}}\n"))
		b.sees("the app " + name)
		b.until(`[...document.querySelectorAll('.boxes :checked')].map(box => box.value).join() === '` + ticked + `'`)
	}
	choose("first", "moon", "moon")
	choose("second", "mars", "mars")
	choose("mistyped", "mars, mon", "")
	b.sees("It targets mon, and there is no such cluster")
	b.press("all")
	choose("last", "moon", "mars,moon")
}
