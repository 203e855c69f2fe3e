package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/platform/wait"
)

// Replica is one ground replica's own account of itself.
type Replica struct {
	URL   string `json:"url,omitempty"`
	Index int    `json:"index"`
	Phase string `json:"phase" enum:"waiting,catching-up,running,standby,unreachable"`
	// Leader is the index of the one that it follows, or -1.
	Leader     int    `json:"leader"`
	WaitingFor []int  `json:"waitingFor,omitempty"`
	Epoch      uint64 `json:"epoch"`
	// Lacking counts the releases that it has yet to copy from the others.
	Lacking int `json:"lacking"`
	// Lost counts those that no replica has, as after a partial restore.
	Lost int `json:"lost,omitempty"`
	// LackingFiles counts the fetched files that it has yet to copy, and LackingLogbooks is set while it copies those.
	LackingFiles    int  `json:"lackingFiles,omitempty"`
	LackingLogbooks bool `json:"lackingLogbooks,omitempty"`
	Stalled         bool `json:"stalled,omitempty"`
	// NoLogbooks is set if it could not open its logbooks, and so lacks them until it restarts.
	NoLogbooks bool `json:"noLogbooks,omitempty"`
	// Deaf is set if it does not hear a link that another replica does.
	Deaf bool `json:"deaf,omitempty"`
	// Keyless is set if it lacks the version of the ground's key that is in use.
	Keyless bool `json:"keyless,omitempty"`
	// DiskFree and DiskSize are in bytes. Short is set when little is free beyond
	// what is held back for urgent deploys.
	DiskFree int64 `json:"diskFree"`
	DiskSize int64 `json:"diskSize"`
	Short    bool  `json:"short,omitempty"`
	// Spare is the bytes that are left for other deploys.
	Spare   int64 `json:"spare,omitempty"`
	Healthy bool  `json:"healthy"`
	// Version is that of its program.
	Version string `json:"version,omitempty"`
	// Clock is its time as it answered.
	Clock time.Time `json:"clock,omitzero"`
	// Notice is what an admin has yet to do after a restore.
	Notice string `json:"notice,omitempty"`
	// Digest sums up its ledger after the log's entry Applied. The client sets
	// Differs if other replicas have come as far, and none has the same.
	Applied uint64 `json:"applied,omitempty"`
	Digest  string `json:"digest,omitempty"`
	Differs bool   `json:"differs,omitempty"`
	// Copy is the address of a second computer that has lately tried to start as this replica.
	Copy string `json:"copy,omitempty"`
	// Outside is set if it waits while the others run without it.
	Outside bool `json:"outside,omitempty"`
	// Computers are the ground's, as this replica knows them. They are left out while
	// those are the three that were installed, with no zones and no standby.
	Computers []Computer `json:"computers,omitempty"`
	// Error says why it is unreachable.
	Error string `json:"error,omitempty"`
	// Note is Describe, as far as the replica itself knows.
	Note string `json:"note,omitempty"`

	// via is the URL that it was asked through, if that is not its own.
	via string
}

// Lacks names the first thing that it has yet to copy from the others, or is empty.
func (r Replica) Lacks() string {
	switch {
	case r.Lacking > 0:
		return fmt.Sprintf("%d releases", r.Lacking)
	case r.LackingFiles > 0:
		return fmt.Sprintf("%d fetched files", r.LackingFiles)
	case r.LackingLogbooks:
		return "pages of the logbooks"
	}
	return ""
}

// Describe says the most pressing thing about the replica.
func (r Replica) Describe() string {
	switch {
	case r.Phase == standbyPhase && r.Healthy:
		return "takes the place of a replica that stays out of reach"
	case r.Phase == standbyPhase:
		return "the replicas do not reach it, or its disk takes no writes"
	case r.Outside:
		return "the others run without it: check the addresses in its node.yaml, or if it is a new computer, run `lodestar replicas replace`"
	case len(r.WaitingFor) > 0:
		return fmt.Sprintf("waits for %v: start or replace them, or run `lodestar replicas vouch`", r.WaitingFor)
	case r.Phase == "waiting":
		return "waits for `lodestar replicas vouch`"
	case r.Differs:
		return "its ledger differs from the others'; see docs/troubleshooting.md"
	case r.Stalled:
		return "its disk takes no writes"
	case r.Leader < 0:
		return "knows no leader"
	case r.Keyless:
		return "it lacks the ground's key; approve its own if `lodestar keys` shows that as pending, or else install its new keys file, and restart it"
	case r.Deaf:
		return "it does not hear a link that the others do"
	case r.NoLogbooks:
		return "it cannot open its logbooks; mend what its log names, or move its data/logbooks aside, and restart it"
	case r.Notice != "":
		return r.Notice
	case r.Short:
		return "short of disk: the last of it is for urgent deploys"
	case r.Lacks() != "":
		return "lacks " + r.Lacks()
	case r.Lost > 0 && r.Leader != r.Index:
		return fmt.Sprintf("no replica has %d releases or crates", r.Lost)
	case r.Leader == r.Index:
		return "leader"
	}
	return ""
}

