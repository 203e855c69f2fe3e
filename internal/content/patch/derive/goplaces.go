package derive

import "slices"

// place codes where a function's tables and funcdata lie, and writes them and its record.
func (c *goCoder) place(f *function) {
	g := c.g
	for i := range mostTables {
		// The linker takes the inline table last.
		t := [mostTables]int{0, 1, 2, 3, 4, 6, 7, inlineTable}[i]
		if f.tables[t] == nil {
			f.tableAt[t] = 0
		} else {
			f.tableAt[t] = c.codePlace(t, f.tableAt[t], f.tables[t], g.tables, c.tablePlaces, 0, &c.nextTable)
		}
	}
	for k, alignment := range dataAlignments {
		if next := &c.nextData[alignment]; f.data[k] == nil {
			f.dataAt[k] = -1
		} else {
			*next += -*next & (dataUnits[alignment] - 1)
			f.dataAt[k] = c.codePlace(mostTables+k, f.dataAt[k], f.data[k], g.data, c.dataPlaces, alignment, next)
			g.bound(f.dataAt[k])
			g.bound(f.dataAt[k] + len(f.data[k]))
		}
		if keys := c.dataKeys[k]; keys[0] != 0 {
			c.remember(keys[0], f.dataAt[k])
			c.remember(keys[1], f.dataAt[k])
		}
	}
	clear(c.dataKeys[:])
	c.record = f.appendRecord(c.record[:0])
	put(g.records, c.nextRecord, c.record)
	g.entries, g.places = append(g.entries, int32(f.entry)), append(g.places, int32(c.nextRecord))
	c.nextRecord, c.nextEntry, c.last = c.nextRecord+f.stride(), word(f.entry+g.size(f)), *f
}

// codePlace codes where some bytes lie in a region: where equal ones do, or next.
func (c *goCoder) codePlace(kind, at int, content, region []byte, places map[uint32]int32, salt int, next *int) int {
	h, odds := hash(content)+uint32(salt), &c.placed[kind]
	shared, precedent := lookUp(places, h), 0
	// Equal funcdata are not always shared. Those that were before most likely are again.
	if k := kind - mostTables; k >= 0 && k != inlineTree && same(content, c.old.data[k]) {
		old := uint32(key(int(c.lastRef.program), c.old.dataAt[k]) >> 32)
		precedent = 1
		if lookUp(c.movedData, old) != none {
			shared, precedent = lookUp(c.movedData, old), 2
		}
		defer func() { c.movedData[old] = int32(at) }()
	}
	switch {
	case shared != none && c.Counted(&odds[2+precedent], uint32(bit(at == shared))) == 1:
		at = shared
	case c.Counted(&odds[bit(shared == none)], uint32(bit(at == *next))) == 1:
		at = *next
	default:
		at = c.codeSorted(kind, at, len(content), *next)
	}
	put(region, at, content)
	places[h] = int32(at)
	if at >= *next {
		*next = at + len(content)
	}
	return at
}

// codeSorted codes any other place. Before Go 1.26 funcdata are sorted by size, and within that in an order that lasts from build to build.
func (c *goCoder) codeSorted(kind, at, size, next int) int {
	if kind < mostTables {
		return word(next + c.number(&c.topics.derived, at-next, 0, nil, kind))
	}
	old, unit := c.old.dataAt[kind-mostTables]*bit(len(c.old.data[kind-mostTables]) == size), dataUnits[dataAlignments[kind-mostTables]]
	ends := [...]int{key(endOfSize, size, unit, bit(kind == mostTables+inlineTree)), key(endOfSize, rough(size))}
	candidates, slot := []int{c.recall(ends[0]), none, none, c.recall(ends[1])}, old/4
	// What lay on either side of the older funcdata has most likely moved as far.
	if old > 0 && old <= mostSorted {
		c.shifts = append(c.shifts, make([]int32, max(slot+1-len(c.shifts), 0))...)
		for side, near := range c.shifted.around(slot) {
			if near >= 0 {
				candidates[1+side] = old + int(c.shifts[near])
			}
		}
		defer func() { c.shifts[slot] = int32(at - old); c.shifted.add(slot) }()
	}
	base := []int{candidates[1], candidates[2], candidates[0], next}
	at = c.choice(&c.topics.place, at, base[slices.IndexFunc(base, func(b int) bool { return b != none })], candidates, kind, size)
	for _, k := range ends {
		c.remember(k, at+size+-(at+size)&(unit-1))
	}
	return at
}

const mostSorted = 32 << 20
