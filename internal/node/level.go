package node

import (
	"context"
	"fmt"
	"os"

	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/runtime/upgrade"
)

// An agent has no charter. It keeps its cluster's level as an empty file of this name, so
// that it never falls back to a program to which the controllers would give no work.
func (p *process) levelMark(site level.Level) string { return p.dataPath("level-" + site.String()) }

// keepLevel takes the controllers' word, off the loop.
func (p *process) keepLevel(site level.Level) {
	p.loop.Go(func() {
		if site <= p.keptLevel() {
			return
		}
		if err := files.Replace(p.levelMark(site), nil, 0o600); err != nil {
			p.log.Warn("cannot note the cluster's level", "error", err)
		}
	}, func() {})
}

func (p *process) keptLevel() level.Level {
	for site := level.Top; site > level.First; site-- {
		if _, err := os.Lstat(p.levelMark(site)); err == nil {
			return site
		}
	}
	return level.First
}

// checkGround is the ground's Config.CheckPeers. It asks the standby too.
func checkGround(ctx context.Context, p *process, group *upgrade.Group) func(level.Level) error {
	return func(least level.Level) error {
		if !p.groundView().HasStandby() {
			return group.Check(least)
		}
		standby := upgrade.Member{Name: "the standby"}
		ask := upgrade.AskOverHTTP(ctx, p.siteClient(), func(lan.Peer) string { return p.groundContentURL(lan.Machine(0)) + standbyProgram })
		standby.Status, standby.Err = ask(0)
		if standby.Err != nil {
			standby.Err = fmt.Errorf("%s %w", standby.Name, standby.Err)
		}
		return group.Check(least, standby)
	}
}

// takesAnyScraper leaves the time until a site is raised for its scrapers and nodes to be given the token.
func takesAnyScraper(site level.Level) bool { return site < level.Fifth }
