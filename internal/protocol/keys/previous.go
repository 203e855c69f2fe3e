package keys

import "lodestar/internal/protocol/level"

// getsSignatures is false for a site that may still run release 2.0. It is sent none, and checking would
// protect nothing, since the ground can return it to that release.
func getsSignatures(site level.Level) bool { return site >= level.Third }
