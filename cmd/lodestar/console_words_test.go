package main

import (
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"lodestar/internal/platform/tooltest"
)

func TestConsoleCallsNoReplicaDownThatItCannotAsk(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	b := s.console()
	b.goTo("f", "Fleet")
	b.sees("ground/1 ✓ Healthy", "ground/2 ✓ Healthy")
	s.killGround(0)
	b.sees("ground/1 ? Unknown", "ground/2 ? Unknown")
}

func TestConsoleRefusesABackupToken(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	b := s.browse(tooltest.Path(t, "chromium"))
	b.fill("Your token", strings.TrimSpace(s.run("token create nightly --role backup", 0))+kb.Enter)
	b.sees("may only make backups")
}

func TestConsoleCallsAStagedRemovalOne(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	s.run("remove hello --cluster mars --at 2100-01-01T00:00:00Z", 0)
	b := s.console()
	b.visit("app?name=hello")
	b.sees("as a removal")
}

func TestConsoleCallsNoReleaseOnProbationASuccessAndNamesAMisfit(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	app := writeApp(t, 1)
	text := string(must(os.ReadFile(app)))
	s.run("deploy --cluster moon -f "+write(t, app, strings.Replace(text, "rollout: {", "rollout: {probation: 168h, ", 1)), 0)
	b := s.console()
	b.visit("app?name=hello")
	b.sees("On probation on moon", "On probation moon")
	b.lacks("Succeeded")

	b.goTo("d", "Deploy")
	b.sees("moon", "mars")
	b.chooseApp(write(t, app, strings.Replace(text, "replicas: all,", "replicas: all, machines: {gpu: none}, targets: {clusters: [moon]},", 1)))
	b.sees("no machine fits")
	b.lacks("no contact is planned")
}

func TestConsoleClaimsNoRevertOfAFailureThatIsHeld(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	s.run("wait hello", 0)
	s.run("deploy --cluster moon -f "+scriptWith(t, "exit 1", "  rollout: {onFailure: hold, minHealthy: 100h, deadline: 100h}\n"), 0)
	s.run("wait hello", 4)
	b := s.console()
	b.visit("app?name=hello")
	b.sees("exit status 1", "Last report")
	b.lacks("Turned back")
}
