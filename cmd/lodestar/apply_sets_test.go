package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
)

const onMoon, onMars = "{clusters: [moon]}", "{clusters: [mars]}"

// wants checks which apps are to run, as "app@cluster" in order.
func (s *station) wants(want string) {
	s.t.Helper()
	var got []string
	for _, row := range must(s.client().Status(s.t.Context(), api.Query{})) {
		if row.Desired.Action != api.Remove {
			got = append(got, row.App+"@"+row.Cluster)
		}
	}
	if strings.Join(got, " ") != want {
		s.t.Fatalf("%v are wanted, and not %s", got, want)
	}
}

func TestPruneSparesAnAppThatAnotherSetHasOnOtherClusters(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string]string{"named": "%s --set %s", "found": "%[1]s", "one file": "%[1]s/web.yaml"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, staging, prod := newStation(t), t.TempDir(), t.TempDir()
			writeApplied(t, staging, "web", "{labels: {ring: canary}}", "")
			writeApplied(t, prod, "web", onMars, "")
			for range 2 {
				s.run("apply --prune -f "+fmt.Sprintf(arguments, prod, "prod"), 0, "0 removed")
				s.run("apply --prune -f "+fmt.Sprintf(arguments, staging, "staging"), 0, "0 removed")
				s.wants("web@mars web@moon")
			}
			if name == "named" {
				writeApplied(t, prod, "db", onMars, "")
				must(0, os.Remove(filepath.Join(prod, "web.yaml")))
				s.run("apply --prune --set prod -f "+prod, 0, "1 removed")
				s.wants("db@mars web@moon")
			}
		})
	}
}

func TestASetThatTakesAClusterLeavesTheOthersToTheirSet(t *testing.T) {
	t.Parallel()
	s, first, second := newStation(t), t.TempDir(), t.TempDir()
	web := writeApplied(t, first, "web", "{clusters: [moon, mars]}", "")
	writeApplied(t, first, "db", onMars, "")
	writeApplied(t, second, "web", onMoon, "")
	s.run("apply --prune --set first -f "+first, 0, "2 saved")
	s.run("apply --prune --set second -f "+second, 0, "0 removed")
	must(0, os.Remove(web))
	s.run("apply --prune --set first -f "+first, 0, "1 removed")
	s.wants("db@mars web@moon")
}

func TestTwoRepositoriesInOnePlacePruneOnlyTheirOwn(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	checkOut := func(apps ...string) string {
		must(0, os.RemoveAll(dir))
		for _, app := range apps {
			writeApplied(t, dir, app, onMoon, "")
		}
		return "apply --prune -f " + dir
	}
	s.run(checkOut("a", "b"), 0, "2 saved")
	s.run(checkOut("x", "y"), 0, "0 removed", "add --set")
	s.run(checkOut("a"), 0, "1 removed")
	s.run(checkOut("y"), 0, "1 removed")
	s.wants("a@moon y@moon")
}

func TestAMistakeInOneFileStopsTheOthers(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "good", onMoon, "")
	write(t, filepath.Join(dir, "objects", "m.yaml"), "apiVersion: v1\nkind: ConfigMap\nmetadata: {name: [x\n")
	for spec, cause := range map[string]string{
		"artifact: files, command: [./lost]":                       "lost",
		"artifact: files, command: [sh], needs: {good: 1, nil: 1}": `no app named "nil"`,
		"artifact: objects, runtime: kubernetes":                   "m.yaml",
		"artifact: files, runtime: container":                      "image",
		"release: " + strings.Repeat("ab", 32) + ", command: [sh]": "abab",
	} {
		write(t, filepath.Join(dir, "bad.yaml"), fmt.Sprintf("metadata: {name: bad}\nspec: {%s, targets: %s}\n", spec, onMoon))
		code := 2
		if strings.HasPrefix(spec, "release") {
			code = 1
		}
		s.run("apply --dry-run -f "+dir, code, "bad.yaml", cause)
		s.run("apply -f "+dir, code, "bad.yaml", cause)
		s.wants("")
	}
}

