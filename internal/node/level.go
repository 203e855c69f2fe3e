package node

import (
	"os"

	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/level"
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
