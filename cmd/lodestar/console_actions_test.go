package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/level"
)

func TestConsoleKeepsTheLinesOfAPastedSecret(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	b := s.console()
	b.goTo("d", "Deploy")
	b.chooseApp(script(t, `echo "the key has $(echo "$KEY" | wc -l) lines"; exec sleep 600`, "  secrets: {KEY: {file: key.pem}}\n"))
	b.tabTo("Secret KEY")
	b.paste("-----BEGIN KEY-----\nc2VzYW1l\nb3BlbiB1cA\n-----END KEY-----")
	b.press("ring=canary")
	b.sees("4 lines", "This would be generation 1")
	b.lacks("c2VzYW1l")
	b.press("Deploy generation 1")
	b.sees("Running 1")
	s.shows("logs hello --cluster moon --wait", "the key has 4 lines")
}

func TestConsoleChangesASettingWithNoArchive(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	s.run("apply -f "+writeApplied(t, dir, "hello", "{labels: {ring: canary}}", "  "+neverLate+"\n"), 0)
	s.run("wait hello", 0)
	b := s.console()
	b.visit("app?name=hello")
	b.press("App file")
	b.sees("applied from hello.yaml", "ring: canary", "release: ")
	b.confirm("Close")
	b.goTo("f", "Fleet")
	b.sees("Every site is at level " + level.Top.String())

	b.goTo("d", "Deploy")
	b.choose("spec", write(t, filepath.Join(dir, "got.yaml"), s.run("get hello", 0)))
	b.sees("This would be generation 2")
	b.press("Keep those that differ")
	b.sees("Nothing differs")
	b.choose("spec", writeApplied(t, dir, "hello", "{clusters: [moon]}", "  "+neverLate+"\n  env: {MODE: new}\n"))
	b.sees("A forecast needs an archive")
	b.fill("Release", kb.ArrowDown)
	b.sees("env.MODE")
	b.press("Deploy generation 2")
	b.sees("Running 2")
	if printed := s.run("audit --match APPLY", 0, "the files of hello"); strings.Contains(printed, "deploy") {
		t.Errorf("the search found too much:\n%s", printed)
	}
}

func TestConsoleSteersAnOlderGenerationThatStillWaits(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --cluster mars -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello", 0)
	s.run("deploy --cluster moon -f "+writeApp(t, 2), 0)
	s.run("wait hello", 0)
	b := s.console()
	b.visit("app?name=hello&cluster=moon")
	b.press("Resume")
	b.sees("Resume: generation 1 of hello")
	b.confirm("Resume")
	b.press("Cancel deploy")
	b.ticked("mars")
	b.confirm("Cancel the deploy")
	s.run("history hello", 0, "cancel")
}

func TestConsoleSaysWhenAPauseIsOnItsWayAndWhenItCameTooLate(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	clusters := month{station: s, client: s.client(), fleet: readInstallation(s.dir)}
	clusters.deploys = map[string]api.Submission{"hello": tinyDeploy(t, clusters.client, "hello", "one", "moon", "mars")}
	b := s.console()
	b.visit("app?name=hello")
	b.press("Pause")
	b.confirm("Pause")
	b.sees("Pause on its way")
	b.lacks("Halted")
	clusters.settle()
	b.sees("The pause came too late", "its pause came too late on mars, moon")
}

func TestConsoleRollsBackWhatFailedAndWarnsOfReturningToIt(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	s.run("wait hello", 0)
	s.run("deploy --cluster moon,mars --wave moon -f "+failingScript(t, "exit 1"), 0)
	s.run("wait hello", 4)
	b := s.console()
	b.visit("app?name=hello")
	b.press("Roll back")
	b.ticked("mars,moon")
	b.sees("mars removal, keeping its data", "moon back to generation 1")
	b.fill("Back to", kb.ArrowDown)
	b.sees("moon back to the last good release", "mars removal, keeping its data")
	b.confirm("Close")

	// The newest generation is now another cluster's, and the failure is still on screen.
	s.run("deploy --cluster mars -f "+writeApp(t, 3), 0)
	b.sees("Pending 3", "Journey to moon")
	b.tabTo("Keys")
	b.press("Roll back")
	b.ticked("moon")
	b.confirm("Roll back")
	b.sees("Running 4")

	// The first row that has this button is now the deploy to mars, and the second the failure.
	b.tabTo("Roll back to this")
	b.press("Roll back to this")
	b.sees("Generation 2 failed on moon", "it failed there", "Roll back anyway")
	b.lacks("passes over")
}

