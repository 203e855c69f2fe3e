package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
)

func TestConsoleRollsBackTheNewestGenerationAndNoOlderRemoval(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client := s.client()
	tinyDeploy(t, client, "hello", "one", "mars", "moon")
	s.run("remove hello --cluster mars", 0)
	tinyDeploy(t, client, "hello", "two", "moon")
	b := s.console()
	b.visit("app?name=hello")
	b.press("Roll back")
	b.ticked("moon")
	b.confirm("Close")

	b.goTo("d", "Deploy")
	b.visit("app?name=hello&cluster=mars")
	b.press("Roll back")
	b.ticked("mars")
}

func TestConsoleKeepsAFilesCanaryAndArchiveToThatFile(t *testing.T) {
	t.Parallel()
	b := newStation(t).console()
	b.goTo("d", "Deploy")
	b.sees("moon", "mars")
	b.press("all")
	plain := writeApp(t, 1)
	text := string(must(os.ReadFile(plain)))
	b.chooseApp(write(t, plain, strings.Replace(text, "replicas: all,", "replicas: all, targets: {clusters: [moon, mars], waves: [{ring: canary}]},", 1)))
	b.sees("Wave 1, the canary", "This would be generation 1")
	b.until(`[...document.querySelectorAll('.boxes :checked')].map(box => box.value).join() === 'mars,moon,moon'`)

	b.choose("spec", write(t, filepath.Join(t.TempDir(), "other.yaml"), strings.Replace(text, "hello", "other", 1)))
	b.sees("the app other", "A forecast needs an archive")
	b.lacks("Wave 1, the canary")
}

func TestConsoleShowsAndPausesWhatIsStagedBeforeTheNewestGeneration(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster mars --at 2100-01-01T00:00:00Z -f "+writeApp(t, 1), 0)
	s.run("deploy --cluster mars --at 2100-02-01T00:00:00Z -f "+writeApp(t, 2), 0)
	b := s.console()
	b.visit("app?name=hello")
	b.press("Pause")
	b.confirm("Pause")
	b.sees("generation 1 may start first")
	b.press("Pause (generation 1)")
	b.sees("Pause: generation 1 of hello")
	b.confirm("Pause")
	b.sees("Resume (generation 1)")
	if row := must(s.client().Status(t.Context(), api.Query{}))[0]; !row.Paused || len(row.Before) != 1 || row.Before[0] != (api.Earlier{Generation: 1, Paused: true}) {
		t.Errorf("%+v", row)
	}
}

func TestConsoleRollsBackTheClustersThatHaveTheAppAndNotItsNewestRemoval(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	for _, version := range []string{"one", "two"} {
		tinyDeploy(t, s.client(), "hello", version, "mars", "moon")
	}
	b := s.console()
	for _, removal := range []string{"remove hello --cluster mars", "remove hello --cluster mars --purge"} {
		s.run(removal, 0)
		b.goTo("f", "Fleet")
		b.visit("app?name=hello")
		b.sees("remove, ")
		b.press("Roll back")
		b.ticked("moon")
		b.confirm("Close")
	}
}
