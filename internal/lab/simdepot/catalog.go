// Package simdepot is the simulator's depots. A release is a list of the bytes
// that the lab would generate for it, and every operation takes a modelled time.
// One suite of tests holds these and the real depots to the same contract.
package simdepot

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// The model of sizes.
const (
	chunkSize = 64 << 10
	// chunkGrowth is how many bytes of chunks a changed byte renews.
	chunkGrowth = 2
	// A patch is its new bytes, and this much to say where they go.
	patchHeader   = 60
	patchOverhead = 0.0001
)

// The model of time, in bytes a second. Making and applying have these rates only at nominal costs.
const (
	hashRate  = 1.5e9 // reading and checking a whole release
	chunkRate = 500e6 // cutting an archive, at the client
	writeRate = 300e6 // laying files out
	lanRate   = 100e6
	buildRate = 100e6 // of changed chunks, with the check
	applyRate = 100e6
	// startup is the least that any operation takes.
	startup = 20 * time.Millisecond
)

func takes(bytes int64, rate float64) time.Duration {
	return startup + time.Duration(float64(bytes)/rate*float64(time.Second))
}

// Catalog knows every release of a scenario, and every patch built so far.
type Catalog struct {
	// Nominal charges a patch only for its bytes, on as many cores as it likes, at any effort. It is off because that hides
	// most of what making and applying cost; set it to compare with release 2.0. See journal/real-costs.md.
	Nominal bool
	// SmallParts cuts patches 16 times as finely, so that a small scenario has parts too.
	SmallParts bool
	// Lenders are the conditions in which each site's machines decode, by their numbers and then round again. None means sound.
	Lenders   []Condition
	computers scenario.Computers

	versions map[string][]*release
	edits    map[string][]*release // all of an app's but its first
	releases map[digest.Short]*release
	recipes  map[string]*patch
	patches  sync.Map                // of *patch, by its id. Sites read it while the ground adds to it.
	ordered  map[string][]digest.Sum // by app
	Shelf    CrateShelf
}

// release is one content. Versions that change no bytes share theirs.
type release struct {
	id      digest.Sum
	app     string
	kind    scenario.AppKind
	size    int64
	history *artifact.History
	version int // its index in history
	code    int
	added   *sync.Map // newBytes by base, as far as any site has asked
}

// NewCatalog lists a scenario's releases.
func NewCatalog(s *scenario.Scenario) *Catalog {
	c := &Catalog{
		computers: s.Computers,
		versions:  map[string][]*release{}, edits: map[string][]*release{}, releases: map[digest.Short]*release{},
		recipes: map[string]*patch{}, ordered: map[string][]digest.Sum{},
	}
	deploys := s.Deploys()
	for _, app := range s.Apps {
		first := &release{
			id: digest.Of(fmt.Append(nil, app.Name, "/", 0)), app: app.Name, kind: app.Kind, size: int64(app.Size), added: &sync.Map{},
			history: artifact.App{Seed: s.Seed, Name: app.Name, Kind: string(app.Kind), Size: int64(app.Size)}.History(),
		}
		line := []*release{first}
		for i, op := range deploys[app.Name] {
			numbered := *op
			numbered.Version = i + 1
			next := c.edit(line[numbered.Parent()], fmt.Sprint(app.Name, "/", numbered.Version), &numbered)
			if next != line[numbered.Parent()] {
				next.code = numbered.Version
			}
			line = append(line, next)
		}
		c.releases[first.id.Short()], c.versions[app.Name] = first, line
	}
	return c
}

// edit makes a deploy's change to a release. It returns that release if no byte changes.
func (c *Catalog) edit(base *release, name string, op *scenario.Op) *release {
	r := new(*base)
	r.id, r.version, r.added = digest.Of([]byte(name)), base.history.Add(base.version, op.Version, op.Change), &sync.Map{}
	if !r.history.Renews(r.version) {
		return base
	}
	c.releases[r.id.Short()], c.edits[r.app] = r, append(c.edits[r.app], r)
	return r
}

// Fix names a deploy's change as it is made to an older release, or gives zero if it changes no byte.
func (c *Catalog) Fix(op *scenario.Op, on digest.Sum) digest.Sum {
	name := fmt.Sprint(on, "+", op.Version)
	if known := c.release(digest.Of([]byte(name))); known != nil {
		return known.id
	}
	fix := c.edit(c.release(on), name, op)
	if fix.id == on {
		return digest.Sum{}
	}
	return fix.id
}

// Code is the version that brought a release's files, leaving aside any Fix.
func (c *Catalog) Code(id digest.Sum) int { return c.release(id).code }

// Release names the content of one version.
func (c *Catalog) Release(app string, version int) digest.Sum { return c.versions[app][version].id }

