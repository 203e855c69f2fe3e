package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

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

func TestConsoleGivesNoClusterAnothersArtifact(t *testing.T) {
	t.Parallel()
	b, dir := newStation(t).console(), t.TempDir()
	file := func(name, artifact, clusters string) string {
		return write(t, filepath.Join(dir, name), "metadata: {name: hello}\nspec: {"+artifact+", command: [sh, run.sh], targets: {clusters: ["+clusters+"]}}\n")
	}
	const own = "artifact: './charts/$(LODESTAR_CLUSTER).tgz'"
	b.goTo("d", "Deploy")
	b.choose("spec", file("own.yaml", own, "moon, mars"))
	b.choose("archive", zipOf(t, filepath.Join(filepath.Dir(writeApp(t, 1)), "files")))
	b.sees("B, release", "A forecast needs a single cluster")
	b.until(primaryIsDisabled)
	b.choose("spec", file("mixed.yaml", "artifacts: {amd64: ./a, arm64: ./b}", "moon, mars"))
	b.sees("A forecast needs clusters of one architecture")

	b.choose("spec", file("canary.yaml", own, "moon"))
	b.press("Deploy generation 1")
	b.until(`location.hash.startsWith('#/app')`)
	b.goTo("d", "Deploy")
	b.choose("spec", file("promoted.yaml", "artifact: ./any", "mars"))
	b.until(`document.querySelector('select[name=release]')?.options.length === 3`)
	b.fill("Release", kb.End)
	b.sees("may be another cluster's own")
}

func TestConsoleKeepsWhatWasChosenForAnAppAndNothingOfAnothers(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	b := s.console()
	file := func(name, app, more string) string {
		return write(t, filepath.Join(dir, name), "metadata: {name: "+app+"}\nspec: {artifact: ./files, command: [sh, run.sh], "+more+"}\n")
	}
	const waved, release = "targets: {clusters: [moon, mars], waves: [{ring: canary}]}", `document.querySelector('select[name=release]')`
	b.goTo("d", "Deploy")
	b.choose("spec", file("refused.yaml", "other", "moons: 2"))
	b.sees("moons")
	b.choose("archive", zipOf(t, filepath.Join(filepath.Dir(writeApp(t, 1)), "files")))
	b.sees("B, release")
	b.choose("spec", file("first.yaml", "hello", waved))
	b.sees("first.yaml: the app hello", "A forecast needs an archive.")

	b.until(release + `?.options.length === 3`)
	b.fill("Release", kb.ArrowDown)
	// The fleet is too small for the button to offer a second wave.
	evaluate[bool](b, `[...document.querySelectorAll('button')].filter(b => b.innerText === 'Add a wave').every(b => (b.disabled = false, b.click(), true))`)
	b.sees("Wave 2")
	evaluate[bool](b, strings.Replace(holdUploads, "archives", "specs", 1))
	b.choose("spec", file("edited.yaml", "hello", waved))
	b.sees("A forecast needs an app file")
	evaluate[bool](b, `release(), true`)
	b.sees("edited.yaml: the app hello", "Wave 1, the canary", "Wave 2")
	b.until(release + `?.value === 'running'`)
}
