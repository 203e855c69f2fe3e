// Package program says which build of Lodestar this is.
package program

import (
	"runtime/debug"
	"strings"
	"sync"
)

// releaseNumber is this program's number. packaging/build reads this line.
const releaseNumber = "4.1.0"

// version is set by the linker in a packaged build.
var version string

// Version is the release's number, then when and from which commit it was built, if that is known:
// 4.1.0+20270108.132531.g7d2481f.
var Version = sync.OnceValue(func() string {
	if version != "" {
		return version
	}
	info, _ := debug.ReadBuildInfo()
	return versionOf(info)
})

func versionOf(info *debug.BuildInfo) string {
	if info == nil {
		return releaseNumber
	}
	built := map[string]string{}
	for _, setting := range info.Settings {
		built[setting.Key] = setting.Value
	}
	commit := built["vcs.revision"]
	if commit == "" {
		return releaseNumber
	}
	when := strings.NewReplacer("-", "", ":", "", "T", ".", "Z", "").Replace(built["vcs.time"])
	full := releaseNumber + "+" + when + ".g" + commit[:min(7, len(commit))]
	if built["vcs.modified"] == "true" {
		full += ".dirty"
	}
	return full
}
