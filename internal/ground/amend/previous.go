package amend

import "lodestar/internal/protocol/level"

// keepsStatements is false while a ground replica may run release 2.0, which would drop the root's
// statements and the former sites from its ledger. A retirement is then for good, as it is there.
func keepsStatements(ground level.Level) bool { return ground >= level.Third }

func hasZones(ground level.Level) bool { return ground >= level.Third }