func (c *Catalog) release(id digest.Sum) *release {
	if r := c.releases[id.Short()]; r != nil {
		return r
	}
	if crate := c.Shelf.find(id.Short()); crate != nil {
		return &crate.release
	}
	return nil
}

func (r *release) content() artifact.Content { return r.history.Content(r.version) }

func (r *release) chunks() int { return int((r.size + chunkSize - 1) / chunkSize) }

// lackedBy is how many of r's bytes none of the bases has.
func (r *release) lackedBy(bases ...*release) int64 {
	lacking := r.content()
	for _, base := range bases {
		lacking = lacking.Without(base.content())
	}
	return lacking.Size()
}

// newBytes remembers lackedBy, since every machine asks.
func (r *release) newBytes(base *release) int64 {
	added, known := r.added.Load(base)
	if !known {
		added, _ = r.added.LoadOrStore(base, r.lackedBy(base))
	}
	return added.(int64)
}

// chunkBytes is the size of r's chunks that hold so many new bytes.
func (r *release) chunkBytes(newBytes int64) int64 {
	if newBytes == 0 {
		return 0
	}
	return min(r.size, chunkGrowth*newBytes+chunkSize)
}

// newChunkBytes is the size of r's chunks that base lacks.
func (r *release) newChunkBytes(base *release) int64 { return r.chunkBytes(r.newBytes(base)) }

// patch has a few real bytes in each piece, so that hashes are really checked.
type patch struct {
	message.Patch
	target  *release
	bases   []*release
	repairs []uint32
	// novel is how many of its bytes are new, and hurried is set if it is larger for want of effort.
	novel   int64
	hurried bool
	apply   cost.Task
	seed    digest.Sum
	tree    *message.PieceTree
	built   time.Duration
	// A patch that is cut has parts, each of which knows the whole. Only the parts are stored and sent.
	parts []*patch
	whole *patch
}

// built is nil for a patch that never was.
func (c *Catalog) built(id digest.Sum) *patch {
	found, _ := c.patches.Load(id)
	p, _ := found.(*patch)
	return p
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
	p := c.built(id)
	if p == nil {
		return Description{}
	}
	return Description{p.target.app, p.Size, p.built}
}

// patch draws on those of the order's other releases that the real ground would.
func (c *Catalog) patch(order depot.Order) *patch {
	p := &patch{target: c.release(order.Target), repairs: slices.Clone(order.Repair)}
	var content int64
	if len(p.repairs) > 0 {
		content = min(p.target.size, int64(len(p.repairs))*chunkSize)
	} else {
		if base := c.release(order.Base); base != nil {
			p.bases = []*release{base}
		}
		var others []*release
		for _, id := range order.Others {
			others = append(others, c.release(id))
		}
		p.bases = depot.AddUseful(p.bases, others, p.target.lackedBy)
		content = p.target.lackedBy(p.bases...)
	}
	p.Target = p.target.id.Short()
	for _, base := range p.bases {
		p.Bases = append(p.Bases, base.id.Short())
	}
	recipe := fmt.Sprint(p.Target, p.Bases, p.repairs)
	charged := c.charged(p.target, order, content)
	p.novel, p.apply = content, charged.Apply
	if charged.Bytes > content {
		p.hurried, content, recipe = true, charged.Bytes, fmt.Sprint(recipe, order.Effort, charged.Bytes)
	}
	p.Size, p.seed = patchHeader+int64(float64(content)*(1+patchOverhead)), digest.Of([]byte(recipe))
	if order.Begun != nil && p.Size > c.partAfter(0) {
		return c.cut(p, order, recipe)
	}
	if order.KeyFor != nil {
		p.Key = order.KeyFor(p.seed)
	}
	return c.name(p, recipe)
}

// name gives a patch its id, unless the like is known.
func (c *Catalog) name(p *patch, recipe string) *patch {
	recipe += fmt.Sprint(p.Key)
	if known := c.recipes[recipe]; known != nil {
		return known
	}
	leaves := make([]digest.Sum, message.PieceCount(p.Size))
	for i := range leaves {
		leaves[i] = message.PieceHash(p.Key.Crypt(i, p.data(i)))
	}
	p.tree = message.NewPieceTree(p.Size, leaves)
	p.ID = p.tree.PatchID()
	c.recipes[recipe] = p
	c.patches.Store(p.ID, p)
	c.ordered[p.target.app] = append(c.ordered[p.target.app], p.ID)
	return p
}

// data is one piece in the clear.
func (p *patch) data(index int) []byte {
	for _, part := range p.parts {
		if index < message.PieceCount(part.Size) {
			return part.data(index)
		}
		index -= message.PieceCount(part.Size)
	}
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(index))
	data = append(data, p.seed[:8]...)
	return data[:min(len(data), message.PieceLen(p.Size, index))]
}
