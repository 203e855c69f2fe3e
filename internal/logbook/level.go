package logbook

import "lodestar/internal/protocol/level"

// KeptAt reports whether a site of some level keeps a logbook.
func KeptAt(site level.Level) bool { return site >= level.Third }
