// Package simdepot is the simulator's depots. A release is a size and a place
// in its app's line of versions, and every operation takes a modelled time.
package simdepot

import (
	"encoding/binary"
	"fmt"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/message"
)

// The model of sizes.
const (
	chunkSize = 64 << 10
	// chunkGrowth is how many bytes of chunks a changed byte renews.
	chunkGrowth = 2
	// A patch is its new bytes, and this much to say where they go.
	patchHeader   = 200
	patchOverhead = 0.005
)

// The model of time, in bytes a second.
const (
	hashRate  = 1.5e9 // reading and checking a whole release
	chunkRate = 500e6 // cutting an archive, at the client
	writeRate = 300e6 // laying files out
	lanRate   = 100e6
	buildRate = 50e6 // of changed chunks, with the check
	applyRate = 100e6
	// startup is the least that any operation takes.
	startup = 20 * time.Millisecond
)

func takes(bytes int64, rate float64) time.Duration {
	return startup + time.Duration(float64(bytes)/rate*float64(time.Second))
}

// Catalog knows every release of a scenario, and every patch built so far.
type Catalog struct {
	versions map[string][]*release
	releases map[digest.Short]*release
	recipes  map[string]*patch
	patches  map[digest.Sum]*patch
	ordered  map[string][]digest.Sum // by app
}

// release is one content. Versions that change no bytes share theirs.
type release struct {
	id   digest.Sum
	app  string
	size int64
	// changes has the fraction renewed by each step that led here.
	changes []float64
}

// NewCatalog lists a scenario's releases.
func NewCatalog(s *scenario.Scenario) *Catalog {
	c := &Catalog{
		versions: map[string][]*release{}, releases: map[digest.Short]*release{},
		recipes: map[string]*patch{}, patches: map[digest.Sum]*patch{}, ordered: map[string][]digest.Sum{},
	}
	deploys := s.Deploys()
	for _, app := range s.Apps {
		var changes []float64
		latest := c.add(app, changes)
		line := []*release{latest}
		for _, op := range deploys[app.Name] {
			if op.Change*float64(app.Size) >= 1 {
				changes = append(changes, op.Change)
				latest = c.add(app, changes)
			}
			line = append(line, latest)
		}
		c.versions[app.Name] = line
	}
	return c
}

func (c *Catalog) add(app scenario.App, changes []float64) *release {
	r := &release{id: digest.Of(fmt.Append(nil, app.Name, "/", len(changes))), app: app.Name, size: int64(app.Size), changes: changes}
	c.releases[r.id.Short()] = r
	return r
}

// Release names the content of one version.
func (c *Catalog) Release(app string, version int) digest.Sum { return c.versions[app][version].id }

func (c *Catalog) release(id digest.Sum) *release { return c.releases[id.Short()] }

func (r *release) chunks() int { return int((r.size + chunkSize - 1) / chunkSize) }

// newBytes is how many of r's bytes base lacks. Each change lands on positions
// of its own, drawn independently, so later ones overlap earlier ones.
func (r *release) newBytes(base *release) int64 {
	if base == nil || base.app != r.app {
		return r.size
	}
	older, newer := base.changes, r.changes
	if len(older) > len(newer) {
		older, newer = newer, older
	}
	kept := 1.0
	for _, change := range newer[len(older):] {
		kept *= 1 - change
	}
	return int64(float64(r.size) * (1 - kept))
}

// newChunkBytes is the size of r's chunks that base lacks.
func (r *release) newChunkBytes(base *release) int64 {
	if r == base {
		return 0
	}
	return min(r.size, chunkGrowth*r.newBytes(base)+chunkSize)
}

// patch has a few real bytes in each piece, so that hashes are really checked.
type patch struct {
	message.Patch
	target, base *release
	repairs      []uint32
	work         int64 // bytes of chunks read and written
	seed         digest.Sum
	tree         *message.PieceTree
	built        time.Duration
}

// Description is what the lab knows of a patch.
type Description struct {
	App   string
	Size  int64
	Built time.Duration // when it first was, since the start
}

// Patches lists an app's patches, in the order in which they were ordered.
func (c *Catalog) Patches(app string) []digest.Sum { return c.ordered[app] }

// Describe returns the zero Description for a patch that was never built.
func (c *Catalog) Describe(id digest.Sum) Description {
	p := c.patches[id]
	if p == nil {
		return Description{}
	}
	return Description{p.target.app, p.Size, p.built}
}

func (c *Catalog) patch(target, base *release, repairs []uint32) *patch {
	p := &patch{target: target, base: base, repairs: repairs, work: target.newChunkBytes(base)}
	p.Target = target.id.Short()
	if base != nil {
		p.Bases = []digest.Short{base.id.Short()}
	}
	recipe := fmt.Sprint(p.Target, p.Bases, repairs)
	if known := c.recipes[recipe]; known != nil {
		return known
	}
	content := target.newBytes(base)
	if len(repairs) > 0 {
		content = min(target.size, int64(len(repairs))*chunkSize)
		p.work = content
	}
	p.Size, p.seed = patchHeader+int64(float64(content)*(1+patchOverhead)), digest.Of([]byte(recipe))
	leaves := make([]digest.Sum, message.PieceCount(p.Size))
	for i := range leaves {
		leaves[i] = message.PieceHash(p.data(i))
	}
	p.tree = message.NewPieceTree(p.Size, leaves)
	p.ID = p.tree.PatchID()
	c.recipes[recipe], c.patches[p.ID] = p, p
	c.ordered[target.app] = append(c.ordered[target.app], p.ID)
	return p
}

func (p *patch) data(index int) []byte {
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(index))
	data = append(data, p.seed[:8]...)
	return data[:min(len(data), message.PieceLen(p.Size, index))]
}
