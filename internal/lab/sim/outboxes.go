package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// outboxApp owns every Outbox of a script. It needs no instance: its files just appear.
const outboxApp = "sensor"

// Outbox is a box on one cluster, and the files that are put in it.
type Outbox struct {
	Cluster, Name string
	Terms         spec.Box
	Drops         []Drop
}

// Drop puts some files of one size in a machine's folder, unless that machine is down.
type Drop struct {
	At                   time.Duration
	Machine, Files, Size int
}

// shipper plays an Outbox, and holds the fleet to its promise:
//
//  1. A file leaves its folder only once two computers have it, or the only one, or the ground.
//  2. Each file leaves its folder, and then comes home, unless every disk that was counted on is lost first.
//  3. The ground lists no file twice, and deletes none of the newest `keep`.
//  4. In the end the cluster holds the newest crate, and no other. After a purge it holds none.
type shipper struct {
	*run
	Outbox
	box   message.Box
	taken []*taking
	// wrong is what the last look found amiss. Time may yet put it right.
	wrong   string
	looking bool
	// home is when all was first found well, and listed counts the ground's files then.
	home   time.Duration
	listed int
}

// taking is a crate whose files have left their folder.
type taking struct {
	label message.Crate
	files []crate.File
	// safe is when it was first synced.
	safe time.Duration
	// copies is how many disks were counted on.
	copies int
}

func (r *run) ship(o Outbox) {
	s := &shipper{run: r, Outbox: o, box: message.Box{App: outboxApp, Name: o.Name}, wrong: "was never looked at"}
	r.shippers[o.Cluster] = append(r.shippers[o.Cluster], s)
	var last time.Duration
	for number, drop := range o.Drops {
		last = max(last, drop.At)
		r.world.At(drop.At, func() {
			n := r.nodes[machineOf(o.Cluster, drop.Machine)]
			if p := n.host.Process(); p == nil || p != n.folders.process {
				return
			}
			for index := range drop.Files {
				_ = n.folders.put(s.box, dropped{Name: fmt.Sprintf("%09.0f-%d-%05d", drop.At.Seconds(), number, index), At: drop.At, Size: drop.Size}) // the app meets a full disk
			}
			n.folders.process.Post(func() { s.open(n) })
		})
	}
	r.insist(last+stride, s.look, func() { s.home = r.now() })
}

// fillOutbox has an app's first few starts on a cluster each put a file in its boxes.
func (r *runtime) fillOutbox(started agent.Instance) {
	const mostFiles = 12
	for _, name := range slices.Sorted(maps.Keys(started.Spec.Outbox)) {
		box, all := message.Box{App: started.App, Name: name}, r.run.shippers
		at := slices.IndexFunc(all[r.cluster], func(s *shipper) bool { return s.box == box })
		if at < 0 {
			at = len(all[r.cluster])
			all[r.cluster] = append(all[r.cluster], &shipper{run: r.run, box: box, Outbox: Outbox{Cluster: r.cluster, Name: name, Terms: started.Spec.Outbox[name]}})
		}
		s, now := all[r.cluster][at], r.run.now()
		if len(s.Drops) == mostFiles {
			continue
		}
		s.Drops = append(s.Drops, Drop{At: now, Machine: r.machine, Files: 1})
		_ = r.folders.put(box, dropped{Name: fmt.Sprintf("%09.0f-%d", now.Seconds(), len(s.Drops)), At: now, Size: 100}) // the app meets a full disk
		if !s.looking {
			s.looking = true
			s.insist(now+stride, s.look, func() { s.looking = false })
		}
	}
}

// purged reports whether the cluster knows of a purge of the app since a crate was packed.
func (s *shipper) purged(t *taking) bool {
	return slices.ContainsFunc(s.computers(s.Cluster), func(n *node) bool {
		return n.member != nil && n.member.Keeper().App(s.box.App).Purge > t.label.Generation
	})
}

// open is what the start of one of the app's instances would do.
func (s *shipper) open(n *node) {
	n.agent.Outbox().Open(outboxApp, 1, map[string]spec.Box{s.Name: s.Terms})
}

