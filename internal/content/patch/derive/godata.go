package derive

import "slices"

// codeData codes the funcdata but for the inline tree.
func (c *goCoder) codeData(f, e *function, fit int) {
	var most [mostTables]int
	for _, t := range []int{stackTable, mapTable, liveTable} {
		for r := c.g.reading(f.tables[t]); r.advance(); {
			most[t] = max(most[t], r.value+1)
		}
	}
	arguments, before := f.fields[argumentsField], 0
	abouts := [mostData]int{argumentMaps: key(most[mapTable], arguments), localMaps: key(most[mapTable], most[stackTable]), stackObjects: most[stackTable],
		deferInfo: bit(f.fields[deferField] != 0), argumentInfo: arguments, liveInfo: key(arguments, most[liveTable]), wrapped: f.fields[kindField]}
	for k := range f.dataCount() {
		if k == inlineTree {
			continue
		}
		keys := [...]int{key(dataAfter, k, abouts[k], before), key(dataAfter, k, abouts[k])}
		offers := [...][]byte{e.data[k], c.g.funcData(k, c.recall(keys[0])), c.g.funcData(k, c.recall(keys[1])), nil}
		var candidates [len(offers)]int
		first := func(b []byte) int { return slices.IndexFunc(offers[:], func(o []byte) bool { return same(o, b) }) }
		for i, offer := range offers {
			// A stack map begins with the number of its rows.
			candidates[i] = first(offer)
			if k <= localMaps && i > 0 && offer != nil && wordAt(offer, 0) < most[mapTable] {
				candidates[i] = none
			}
		}
		if i, found := c.pick(&c.topics.data[k], first(f.data[k]), candidates[:], abouts[k], key(fit, bit(wordAt(e.data[k], 0) == most[mapTable]))); found {
			f.data[k] = slices.Clone(offers[i])
		} else {
			f.data[k] = c.codeNewData(f, k, e.data[k], abouts[k], most)
		}
		c.dataKeys[k] = keys
		if k == argumentMaps || k == argumentInfo {
			before = int(hash(from(f.data[k], 4*bit(k == argumentMaps))))
		}
	}
}

func (c *goCoder) codeNewData(f *function, k int, like []byte, about int, most [mostTables]int) []byte {
	t, want := &c.topics, f.data[k]
	regular := [mostData]bool{argumentMaps: len(want) >= 8, localMaps: len(want) >= 8, stackObjects: len(want) == 8+16*wordAt(want, 0) && wordAt(want, 4) == 0, wrapped: len(want) == 4}
	switch {
	case k > stackObjects && k < wrapped || !c.flag(&t.objects, regular[k], k):
		return c.blob(&t.rawData[k], want, like, 2, about)
	case k == wrapped:
		return appendWords(nil, f.entry+c.number(&t.words[4], wordAt(want, 0)-f.entry, 0, []int{wordAt(like, 0) - f.entry, wordAt(c.last.data[k], 0) - f.entry}, k, about, 0))
	case k == stackObjects:
		return c.codeObjects(want, like, most[stackTable])
	}
	rows := c.number(&t.words[4], wordAt(want, 0), 1+k, []int{most[mapTable], wordAt(f.data[0][:k*len(f.data[0])], 0)}, k, about, 1)
	width := c.number(&t.words[4], wordAt(want, 4), 3+k, []int{wordAt(like, 4), f.fields[argumentsField] / 8}, 2+k, key(k, []int{f.fields[argumentsField], most[stackTable]}[k&1]), key(k, wordAt(like, 4)))
	row := (width&0xffff + 7) / 8
	return append(appendWords(nil, rows, width), c.blob(&t.rawData[k], from(want, 8), from(like, 8), row, rows*row)...)
}

// codeObjects codes a list of objects on the stack: the offset of each, its size, how much of it has pointers, and its mask.
func (c *goCoder) codeObjects(want, like []byte, frame int) []byte {
	t := &c.topics.words
	count := min(c.number(&t[4], wordAt(want, 0), 5, []int{wordAt(like, 0), none}, 4, 0, 0), len(c.p.file)/16)
	out, end, size := appendWords(nil, count, 0), 0, 0
	for i := 0; i < count && !c.Overrun(); i++ {
		at := 8 + 16*i
		ahead, behind := from(like, at), from(like, len(like)-16*(count-i))
		gap := wordAt(ahead, 0) - bit(i > 0)*(wordAt(like, at-16)+wordAt(like, at-12))
		offset := end + c.number(&t[0], wordAt(want, at)-end, bit(i == 0), []int{gap, wordAt(behind, 0) - end}, bit(i == 0), key(i, frame), size)
		size = c.number(&t[1], wordAt(want, at+4), bit(i == count-1), []int{wordAt(ahead, 4), wordAt(behind, 4), -offset}, 0, size, key(offset, count-i))
		if wordAt(ahead, 4) != size {
			ahead = behind
		}
		pointers := c.number(&t[2], wordAt(want, at+8), bit(wordAt(ahead, 4) == size), []int{wordAt(ahead, 8), size, size - 8}, size)
		k := key(maskOfSize, size, pointers)
		candidates := []int{c.recall(key(maskFromOld, k, wordAt(ahead, 12))), none, c.recall(k)}
		if wordAt(ahead, 8) == pointers {
			candidates[1] = wordAt(ahead, 12)
		}
		m := c.choice(&t[3], wordAt(want, at+12), 0, candidates, pointers, k)
		c.remember(k, m)
		c.remember(key(maskFromOld, k, wordAt(ahead, 12)), m)
		out, end = appendWords(out, offset, size, pointers, m), offset+size
	}
	return out
}
