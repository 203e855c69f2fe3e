package patch

import (
	"slices"

	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/version"
)

// The kinds of number in a plan.
const (
	numberUnchanged = iota
	numberMethod
	numberParts
	numberExpected
	numberKept
	numberAdded
	numberStep
	numberRunKind
	numberFirst
	numberCount
	numberGrowth
	numberSize
	numberUnit
	numberKinds
)

const planTableBits = 20

// A path leads to a node: its release, then an index at each depth. A node need not be there.
type path []int

func pathOf(n *node) path {
	if n == nil {
		return nil
	}
	return append(pathOf(n.parent), n.index)
}

// next is the path of the sibling that is n places later.
func (p path) next(n int) path { return append(slices.Clip(p[:len(p)-1]), p[len(p)-1]+n) }

// planCoder writes or reads how each node of the target is built, in order.
// It names other nodes relative to the paths that it expects.
type planCoder struct {
	coder   *mix.Coder
	numbers *mix.Numbers
	roots   []*node
	version version.Number

	cursor path // where in the bases the current node is expected to come from
	// lastTwin is the last node named in the target; lastRecipe the last named by a recipe.
	lastTwin, lastRecipe path

	// fresh lists the fresh runs of each unit.
	fresh [][]freshRun
	// last holds, for each kind of number, its previous value at each depth.
	last  [numberKinds][maxDepth + 1]int
	steps int
	err   error
}

type freshRun struct {
	owner *node
	index int
}

func (f freshRun) run() *run { return &f.owner.runs[f.index] }

// codePlan writes the plan in roots[0], or reads it into it. It returns the units.
func (f *forest) codePlan(coder *mix.Coder) ([][]freshRun, error) {
	p := &planCoder{
		coder: coder, numbers: coder.For(f.version).NewNumbers(numberKinds), roots: f.roots, version: f.version,
		cursor: path{1}, lastTwin: path{0, 0}, lastRecipe: path{0, 0}, steps: -2 * len(f.roots[0].parts),
	}
	p.parts(f.roots[0])
	return p.fresh, p.err
}

func (p *planCoder) fail(reason string) {
	if p.err == nil {
		p.err = malformed("its plan %s", reason)
	}
}

// spend counts steps against the limit, and reports whether all is well.
func (p *planCoder) spend(steps int) bool {
	p.steps += steps
	if p.steps > maxSteps {
		p.fail("has too many steps")
	} else if p.coder.Overrun() {
		p.fail("is cut short")
	}
	return p.err == nil
}

// situation tells apart the nodes whose numbers differ in kind.
func situation(n *node) int {
	if n.parent.format.HasRecipe() {
		return int(n.parent.format)<<4 | min(n.index, 4)
	}
	return int(n.parent.format)<<4 | min(n.index, 1)
}

func (p *planCoder) number(kind int, n *node, v, context int) int {
	last := &p.last[kind][n.depth]
	*last = p.numbers.Uint(kind, v, *last<<8|situation(n), context<<8|situation(n))
	return *last
}

func (p *planCoder) signed(kind int, n *node, v, context int) int {
	last := &p.last[kind][n.depth]
	*last = p.numbers.Int(kind, v, *last, context<<8|situation(n))
	return *last
}

// parts codes the parts of a node, as stretches that are the same as expected and single ones that are not.
func (p *planCoder) parts(parent *node) {
	outer := p.cursor
	expected := append(slices.Clip(outer), 0)
	for at, end := 0, len(parent.parts); at < end && p.err == nil; at++ {
		unchanged := 0
		for rest := parent.parts[at:]; !p.coder.Decoding() && unchanged < len(rest) && rest[unchanged].method == copied &&
			slices.Equal(pathOf(rest[unchanged].same), expected.next(unchanged)); {
			unchanged++
		}
		// All of the rest is 0, whatever their number.
		unchanged = p.number(numberUnchanged, parent.newPart(at), (unchanged+1)%(end-at+1), 0) - 1
		if unchanged < 0 || unchanged > end-at {
			unchanged = end - at
		}
		for i := 0; i < unchanged && p.err == nil; i++ {
			p.unchanged(parent, at+i, expected.next(i))
		}
		at, expected = at+unchanged, expected.next(unchanged)
		if at == end || p.err != nil {
			break
		}
		p.cursor = expected
		p.node(parent.part(at))
		if p.cursor != nil {
			expected = p.cursor.next(1)
		}
	}
	p.cursor = outer
	if len(expected) > 2 {
		p.cursor = expected[:len(expected)-1]
	}
}

