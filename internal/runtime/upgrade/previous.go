package upgrade

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/protocol/level"
)

// This program runs beside release 4.0 and no older one. So a candidate that could come to meet
// one fails its own trial, and its judge takes the site back. Nor does a node go back to one.

var errTooOld = errors.New("it is older than 4.0, which is as far as this release goes back; install a newer package, or use `lodestar rollback lodestar`")

// tooEarly is short, since a judge quotes only the start of a candidate's last line.
func tooEarly(cause string) error {
	return fmt.Errorf("too early: %s; first upgrade to 4.0, and run `lodestar levels raise --all`", cause)
}

// versionOf asks a build of Lodestar for its version. It runs nothing else, such as a script, and is then empty.
func versionOf(ctx context.Context, path string) string {
	const patience = time.Minute
	if built, err := buildinfo.ReadFile(path); err != nil || !strings.HasSuffix(built.Path, "/cmd/lodestar") {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	said, _ := exec.CommandContext(ctx, path, "--version").Output() // a program that cannot run fails its trial
	version, _ := strings.CutPrefix(strings.TrimSpace(string(said)), "lodestar version ")
	return version
}

// isPastPrevious reports whether a version is of this release or a later one.
func isPastPrevious(version string) bool {
	var major, minor int
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // releases 1.0 and 2.0 have no number
	return major > 4 || major == 4 && minor > 0
}

// installedLevel reads the installed program's word, which release 2.0 does not give.
func installedLevel(said string) level.Level {
	number, err := strconv.Atoi(said)
	if err != nil {
		return level.Second
	}
	return level.Numbered(number)
}

// lookBack learns, at a node's start, what it must know of the programs before this one.
func (u *Upgrader) lookBack(ctx context.Context) {
	u.installed = installedLevel(os.Getenv(installedLevelEnv))
	u.OldPackage = u.installed < level.Previous
	if os.Getenv(trialEnv) != "" {
		u.judgeVersion = versionOf(ctx, fmt.Sprintf("/proc/%d/exe", os.Getppid()))
	}
}

// checkAge refuses to try an installed program that is too old. The judge refuses an upgrade for its level.
func (u *Upgrader) checkAge(p program) error {
	if p.Release.IsZero() && u.OldPackage {
		return fmt.Errorf("the installed program is refused, since %w", errTooOld)
	}
	return nil
}

// sentAsUpgrade is false for an installed program, since all of a fleet's may be replaced together.
func (u *Upgrader) sentAsUpgrade() bool {
	release, _, due := u.Due()
	return due && !release.IsZero()
}

// checkPackage is for a candidate. counts says whether the installed program counts starts, as 1.0 does not.
// A relay may keep that package, since it has no peers and any program reads its data.
func (u *Upgrader) checkPackage(site Site, counts bool) error {
	if u.sentAsUpgrade() && !site.Relay && !counts {
		return errors.New("too early: the package is 1.0; first install that of 4.0, restart, and run `lodestar levels raise --all`")
	}
	return nil
}

// Standing is what a site has settled on.
type Standing struct {
	Name  string
	Level level.Level
	// Upgraded is set if it has a good upgrade. It is needed only of the node's own site.
	Upgraded bool
}

// CheckSites fails a candidate that comes too early for its own site, or for one of those that it serves.
func (u *Upgrader) CheckSites(own Standing, served ...Standing) error {
	if u.judge == nil || !u.sentAsUpgrade() {
		return nil
	}
	// A node that was wiped runs its package, and may have only the charter that came with that.
	catchesUp := own.Upgraded && u.mu.state.Current.Release.IsZero()
	hasRunThisRelease := own.Level > level.Previous || isPastPrevious(u.judgeVersion)
	if catchesUp || hasRunThisRelease {
		return nil
	}
	for _, site := range append([]Standing{own}, served...) {
		if site.Level < level.Previous {
			return tooEarly(fmt.Sprintf("%s is at level %v", site.Name, site.Level))
		}
	}
	return nil
}

// HasGood reports whether a relay has a good upgrade, even one that it has yet to repeat.
func (u *Upgrader) HasGood() bool {
	progress, _ := load[Progress](u.disk, progressFile) // NewRelay says why it cannot be read
	return !progress.Good.Release.IsZero()
}
