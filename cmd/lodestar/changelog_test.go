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

const changelog, upgradePage, upgradeHeading = "../../CHANGELOG.md", "../../docs/upgrade.md", "Upgrade from 4.0"

func TestTheManualHasTheChangelogsUpgradeSteps(t *testing.T) {
	steps, manual := upgradeSteps(changelog, "4.1"), upgradeSteps(upgradePage, upgradeHeading)
	if len(manual) == 0 || !slices.Equal(steps, manual) {
		t.Errorf("the changelog has %q, and the manual %q", steps, manual)
	}
}

func TestTheChangelogsStepsTakeAFleetThroughEveryRelease(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, firstProgram(t))
	in.install(everyNode()...)
	in.deploy(1, "mars", 1)
	running := livingInstancesOf(in.computers, 1)
	in.followSteps(changelog, "2.0", 2, secondProgram(t), slices.Concat(three("ground"), clusterNodes("mars")))
	in.followSteps(changelog, "3.0", 3, thirdProgram(t), three("ground"))
	in.followSteps(changelog, "4.0", 4, releasedProgram(t), three("ground"))
	in.followSteps(upgradePage, upgradeHeading, 5, must(os.Executable()), three("ground"))
	if now := livingInstancesOf(in.computers, 1); !slices.Equal(now, running) {
		t.Errorf("the app's instances were %v, and are %v", running, now)
	}
	in.deploy(2, "mars", 1)
}

// followSteps types a release's steps. Its program stands for the checkout, and for the package, which some nodes get.
func (in *installation) followSteps(page, heading string, level int, program string, packaged []string) {
	in.t.Helper()
	steps, upgrade := upgradeSteps(page, heading), ""
	if !slices.ContainsFunc(steps[:2], func(step string) bool { return strings.HasPrefix(step, "lodestar backup ") }) {
		in.t.Fatalf("the steps of %s begin with %q", heading, steps[:2])
	}
	for _, step := range steps {
		in.t.Log(step)
		switch words := strings.Fields(strings.NewReplacer("dist/upgrade.yaml", upgrade, "fleet/", in.out+"/").Replace(step)); {
		case step == "packaging/build":
			upgrade = writeUpgrade(in.t, fmt.Sprint("level", level), fmt.Sprintf(`exec %q "$@"`, program))
		case words[0] == "apt":
			in.reinstall(program, packaged...)
		case words[1] == "backup":
			in.operate("backup", filepath.Join(in.dir, words[2]))
		case words[1] == "levels" && upgrade != "":
			eventually(in.t, "every level", func() bool {
				<-launch(in.t, []string{in.program}, environment(in.out), words[1:]...).Done
				return !slices.ContainsFunc(ask[[]api.SiteLevel](in, "levels"), func(site api.SiteLevel) bool { return site.Level != level })
			})
		default:
			in.operate(words[1:]...)
		}
	}
}