func TestConsoleShowsARestartThatFails(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	// Only the first instance is ever healthy, however long the others take to exit.
	s.run("deploy --cluster moon -f "+script(t, `mkdir "$LODESTAR_DATA/once" || exit 73; touch "$LODESTAR_DATA/$LODESTAR_INSTANCE"; exec sleep 600`,
		"  health: {exec: [test, -e, $(LODESTAR_DATA)/$(LODESTAR_INSTANCE)]}\n"), 0)
	s.run("wait hello", 0)
	b := s.console()
	b.visit("app?name=hello")
	b.press("Restart")
	b.confirm("Restart")
	b.until(`document.querySelector('.answer .badge:not(.pending)')`)
	b.until(`document.querySelector('.answer .badge.failed')?.innerText.includes('73')`)
	b.sees("Down 1 0/1 healthy")
	b.goTo("t", "Today")
	b.sees("1 down")
	b.lacks("Degraded")
}

func TestConsoleTellsARemovalFromAPurge(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.console()
	for _, fate := range []string{"keeping", "deleting"} {
		b.visit("app?name=hello")
		b.press("Remove")
		b.fill("mars", " ")
		if fate == "deleting" {
			b.fill("Delete its data too", " ")
		}
		b.sees("removal, " + fate + " its data")
		b.confirm("Remove")
		b.sees("remove, " + fate + " its data")
		b.goTo("u", "Audit")
		b.sees("routine, " + fate + " its data")
	}
}

func TestConsoleKeepsADraftForEachApp(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	tinyDeploy(t, s.client(), "other", "one", "mars")
	b := s.console()
	deployOf := func(app string) {
		b.visit("app?name=" + app)
		b.sees("Journey to mars")
		b.tabTo("Roll back")
		b.press("Deploy")
		b.sees("Deploy " + app + " 1. What")
	}
	deployOf("hello")
	b.chooseApp(script(t, "exec sleep 600", ""))
	deployOf("other")
	b.lacks("the app hello")
	deployOf("hello")
	b.sees("This would be generation 2 of hello")
}

// holdPosts keeps the page's next saves from leaving, until release() is called there.
// It drops their signal, or the page would give up on one that the test was slow to release.
const holdPosts = `window.realFetch = fetch, window.held = new Promise(resolve => window.release = resolve),
	window.fetch = (url, options) => url === 'v1/generations' ? held.then(() => realFetch(url, {...options, signal: null})) : realFetch(url, options), true`

func TestConsoleShowsTheOutcomeOfADialogThatWasClosed(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.console()
	b.visit("app?name=hello")
	for _, outcome := range []string{"the newest generation of hello is 2, not 1", "saved"} {
		evaluate[bool](b, holdPosts)
		b.press("Cancel deploy")
		b.press("Cancel the deploy")
		b.sees("Saving…")
		b.confirm("Close")
		if outcome != "saved" {
			tinyDeploy(t, s.client(), "hello", "two", "mars")
		}
		evaluate[bool](b, `window.fetch = realFetch, release(), true`)
		b.sees("Cancel the deploy of hello: " + outcome)
		b.press("Dismiss")
	}
}

func TestConsoleEndsASaveThatHangs(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.console()
	b.visit("app?name=hello")
	b.press("Pause")
	b.tabTo("Pause")
	s.ground[0].Signal(syscall.SIGSTOP)
	b.keys(kb.Enter)
	b.sees("It may or may not be saved")
	s.ground[0].Signal(syscall.SIGCONT)
	eventually(t, "an answer", func() bool {
		return evaluate[bool](b, `document.querySelector('dialog[open] .primary')?.click(), !document.querySelector('dialog[open]')`)
	})
	if pauses := strings.Count(s.run("audit", 0), "pause"); pauses != 1 {
		t.Errorf("the audit log has %d pauses", pauses)
	}
}

