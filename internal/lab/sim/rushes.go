package sim

import (
	"errors"
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// Rush is a crowd that asks for more than the ground can decide, while each of its syncs takes Sync.
// The crowd rolls back an app that does not exist, so it stands in the operators' way and changes nothing.
type Rush struct {
	At, For, Sync time.Duration
}

const (
	// rushGap is the time between the crowd's submissions. One in urgentAmong is urgent.
	rushGap, urgentAmong = 50 * time.Millisecond, 10
	// rushEbbs is how long a replica may go on turning work away, with no fault to explain it.
	rushEbbs = 5 * time.Minute
)

// rusher plays a Rush, and checks who is turned away.
type rusher struct {
	run *run
	Rush
	asked, turnedAway int
}

func (c *rusher) begin() {
	c.setSyncTime(c.Sync)
	c.press()
}

func (c *rusher) setSyncTime(each time.Duration) {
	for number := range c.run.groundComputers() {
		c.run.groundComputer(number).host.Disk().SetSyncTime(each)
	}
}

func (c *rusher) press() {
	r := c.run
	if r.now() >= c.At+c.For {
		c.setSyncTime(0)
		r.world.Logger("lab").Info("a rush has ended", "asked", c.asked, "overloaded", c.turnedAway > 0)
		r.world.After(rushEbbs, c.straggle)
		return
	}
	r.world.After(rushGap, c.press)
	priority := message.Routine
	if c.asked%urgentAmong == 0 {
		priority = message.Urgent
	}
	c.ask(priority, func(refusal *api.Error) {
		c.turnedAway++
		if priority == message.Urgent {
			c.find("an urgent submission was turned away: %v", refusal)
		}
	})
}

// straggle asks each replica once more, when all is calm.
func (c *rusher) straggle() {
	r := c.run
	if r.now() < r.calmAfter+rushEbbs {
		r.world.After(rushEbbs, c.straggle)
		return
	}
	for range lan.Replicas {
		c.ask(message.Routine, func(refusal *api.Error) { c.find("long after a rush, a submission was turned away: %v", refusal) })
	}
}

func (c *rusher) ask(priority message.Priority, turnedAway func(*api.Error)) {
	c.asked++
	n := c.run.groundReplica(c.asked % lan.Replicas)
	if !n.host.Reachable() {
		return
	}
	submission := api.Submission{
		Action: api.Rollback, App: "unheard-of", Targets: api.Targets{Clusters: []string{c.run.scenario.Fleet.Clusters[0].Name}},
		RequestID: fmt.Sprint("crowd-", c.At.Milliseconds(), "-", c.asked), Priority: &priority,
	}
	g := n.ground
	n.host.Process().Post(func() {
		g.Submit(api.Administrator("crowd"), submission, func(_ api.Saved, err error) {
			refusal, ok := errors.AsType[*api.Error](err)
			if ok && refusal.RetryAfter > 0 {
				turnedAway(refusal)
			}
		})
	})
}

func (c *rusher) find(format string, args ...any) {
	c.run.findings = append(c.run.findings, score.Finding{Promise: score.Saved, Text: fmt.Sprintf("at %.0f s, ", c.run.now().Seconds()) + fmt.Sprintf(format, args...)})
}