// unchanged makes a part the same as a node of a base.
func (p *planCoder) unchanged(parent *node, index int, from path) {
	if parent.parts[index] == nil && len(from) == 2 && from[0] < len(p.roots) && from[1] < len(p.roots[from[0]].parts) {
		parent.files.entry(index).Chunks = p.roots[from[0]].files.entry(from[1]).Chunks
		return
	}
	n := parent.part(index)
	n.method, n.same, n.planned = copied, p.resolve(n, from), true
}

// node codes one node. It leaves the cursor at the node of a base that it came from, or nil.
func (p *planCoder) node(n *node) {
	how := int(n.method)
	if n.method == assembled {
		how += int(n.format)
	}
	switch how = p.number(numberMethod, n, how, 0); {
	case how == int(copied):
		n.method, n.same = copied, p.name(n, n.same, 0)
		if n.same == nil || n.same.inTarget() && !n.isFile() && n.same.isFile() {
			p.fail("copies what it cannot")
		} else if !n.same.inTarget() {
			p.cursor = pathOf(n.same)
		}
	case how == int(spliced):
		n.method = spliced
		p.runs(n)
	case how > int(assembled)+int(container.Last(p.version)) || n.depth >= maxDepth:
		p.fail("has an unknown container")
	default:
		n.method, n.format = assembled, container.Format(how-int(assembled))
		if n.format == container.Recoded {
			p.guide(n)
		}
		count := p.number(numberParts, n, len(n.parts), how)
		for p.spend(min(count, 1)) && len(n.parts) < count {
			n.parts = append(n.parts, n.newPart(len(n.parts)))
		}
		if !p.coder.Decoding() {
			p.spend(count)
		}
		p.parts(n)
		for _, part := range n.parts {
			n.level = max(n.level, part.level+1)
		}
	}
	n.planned = true
}

// guide codes the text of a base whose tokens a container's are coded against.
func (p *planCoder) guide(n *node) {
	n.guide = p.name(n, n.guide, 2)
	if n.guide == nil {
		return
	} else if n.guide.inTarget() {
		p.fail("copies what it cannot")
	}
	p.cursor = pathOf(n.guide.parent)
}

// runs codes a spliced node.
func (p *planCoder) runs(n *node) {
	var previous run
	var origin path
	next := map[*node]int{} // the chunk after the last run from each node
	for i, more := 0, true; more && p.spend(1); i++ {
		if p.coder.Decoding() {
			n.runs = append(n.runs, run{})
		}
		r := &n.runs[i]
		const isFresh, isWhole, isLast, isRenamed = 1, 2, 4, 8
		kind := bit(r.fresh, isFresh) | bit(r.count == 0, isWhole) | bit(i == len(n.runs)-1, isLast) | bit(i == 0 || r.from != previous.from, isRenamed)
		kind = p.number(numberRunKind, n, kind, min(i, 1))
		r.fresh, more = kind&isFresh != 0, kind&isLast == 0
		if kind&isRenamed == 0 {
			r.from = previous.from
		} else {
			r.from = p.name(n, r.from, 1)
			if r.from != nil && origin == nil && !r.from.inTarget() {
				origin = pathOf(r.from)
			}
		}
		if kind&isWhole == 0 {
			r.first = next[r.from] + p.signed(numberFirst, n, r.first-next[r.from], kind)
			r.count = 1 + p.number(numberCount, n, r.count-1, kind)
			next[r.from] = r.first + r.count
		}
		p.checkRun(n, r)
		if r.fresh {
			p.freshRun(n, i)
		}
		previous = *r
	}
	p.cursor = origin
}

func bit(set bool, value int) int {
	if set {
		return value
	}
	return 0
}

