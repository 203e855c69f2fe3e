package patch

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/units"
)

// Cost is about what one file, or one member of an archive, adds to a patch.
type Cost struct {
	// Path has a ! before each member's name.
	Path  string `json:"path"`
	Bytes int64  `json:"bytes"`
	// Why says what kept it from costing less, if anything did.
	Why string `json:"why,omitempty"`
}

// Incompressible reports whether the file would cost as much at any effort.
func (c Cost) Incompressible() bool { return c.Why == whyRandom }

// whyRandom explains the cost of bytes that nothing would compress.
const whyRandom = "compressed in an unknown way, or encrypted: it went as plain bytes"

// String is a line for a user.
func (c Cost) String() string {
	line := fmt.Sprintf("%9s  %q", units.Size(c.Bytes), c.Path)
	if c.Why != "" {
		line += ": " + c.Why
	}
	return line
}

// MostCosts is how many files MakeOptions.Costs is told of.
const MostCosts = 5

// account adds up what the leaves of the target cost.
type account map[*node]delta.Cost

func (a account) add(u *unit, costs []delta.Cost) {
	for i, c := range costs {
		sum := a[u.runs[i].owner]
		a[u.runs[i].owner] = delta.Cost{Bytes: sum.Bytes + c.Bytes, Random: sum.Random + c.Random, Hurried: sum.Hurried + c.Hurried}
	}
}

// largest lists the leaves that cost the most.
func (m *maker) largest(a account) (costs []Cost, err error) {
	leaves := slices.SortedFunc(maps.Keys(a), func(x, y *node) int {
		if a[x].Bytes != a[y].Bytes {
			return cmp.Compare(a[y].Bytes, a[x].Bytes)
		}
		return slices.Compare(pathOf(x), pathOf(y))
	})
	for _, n := range leaves[:min(len(leaves), MostCosts)] {
		why, err := m.explain(n, a[n])
		if err != nil {
			return nil, err
		}
		costs = append(costs, Cost{plainName(n), int64(a[n].Bytes), why})
	}
	return costs, nil
}

// plainName leaves out the step from a compressed file to its contents.
func plainName(n *node) string {
	switch {
	case n.isFile():
		return n.name
	case n.name == ":text" || n.name == container.HostName:
		return plainName(n.parent)
	}
	return plainName(n.parent) + "!" + n.name
}

// foreignPrograms are how the executables start whose addresses are not predicted.
var foreignPrograms = []string{"\x7fELF", "MZ\x90\x00", "\xcf\xfa\xed\xfe"}

func (m *maker) explain(n *node, cost delta.Cost) (string, error) {
	head := make([]byte, min(n.size, container.SniffSize))
	if err := m.read(head, extent{node: n}); err != nil {
		return "", err
	}
	format := container.Sniff(m.version, n.name, head)
	switch {
	case n.why != "":
		return "it went as plain bytes, since " + n.why, nil
	case n.isRecipe() && n.parent.format == container.Recoded:
		return "the choices that its compressor made", nil
	case n.isRecipe():
		return "how an unfamiliar compressor wrote it", nil
	case cost.Hurried > cost.Bytes/2 || m.effort == Raw && cost.Random <= cost.Bytes/2:
		return "coded in a hurry", nil
	case format != container.None && format != container.ELF || n.deflated:
		return "an archive or compressed file that went unopened, as plain bytes", nil
	case cost.Random > cost.Bytes/2:
		return whyRandom, nil
	case !slices.ContainsFunc(n.runs, func(r run) bool { return r.from != nil && !r.from.inTarget() }):
		return "new", nil
	case !exe.MayKnow(head) && slices.ContainsFunc(foreignPrograms, func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }):
		return "not an x86-64 or arm64 ELF program or library, so its addresses went as plain bytes", nil
	case exe.MayKnow(head) && len(n.runs) > 1 && m.version < version.Second && n.size > firstUnit/4:
		return "too large for patch format 1 to predict its addresses", nil
	}
	return "", nil
}