func TestAFileThatBecomesRequiredIsSavedAgainWhileItWaits(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", onMoon, "")
	s.applies(dir, "[{web saved 1}]")
	writeApplied(t, dir, "web", onMoon, "  required: true\n")
	s.applies(dir, "[{web saved 2}]")
	s.applies(dir, "[{web unchanged 2}]")
}

func TestARemovalEndsASetsClaimToItsCluster(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", "{clusters: [moon, mars]}", "")
	s.run("apply -f "+dir, 0, "1 saved")
	file := writeApplied(t, dir, "web", onMoon, "")
	s.run("apply -f "+dir, 0, "No file puts web on mars")
	s.run("remove web --cluster mars", 0)
	s.run("deploy --cluster mars -f "+file, 0)
	s.run("apply --prune -f "+dir, 0, "0 removed")
	s.wants("web@mars web@moon")
}

func TestFilesInCommonDoNotMakeOneSetOfTwoDirectories(t *testing.T) {
	t.Parallel()
	s, prod, staging, tools := newStation(t), t.TempDir(), t.TempDir(), t.TempDir()
	for _, dir := range []string{prod, staging} {
		writeApplied(t, dir, "a", onMoon, "")
		writeApplied(t, dir, "b", onMoon, "")
	}
	writeApplied(t, prod, "web", onMars, "")
	writeApplied(t, staging, "web", onMoon, "")
	for _, app := range []string{"a", "b", "x", "y"} {
		writeApplied(t, tools, app, onMoon, "")
	}
	s.run("apply --prune -f "+prod, 0, "0 removed")
	for _, dir := range []string{staging, tools} {
		s.run("apply --prune -f "+dir, 3, "--set")
		s.run("apply -f "+dir, 0, "0 removed", "add --set")
	}
	for _, dir := range []string{prod, staging, tools, staging} {
		s.run("apply --prune -f "+dir, 0, "0 removed")
	}
	s.wants("a@moon b@moon web@mars web@moon x@moon y@moon")
}

func TestPruneAsksWhichSetANewDirectoryIsWhereItCouldBeEither(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	checkOut := func(app, targets string) string {
		dir := t.TempDir()
		writeApplied(t, dir, "a", onMoon, "")
		writeApplied(t, dir, "b", onMoon, "")
		writeApplied(t, dir, app, targets, "")
		return "apply --prune -f " + dir
	}
	s.run(checkOut("shop", onMars)+" --set prod", 0, "3 saved")
	s.run(checkOut("trial", onMoon), 3, `--set "prod"`)
	s.run(checkOut("shop", onMoon), 3, `--set "prod"`)
	s.wants("a@moon b@moon shop@mars")
	s.run(checkOut("shop", onMoon)+" --set prod", 0, "1 removed")
	s.wants("a@moon b@moon shop@moon")

	s.run(strings.Replace(checkOut("trial", onMoon), " --prune", "", 1), 0, "a set of their own")
	s.run(checkOut("shop", onMoon)+" --set prod", 0, "0 removed")
}

func TestADirectoryWithOnlyCopiesOfAnothersFilesPrunesNothing(t *testing.T) {
	t.Parallel()
	s, prod, staging := newStation(t), t.TempDir(), t.TempDir()
	for _, dir := range []string{prod, staging} {
		writeApplied(t, dir, "a", onMoon, "")
		writeApplied(t, dir, "b", onMoon, "")
	}
	writeApplied(t, prod, "shop", onMars, "")
	s.run("apply --prune -f "+prod, 0, "3 saved")
	s.run("apply --prune -f "+staging, 3, "shop on mars", "add --set")
	s.run("apply -f "+staging, 0, "0 removed")
	s.run("apply --prune -f "+staging, 3, "shop on mars", "add --set")

	writeApplied(t, prod, "a", "{clusters: [moon, mars]}", "")
	writeApplied(t, staging, "shop", onMars, "")
	s.run("apply --prune -f "+prod, 0, "1 saved")
	for _, path := range []string{staging, filepath.Join(staging, "a.yaml")} {
		s.run("apply --prune -f "+path, 3, "a on mars", "add --set")
	}
	s.run("apply --prune --set staging -f "+staging, 0, "0 removed")
	s.wants("a@mars a@moon b@moon shop@mars")
}

