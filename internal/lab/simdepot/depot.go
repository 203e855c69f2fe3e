package simdepot

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// Site is the depots on one LAN, which fetch from each other.
type Site struct {
	catalog  *Catalog
	builders map[string]*Builder // by address
	members  []*Depot            // replicas, then machines; the latest start of each
	crates   *Site               // the same for crates
	Rebuilds Rebuilds
}

// NewSite returns a site with no depot open.
func (c *Catalog) NewSite(machines int) *Site {
	return &Site{catalog: c, builders: map[string]*Builder{}, members: make([]*Depot, lan.MostControllers+machines)}
}

// Depot is one process's depot, in any role.
type Depot struct {
	noLeftovers

	*Catalog
	site    *Site
	process *world.Process

	releases, patches, installed *store
	checked                      pins // laid-out files that were just checked
	watchers                     []func()
	computer                     *computer // nil until it is first used
	watched                      []string
	tell                         func(string, depot.Computer)
	// applies are the patches that are being applied, and hurried the targets of those that are urgent.
	applies []*application
	hurried map[digest.Short]bool
	// controller is set once it has applied a patch.
	controller bool
	// terms are those of the next patch.
	terms depot.Terms
	// Labels are a machine's, and lentUntil is when it ends its last errand.
	Labels    map[string]string
	lentUntil time.Duration
	// Full makes Room report that nothing is free.
	Full bool
	// StandsBy keeps Secure from copying to it.
	StandsBy bool
}

var (
	_ depot.Ground     = (*Depot)(nil)
	_ depot.Cluster    = (*Depot)(nil)
	_ depot.Overlapper = (*Depot)(nil)

	errDamaged = errors.New("a chunk is damaged")
)

// Open reads a depot from a process's disk.
func (s *Site) Open(p *world.Process, self lan.Peer) *Depot {
	d := &Depot{Catalog: s.catalog, site: s, process: p, checked: pins{}, hurried: map[digest.Short]bool{}}
	volume := p.Volume("depot")
	d.releases = openStore(p, volume, "release/", d.changed)
	d.releases.mend = func(id digest.Sum) { d.Fetch(id, func(error) {}) }
	d.releases.synced = d.noteSync
	d.patches = openStore(p, volume, "patch/", func() {})
	d.installed = openStore(p, volume, "installed/", func() {})
	if self.Machine {
		self.Index += lan.MostControllers
	}
	s.members = append(s.members, make([]*Depot, max(0, self.Index+1-len(s.members)))...) // a machine that was added
	s.members[self.Index] = d
	d.scrubLater()
	return d
}

func (d *Depot) changed() {
	for _, watcher := range d.watchers {
		d.process.Post(watcher)
	}
}

// Watch implements depot.Depot.
func (d *Depot) Watch(changed func()) { d.watchers = append(d.watchers, changed) }

// Has implements depot.Depot.
func (d *Depot) Has(release digest.Sum) bool { return d.releases.has(release) }

// Releases implements depot.Depot.
func (d *Depot) Releases() []digest.Sum {
	return slices.DeleteFunc(d.releases.ids(), func(id digest.Sum) bool { return d.releases.noticed[id] })
}

// Damaged implements depot.Depot.
func (d *Depot) Damaged() []message.Damage {
	var damaged []message.Damage
	for _, id := range slices.SortedFunc(maps.Keys(d.releases.noticed), digest.Sum.Compare) {
		chunks := d.releases.items[id].Damaged
		if slices.Contains(chunks, manifestChunk) { // nothing says which chunks it has
			chunks = nil
		}
		damaged = append(damaged, message.Damage{Release: id, Chunks: chunks})
	}
	return damaged
}

// Retain implements depot.Depot.
func (d *Depot) Retain(releases []digest.Sum) { d.releases.retain(releases) }

// lacks is how many bytes of a release's chunks are not here.
func (d *Depot) lacks(r *release) int64 {
	if item, ok := d.releases.items[r.id]; ok {
		return int64(len(item.Damaged)) * chunkSize
	}
	if r.history == nil { // a crate
		return r.size
	}
	// Bytes that have gone never come back, so the nearest version on each side has the most.
	least := r.size
	var before, after *release
	for _, other := range slices.Concat(d.versions[r.app][:1], d.edits[r.app]) {
		switch _, here := d.releases.items[other.id]; {
		case !here:
		case other.version < r.version && (before == nil || other.version > before.version):
			before = other
		case other.version > r.version && (after == nil || other.version < after.version):
			after = other
		}
	}
	for _, other := range []*release{before, after} {
		if other != nil {
			least = min(least, r.newChunkBytes(other))
		}
	}
	return least
}

