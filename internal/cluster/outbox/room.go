package outbox

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

const (
	// mostWaiting crates fill a box, however small they are.
	mostWaiting = message.MostBilled
	// Crates leave a controller a tenth of its disk, or leastFree, for releases and the log.
	leastFree = 2_000_000_000
	// A report lists mostReported boxes, with longestProblem bytes of each one's.
	mostReported, longestProblem = 64, 200
	// lonePatience is how long a crate may be on one computer before that is a problem.
	lonePatience = 30 * time.Minute
	day          = 24 * 60 * 60
)

func fillsCrate(found Found) bool {
	return found.Files >= crate.MostFiles || found.Bytes >= crate.UsualBytes
}

// waiting lists a box's crates that are not home, in the order of their taking.
func (d *Dock) waiting(name message.Box) []*held {
	crates := slices.DeleteFunc(slices.Clone(d.boxes[name].crates), func(c *held) bool { return d.home.has(c.Release) })
	slices.SortStableFunc(crates, func(a, b *held) int { return cmp.Compare(a.Taken, b.Taken) })
	return crates
}

// spareDisk is negative if there is none.
func (d *Dock) spareDisk() int64 {
	if d.stock.depot == nil {
		return -leastFree
	}
	room := d.stock.depot.Room()
	return room.Free - min(room.Size/10, leastFree)
}

// roomAskGap is the wall time between a controller's requests for room.
const roomAskGap = time.Minute

// awaitRoom looks again soon, since nothing tells of a disk that has room again. It asks every
// machine for what that can spare, since a controller does not know which are on its computer.
func awaitRoom(d *Dock) {
	d.review.Within(loop.Wall(d.loop, retryAfter))
	if d.loop.Elapsed() < d.nextRoomAsk {
		return
	}
	d.nextRoomAsk = d.loop.Elapsed() + loop.Wall(d.loop, roomAskGap)
	for _, peer := range d.peers() {
		if peer.Machine {
			d.order(peer.Index, order{MakeRoom: true})
		}
	}
}

// grant answers the asks that there is room for. It returns what is wrong with the others.
func (d *Dock) grant() map[message.Box]message.BoxStatus {
	used, count, free := map[message.Box]int64{}, map[message.Box]int{}, d.spareDisk()/2 // a patch may be as large again
	for _, c := range d.crates {
		if !d.home.has(c.Release) {
			used[c.Box], count[c.Box] = used[c.Box]+c.Bytes, count[c.Box]+1
		}
		if !c.on(d.self) {
			free -= c.Bytes
		}
	}
	for _, s := range d.sessions {
		maps.DeleteFunc(s.grants, func(_ message.Box, g grant) bool {
			return !slices.ContainsFunc(s.asks, func(a ask) bool { return a.Box == g.Box && a.Turn == g.Turn && a.Found.Files > 0 })
		})
		for _, g := range s.grants {
			used[g.Box], free = used[g.Box]+g.Bytes, free-g.Bytes
		}
	}
	refused := map[message.Box]message.BoxStatus{}
	for _, peer := range d.peers() {
		s := d.sessions[peer]
		for _, a := range s.asks {
			status := refused[a.Box]
			status.Terms = a.Terms
			if a.Found.Problem != "" {
				status.Problem = fmt.Sprintf("machine %d: %s", peer.Index, a.Found.Problem)
			}
			_, granted := s.grants[a.Box]
			switch room := a.Terms.Room() - used[a.Box]; {
			case granted || a.Found.Files == 0:
			case a.Found.First > room || count[a.Box] >= mostWaiting:
				status.Refused += a.Found.Files
			case a.Found.First > free:
				status.Refused, status.Problem = status.Refused+a.Found.Files, "the leading controller is short of disk"
				awaitRoom(d)
			default:
				b, now := d.boxes[a.Box], d.config.Link.Now()
				b.order = max(b.order+1, d.config.Remembered(a.Box)+1, now.UnixMilli())
				bytes := max(a.Found.First, min(a.Found.Bytes, crate.UsualBytes, room, free))
				if s.grants == nil {
					s.grants = map[message.Box]grant{}
				}
				s.grants[a.Box] = grant{Box: a.Box, Turn: a.Turn, Bytes: bytes, Taken: now.Unix(), Order: b.order}
				used[a.Box], free = used[a.Box]+bytes, free-bytes
				d.order(peer.Index, order{Grant: new(s.grants[a.Box])})
			}
			refused[a.Box] = status
		}
	}
	return refused
}