// Replicas asks each replica about itself. It works while the ground has no majority.
func (c *Client) Replicas(ctx context.Context) ([]Replica, error) {
	replicas := make([]Replica, len(c.routes))
	errs := wait.ForEach(ctx, len(c.routes), func(ctx context.Context, i int) (err error) {
		replicas[i], err = c.replica(ctx, c.routes[i])
		return err
	})
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	replicas = c.withComputers(ctx, replicas)
	// A replica that passes no request on may have answered for others.
	answered := map[int]bool{}
	replicas = slices.DeleteFunc(replicas, func(r Replica) (again bool) {
		again, answered[r.Index] = answered[r.Index], r.Index >= 0
		return again
	})
	markDifferences(replicas)
	return replicas, nil
}

func (c *Client) replica(ctx context.Context, by route) (Replica, error) {
	replica, err := c.askAbout(ctx, by)
	if err != nil {
		replica = Replica{Index: -1, Leader: -1, Phase: "unreachable", Error: err.Error()}
	}
	replica.URL = by.url
	return replica, err
}

func (r Replica) route() route {
	return route{url: cmp.Or(r.via, r.URL), replica: strconv.Itoa(r.Index)}
}

// Vouch tells a ground that cannot prove its log whole to go on from the best
// that the replicas in reach have. It returns once the ground answers again.
func (c *Client) Vouch(ctx context.Context) error {
	replicas, err := c.Replicas(ctx)
	if err != nil {
		return err
	}
	waiting := slices.IndexFunc(replicas, func(r Replica) bool { return r.Phase == "waiting" })
	if waiting < 0 || slices.ContainsFunc(replicas, Replica.serving) {
		return Errorf(Conflict, "the ground is not waiting for anyone to vouch for it; see `lodestar replicas`")
	}
	if _, err = exchange[struct{}](ctx, c, replicas[waiting].route(), http.MethodPut, "/v1/vouch", nil); err != nil {
		return err
	}
	_, err = c.Caller(ctx)
	return err
}

// Backup gives take a backup from the replica that has the most releases. If that
// replica, or take, fails with Unavailable, it begins again with another.
func (c *Client) Backup(ctx context.Context, take func(file io.Reader, from Replica) error) error {
	return c.Mirror(ctx, func(source BackupSource) error {
		file, err := source.open(ctx, http.MethodGet, "", nil)
		if err != nil {
			return err
		}
		defer file.Close()
		return take(file, source.replica)
	})
}

func (c *Client) fromFullest(ctx context.Context, take func(Replica) error) error {
	failures := map[int]int{}
	for began, attempts := time.Now(), 1; ; attempts++ {
		if _, err := c.Caller(ctx); err != nil {
			return err
		}
		err := c.backupOnce(ctx, failures, take)
		if KindOf(err) != Unavailable || attempts >= len(c.routes) && time.Since(began) > c.patience {
			return err
		}
		if !wait.For(ctx, hedgeAfter) {
			return ctx.Err()
		}
	}
}

// backupOnce asks one of the replicas that have failed least often.
func (c *Client) backupOnce(ctx context.Context, failures map[int]int, take func(Replica) error) error {
	replicas, err := c.Replicas(ctx)
	if err != nil {
		return err
	}
	replicas = slices.DeleteFunc(replicas, func(r Replica) bool { return !r.serving() || r.Stalled })
	if len(replicas) == 0 {
		return Errorf(Unavailable, "no ground replica is running; see `lodestar replicas`")
	}
	best := slices.MinFunc(replicas, func(a, b Replica) int { return cmp.Or(failures[a.Index]-failures[b.Index], a.Lacking-b.Lacking) })
	failures[best.Index]++
	return take(best)
}

func (r Replica) serving() bool { return r.Phase == "running" && r.Leader >= 0 }

// markDifferences marks each replica whose ledger is unlike all the others'
// that have come as far.
func markDifferences(replicas []Replica) {
	for i, one := range replicas {
		alike, unlike := false, false
		for _, other := range replicas {
			if other.Index != one.Index && other.Epoch == one.Epoch && other.Applied == one.Applied && one.Digest != "" && other.Digest != "" {
				alike, unlike = alike || other.Digest == one.Digest, unlike || other.Digest != one.Digest
			}
		}
		if unlike && !alike {
			replicas[i].Differs, replicas[i].Healthy = true, false
		}
	}
}
