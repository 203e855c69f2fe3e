package flood

import (
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/level"
)

// knowsParcels is false for a site that would take one for part of a file, and send it over a paid link.
func knowsParcels(site *fleet.Site) bool { return site.Level >= level.Third }

// knowsCrates is false for a relay that would drop their parts when any receipt passed.
func knowsCrates(site *fleet.Site) bool { return site.Level >= level.Third }
