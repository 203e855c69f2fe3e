package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lodestar/api"
)

const primaryIsDisabled = `document.querySelector('footer .primary').disabled`

// holdUploads keeps the page's archives from leaving, until release() is called there.
const holdUploads = `window.realFetch = fetch, window.held = new Promise(resolve => window.release = resolve),
	window.fetch = (url, options) => url.startsWith('v1/archives') ? held.then(() => realFetch(url, options)) : realFetch(url, options), true`

func TestConsoleNeverDeploysAFilesOldReleaseInPlaceOfAChosenArchive(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.console()
	b.goTo("d", "Deploy")
	b.choose("spec", write(t, filepath.Join(dir, "got.yaml"), s.run("get hello", 0)))
	b.sees("This would be generation 2")
	evaluate[bool](b, holdUploads)
	b.choose("archive", write(t, filepath.Join(dir, "cut.tar.gz"), "\x1f\x8b\x08"))
	b.sees("A forecast needs an archive")
	b.until(primaryIsDisabled)
	evaluate[bool](b, `release(), true`)
	b.sees("invalid artifact", "A forecast needs an archive")
	b.until(primaryIsDisabled)
	b.press("Use the file’s release instead")
	b.sees("This would be generation 2")

	// What the file says is shown, and what was typed outlives an edit of it.
	file := script(t, "exec sleep 600", "  required: true\n  secrets: {KEY: {env: KEY}}\n")
	const typed = `document.querySelector('textarea[name=KEY]')?.value`
	b.chooseApp(file)
	b.until(`document.querySelector('input[name=required]').checked`)
	b.fill("Secret KEY", "sesame")
	text := string(must(os.ReadFile(file)))
	b.choose("spec", write(t, filepath.Join(dir, "edited.yaml"), strings.Replace(text, "required: true", "required: false", 1)))
	b.sees("edited.yaml: the app hello")
	b.until(typed + ` === 'sesame' && !document.querySelector('input[name=required]').checked`)
	b.choose("spec", write(t, filepath.Join(dir, "other.yaml"), strings.Replace(text, "hello", "other", 1)))
	b.sees("the app other")
	b.until(typed + ` === ''`)
}

func TestConsoleReinstallsARemovedAppOnlyWhenToldTo(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client := s.client()
	submission := tinyDeploy(t, client, "hello", "one", "mars", "moon")
	submission.Spec.Team = "flight"
	must(client.Submit(t.Context(), submission))
	s.run("remove hello --cluster moon", 0)
	b := s.console()
	b.visit("app?name=hello")
	b.press("Roll back to this")
	b.ticked("mars")
	b.fill("moon", " ")
	b.sees("On moon it installs the app again")
	b.confirm("Close")
	b.press("Roll back to this")
	b.ticked("mars")
	b.confirm("Roll back")
	for _, row := range must(client.Status(t.Context(), api.Query{})) {
		if want := map[string]api.Action{"mars": api.Rollback, "moon": api.Remove}[row.Cluster]; row.Desired.Action != want {
			t.Errorf("%s is to %s", row.Cluster, row.Desired.Action)
		}
	}

	s.run("remove hello --cluster mars --at 2100-01-01T00:00:00Z", 0)
	b.sees("Waiting 5")
	b.visit("apps?apps=team=flight")
	b.sees("1 app on 2 clusters")
}

func TestConsoleAndStatusAgreeOnFailingJobsAndWaitingApps(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	job := scriptWith(t, "exit 9", "  schedule: '* * * * *'\nkind: Job\n")
	s.run("deploy --cluster moon -f "+job, 0)
	b := s.console()
	b.visit("apps?show=attention")
	b.until(`/^hello on moon: generation 1 failed.*exit status 9/.test(document.querySelector('.cell')?.title)`)
	b.visit("app?name=hello")
	b.sees("Failed 1", "Now failed", "exit status 9", "Logs")
	b.lacks("Succeeded")
	b.lacks("Restart")
	if state := strings.Fields(strings.Split(s.run("status hello -o wide", 0), "\n")[1])[4]; state != api.StateFailed {
		t.Errorf("status calls the job %s", state)
	}

	staged := tinyDeploy(t, s.client(), "later", "one", "mars")
	staged.Targets, staged.NotBefore = api.Targets{Clusters: []string{"moon"}}, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	must(s.client().Submit(t.Context(), staged))
	b.visit("apps?apps=later&clusters=moon")
	b.until(`document.querySelector('.cell.waiting') && !document.querySelector('.cell').innerText.includes('no report')`)
}

