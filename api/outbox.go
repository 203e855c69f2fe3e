package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/release"
)

// OutboxName names one box of an app's outbox, on one cluster.
type OutboxName struct {
	App     string `json:"app"     query:"app"     required:"true" cbor:"1,keyasint"`
	Box     string `json:"box"     query:"box"     required:"true" cbor:"2,keyasint"`
	Cluster string `json:"cluster" query:"cluster" required:"true" cbor:"3,keyasint"`
}

func (n OutboxName) values() url.Values {
	return url.Values{"app": {n.App}, "box": {n.Box}, "cluster": {n.Cluster}}
}

// Outbox is what has come from a box, and what waits there.
type Outbox struct {
	OutboxName
	Priority string     `json:"priority"`
	Home     OutboxHome `json:"home"`
	// Waiting is null if, by the cluster's last report, nothing waits and nothing is wrong.
	Waiting *OutboxBacklog `json:"waiting"`
}

// OutboxHome is the files that the ground keeps.
type OutboxHome struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// Crate is the number of the last to have come, and Taken is when its cluster took it.
	Crate uint64     `json:"crate"`
	Taken *time.Time `json:"taken"`
	// Sent is the size of all the patches that have come, even for files that are no longer kept.
	Sent int64 `json:"sent"`
	// Gap is set from a restore of the ground until 30 days after the next crate.
	Gap *OutboxGap `json:"gap"`
}

// OutboxGap is a time whose files may have come home, and been lost with the ground's disks.
type OutboxGap struct {
	From time.Time `json:"from"`
	// Until is null until another crate has come.
	Until *time.Time `json:"until"`
}

// OutboxBacklog is the files that a cluster has taken, and that are not known to be home.
type OutboxBacklog struct {
	Files  int        `json:"files"`
	Bytes  int64      `json:"bytes"`
	Oldest *time.Time `json:"oldest"`
	// Unsent is about what has yet to leave the cluster, as patches.
	Unsent int64 `json:"unsent"`
	// GrowsDaily is known once files have waited for a day. CarriesDaily is the most that the plan takes from the cluster.
	GrowsDaily   int64 `json:"growsDaily"`
	CarriesDaily int64 `json:"carriesDaily"`
	// ETA is when they can all be home, or null if the plan does not carry them.
	ETA *time.Time `json:"eta"`
	// Due is when the oldest should be home, if the box has a `within`.
	Due *time.Time `json:"due"`
	// Refused counts the files that stay in the app's folders, since the box is full.
	Refused  int       `json:"refused"`
	Problem  string    `json:"problem,omitempty"`
	Reported time.Time `json:"reported"`
}

// OutboxQuery asks for the files of the crates after one.
type OutboxQuery struct {
	OutboxName
	After   uint64 `query:"after"`
	Through uint64 `query:"through" doc:"The last crate; by default the newest"`
}

// OutboxPage is some of a box's files, in the order of their coming.
type OutboxPage struct {
	Files []OutboxFile `json:"files"`
	// Next, unless it is 0, is the After of the next page.
	Next uint64 `json:"next"`
	// Lost are the crates whose files are left out.
	Lost []LostCrate `json:"lost,omitempty"`
}

// LostCrate is one that no replica has, as after `restore --partial`.
type LostCrate struct {
	Crate uint64    `json:"crate"`
	Files int       `json:"files"`
	Taken time.Time `json:"taken"`
}

// OutboxFile is one that is home. Several may have one name.
type OutboxFile struct {
	// ID is the same on two pages only for one file that its machine has handed over twice.
	ID       string    `json:"id"`
	Name     string    `json:"name"`
	Size     int64     `json:"size"`
	Modified time.Time `json:"modified"`
	Machine  int       `json:"machine"`
	// Crate numbers the files that came together.
	Crate uint64    `json:"crate"`
	Taken time.Time `json:"taken"`
	Came  time.Time `json:"came"`
	// Order is higher for a file that was put in its box later.
	Order int64 `json:"order"`
}

