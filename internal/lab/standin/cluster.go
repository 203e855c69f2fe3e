package standin

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// reportDelay is how long a real controller gathers news before it reports.
const reportDelay = time.Second

// cluster stands in for a site's controllers and machines. Rollouts take no time, and never fail.
type cluster struct {
	site
	member spec.Cluster
	truth  *truth
	apps   map[string]*app
	held   map[digest.Short]bool
	// index counts the reports, and confirmed is the last that the ground has acknowledged.
	index, confirmed uint64
	// heard is the ground's epoch.
	heard uint64
	// news is set if there is anything to report.
	news bool
	soon *loop.Alarm
}

type app struct {
	wanted, running intent
	// outcomes are unconfirmed, each with the index of the report that first had it.
	outcomes []outcome
}

// intent is what a stand-in keeps of one. A million whole ones would not fit beside the rest.
type intent struct {
	App        string
	Generation uint64
	Revision   uint32
	Paused     bool
	Release    digest.Sum
	Keep       []digest.Short
	Hash       digest.Short
}

type outcome struct {
	message.Outcome
	index uint64
}

func newCluster(s site, member spec.Cluster, truth *truth) *cluster {
	c := &cluster{site: s, member: member, truth: truth, apps: map[string]*app{}, held: map[digest.Short]bool{}}
	c.soon = loop.NewAlarm(s.loop, c.step)
	c.node.OnContact(c.changed)
	c.node.OnPieces(func() { c.soon.Within(reportDelay) })
	handle(c, message.KindIntent, c.receiveIntent)
	handle(c, message.KindReceipt, func(receipt message.Receipt) { c.confirmed = max(c.confirmed, receipt.Index) })
	c.node.Activate(replica.FirstEpoch, 1)
	return c
}

func handle[T any](c *cluster, kind message.Kind, receive func(T)) {
	c.node.Handle(kind, func(notice message.Notice, done func()) {
		c.heard = max(c.heard, notice.Stamp.Epoch)
		if body, err := wire.Decode[T](notice.Body); err != nil {
			c.truth.find("%s cannot read a notice of kind %d: %v", c.member.Name, kind, err)
		} else {
			receive(body)
		}
		done()
	})
}

func (c *cluster) changed() {
	c.news = true
	c.soon.Within(reportDelay)
}

func (c *cluster) receiveIntent(whole message.Intent) {
	whole = whole.Unseal()
	intent := intent{whole.App, whole.Generation, whole.Revision, whole.Paused, whole.Release, whole.Keep, whole.Hash()}
	a := c.apps[intent.App]
	if a == nil {
		a = &app{}
		c.apps[intent.App] = a
	}
	newer, revised := intent.Generation > a.wanted.Generation, intent.Generation == a.wanted.Generation && intent.Revision > a.wanted.Revision
	if newer || revised {
		a.wanted = intent
		c.truth.arrived(pair{intent.App, c.member.Name}, intent.Generation)
		c.changed()
	}
}

func (c *cluster) step() {
	keep := c.applyPatches()
	for _, a := range c.apps {
		if next := a.wanted; next.Generation > a.running.Generation && !next.Paused && c.held[next.Release.Short()] {
			a.running, c.news = next, true
			a.outcomes = append(a.outcomes, outcome{message.Outcome{Generation: next.Generation, State: message.Running, Time: c.loop.Now().Unix(), Intent: next.Hash}, c.index + 1})
			c.truth.ran(pair{next.App, c.member.Name}, next.Generation, next.Release)
		}
		keep = append(append(keep, a.wanted.Keep...), a.wanted.Release.Short(), a.running.Release.Short())
	}
	slices.Sort(keep)
	maps.DeleteFunc(c.held, func(release digest.Short, _ bool) bool {
		_, kept := slices.BinarySearch(keep, release)
		c.news = c.news || !kept // or the ground might choose it as a base
		return !kept
	})
	if c.news {
		c.news = false
		c.node.Post(message.KindReport, groundNode, "", wire.Encode(c.report()))
	}
}

// applyPatches holds the target of each patch whose pieces and bases are here. It returns the releases that the shipment names.
func (c *cluster) applyPatches() (named []digest.Short) {
	for _, job := range c.node.Shipment().Jobs {
		for _, p := range job.Patches {
			_, whole := c.node.Received(p.ID)
			if whole && !p.More && !slices.ContainsFunc(p.Bases, func(base digest.Short) bool { return !c.held[base] }) && !c.held[p.Target] {
				c.held[p.Target], c.news = true, true
			}
			c.node.SetBuilt(p.ID, c.held[p.Target])
			named = append(append(named, p.Target), p.Bases...)
		}
	}
	return named
}

func (c *cluster) report() message.Report {
	c.index++
	report := message.Report{
		Epoch: replica.FirstEpoch, Index: c.index, Confirmed: c.confirmed, Time: c.loop.Now().Unix(), Heard: c.heard,
		Held: slices.Sorted(maps.Keys(c.held)), Machines: c.member.Machines, PatchFormat: patch.Version, Level: level.Top, Program: level.Top, Keys: 1,
	}
	for _, a := range sorted.Values(c.apps) {
		a.outcomes = slices.DeleteFunc(a.outcomes, func(o outcome) bool { return o.index <= c.confirmed })
		report.Apps = append(report.Apps, a.status())
	}
	return report
}

func (a *app) status() message.AppStatus {
	status := message.AppStatus{App: a.wanted.App}
	if now := a.running; now.Generation > 0 {
		status.Generation, status.Intent, status.Release = now.Generation, now.Hash, now.Release.Short()
		status.State, status.Healthy, status.Replicas = message.Running, 1, 1
	}
	for _, o := range a.outcomes {
		status.Outcomes = append(status.Outcomes, o.Outcome)
	}
	if next := a.wanted; next.Generation > status.Generation {
		waiting := message.Waiting{Generation: next.Generation, Revision: next.Revision, Intent: next.Hash, Reason: message.ForRelease}
		if next.Paused {
			waiting.Reason = message.ForResume
		}
		status.Waiting = []message.Waiting{waiting}
	}
	return status
}
