package program

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"
)

func TestAVersionBeginsWithItsReleasesNumber(t *testing.T) {
	info := &debug.BuildInfo{}
	if got := versionOf(info); got != releaseNumber {
		t.Errorf("a build outside a checkout is %s", got)
	}
	info.Settings = []debug.BuildSetting{{Key: "vcs.revision", Value: "7d2481f4aa"}, {Key: "vcs.time", Value: "2027-01-08T13:25:31Z"}, {Key: "vcs.modified", Value: "true"}}
	if got := versionOf(info); got != releaseNumber+"+20270108.132531.g7d2481f.dirty" {
		t.Errorf("a build of a changed checkout is %s", got)
	}
}

func TestTheReleasesNumberHeadsTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if _, first, _ := strings.Cut(string(changelog), "\n## "); err != nil || !strings.HasPrefix(first, strings.TrimSuffix(releaseNumber, ".0")) {
		t.Errorf("the changelog does not begin with %s: %v", releaseNumber, err)
	}
}