// OutboxDiscard deletes a box's crates up to one, from the ground.
type OutboxDiscard struct {
	OutboxName
	Through   uint64 `json:"through" minimum:"1" cbor:"4,keyasint"`
	RequestID string `json:"requestId,omitempty" cbor:"-"`
}

// OutboxDiscarded counts the files that went.
type OutboxDiscarded struct {
	Files int `json:"files"`
	// Kept, unless 0, is the box's newest crate. It stays while an app of the cluster is restored from the box.
	Kept uint64 `json:"kept,omitempty"`
}

// Outboxes lists those that have sent files, or have some waiting.
func (c *Client) Outboxes(ctx context.Context, query Query) ([]Outbox, error) {
	return get[[]Outbox](ctx, c, "/v1/outboxes", query.values())
}

// OutboxFiles lists the files of every page, each once. It fails if a crate among them is lost.
func (c *Client) OutboxFiles(ctx context.Context, query OutboxQuery) ([]OutboxFile, error) {
	all, err := c.OutboxContents(ctx, query)
	if err == nil && len(all.Lost) > 0 {
		err = Errorf(Conflict, "the ground has lost crate %d; ask for the crates before it, or after it", all.Lost[0].Crate)
	}
	return all.Files, err
}

// OutboxContents is every page in one, with each file once.
func (c *Client) OutboxContents(ctx context.Context, query OutboxQuery) (OutboxPage, error) {
	files, lost := []OutboxFile{}, []LostCrate(nil)
	for values := query.values(); ; {
		values.Set("after", strconv.FormatUint(query.After, 10))
		values.Set("through", strconv.FormatUint(query.Through, 10))
		page, err := get[OutboxPage](ctx, c, "/v1/outboxes/files", values)
		files, lost = append(files, page.Files...), append(lost, page.Lost...)
		query.After = page.Next
		if err != nil || page.Next == 0 {
			return OutboxPage{Files: WithoutRepeats(files), Lost: lost}, err
		}
	}
}

// WithoutRepeats leaves each file only where its Order is highest. An app that sends A, B and A again means A to be the newest.
func WithoutRepeats(files []OutboxFile) []OutboxFile {
	newest := map[string]int{}
	for at, file := range files {
		if other, seen := newest[file.ID]; !seen || files[other].Order <= file.Order {
			newest[file.ID] = at
		}
	}
	once := make([]OutboxFile, 0, len(newest))
	for at, file := range files {
		if newest[file.ID] == at {
			once = append(once, file)
		}
	}
	return once
}

// OutboxDownload writes one of them. After an error, w may have had some of it.
func (c *Client) OutboxDownload(ctx context.Context, box OutboxName, file OutboxFile, w io.Writer) error {
	values := box.values()
	values.Set("crate", strconv.FormatUint(file.Crate, 10))
	values.Set("name", file.Name)
	content, err := c.download(ctx, "/v1/outboxes/file?"+values.Encode(), file.Size)
	if err != nil {
		return err
	}
	defer content.Close()
	// A proxy may answer with a page of its own, and the status 200.
	got, err := crate.Add(ctx, crate.File{Name: file.Name, Modified: file.Modified.UnixNano()}, io.TeeReader(io.LimitReader(content, file.Size), w), release.Discard)
	if err != nil {
		return fmt.Errorf("copying the file: %w", err)
	}
	if got.Size() != file.Size || file.ID != "" && got.ID(file.Machine).String() != file.ID {
		return Errorf(Unavailable, "what arrived is not the file: it was cut short, or a proxy has answered in the ground's place")
	}
	return nil
}

// OutboxDiscard deletes files from the ground.
func (c *Client) OutboxDiscard(ctx context.Context, discard OutboxDiscard) (OutboxDiscarded, error) {
	discard.RequestID = cmp.Or(discard.RequestID, rand.Text())
	return call[OutboxDiscarded](ctx, c, http.MethodPost, "/v1/outboxes/discards", discard)
}