func TestConsoleShowsEachReplicaAndALostMajority(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	b := s.console()
	b.goTo("f", "Fleet")
	b.sees("ground/0 ✓ Healthy", "ground/2 ✓ Healthy")
	s.killGround(2)
	b.sees("ground/2 ▼ Down", "the ground stops if another fails")
	s.killGround(1)
	b.sees("The ground has no majority. Start ground/1 and ground/2.", "ground/1 ▼ Down")
	b.lacks("No connection")
}

func TestConsoleNamesFrozenReplicasEvenAfterAReload(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	b := s.console()
	b.sees("● Live")
	for _, frozen := range s.ground[1:] {
		frozen.Signal(syscall.SIGSTOP)
		defer frozen.Signal(syscall.SIGCONT)
	}
	b.sees("The ground has no majority. Start ground/1 and ground/2.")
	// The first request hangs until the second has been answered.
	const askBoth = `import('/web/api.js').then(async ({exchange}) => {
		const stop = new AbortController();
		const frozen = exchange('replica', {replica: '1', patience: 600_000, signal: stop.signal}).catch(() => 'gave up');
		await new Promise(resolve => setTimeout(resolve, 100));
		const own = exchange('replica', {replica: '0', patience: 15_000}).then(() => 'answered', () => 'held back');
		return Promise.race([frozen, own]).finally(() => stop.abort());
	})`
	if got := evaluate[string](b, askBoth); got != "answered" {
		t.Errorf("a question to the replica that is up, behind one to a frozen one: %s", got)
	}
	b.do(chromedp.Reload())
	b.sees("It has no majority. Start ground/1 and ground/2.")
}

func TestConsoleNamesTheDataThatARetirementGivesUp(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --cluster moon -f "+script(t, `touch "$LODESTAR_DATA/rows"; exec sleep 600`, "  stateful: true\n"), 0)
	s.run("wait hello", 0)
	s.shows("machines moon", "hello")
	b := s.console()
	b.visit("cluster?name=moon")
	b.sees("Has the data of")
	b.press("Drain, retire")
	b.fill("Worker", "0")
	b.sees("A drain leaves those replicas there")
	b.fill("Change", kb.ArrowDown)
	b.sees("Machine 0 has the data of hello. Retiring it gives that up")
	b.until(primaryIsDisabled)
	b.fill("Give up that data", " ")
	b.fill("It is switched off", " ")
	b.confirm("Retire, and give up")
	b.until(`/data is given up.*hello/.test(document.querySelector('.answer .warning')?.innerText) && !document.querySelector('.answer .running')`)
}

func TestConsoleWarnsOfAStuckRequiredGenerationAndWaivesIt(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --required --cluster moon -f "+script(t, "exec sleep 600", "  machines: {gpu: ture}\n"), 0)
	s.shows("alerts", "rollout-stuck")
	b := s.console()
	b.goTo("d", "Deploy")
	b.chooseApp(script(t, "exec sleep 601", "  replicas: 5\n"))
	b.sees("required generation 1", "5 replicas")
	b.press("Deploy generation 2")
	b.sees("Halted 2", "behind required generation 1: its rollout is stuck: no machine")
	b.lacks("--")
	b.press("Waive what it waits for")
	b.confirm("Waive")
	b.sees("Succeeded on moon")
}

func TestConsoleShowsAReplicaThatDiffers(t *testing.T) {
	t.Parallel()
	b := newStationThatDiffers(t).console()
	b.goTo("f", "Fleet")
	b.sees("ground/2 ▲ Unhealthy", "ledger differs", "ground/0 ✓ Healthy", "ground/1 ✓ Healthy")
}

