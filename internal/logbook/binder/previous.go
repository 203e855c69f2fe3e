package binder

import "lodestar/internal/protocol/level"

// sparing is false while the ground may run release 3.1, which cannot ask for samples, and may be passing them all on.
func (b *Binder) sparing() bool { return b.config.Level != nil && b.config.Level() >= level.Fourth }
