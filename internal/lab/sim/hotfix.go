package sim

import (
	"maps"
	"math"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// hotfixes is what the operators remember of theirs.
type hotfixes struct {
	// made keeps each the same at every attempt.
	made map[*scenario.Op]*api.Hotfix
	// left are the ops whose hotfix is left to the ground.
	left []*scenario.Op
	apps map[string]bool
	// builtOn has the release that each was made from, by cluster.
	builtOn map[*scenario.Op]map[string]digest.Sum
	// last has each row's latest fix, which the next one includes.
	last map[row]savedFix
}

// savedFix is a release, its generation, and the releases that it includes: the one that it was built on, and any earlier fixes of that.
type savedFix struct {
	release    digest.Sum
	generation uint64
	includes   []digest.Sum
}

func newHotfixes() hotfixes {
	return hotfixes{made: map[*scenario.Op]*api.Hotfix{}, apps: map[string]bool{}, builtOn: map[*scenario.Op]map[string]digest.Sum{}, last: map[row]savedFix{}}
}

// prepareHotfix makes an op's change to the release that each cluster has reported, and uploads those fixes.
func (r *run) prepareHotfix(n *node, op *scenario.Op, done func(error)) {
	if !op.Hotfix {
		if r.scenario.MayHaveHotfix(op) && !slices.Contains(r.hotfixes.left, op) {
			r.hotfixes.left, r.hotfixes.apps[op.App] = append(r.hotfixes.left, op), true
		}
		done(nil)
		return
	}
	depot := n.depot
	var upload func(releases []digest.Sum, err error)
	upload = func(releases []digest.Sum, err error) {
		if err != nil || len(releases) == 0 {
			done(err)
			return
		}
		depot.Upload(releases[0], func(err error) { upload(releases[1:], err) })
	}
	n.ground.Status(administrator, api.Query{App: op.App, Targets: api.Targets{Clusters: op.Clusters}, NoForecast: true}, func(rows []api.Status, err error) {
		if err != nil && !isRefusal(err) {
			done(err)
			return
		}
		if r.hotfixes.made[op] == nil {
			r.hotfixes.made[op], r.hotfixes.apps[op.App] = r.hotfixOf(op, rows), true
		}
		upload(r.hotfixes.made[op].AllReleases(), nil)
	})
}

func (r *run) hotfixOf(op *scenario.Op, rows []api.Status) *api.Hotfix {
	if op.Kind != scenario.Deploy || r.catalog.Release(op.App, op.Version) == r.catalog.Release(op.App, op.Parent()) {
		return &api.Hotfix{}
	}
	fix := &api.Hotfix{Releases: map[string]digest.Sum{}, Bases: map[string]uint64{}}
	r.hotfixes.builtOn[op] = map[string]digest.Sum{}
	for _, status := range rows {
		var running digest.Sum
		if status.Observed == nil && slices.Contains(r.scenario.App(op.App).Preinstalled, status.Cluster) {
			// After a vouch, status is blank although newer code may run. The ground must be told what the fix is built on.
			running, fix.Bases[status.Cluster] = r.catalog.Release(op.App, 0), 1
		} else if status.Observed == nil || running.UnmarshalText([]byte(status.Observed.Release)) != nil || running.IsZero() {
			continue
		}
		base := r.hotfixes.last[row{status.Cluster, op.App}]
		if base.generation == 0 || !slices.Contains(base.includes, running) {
			base = savedFix{release: running}
		}
		release := r.fixOn(op, base.release)
		r.hotfixes.builtOn[op][status.Cluster] = base.release
		fix.Releases[status.Cluster] = release
		if base.generation != 0 {
			fix.Bases[status.Cluster] = base.generation
		}
		r.hotfixes.last[row{status.Cluster, op.App}] = savedFix{release: release, includes: append(base.includes, base.release)}
	}
	if len(fix.Releases) == 0 { // the deploy's own release is all that has the change
		fix.Release = r.catalog.Release(op.App, op.Version)
	}
	return fix
}

func asksForBase(err error) bool {
	return api.KindOf(err) == api.Conflict && strings.Contains(err.Error(), "--built-on")
}

// nameBases answers that refusal, by looking up the generation of each release that the op's fix was made from.
func (r *run) nameBases(n *node, op *scenario.Op, refusedID string) {
	fix, builtOn := *r.hotfixes.made[op], r.hotfixes.builtOn[op]
	fix.Bases = maps.Clone(fix.Bases)
	ground.Read(n.ground, administrator, func(v status.View) (*api.Hotfix, error) {
		for cluster, release := range builtOn {
			step, found := v.Ledger.StepBefore(cluster, op.App, math.MaxUint64)
			for ; found && fix.Bases[cluster] == 0; step, found = v.Ledger.StepBefore(cluster, op.App, step.Generation) {
				if step.Release == release {
					fix.Bases[cluster] = step.Origin
				}
			}
		}
		return &fix, nil
	}, func(named *api.Hotfix, err error) {
		if id := refusedID + "-built-on"; err == nil && !strings.HasPrefix(r.resubmitted[op], id) {
			r.hotfixes.made[op], r.resubmitted[op] = named, id
		}
	})
}

func (r *run) fixOn(op *scenario.Op, base digest.Sum) digest.Sum {
	if base == r.catalog.Release(op.App, op.Parent()) {
		return r.catalog.Release(op.App, op.Version)
	}
	return r.catalog.Fix(op, base)
}

func (r *run) witnessHotfix(op *scenario.Op, first *api.Saved) {
	r.history.answeredHotfix(op, first.Generation, r.now())
	for _, target := range first.Clusters {
		if last := r.hotfixes.last[row{target.Name, op.App}]; last.release.String() == target.Release {
			last.generation = first.Generation
			r.hotfixes.last[row{target.Name, op.App}] = last
		}
		r.witness(record.Event{Kind: record.Hotfix, T: record.Seconds(r.now()), Line: op.Line, Cluster: target.Name, Generation: first.Generation})
	}
}

// filesOf gives the record.Event.On of a process, and whether a hotfix or its own version accounts for its files.
func (r *run) filesOf(app string, version int, release digest.Sum) (on *int, right bool) {
	if release == r.catalog.Release(app, version) {
		return nil, true
	}
	for op, fix := range r.hotfixes.made {
		if op.App == app && op.Kind == scenario.Deploy && op.Version == version {
			fixes := fix.AllReleases()
			return new(r.catalog.Code(release)), len(fixes) == 0 || slices.Contains(fixes, release)
		}
	}
	if slices.ContainsFunc(r.hotfixes.left, func(op *scenario.Op) bool {
		return op.App == app && op.Kind == scenario.Deploy && op.Version == version
	}) {
		return new(r.catalog.Code(release)), true
	}
	return nil, false
}
