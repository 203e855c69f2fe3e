package delta

import (
	"fmt"
	"maps"
	"os"
	"slices"

	"lodestar/internal/patch/match"
	"lodestar/internal/patch/tune"
)

var (
	debugging = tune.Int("DEBUG", 0)
	tOrder1   = tune.Int("ORDER1", 5)
	tOrder2   = tune.Int("ORDER2", 12)
	tQuiet    = tune.Int("QUIET", 24)
	tX        = tune.Int("X", 0)
)

type debug struct {
	costs map[string]int
	last  int
}

func (b *lane) count(name string, n int) {
	if debugging > 0 {
		if b.costs == nil {
			b.costs = map[string]int{}
		}
		b.costs["#"+name] += n
	}
}

func (b *lane) mark(name string, at int) {
	if debugging == 0 || b.coder.Decoding() {
		return
	}
	for _, r := range b.targetRegions {
		if r.Start <= at && at < r.End {
			name += r.Name
			break
		}
	}
	b.costs[name] += b.coder.Len() - b.last
	b.last = b.coder.Len()
}

func (b *lane) dump(what string, at int, old, now []byte) {
	if debugging < 2 || b.coder.Decoding() {
		return
	}
	name := ""
	for _, r := range b.targetRegions {
		if r.Start <= at && at < r.End {
			name = fmt.Sprintf("%s+%x", r.Name, at-r.Start)
		}
	}
	if name == "" {
		fmt.Fprintf(os.Stderr, "%s %d cost=%d %.100q %.100q\n", what, at-b.targetAt, b.coder.Len()-b.last, old, now)
		return
	}
	fmt.Fprintf(os.Stderr, "%s %s cost=%d %.40x %.40x\n", what, name, b.coder.Len()-b.last, old, now)
}

func (b *lane) dumpSegment(s match.Segment, alignment int) {
	if debugging > 1 {
		b.dump(fmt.Sprintf("SEG(%d,%d)", int(s.From-s.At)-alignment, s.Len), int(s.At), nil, b.data[s.At:s.End()])
	}
}

func (b *lane) report() {
	if debugging == 0 {
		return
	}
	s := fmt.Sprintf("unit %d+%d -> %d +%d stored, table %d:", b.targetAt, len(b.data)-b.targetAt, b.coder.Len(), len(b.stored), b.tableBits)
	for _, k := range slices.Sorted(maps.Keys(b.costs)) {
		if b.costs[k] > b.coder.Len()/100 || k[0] == '#' {
			s += fmt.Sprintf(" %s=%d", k, b.costs[k])
		}
	}
	fmt.Fprintln(os.Stderr, s)
}
