package api

import (
	"context"
	"math"
	"net/url"
	"strconv"
	"time"

	"lodestar/internal/protocol/spec"
)

// Retention is the fleet file's key of that name.
type Retention = spec.Retention

// Storage is what the ground keeps, and what a retention lets go.
type Storage struct {
	Retention Retention `json:"retention"`
	// Apps are those with any release, the largest first.
	Apps []AppStorage `json:"apps"`
	// OutboxBytes counts each file whole, though versions of one share their chunks.
	OutboxFiles int   `json:"outboxFiles"`
	OutboxBytes int64 `json:"outboxBytes"`
}

// AppStorage is one app's releases.
type AppStorage struct {
	App string `json:"app"`
	// Releases has the latest first.
	Releases []KeptRelease `json:"releases"`
	// Bytes counts content that they share once, before compression. Freed is what those with an Until add to the others.
	Bytes int64 `json:"bytes"`
	Freed int64 `json:"freed"`
}

// KeptRelease is a release, and why the ground has it.
type KeptRelease struct {
	Release string  `json:"release"`
	For     KeptFor `json:"for"     enum:"needed,latest,retired"`
	// Until is when it may go, unless it is wanted again before.
	Until *time.Time `json:"until"`
}

// KeptFor is a reason to keep a release.
type KeptFor string

// The reasons, the strongest first.
const (
	// KeptNeeded is for one that a served site holds, waits for or would go back to.
	KeptNeeded KeptFor = "needed"
	// KeptLatest is for an app's latest, and for what its sites last ran.
	KeptLatest KeptFor = "latest"
	// KeptRetired is for one that a retired site had.
	KeptRetired KeptFor = "retired"
	// KeptRemoved is for one to which the rollback of a removal would return.
	KeptRemoved KeptFor = "removed"
)

// Storage lists what the ground keeps. The fields of trial that are set take the place of the fleet's, for this answer only.
func (c *Client) Storage(ctx context.Context, trial Retention) (Storage, error) {
	return get[Storage](ctx, c, "/v1/storage", url.Values{"releases": {strconv.Itoa(trial.Releases)}, "unusedSeconds": {strconv.FormatInt(int64(math.Ceil(time.Duration(trial.Unused).Seconds())), 10)}})
}
