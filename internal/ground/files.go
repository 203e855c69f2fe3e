package ground

import (
	"fmt"
	"io"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/fetched"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

// fileNewsGap is the least time between two receipts that differ only in what has come of a file.
const fileNewsGap = 30 * time.Second

const expiryGrace = 24 * time.Hour

// files joins the store of fetched files to the ledger.
type files struct {
	g     *Ground
	store *fetched.Store
	// review acts on more parts, and tidy on a change in the ledger or an expiry.
	review, tidy *loop.Alarm
	// By the loop's Elapsed, expired is when each file was first found to have, and due when it was first expected to.
	expired, due map[fetched.ID]time.Duration
	room         bool
	roomUntil    time.Duration
}

func newFiles(g *Ground) *files {
	f := &files{g: g, expired: map[fetched.ID]time.Duration{}, due: map[fetched.ID]time.Duration{}}
	f.review, f.tidy = loop.NewAlarm(g.loop, f.answer), loop.NewAlarm(g.loop, f.collect)
	f.store = fetched.Open(fetched.Config{
		Loop: g.loop, Blobs: g.config.Files, Net: g.config.Net, Changed: func() { f.review.Within(fileNewsGap) },
		Wanted: func(id fetched.ID) bool { return f.wanted(id) && f.hasRoom() }, Failed: g.group.NoteStored,
	})
	g.config.Node.HandleParts(func(part message.Notice, answer func(bool)) {
		if _, _, isParcel := message.ParseParcelKey(part.Slot.Key); isParcel {
			g.logbooks.take(part, answer)
			return
		}
		if _, _, ofCrate := message.ParseCrateKey(part.Slot.Key); ofCrate {
			g.crates.takePart(part, answer)
			return
		}
		if g.ledger.Fleet() != nil && !f.hasRoom() {
			f.refuse(g.ledger.Fleet().Name(part.Slot.From))
		}
		f.store.Take(part.Slot.From, part.Body, answer)
	})
	return f
}

// hasRoom reports whether a part would leave the disk that is held back for urgent
// deploys. That can take a look at every app, so the answer stands for a second.
func (f *files) hasRoom() bool {
	if now := f.g.loop.Elapsed(); now >= f.roomUntil {
		f.room, f.roomUntil = f.g.spareOnTwo() > 0, now+loop.Wall(f.g.loop, time.Second)
	}
	return f.room
}

func (f *files) site(id fetched.ID) *ledger.Site {
	if fleet := f.g.ledger.Fleet(); fleet != nil {
		return f.g.ledger.Site(fleet.Name(id.Cluster))
	}
	return nil
}

func (f *files) wanted(id fetched.ID) bool {
	site := f.site(id)
	return site != nil && (f.kept(id) || site.AwaitsFile(id.Request))
}

// kept reports whether a snapshot has answered a fetch, and has not expired.
func (f *files) kept(id fetched.ID) bool { return f.keptAt(id, f.g.config.Node.Now().Unix()) }

func (f *files) keptAt(id fetched.ID, now int64) bool {
	site := f.site(id)
	if site == nil {
		return false
	}
	kept, ok := site.KeptFile(id.Request, now)
	return ok && kept.Packed == id.Packed
}

// reprieve is how long a file that is not wanted still stays. The clock may have jumped, so one that has
// only expired stays until this process's running time bears that out, or else for expiryGrace.
func (f *files) reprieve(id fetched.ID) time.Duration {
	if !f.keptAt(id, 0) {
		return 0
	}
	if _, seen := f.expired[id]; !seen {
		f.expired[id] = f.g.loop.Elapsed()
	}
	until := f.expired[id] + expiryGrace
	if due, seen := f.due[id]; seen {
		until = min(until, due)
	}
	return max(0, until-f.g.loop.Elapsed())
}

// changed is for a change in the ledger or in the leadership.
func (f *files) changed() {
	f.store.Pull()
	for _, file := range f.store.Files() {
		if !f.wanted(file.ID) {
			f.tidy.Within(f.reprieve(file.ID))
			continue
		}
		delete(f.expired, file.ID)
		if kept, ok := f.site(file.ID).KeptFile(file.ID.Request, 0); ok {
			left := time.Unix(kept.Expires+1, 0).Sub(f.g.config.Node.Now())
			if _, seen := f.due[file.ID]; !seen {
				f.due[file.ID] = f.g.loop.Elapsed() + left
			}
			f.tidy.Within(left)
		} else {
			f.review.Within(fileNewsGap)
		}
	}
}

// collect trusts only a ledger that is known to be current: an old one would let go
// of a file that this replica is counted on to hold.
func (f *files) collect() {
	f.g.read(func(err error) {
		if err != nil {
			f.tidy.Within(tidyAfter)
			return
		}
		for _, file := range f.store.Files() {
			if !f.wanted(file.ID) && f.reprieve(file.ID) == 0 {
				delete(f.expired, file.ID)
				delete(f.due, file.ID)
				f.store.Drop(file)
			}
		}
		f.changed()
	})
}

// answer tells the clusters what has come, and ends each fetch whose file is whole
// on two replicas. Only then may a machine drop its snapshot, so until then no part
// needs to be safe here.
func (f *files) answer() {
	g := f.g
	if g.leading == (message.Stamp{}) {
		return
	}
	for _, file := range f.store.Files() {
		site := f.site(file.ID)
		if site == nil || !site.AwaitsFile(file.ID.Request) {
			continue
		}
		g.outbox.updateSite(site.Name)
		if file.Whole() && f.store.Copied(file) {
			f.record(site.Name, message.Answer{ID: file.ID.Request, Time: file.Time, File: new(file.File)})
		}
	}
}

// refuse ends a cluster's fetches, since it would otherwise send them without end.
func (f *files) refuse(cluster string) {
	g, site := f.g, f.g.ledger.Site(cluster)
	if site == nil || g.leading == (message.Stamp{}) {
		return
	}
	problem := fmt.Sprintf("ground replica %d is short of disk, with %s free", g.number(), units.Size(g.config.Depot.Room().Free))
	for _, request := range slices.Clone(site.OneOffs) {
		if request.Action == message.Fetch {
			f.record(cluster, message.Answer{ID: request.ID, Time: g.config.Node.Now().Unix(), Problem: problem})
		}
	}
}

func (f *files) record(cluster string, answer message.Answer) {
	f.g.record(ledger.Command{Fetched: &ledger.Heard[message.Answer]{Cluster: cluster, Body: answer}}, f.g.leading, func() {})
}

// arriving lists the snapshots of a cluster's open fetches, the furthest on first.
func (f *files) arriving(site *ledger.Site) []*fetched.File {
	list := slices.DeleteFunc(f.store.Files(), func(file *fetched.File) bool { return f.site(file.ID) != site || !site.AwaitsFile(file.ID.Request) })
	slices.SortStableFunc(list, func(a, b *fetched.File) int { return b.Held.Count() - a.Held.Count() })
	return list
}

func (f *files) arrived(site *ledger.Site) (list []message.Arrived) {
	for _, file := range f.arriving(site) {
		list = append(list, message.Arrived{Request: file.ID.Request, Packed: file.Packed, Parts: file.Held.Runs()})
	}
	return list
}

func (f *files) percent(site *ledger.Site, request uint64) int {
	for _, file := range f.arriving(site) {
		if file.ID.Request == request {
			return max(1, 99*file.Held.Count()/file.Parts)
		}
	}
	return 0
}

// Discard ends a fetch, and deletes whatever has come of it.
func (g *Ground) Discard(caller api.Caller, discard api.Discard, done func(error)) {
	g.operate(caller, ledger.Command{Discard: &discard.Request}, func(_ uint64, err error) { done(err) })
}

// Download writes a fetched file, gzipped. It blocks, and is called off the loop.
type Download func(io.Writer) error

// Download finds the file with which a cluster answered a fetch.
func (g *Ground) Download(caller api.Caller, request uint64, cluster string, done func(Download, error)) {
	Read(g, caller, func(view status.View) (Download, error) {
		file, err := view.Fetched(request, cluster)
		if err != nil {
			return nil, err
		}
		id, whole := fetched.ID{Cluster: view.Ledger.Fleet().Node(cluster), Request: request, Packed: file.Packed}, false
		g.loop.Visit(func() {
			here := g.files.store.Find(id)
			whole = here != nil && here.Whole()
		})
		if !whole {
			return nil, api.Errorf(api.Unavailable, "ground replica %d lacks the file; if the ground was restored from a backup, fetch it again", g.number())
		}
		return func(w io.Writer) error {
			for index := range file.Parts {
				data, ok := g.files.store.Read(id, index)
				if !ok {
					return fmt.Errorf("part %d of the file is damaged or gone", index)
				}
				if _, err := w.Write(data); err != nil {
					return err
				}
			}
			return nil
		}, nil
	}, done)
}