// reopenOutboxes is for an agent that starts. It may have lost its state, but not the app's files.
func (r *run) reopenOutboxes(n *node) {
	for _, s := range r.shippers[n.folders.cluster] {
		if s.box.App == outboxApp && len(n.folders.list(s.box)) > 0 {
			s.open(n)
		}
	}
}

// computers lists a cluster's, each once.
func (r *run) computers(cluster string) (all []*node) {
	for index := range r.controllers(cluster) {
		if n := r.controllerOf(cluster, index); n != nil && n.runtime == nil {
			all = append(all, n)
		}
	}
	return append(all, r.machinesOf(cluster)...)
}

// copies is how many the cluster owes a crate that was first synced at some time. A computer that is added counts only once the cluster has heard of it, so this goes by those installed.
func (s *shipper) copies(synced time.Duration) int {
	_, report := s.leading(s.Cluster) // a retirement is otherwise witnessed only at the next look
	machines := s.scenario.Cluster(s.Cluster).Machines
	inService := max(s.scenario.Small[s.Cluster], machines)
	for index := range machines {
		if s.retirees[machineOf(s.Cluster, index)] > synced || report.Retired.Has(index) {
			inService--
		}
	}
	if s.scenario.Small[s.Cluster] > 0 && inService <= 1 {
		return 1
	}
	return 2
}

func (n *node) hasCrate(id digest.Sum) bool {
	return slices.ContainsFunc(n.crates, func(c *simdepot.Crates) bool { return c.Has(id) })
}

func (r *run) witnessTaking(cluster string, label message.Crate, files []crate.File) {
	for _, s := range r.shippers[cluster] {
		if s.box != label.Box {
			continue
		}
		syncs := r.catalog.Shelf.Syncs(label.Release)
		if len(syncs) == 0 || len(syncs) == 1 && s.copies(syncs[0]) > 1 {
			s.broke(score.Saved, "gave up %s at %.0f s, when only one computer had synced it", files[0].Name, r.now().Seconds())
		}
		r.world.Logger("lab").Info("a crate was taken", "cluster", cluster, "crate", label.Release.Short(), "box", label.Box, "order", label.Order, "files", label.Files, "newest", files[0].Name)
		if s.Name == RestoreBox {
			r.commander.Copies = append(r.commander.Copies, usage.Copy{Cluster: cluster, File: files[0].Name, Put: time.Duration(files[0].Modified), At: r.now(), Order: label.Order})
		}
		s.taken = append(s.taken, &taking{label: label, files: files, safe: syncs[0], copies: min(2, len(syncs))})
	}
}

func (s *shipper) broke(promise score.Promise, format string, args ...any) {
	s.findings = append(s.findings, score.Finding{Promise: promise, Text: fmt.Sprintf("the outbox %s on %s %s", s.box, s.Cluster, fmt.Sprintf(format, args...))})
}

// lostDisks counts the computers of a site that have lost or damaged a disk since some time. The ground's site is "".
func (s *shipper) lostDisks(site string, since time.Duration) int {
	var hit []*node
	for _, f := range s.played {
		loses := f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk || f.Kind == scenario.CorruptDisk
		if n := s.nodes[f.Target]; loses && f.Target.Site == site && f.At+f.For >= since && !slices.Contains(hit, n) {
			hit = append(hit, n)
		}
	}
	return len(hit)
}

// mayBeLost reports whether the promise no longer covers a crate.
func (s *shipper) mayBeLost(t *taking) bool {
	if slices.ContainsFunc(s.computers(s.Cluster), func(n *node) bool {
		return n.host.Reachable() && n.hasCrate(t.label.Release) && !s.catalog.Shelf.Reached(t.label.Release)
	}) {
		return false
	}
	if s.catalog.Shelf.Reached(t.label.Release) && (s.restorer.state != nil && t.safe <= s.restorer.lost || s.lostDisks("", t.safe) >= 2) {
		return true
	}
	return s.lostDisks(s.Cluster, t.safe) >= t.copies
}