func (p *planCoder) checkRun(n *node, r *run) {
	switch {
	case r.first < 0 || r.from == nil && (!r.fresh || r.count > 0):
		p.fail("has a run from nowhere")
	case r.from == nil:
	case r.from.inTarget() && (r.fresh || !n.mayRepeat(r.from)):
		p.fail("copies what it cannot")
	case r.count > 0:
		r.from.needsCuts = true
	}
}

func (p *planCoder) freshRun(n *node, index int) {
	r := &n.runs[index]
	if r.from == nil {
		r.growth = int64(p.number(numberSize, n, int(r.growth), 0))
	} else {
		r.growth = int64(p.signed(numberGrowth, n, int(r.growth), min(r.count, 1)))
	}
	// 0 starts a unit, and 1 is the newest.
	age := p.number(numberUnit, n, len(p.fresh)-r.unit, 0)
	r.unit = len(p.fresh) - age
	if r.unit < 0 {
		p.fail("names an unknown unit")
		return
	} else if age == 0 {
		p.fresh = append(p.fresh, nil)
	}
	p.fresh[r.unit] = append(p.fresh[r.unit], freshRun{n, index})
}

// name codes a reference from n to another node, or to none.
func (p *planCoder) name(n, other *node, purpose int) *node {
	likely := []path{p.cursor, p.lastTwin.next(1), p.lastRecipe}
	want := pathOf(other)
	choice, best := 0, -1 // 0 is none; then two for each likely path, the first meaning exactly it
	for i, expected := range likely {
		shared := sharedLength(expected, want)
		if exact := shared == len(expected) && shared == len(want); exact && best <= maxDepth+1 {
			choice, best = 1+2*i, maxDepth+2
		} else if other != nil && shared > best {
			choice, best = 2+2*i, shared
		}
	}
	choice = p.number(numberExpected, n, choice, purpose)
	if choice == 0 || choice > 2*len(likely) {
		return nil
	}
	expected := likely[(choice-1)/2]
	if choice%2 == 0 {
		want = p.departure(n, expected, want)
	} else {
		want = expected
	}
	other = p.resolve(n, want)
	if other == nil {
		return nil
	}
	if n.parent.format.HasRecipe() && n.index != container.TextPart && n.index <= container.FramePart {
		p.lastRecipe = want
	} else if want[0] == 0 {
		p.lastTwin = want
	}
	return other
}

func sharedLength(a, b path) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// departure codes a path as its difference from an expected one.
func (p *planCoder) departure(n *node, expected, want path) path {
	kept := max(len(expected)-p.number(numberKept, n, len(expected)-sharedLength(expected, want), 0), 0)
	length := min(max(len(expected)+p.signed(numberAdded, n, len(want)-len(expected), 0), kept), maxDepth+1)
	got := append(slices.Clone(expected[:kept]), make([]int, length-kept)...)
	for i := kept; i < length; i++ {
		var from, to int
		if i < len(expected) && (i == kept || expected[i] < 3) {
			from = expected[i]
		}
		if i < len(want) {
			to = want[i]
		}
		got[i] = from + p.signed(numberStep, n, to-from, min(i-kept, 1)<<4|i)
	}
	return got
}

// resolve finds the node that n names. In a base it notes the parts that have to be there.
func (p *planCoder) resolve(n *node, at path) *node {
	if len(at) < 2 || len(at) > maxDepth+1 || at[0] < 0 || at[0] >= len(p.roots) {
		p.fail("names an unknown release")
		return nil
	}
	found := p.roots[at[0]]
	for _, index := range at[1:] {
		switch {
		case index >= 0 && index < len(found.parts):
			found = found.part(index)
		case index < 0 || at[0] == 0 || found.depth == 0:
			p.fail("names an unknown file")
			return nil
		default:
			if found.mentioned == nil {
				found.mentioned = map[int]*node{}
			}
			if found.mentioned[index] == nil {
				found.mentioned[index] = found.newPart(index)
			}
			found = found.mentioned[index]
		}
		if found.depth > 1 && at[0] > 0 && !found.counted {
			found.counted = true
			if !p.spend(1) {
				return nil
			}
		}
	}
	if at[0] == 0 && found != n {
		if !found.planned {
			p.fail("names a later file")
		}
		n.level = max(n.level, found.level+1)
	}
	return found
}
