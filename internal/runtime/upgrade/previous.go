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

// This program runs beside release 3.1 and no older one. So a candidate that could come to meet
// one fails its own trial, and its judge takes the site back. Nor does a node go back to one.

var errTooOld = errors.New("it is older than 3.1, which is as far as this release goes back; install a newer package, or use `lodestar rollback lodestar`")

// tooEarly is short, since a judge quotes only the start of a candidate's last line.
func tooEarly(cause string) error {
	return fmt.Errorf("too early: %s; first upgrade to 3.1, and run `lodestar levels raise --all`", cause)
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

// isThree tells release 3.0 from 3.1, whose level it has. Earlier ones are known by their levels.
func isThree(version string) bool { return strings.HasPrefix(version, "3.0.") }

// installedLevel reads the installed program's word, which release 2.0 does not give.
func installedLevel(said string) level.Level {
	number, err := strconv.Atoi(said)
	if err != nil {
		return level.Second
	}
	return level.Numbered(number)
}

// lookBack learns, at a node's start, what it must know of the programs before this one.
func (u *Upgrader) lookBack(ctx context.Context, dir Dir) {
	u.predates = func(p program) bool { return isThree(versionOf(ctx, dir.program(p))) }
	u.installed = installedLevel(os.Getenv(installedLevelEnv))
	u.OldPackage = u.installed < level.Previous || u.installed == level.Previous && u.predates(program{})
	if os.Getenv(trialEnv) != "" {
		u.judgeVersion = versionOf(ctx, fmt.Sprintf("/proc/%d/exe", os.Getppid()))
	}
}

// checkAge refuses to try a program that is known to be too old. The judge refuses one for its level.
func (u *Upgrader) checkAge(p program) error {
	switch {
	case p.Release.IsZero() && u.OldPackage:
		return fmt.Errorf("the installed program is refused, since %w", errTooOld)
	case !p.Release.IsZero() && u.predates != nil && u.predates(p):
		return fmt.Errorf("the program is refused, since %w", errTooOld)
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
		return errors.New("too early: the package is 1.0; first install that of 3.1, restart, and run `lodestar levels raise --all`")
	}
	return nil
}

// Standing is what a site has settled on.
type Standing struct {
	Name  string
	Level level.Level
	// Version is empty if it is not known.
	Version string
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
	major, _, _ := strings.Cut(u.judgeVersion, ".")
	number, _ := strconv.Atoi(major)
	hasRunThisRelease := own.Level > level.Previous || number >= level.Top.Number()
	if catchesUp || hasRunThisRelease {
		return nil
	}
	own.Version = u.judgeVersion
	for _, site := range append([]Standing{own}, served...) {
		switch {
		case site.Level < level.Previous:
			return tooEarly(fmt.Sprintf("%s is at level %v", site.Name, site.Level))
		case isThree(site.Version):
			return tooEarly(site.Name + " runs 3.0")
		}
	}
	return nil
}

// HasGood reports whether a relay has a good upgrade, even one that it has yet to repeat.
func (u *Upgrader) HasGood() bool {
	progress, _ := load[Progress](u.disk, progressFile) // NewRelay says why it cannot be read
	return !progress.Good.Release.IsZero()
}