func (s *shipper) look(succeeded func()) {
	for _, n := range s.machinesOf(s.Cluster) {
		if !n.host.Reachable() && s.now() < s.calmAfter+stride {
			return
		}
		if n.host.Reachable() && len(n.folders.list(s.box)) > 0 {
			s.wrong = "never took " + n.folders.list(s.box)[0].Name
			return
		}
	}
	n := s.lastingReplica()
	if n == nil || s.now() < s.calmAfter || s.restorer.stage != idle {
		return
	}
	g, taken := n.ground, slices.Clone(s.taken)
	ground.Read(g, administrator, func(v status.View) (home []*taking, _ error) {
		return slices.DeleteFunc(slices.Clone(taken), func(t *taking) bool {
			_, came := v.Ledger.Came(s.Cluster, t.label.Release.Short())
			return !came
		}), nil
	}, func(home []*taking, err error) {
		if err != nil {
			return
		}
		for _, t := range taken {
			if !slices.Contains(home, t) && !s.mayBeLost(t) {
				s.wrong = "took " + t.files[0].Name + ", which never came home"
				return
			}
		}
		g.OutboxFiles(administrator, api.OutboxQuery{OutboxName: api.OutboxName{App: s.box.App, Box: s.Name, Cluster: s.Cluster}}, func(page api.OutboxPage, err error) {
			if err != nil && (api.KindOf(err) != api.NotFound || len(home) > 0) {
				return
			}
			s.wrong = cmp.Or(s.checkKept(home, page.Files), s.checkLeft(len(home) == len(taken)))
			if s.wrong == "" {
				s.listed = len(page.Files)
				succeeded()
			}
		})
	})
}

func (s *shipper) checkKept(home []*taking, files []api.OutboxFile) string {
	listed := map[string]bool{}
	for _, file := range files {
		if listed[file.Name] {
			return "lists " + file.Name + " twice"
		}
		listed[file.Name] = true
	}
	slices.SortFunc(home, func(a, b *taking) int { return b.label.Compare(a.label) })
	for _, t := range slices.CompactFunc(home, func(a, b *taking) bool { return a.label == b.label }) {
		// A newer file may be home and never have left its folder, if its machine died in between.
		newer := slices.DeleteFunc(slices.Clone(files), func(f api.OutboxFile) bool { return f.Order <= t.label.Order })
		if s.Terms.Keep > 0 && len(newer) >= s.Terms.Keep {
			break
		}
		if at := slices.IndexFunc(t.files, func(f crate.File) bool { return !listed[f.Name] }); at >= 0 {
			return "does not list " + t.files[at].Name
		}
		for index := range lan.Replicas {
			if n := s.groundReplica(index); n.host.Reachable() && !n.depot.Has(t.label.Release) && s.lostDisks("", t.safe) < 2 {
				return fmt.Sprintf("has no copy of %s on ground replica %d", t.files[0].Name, index)
			}
		}
	}
	return ""
}

func (s *shipper) checkLeft(allCame bool) string {
	if len(s.taken) == 0 {
		return ""
	}
	newest := slices.MaxFunc(s.taken, func(a, b *taking) int { return a.label.Compare(b.label) })
	holders, successors, up := 0, 0, 0
	for _, n := range s.computers(s.Cluster) {
		if !n.host.Reachable() {
			continue
		}
		up++
		if n.hasCrate(newest.label.Release) {
			holders++
		}
		superseded := false
		for _, c := range n.crates {
			left := slices.DeleteFunc(c.Releases(), func(id digest.Sum) bool {
				label, _, _ := crate.Open(&s.catalog.Shelf, id) // the lab has packed it
				superseded = superseded || label.Box == s.box && label.Compare(newest.label) > 0
				return label.Box != s.box
			})
			if c.Process() == n.host.Process() && len(left) > 1 {
				return fmt.Sprintf("leaves %d crates on %v", len(left), n.target)
			}
		}
		if superseded {
			successors++
		}
	}
	if s.purged(newest) {
		if holders > 0 && allCame {
			return "keeps a crate of an app that was purged"
		}
		return ""
	}
	if allCame && holders+successors < min(s.copies(s.now()), up) && s.lostDisks(s.Cluster, newest.safe) < s.copies(newest.safe) {
		return fmt.Sprintf("keeps its newest crate on %d computers", holders)
	}
	return ""
}

func (r *run) checkOutboxes() {
	for _, c := range r.scenario.Fleet.Clusters {
		for _, s := range r.shippers[c.Name] {
			if s.wrong != "" {
				s.broke(score.NeverDropped, "%s", s.wrong)
			}
		}
	}
}
