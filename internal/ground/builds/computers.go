package builds

import (
	"fmt"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// A build's load is whole if one computer makes and checks it. Making is about two thirds of that.
	whole, making, checking = 3, 2, 1
	// buildMemory is about what the patch of a large program takes.
	buildMemory = 384 << 20
	// briefBuild is the wall time within which a build need not wait for long ones to end.
	briefBuild = time.Second
	// A computer whose attempt fails rests for firstRest by the wall clock, and twice as long after each further failure.
	firstRest, doublings = time.Second, 9
)

// computer is a replica's or a builder's, as the leader sees it.
type computer struct {
	depot.Computer
	// A builder has an address, and its place in the fleet file for a replica's number.
	replica int
	address string
	// load counts all its attempts, and urgentLoad the urgent ones.
	load, urgentLoad int
	// checks counts the patches that builders have finished, and that it has yet to pass.
	checks int
	// serving counts the attempts that a replica has been given for two builders.
	serving int
	// strikes counts its failures since it last succeeded, and failure is the latest.
	strikes int
	failure string
	resting bool
	// doubts counts how many more of a builder's patches a replica must pass before another builder's word is enough, or its own for another's.
	doubts int
	// sent has the releases that a builder was last sent, the newest last.
	sent []digest.Short
	// lost is when it was first found unreachable, by Elapsed.
	lost time.Duration
}

func (c *computer) name() string {
	if c.address != "" {
		return fmt.Sprint("builder/", c.replica)
	}
	return fmt.Sprint("ground/", c.replica)
}

func (c *computer) up() bool { return c.Cores > 0 && !c.resting }

func (c *computer) charge(load int, urgent bool) {
	c.load += load
	if urgent {
		c.urgentLoad += load
	}
}

// room is the load that keeps it busy. A build uses about two cores, but only one for part of its time.
func (c *computer) room() int {
	return whole * max(1, min(c.Cores/2+1, int(c.Memory/buildMemory)))
}

// takes reports whether a build of some class may begin. Urgent ones pause the rest, so only they count
// against each other. Bulk ones leave room for a routine one, and spare ones leave most of it free.
func (c *computer) takes(class message.Priority, brief bool) bool {
	room := c.room()
	if brief && class != spare {
		room += whole
	}
	if class != message.Urgent && !brief {
		room -= making * c.checks // Each takes as many cores as a build.
	}
	switch class {
	case message.Urgent:
		return c.urgentLoad < room
	case message.Routine:
		return c.load < room
	case message.Bulk:
		return c.load < min(room, max(room-whole, whole))
	}
	return c.load < max(room/4, 1)
}

// reach is where a build may be tried. It narrows with each failure, so that one which fails
// everywhere soon does so on the leader, which can then fall back or give up the lead.
type reach uint8

const (
	anywhere reach = iota
	replicasOnly
	leaderOnly
)

// crowding is the load on each core, with one more build. The leader has other work too.
func (q *Queue[W]) crowding(c *computer) float64 {
	load := float64(c.load + whole)
	if c == q.replicas[q.Index] {
		load += 0.5
	}
	return load / float64(c.Cores)
}

// cores counts those that can be used.
func (q *Queue[W]) cores() int { return max(coresOf(q.replicas[:])+coresOf(q.builders), 1) }

// strike rests another computer whose attempt has failed.
func (q *Queue[W]) strike(c *computer, cause error) {
	c.failure = cause.Error()
	if c.resting {
		return
	}
	c.strikes, c.resting = c.strikes+1, true
	q.Loop.After(loop.Wall(q.Loop, firstRest<<min(c.strikes-1, doublings)), func() {
		c.resting = false
		q.changed()
	})
}

// SetBuilders gives the addresses of the fleet's builders.
func (q *Queue[W]) SetBuilders(addresses []string) {
	if slices.Equal(addresses, q.addresses()) {
		return
	}
	builders := make([]*computer, len(addresses))
	for i, address := range addresses {
		if at := slices.Index(q.addresses(), address); at >= 0 {
			builders[i] = q.builders[at]
		} else {
			builders[i] = &computer{address: address, lost: q.Loop.Elapsed()}
		}
		builders[i].replica = i
	}
	q.builders = builders
	q.watchBuilders()
	q.changed()
}

func (q *Queue[W]) addresses() (addresses []string) {
	for _, c := range q.builders {
		addresses = append(addresses, c.address)
	}
	return addresses
}

// watchBuilders has only the leader ask after them.
func (q *Queue[W]) watchBuilders() {
	addresses := q.addresses()
	if !q.leading {
		addresses = nil
		for _, c := range q.builders {
			c.Computer = depot.Computer{}
		}
	}
	for _, c := range q.builders {
		if c.Cores == 0 {
			c.lost = q.Loop.Elapsed()
		}
	}
	q.Depot.WatchBuilders(addresses, func(address string, has depot.Computer) {
		if at := slices.Index(q.addresses(), address); at >= 0 && q.leading {
			q.setComputer(q.builders[at], has)
		}
	})
}

func (q *Queue[W]) setComputer(c *computer, has depot.Computer) {
	if has.Cores == 0 && c.Cores > 0 {
		c.lost = q.Loop.Elapsed()
	}
	c.Computer = has
	q.changed()
}
