package sim

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/world"
	"lodestar/internal/node/follow"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/upgrade"
)

// Nodes change their programs by the system's own code. The simulator stands in for
// the files, and for the two processes of a trial.

const (
	programVolume = "program"
	releasePrefix = "release/"
	// pollGap is far longer than a real node's, which would cost many events.
	pollGap = 20 * time.Second
)

// programDisk is upgrade.Disk. An installed release's one file holds its name.
type programDisk struct{ process *world.Process }

func (d programDisk) Read(name string) ([]byte, error) {
	if data, ok := d.process.Volume(programVolume).Get(name); ok {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (d programDisk) Write(name string, data []byte) error {
	return d.process.WriteThrough(programVolume, disk.Change{Key: name, Value: data})
}

func releaseKey(release digest.Sum) string { return releasePrefix + "#" + release.String() }

func (d programDisk) Hash(release digest.Sum, _ string) (digest.Sum, error) {
	data, err := d.Read(releaseKey(release))
	return digest.Of(data), err
}

func (d programDisk) Sweep(keep []digest.Sum) (err error) {
	for _, key := range d.process.Host().Disk().Keys(programVolume) {
		if strings.HasPrefix(key, releasePrefix) && !slices.ContainsFunc(keep, func(kept digest.Sum) bool { return releaseKey(kept) == key }) {
			err = errors.Join(err, d.process.WriteThrough(programVolume, disk.Change{Key: key, Delete: true}))
		}
	}
	return err
}

// bootProgram gives a new process its upgrader, and holds any trial that is due.
// It is nil in a run with no upgrades, and for a copy. A node with no group has place 0
// if it must hear a neighbour.
func (r *run) bootProgram(n *node, p *world.Process, place int, group *upgrade.Group) *upgrade.Upgrader {
	if len(r.upgrades.planned) == 0 || n.target.Role == "" {
		return nil
	}
	files := programDisk{p}
	u, err := upgrade.Open(files, p.Log())
	mustStart(err)
	if err := u.VerifyCurrent(); err != nil {
		u.FallBack(err)
	}
	u, deaf := r.holdTrial(n, p, u)
	u.Node = upgrade.Node{
		Loop: p, PollGap: pollGap, Ready: n.ready,
		Install: func(release digest.Sum) error {
			if data, _ := files.Read(releaseKey(release)); string(data) == release.String() {
				return nil
			} else if err := n.depot.Read(release); err != nil {
				return err
			}
			return files.Write(releaseKey(release), []byte(release.String()))
		},
		Stop: func(reason error) {
			if release, generation, _ := u.Due(); errors.Is(reason, upgrade.ErrRestart) {
				r.noteChoice(n, release, generation, group)
				r.restartForTrial(n, restartTime)
			}
		},
	}
	if n.tap != nil && n.tap.Links != nil {
		u.CheckSigned = func(want upgrade.Want) error { return n.ring.CheckSigned(spec.SelfApp, want.Release, want.Spec) }
		u.Answered = func() bool {
			return r.upgrades.flaw(r.versionOf(u.Running().Release), n.target) != Mute && upgrade.Answered(n.tap, r.charter.Members)
		}
	}
	u.Prove(place, group, func() bool { return place != 0 || !deaf && r.heard(n) })
	n.upgrader = u
	return u
}

// guard is the program before, as the parent of a candidate.
type guard struct {
	run      *run
	node     *node
	process  *world.Process
	upgrader *upgrade.Upgrader
	judge    *upgrade.Judge
	trial    score.Trial
	overdue  *loop.Alarm
	over     bool
	// failure is the node's last, from before the trial.
	failure *upgrade.Failure
}

// holdTrial returns the upgrader of the program that is to run the node.
func (r *run) holdTrial(n *node, p *world.Process, before *upgrade.Upgrader) (_ *upgrade.Upgrader, deaf bool) {
	release, generation, due := before.Due()
	if !due {
		return before, false
	}
	g := &guard{run: r, node: n, process: p, upgrader: before, failure: before.Running().Failure}
	g.judge = before.BeginTrial()
	g.trial = score.Trial{Node: n.target, Generation: generation, Version: r.versionOf(release), From: r.now()}
	flaw := r.upgrades.flaw(g.trial.Version, n.target)
	switch g.trial.Flawed = flaw != ""; {
	case g.judge == nil:
		g.note(false)
	case flaw == Ends:
		g.end(errors.New("the new program ended"))
	case flaw == Hangs:
		g.end(g.judge.Overdue())
		r.restartForTrial(n, g.judge.Limit())
	default:
		candidate, err := upgrade.Open(programDisk{p}, p.Log())
		g.overdue = loop.NewAlarm(p, func() { g.close(g.judge.Overdue()) })
		mustStart(errors.Join(err, candidate.Stand(g)))
		return candidate, flaw == Deaf
	}
	return before, false
}

// Write hears one line from the candidate.
func (g *guard) Write(line []byte) (int, error) {
	g.overdue.Stop()
	if over, verdict := g.judge.Hear(string(line), g.process.Elapsed()); over {
		g.close(verdict)
	} else {
		g.overdue.Within(g.judge.Limit() - g.process.Elapsed())
	}
	return len(line), nil
}

func (g *guard) close(verdict error) {
	g.end(verdict)
	g.run.restartForTrial(g.node, restartTime)
}

func (g *guard) end(verdict error) {
	if !g.over {
		g.over = true
		g.upgrader.EndTrial(nil, verdict)
		g.note(verdict == nil)
	}
}

func (g *guard) note(proved bool) {
	g.trial.To, g.trial.Proved, g.trial.Failed = g.run.now(), proved, !proved && g.upgrader.Running().Failure != g.failure
	g.run.upgrades.Trials = append(g.run.upgrades.Trials, g.trial)
}

func (r *run) restartForTrial(n *node, down time.Duration) {
	r.restart(n, 0, down)
	r.upgrades.Restarts = append(r.upgrades.Restarts, r.played[len(r.played)-1])
}

// ready is what a real node's health says.
func (n *node) ready() bool {
	var status replica.Status
	switch {
	case n.agent != nil && n.controller == nil:
		return n.agent.Connected()
	case n.ground != nil:
		status = n.ground.Replica()
	case n.controller != nil:
		status = n.controller.Replica()
	default:
		return true
	}
	return !status.Stalled && status.Phase == replica.Running && status.Leader != replica.NoLeader
}

func (r *run) heard(n *node) bool {
	return slices.ContainsFunc(r.charter.Members, func(m message.Member) bool { return !n.tap.Heard(m.Node).IsZero() })
}

// holder is the node that n takes to have a place in its site's group.
func (r *run) holder(n *node, place int) *node {
	if n.target.Role == scenario.Ground {
		return r.groundReplica(place)
	}
	return r.controllerOf(n.target.Site, n.voters.Holder(place))
}

func (r *run) groupOf(n *node) *upgrade.Group {
	return &upgrade.Group{Noun: "replica", Alone: n.alone(), Ask: func(place int) (upgrade.Status, error) {
		other := r.holder(n, place)
		if other == nil || other != n && !world.Connected(n.host, other.host) || n.target.Role != scenario.Ground && other.controller == nil {
			return upgrade.Status{}, upgrade.ErrOutOfReach
		}
		return other.upgrader.Status(), nil
	}}
}

func (r *run) upgradeRelay(n *node, p *world.Process) {
	if u := r.bootProgram(n, p, 0, nil); u != nil {
		n.depot = r.catalog.NewSite(0).Open(p, lan.Replica(0))
		relay, err := upgrade.NewRelay(p, u, n.custody, n.depot, version)
		mustStart(err)
		follow.Relay(u, relay, n.custody)
	}
}

func (r *run) upgradeGround(n *node, p *world.Process) {
	group := r.groupOf(n)
	if u := r.bootProgram(n, p, n.target.Index, group); u != nil {
		follow.Ground(u, n.target.Index, group, n.ground, n.depot, version)
	}
}

func (r *run) upgradeController(n *node, p *world.Process, member *site.Member) {
	var group *upgrade.Group
	place, votes := member.Place()
	if votes {
		group = r.groupOf(n)
	}
	if u := r.bootProgram(n, p, place, group); u != nil && votes {
		follow.Controller(u, place, group, n.controller)
	} else if u != nil && n.runtime == nil { // otherwise its agent upgrades it
		follow.Standby(u, member, n.spares)
	} else if u != nil {
		follow.Hosted(member)
	}
}

func (r *run) upgradeAgent(n *node, runtimes map[spec.Runtime]agent.Runtime) {
	if n.upgrader != nil {
		self, err := upgrade.NewRuntime(n.upgrader, r.groupOf(n))
		mustStart(err)
		self.Passive = n.controller != nil
		runtimes[spec.Self], self.Cleared = self, func(app string) bool { return n.agent.Cleared(app) }
	}
}
