package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
)

var stepBlock = regexp.MustCompile("(?ms)^   ```sh untested\n(.*?)^   ```")

// upgradeSteps are the commands of the first numbered list after a heading.
func upgradeSteps(page, heading string) (commands []string) {
	_, section, _ := strings.Cut(string(must(os.ReadFile(page))), "\n## "+heading)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range stepBlock.FindAllStringSubmatch(section, -1) {
		for line := range strings.Lines(block[1]) {
			commands = append(commands, strings.TrimSpace(line))
		}
	}
	return commands
}

func TestTheManualHasTheChangelogsUpgradeSteps(t *testing.T) {
	for release, heading := range map[string]string{"3.0": "Upgrade from 2.0", "3.1": "Upgrade from 3.0"} {
		steps := upgradeSteps("../../CHANGELOG.md", release)
		if manual := upgradeSteps("../../docs/upgrade.md", heading); len(steps) == 0 || !slices.Equal(steps, manual) {
			t.Errorf("the changelog has %q, and the manual %q", steps, manual)
		}
	}
}

func TestTheChangelogsStepsTakeAFleetThroughEveryRelease(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, firstProgram(t))
	in.install(everyNode()...)
	in.deploy(1, "mars", 1)
	running := livingInstancesOf(in.computers, 1)
	in.followSteps("2.0", 2, releasedProgram(t), slices.Concat(three("ground"), clusterNodes("mars")))
	in.followSteps("3.0", 3, must(os.Executable()), three("ground"))
	if now := livingInstancesOf(in.computers, 1); !slices.Equal(now, running) {
		t.Errorf("the app's instances were %v, and are %v", running, now)
	}
	in.deploy(2, "mars", 1)
}

// followSteps types a release's steps. Its program stands for the checkout, and for the package, which some nodes get.
func (in *installation) followSteps(release string, level int, program string, packaged []string) {
	in.t.Helper()
	steps, upgrade := upgradeSteps("../../CHANGELOG.md", release), ""
	if !strings.HasPrefix(steps[0], "lodestar backup ") {
		in.t.Fatalf("the steps of %s begin with %q", release, steps[0])
	}
	for _, step := range steps {
		in.t.Log(step)
		switch words := strings.Fields(strings.NewReplacer("dist/upgrade.yaml", upgrade, "fleet/", in.out+"/").Replace(step)); {
		case step == "packaging/build":
			upgrade = writeUpgrade(in.t, release, fmt.Sprintf(`exec %q "$@"`, program))
		case words[0] == "apt":
			in.reinstall(program, packaged...)
		case words[1] == "backup":
			in.operate("backup", filepath.Join(in.dir, words[2]))
		case words[1] == "levels":
			eventually(in.t, "every level", func() bool {
				<-launch(in.t, []string{in.program}, environment(in.out), words[1:]...).Done
				return !slices.ContainsFunc(ask[[]api.SiteLevel](in, "levels"), func(site api.SiteLevel) bool { return site.Level != level })
			})
		default:
			in.operate(words[1:]...)
		}
	}
}