func TestWhatACopyOfADirectoryAddsIsNotPrunedByTheOriginal(t *testing.T) {
	t.Parallel()
	for app, want := range map[string]string{"trial": "a@moon b@moon trial@mars trial@moon", "b": "a@moon b@mars b@moon"} {
		s, prod, staging := newStation(t), t.TempDir(), t.TempDir()
		for _, dir := range []string{prod, staging} {
			writeApplied(t, dir, "a", onMoon, "")
			writeApplied(t, dir, "b", onMoon, "")
		}
		writeApplied(t, staging, app, "{clusters: [moon, mars]}", "")
		s.run("apply --prune --set prod -f "+prod, 0, "2 saved")
		s.run("apply --prune -f "+staging, 0, "1 saved, 0 removed")
		s.run("apply --prune --set prod -f "+prod, 0, "0 removed")
		s.wants(want)
	}
}

func TestOneFileLeavesItsSetOnlyForOneThatIsNamed(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "db", onMoon, "")
	writeApplied(t, dir, "web", onMoon, "")
	s.run("apply --set fleet -f "+dir, 0, "2 saved")
	web := writeApplied(t, dir, "web", "{clusters: [moon, mars]}", "")
	s.run("apply -f "+web, 3, `add --set "fleet"`)
	s.wants("db@moon web@moon")
	s.run("apply --set other -f "+web, 0, "1 saved", `web on moon leaves the set "fleet"`)
	s.run("apply --set fleet -f "+web, 0, `leaves the set "other"`)
	must(0, os.Remove(web))
	s.run("apply --prune --set fleet -f "+dir, 0, "1 removed")
	s.wants("db@moon")
}

func writeNeeding(t *testing.T, dir, app, needs string) {
	t.Helper()
	writeApplied(t, dir, app, onMoon, "  needs: {"+needs+"}\n")
}

func TestFilesThatNeedEachOthersNewGenerationsSaveNothing(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	for _, app := range []string{"a", "b", "c"} {
		writeApplied(t, dir, app, onMoon, "")
	}
	s.run("apply -f "+dir, 0)
	writeNeeding(t, dir, "a", "b: 2")
	writeNeeding(t, dir, "b", "c: 2")
	writeNeeding(t, dir, "c", "a: 2")
	s.run("apply --dry-run -f "+dir, 2, "c.yaml", "b waits for this generation of c on moon")
	s.run("apply -f "+dir, 2, "c.yaml", "b waits for this generation of c on moon")
	for _, row := range must(s.client().Status(t.Context(), api.Query{})) {
		if row.Desired.Generation != 1 {
			t.Errorf("generation %d of %s was saved", row.Desired.Generation, row.App)
		}
	}
	writeNeeding(t, dir, "c", "a: 1")
	s.run("apply -f "+dir, 0)
}

func TestApplySavesNoPartOfACircleThatPassesThroughASavedGeneration(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "a", onMoon, "")
	writeApplied(t, dir, "b", onMoon, "")
	writeNeeding(t, dir, "c", "a: 2")
	s.run("apply -f "+dir, 0)
	writeNeeding(t, dir, "a", "b: 2")
	writeNeeding(t, dir, "b", "c: 1")
	s.run("apply --dry-run -f "+dir, 3, "neither could begin")
	s.run("apply -f "+dir, 3, "neither could begin")
	for _, row := range must(s.client().Status(t.Context(), api.Query{})) {
		if row.Desired.Generation != 1 {
			t.Errorf("generation %d of %s was saved", row.Desired.Generation, row.App)
		}
	}
}
