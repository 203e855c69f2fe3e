package derive

import "slices"

// codeNode codes which node an instruction goes over to, and brings up those that are new. It returns the index in nodes.
func (c *goCoder) codeNode(l listing, i, kin int, w *witness) int {
	now, count := int(c.row(i - 1)[inlineTable])+1, len(c.nodes)
	n, in := &c.nodes[now], &l[i]
	// Nodes are numbered as they appear, after those that they lie in. count stands for any new one.
	candidates := []int{none, none, count, n.outer, c.earlier[inlineTable] + 1, 0, now + 1, c.nodes[n.outer].outer}
	if w != nil {
		alias := key(w.start, w.readings[inlineTable].value)
		candidates[0] = c.recall(key(nodeOfAlias, c.listed, alias))
		if candidates[0] == none {
			candidates[0] = count * bit(w.readings[inlineTable].value >= 0)
		}
	}
	if kin >= 0 {
		candidates[1] = int(c.values[kin][inlineTable]) + 1
	}
	for k, candidate := range candidates {
		if candidate == now {
			candidates[k] = none
		}
	}
	want, place := int(c.values[i][inlineTable])+1, key(n.name*bit(now > 0), n.line*bit(now > 0), in.operation())
	next, found := c.pick(&c.on.node, min(want, count), candidates, place, key(int(in.shape), l.near(i-1).operation()))
	if !found {
		guess := none
		if w != nil {
			guess = w.readings[inlineTable].value - w.readings[inlineTable].before
		}
		next = now + c.number(&c.on.node, want-now, 0, []int{guess, c.strayed + 1 - now}, 0, place, key(count-now, bit(now > 0)), key(c.strayed-now))
		c.strayed = next
	} else if next == count {
		guess := none
		if w != nil {
			guess = w.readings[inlineTable].value - w.readings[inlineTable].passed - 1
		}
		next += c.number(&c.on.leaves, want-count, 0, []int{guess}, guess, place, int(in.whole), key(int(in.shape), int(l.near(i+1).shape), int(l.near(i-1).shape)), c.nodes[count-1].name)
	}
	next = min(max(next, 0), mostNodes(l))
	for k := count; k <= next; k++ {
		c.bringUp(l, i, w, next-k, now)
		now = k
	}
	if w != nil {
		c.remember(key(nodeOfAlias, c.listed, key(w.start, w.readings[inlineTable].value)), next)
	}
	return next
}

// bringUp codes a new node, which has depth more within it at the i'th instruction.
func (c *goCoder) bringUp(l listing, i int, w *witness, depth, outer int) {
	want, last := from(c.wanted, (len(c.nodes)-1)*nodeSize), c.nodes[len(c.nodes)-1].name
	n := node{first: i, mark: none, outer: outer}
	keys := [...]int{
		key(nameAtCode, depth, int(l[i].whole), int(l.near(i+1).whole), int(l.near(i+2).shape)), key(nameAfter, last, c.nodes[max(len(c.nodes)-2, 0)].name),
		key(nameAfter, last), key(nameAtCode, depth, l[i].operation(), l.near(i+1).operation(), l.near(i+2).operation(), l.near(i+3).operation()), key(nameAtCode, depth, c.nextCall(l, i)),
	}
	names, starts := []int{none, 0, 0, 0, 0, 0, c.nextName}, []int{none, none, none}
	for k, key := range keys {
		names[1+k] = c.recall(key)
	}
	old := -1
	if w != nil {
		old = w.readings[inlineTable].value - depth
	}
	if old >= 0 {
		names[0], n.mark = c.rename(w.from, w.nodeWord(old, nodeName)), int(l[i].at)+w.nodeWord(old, nodeMark)-w.pc
	}
	var found bool
	n.name, found = c.pick(&c.on.name, wordAt(want, nodeName), names, key(depth, l[i].operation()), bit(outer == len(c.nodes)-1))
	if !found {
		n.name = c.codeRareName(wordAt(want, nodeName), last, key(depth, int(l[i].shape)))
	}
	c.noteInlined(n.name)
	for _, key := range keys {
		c.remember(key, n.name)
	}
	starts[0] = c.recall(key(lineOfName, n.name))
	if n.name == names[0] {
		starts[1] = w.nodeWord(old, nodeLine)
	}
	if starts[0] == none {
		starts[2] = lookUp(c.oldLines, c.hashName(c.p, n.name))
	}
	n.start = c.choice(&c.on.start, wordAt(want, nodeLine), max(starts[2], 0), starts, bit(starts[2] == none), 0)
	n.kind = c.choice(&c.on.kind, wordAt(want, nodeKind), 0, []int{c.recall(key(kindOfName, n.name)), 0}, 0, 0)
	c.remember(key(lineOfName, n.name), n.start)
	if n.kind != 0 {
		c.remember(key(kindOfName, n.name), n.kind)
	}
	c.useName(n.name)
	c.nodes = append(c.nodes, n)
}