// Status is for the leader's report.
func (d *Dock) Status() []message.BoxStatus { return d.status }

func (d *Dock) describe(refused map[message.Box]message.BoxStatus) {
	var all []message.BoxStatus
	for _, name := range d.names() {
		status := refused[name]
		status.Box = name
		d.describeWaiting(&status)
		status.Problem = strings.ToValidUTF8(status.Problem[:min(len(status.Problem), longestProblem)], "")
		if status.Files > 0 || troubled(status) {
			all = append(all, status)
		}
	}
	if len(all) > mostReported {
		calm := slices.DeleteFunc(slices.Clone(all), troubled)
		slices.SortStableFunc(calm, func(a, b message.BoxStatus) int { return cmp.Compare(a.Oldest, b.Oldest) })
		all = append(slices.DeleteFunc(all, func(s message.BoxStatus) bool { return !troubled(s) }), calm...)[:mostReported]
	}
	if before := d.status; !slices.Equal(all, before) {
		d.status = all
		d.config.Changed(isNews(before, all))
	}
}

func troubled(s message.BoxStatus) bool { return s.Refused > 0 || s.Problem != "" }

// isNews reports whether a box has begun to wait, or a trouble has begun or ended. The ground sees for itself when the waiting ends.
func isNews(before, after []message.BoxStatus) bool {
	was := map[message.Box]message.BoxStatus{}
	for _, s := range before {
		was[s.Box] = s
	}
	for _, s := range after {
		if last := was[s.Box]; troubled(s) != troubled(last) || s.Files > 0 && last.Files == 0 {
			return true
		}
		delete(was, s.Box)
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(was)), troubled)
}

func (d *Dock) describeWaiting(status *message.BoxStatus) {
	waiting, now := d.waiting(status.Box), d.config.Link.Now().Unix()
	if len(waiting) == 0 {
		return
	}
	newest := waiting[len(waiting)-1]
	status.Terms, status.Oldest, status.Newest = cmp.Or(status.Terms, newest.Terms), waiting[0].Taken, newest.Taken
	status.Ends = [2]digest.Short{waiting[0].Release.Short(), newest.Release.Short()}
	ratio := 1.0 // of the last patch's size to its crate's
	for _, c := range waiting {
		size, unsent := int64(ratio*float64(c.Bytes)), int64(ratio*float64(c.Bytes))
		if patch := c.sent.Patch; patch.ID != 0 {
			size, ratio = patch.Size, min(1, float64(patch.Size)/float64(max(1, c.Bytes)))
			unsent = max(0, size-int64(c.sent.Handed.Set().Count())*message.PartSize)
		}
		status.Files, status.Bytes, status.Unsent = status.Files+c.Files, status.Bytes+c.Bytes, status.Unsent+unsent
		if now-status.Oldest >= day && now-c.Taken < day {
			status.Daily += size
		}
	}
	status.Problem = cmp.Or(status.Problem, d.obstacle(newest))
}

func (d *Dock) obstacle(newest *held) string {
	switch {
	case d.sender.failure != nil:
		return "cannot make a patch: " + d.sender.failure.Error()
	case !d.config.Link.CanSendCrates():
		return "no way to the ground takes files; see `lodestar contacts` and `lodestar levels`"
	case d.receipt.NoRoom:
		return "the ground is short of disk, and takes no files"
	case d.secure(newest, d.config.Others):
		return ""
	case d.loop.Elapsed()-newest.seen < lonePatience:
		d.review.Within(newest.seen + lonePatience - d.loop.Elapsed())
		return ""
	}
	return fmt.Sprintf("no second computer has copied %s, which stays in the app's folder until it is home", units.Size(newest.Bytes))
}