// loseOneAnswer lets the page's next request for a path reach the ground, and answers it as a replica does in an election.
const loseOneAnswer = `((real, path) => window.fetch = async (url, options) => {
	const response = await real(url, options);
	if (url !== path) return response;
	window.fetch = real;
	return Response.json({kind: 'unavailable', message: 'the replica group lost track of the request'}, {status: 503});
})(fetch, %q), true`

func TestConsoleSignsInAndSavesOnceThroughAnElection(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.browse(tooltest.Path(t, "chromium"))
	evaluate[bool](b, fmt.Sprintf(loseOneAnswer, "v1/caller"))
	b.signIn(s.variable("LODESTAR_TOKEN"))
	b.visit("app?name=hello")
	evaluate[bool](b, fmt.Sprintf(loseOneAnswer, "v1/generations"))
	b.press("Cancel deploy")
	b.confirm("Cancel the deploy")
	if history := must(s.client().History(t.Context(), "hello", api.Page{})); len(history) != 2 {
		t.Errorf("the history is %+v", history)
	}
}

func TestConsoleNamesItsOwnRemedies(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --required --cluster mars -f "+writeApp(t, 1), 0)
	b := s.with("LODESTAR_TOKEN=" + s.run("token create dee --role deployer", 0)).console()
	b.visit("app?name=hello")
	b.press("Cancel deploy")
	b.sees("tick “Waive required generations”")
	b.lacks("--")
	b.confirm("Close")
	b.press("Change priority")
	b.press("Change priority")
	b.sees("choose the routine priority")
	b.lacks("--")
}

func TestConsoleDeploysThroughADefaultNginx(t *testing.T) {
	t.Parallel()
	direct := newStationOf(t, "1GB")
	direct.startMoon()
	b := direct.behindNginx().console()
	b.goTo("d", "Deploy")
	b.choose("spec", script(t, "", ""))
	b.choose("archive", zipOf(t, filepath.Join(filepath.Dir(bulkyApp(t, 5<<20)), "files")))
	b.sees("5.24 MB, release")
	b.press("ring=canary")
	b.press("Deploy generation 1")
	b.sees("Running 1 1/1 healthy", "● Live")
}

func TestConsoleUploadsOverASlowLineThatBreaks(t *testing.T) {
	t.Parallel()
	const size, bytesPerSecond, breakEvery = 400_000, 20_000, 150_000
	s, sent := newStationOf(t, "1GB"), make(chan int, 1)
	sent <- 0
	b := s.wire(func(bytes int) bool {
		total := <-sent + bytes
		sent <- total
		return pace(bytes, bytesPerSecond) && total%breakEvery >= bytes
	}).console()
	b.goTo("d", "Deploy")
	b.chooseApp(bulkyApp(t, size))
	b.press("ring=main")
	b.sees("This would be generation 1")
	total := <-sent
	if sent <- total; total > size*17/10 {
		t.Errorf("%d bytes went up for %d", total, size)
	}
}

// paste puts a text where the focus is, as the clipboard would.
func (b browser) paste(text string) {
	b.t.Helper()
	evaluate[bool](b, fmt.Sprintf(`document.execCommand('insertText', false, %q)`, text))
}

func TestConsoleNamesThePurgeThatARollbackWithdraws(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	s.run("remove hello --cluster moon --purge --at 2100-01-01T00:00:00Z", 0)
	b := s.console()
	b.visit("app?name=hello")
	b.press("Roll back")
	b.sees("On moon it withdraws generation 2")
}

func TestConsoleStillShowsAChosenReleaseAfterAVisitElsewhere(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.console()
	const list = `document.querySelector('select[name=release]')`
	b.goTo("d", "Deploy")
	b.choose("spec", writeApplied(t, t.TempDir(), "hello", onMars, ""))
	b.until(list + `?.options.length === 3`)
	b.fill("Release", kb.End)
	b.until(list + `.value === '1'`)
	b.goTo("f", "Fleet")
	b.goTo("d", "Deploy")
	b.until(list + `?.options.length === 3`)
	if shown := evaluate[string](b, list+`.value`); shown != "1" {
		t.Errorf("the form shows the release %q", shown)
	}
}