// nextCall describes the first call from the i'th instruction on, if it is near.
func (c *goCoder) nextCall(l listing, i int) int {
	for _, in := range l[i:min(i+12, len(l))] {
		if in.flow == call {
			return int(in.whole)
		}
	}
	return 0
}

// mostInlined is how many names of inlined functions are kept in order of their last use.
const mostInlined = 4096

func (c *goCoder) noteInlined(name int) {
	i := slices.Index(c.inlined, int32(name))
	if i < 0 {
		c.inlined = append(c.inlined[:min(len(c.inlined), mostInlined-1)], 0)
	}
	promote(c.inlined, i, int32(name))
}

func (c *goCoder) codeRareName(name, last, about int) int {
	age := -1
	if !c.Decoding() {
		age = slices.Index(c.inlined, int32(name))
	}
	age = c.number(&c.on.name, age, 0, nil, 0, about)
	if age >= 0 && age < len(c.inlined) {
		return int(c.inlined[age])
	}
	return word(c.nextName + c.number(&c.on.name, name-c.nextName, 1, nil, 1, 1))
}

func (c *goCoder) codeFile(f *function, n *node, want int, w *witness) int {
	if n.visited && c.Counted(&c.sameFile, uint32(bit(want == n.file))) == 1 {
		return n.file
	}
	highest := key(fileInUnit, f.unit)
	candidates := []int{c.fileNumber(f.unit, c.recall(key(fileOfName, n.name))), none, c.lastFile, c.recall(key(fileOfName, f.unit, bit(n.start == 1), 0)), c.lastFile + 1}
	if w != nil {
		candidates[1] = c.refile(f.unit, w.from, w.unit, w.readings[fileTable].value)
	}
	isRoot := n == &c.nodes[0]
	n.file = c.choice(&c.on.file, want, max(c.recall(highest), 0), candidates, mask(isRoot, n.start == 1, n.start < c.last.line, f.unit == c.last.unit), bit(n.visited))
	c.remember(key(fileOfName, n.name), wordAt(c.p.Go.Units.Of(c.p.file), 4*(f.unit+n.file)))
	c.remember(key(fileOfName, f.unit, bit(n.start == 1), 0), n.file)
	c.remember(highest, max(c.recall(highest), n.file))
	if isRoot {
		c.lastFile = n.file
	}
	return n.file
}

// codeMark codes the index of the instruction that stands for the k'th inlined call in its caller. It is seldom far from the call's first.
func (c *goCoder) codeMark(l listing, k int) int {
	const reach = 96
	n := &c.nodes[k+1]
	want, expected := l.index(wordAt(c.wanted, k*nodeSize+nodeMark)), l.index(n.mark)
	asked := 0
	for step := -1; step < 2*reach; step++ {
		i := n.first - 1 - step/2
		if step < 0 {
			i = expected
		} else if step&1 == 1 {
			i = n.first + 1 + step/2
		}
		if i < 0 || i >= len(c.values) || i == expected && step >= 0 || c.marked[i] || int(c.values[i][inlineTable]) >= k {
			continue
		}
		row, in := &c.values[i], &l[i]
		holder := &c.nodes[row[inlineTable]+1]
		signs := mask(step < 0, in.flow == idle, int(row[inlineTable])+1 == n.outer, c.row(i - 1)[lineTable] != row[lineTable], int(row[inlineTable]) == k-1, i > n.first, row[lineTable] == c.row(n.first - 1)[lineTable])
		site := key(n.name, holder.name, int(row[lineTable]))
		if c.flag(&c.on.mark, i == want, signs, key(signs, rough(i-n.first)), key(signs, int(in.shape)), key(signs, rough(asked), bit(expected < 0)), key(site, signs&8), key(n.name, i-n.first), key(n.name, int(in.shape), signs&12),
			key(signs, in.operation(), l.near(i+1).operation(), bit(c.row(min(i+1, len(c.values)-1))[lineTable] != row[lineTable]))) {
			c.marked[i] = true
			return i
		}
		asked++
	}
	return n.first + c.number(&c.on.mark, want-n.first, 0, nil, 0)
}