func (d *Depot) reaches(other *Depot) bool {
	return other != nil && other != d && !other.process.Dead() && world.Connected(d.process.Host(), other.process.Host())
}

// obtainable reports whether this depot and those in reach have every chunk.
func (d *Depot) obtainable(id digest.Sum) bool {
	own, found := d.releases.items[id]
	missing := slices.Clone(own.Damaged)
	for _, other := range d.site.members {
		if found && len(missing) == 0 {
			break
		}
		if !d.reaches(other) {
			continue
		}
		theirs, ok := other.releases.items[id]
		if !ok {
			continue
		}
		other.releases.check(id)
		if !found {
			missing, found = slices.Clone(theirs.Damaged), true
		}
		missing = slices.DeleteFunc(missing, func(chunk uint32) bool { return !slices.Contains(theirs.Damaged, chunk) })
	}
	return found && len(missing) == 0
}

// Fetch implements depot.Depot.
func (d *Depot) Fetch(id digest.Sum, done func(error)) {
	if d.Has(id) {
		d.process.Post(func() { done(nil) })
		return
	}
	d.process.After(startup, func() {
		if !d.obtainable(id) {
			done(depot.ErrAbsent)
			return
		}
		d.process.After(takes(d.copied(d.release(id)), lanRate), func() {
			if d.obtainable(id) {
				d.releases.put(id, func(err error) {
					done(err)
					if err == nil {
						d.stopApplying(id.Short(), nil)
					}
				})
			} else {
				done(depot.ErrAbsent)
			}
		})
	})
}

// copied is the bytes that a fetch takes. A controller's stands in for applying a patch, so it is charged for as many changed chunks.
func (d *Depot) copied(r *release) int64 {
	if d.controller && !d.Nominal {
		return min(r.size, d.lacks(r)/chunkGrowth*r.growth())
	}
	return d.lacks(r)
}

// Import puts releases here from carried media.
func (d *Depot) Import(ids []digest.Sum, done func(error)) {
	if len(ids) == 0 {
		done(nil)
		return
	}
	d.process.After(grace, d.releases.use(ids[0]))
	d.releases.put(ids[0], func(err error) {
		if err != nil {
			done(err)
			return
		}
		d.Import(ids[1:], done)
	})
}

// justChecked is how long files are spared from damage after a check. No check
// can cover the moment between itself and the start.
const justChecked = 2 * time.Second

// Install lays out a release's files, or checks and mends those laid out before.
func (d *Depot) Install(id digest.Sum, done func(error)) {
	r := d.release(id)
	if r == nil {
		d.process.Post(func() { done(depot.ErrAbsent) })
		return
	}
	_, laidOut := d.installed.items[id]
	release := d.releases.use(id)
	d.process.After(takes(r.size, d.installRate(r, laidOut)), func() {
		defer release()
		d.process.After(justChecked, d.checked.use(id))
		switch {
		case d.Intact(id):
			done(nil)
		case d.releases.check(id):
			d.installed.put(id, done)
		default:
			done(errDamaged)
		}
	})
}

// Intact reports whether a release's files are laid out and right.
func (d *Depot) Intact(id digest.Sum) bool {
	item, ok := d.installed.items[id]
	return ok && len(item.Damaged) == 0
}

// RetainInstalled deletes the files of every other release.
func (d *Depot) RetainInstalled(releases []digest.Sum) { d.installed.retain(releases) }

// Corrupt damages a few chunks of some releases, patches and laid-out files.
// Nobody knows until they are used or scrubbed.
func (d *Depot) Corrupt() {
	random := d.process.Rand()
	for _, s := range []*store{d.releases, d.patches, d.installed} {
		ids := s.ids()
		for range min(len(ids), 1+random.IntN(3)) {
			id, chunks := ids[random.IntN(len(ids))], 1
			if s == d.installed && d.checked[id] > 0 {
				continue
			}
			if s == d.releases {
				chunks = d.release(id).chunks()
			}
			s.damage(id, uint32(random.IntN(chunks)))
		}
	}
	d.scrubLater()
}

// scrubPeriod is how long a pass over the store takes.
const scrubPeriod = 6 * time.Hour

func (d *Depot) scrubLater() {
	for _, id := range d.releases.order {
		if item := d.releases.items[id]; len(item.Damaged) > 0 && !item.Noticed {
			d.process.After(time.Duration(d.process.Rand().Int64N(int64(scrubPeriod))), func() { d.releases.check(id) })
		}
	}
}