func TestConsoleShowsAWaitingAppAsOverdueOnceItsClusterIsSilent(t *testing.T) {
	t.Parallel()
	s := newRelayedStation(t, 0)
	relay := start(t, nil, "relay", "--config", s.config("relay/hub"))
	s.startMoon()
	staged := tinyDeploy(t, s.client(), "later", "one", "mars")
	staged.Targets, staged.NotBefore = api.Targets{Clusters: []string{"moon"}}, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	must(s.client().Submit(t.Context(), staged))
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", "  needs: {later: 2}\n"), 0)
	b := s.console()
	b.visit("apps?clusters=moon")
	const waiting = `[...document.querySelectorAll('.cell.waiting%s')].filter(cell => cell.title.includes('it was waiting')).length === 2`
	b.until(fmt.Sprintf(waiting, ":not(.overdue)"))
	relay.kill()
	b.until(fmt.Sprintf(waiting, ".overdue"))
	for _, app := range []string{"later", "hello"} {
		s.run("status --cluster moon "+app, 0, "waiting", "OVERDUE")
	}
	b.visit("app?name=hello")
	b.sees("Waiting 1", "waiting to begin", "overdue")
}

func TestConsoleNamesEveryClusterOfSharedCargoThatTheViewerMaySee(t *testing.T) {
	t.Parallel()
	s := newRelayedStation(t, 250_000)
	tinyDeploy(t, s.client(), "hello", "one", "moon", "mars")
	for _, clusters := range []string{"mars,moon", "mars", "moon"} {
		t.Run(clusters, func(t *testing.T) {
			viewer := s.with()
			viewer.t = t
			b := viewer.with("LODESTAR_TOKEN=" + viewer.run("token create "+strings.ReplaceAll(clusters, ",", "-")+"-viewer --role viewer --cluster "+clusters, 0)).console()
			b.visit("contacts?hours=72&links=booked")
			const uplink = `document.querySelector('.contact[title^="ground → hub"]')`
			b.until(uplink)
			evaluate[bool](b, uplink+`.click(), true`)
			b.until(fmt.Sprintf(`[...document.querySelectorAll('dialog tbody a')].map(link => link.innerText).join() === %q`, "hello,"+clusters))
		})
	}
}

func TestConsoleShowsTheNewTimesOfWhatAPromotionPasses(t *testing.T) {
	t.Parallel()
	s := newRelayedStation(t, 5_000_000)
	client := s.client()
	for _, app := range []string{"first", "second"} {
		noise := make([]byte, 1<<20)
		_, _ = rand.Read(noise)
		tinyDeploy(t, client, app, string(noise), "moon")
	}
	b := s.console()
	b.goTo("q", "Queue")
	timeOf := func(app string) string {
		return fmt.Sprintf(`Date.parse([...document.querySelectorAll('tbody tr')].find(row => row.innerText.startsWith(%q))?.querySelector('time')?.dateTime)`, app)
	}
	b.until(timeOf("first") + " < " + timeOf("second"))
	// The promotion does not touch the first app's row, and sends 10 s of bytes ahead of it.
	delayed, sincePromotion := evaluate[int64](b, timeOf("first"))+5000, 0
	b.press("Promote second on moon")
	promote := sync.OnceFunc(func() { b.confirm("Change priority") })
	err := client.Watch(t.Context(), api.Query{}, func(update api.Update) error {
		promote()
		if sincePromotion > 0 || slices.ContainsFunc(update.Rows, func(row api.Status) bool { return row.Desired.Priority == "urgent" }) {
			sincePromotion++
		}
		switch {
		case slices.ContainsFunc(update.Rows, func(row api.Status) bool {
			return row.App == "first" && row.ETA != nil && row.ETA.UnixMilli() > delayed
		}):
			return api.ErrStop
		case sincePromotion > 8: // every fifteenth pulse has the whole status
			return errors.New("the first app's new time waits for the next whole status")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	b.until(fmt.Sprintf("%s < %s && %[2]s > %d", timeOf("second"), timeOf("first"), delayed))
}
