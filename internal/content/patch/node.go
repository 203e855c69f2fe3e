package patch

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/release"
)

// A node is a release, a file in it, or a part of a container.
type node struct {
	parent *node
	index  int // among its parent's parts; for a release, 0 is the target and 1 the first base
	name   string
	// parts has gaps in a release until they are filled: see part.
	parts []*node
	files *fileList // of a release

	size int64
	// A file's bytes are chunks in the store. A part's are in blob, and are cut into chunks only on demand.
	chunks []release.Chunk
	blob   scratch.Blob
	// expansion is how much larger than it the text inflated from it may be.
	expansion int64
	// trace has the tokens of a Recoded container's text. guide is the text of a base that such a container's are coded against.
	trace *lz.Trace
	guide *node
	trial *trial // of a container that may not be worth opening
	// why tells a user what kept a container from being opened.
	why string

	identity digest.Sum // of its chunks; only Make needs it
	// mentioned holds the parts of a base's node that a plan names, until it is opened.
	mentioned map[int]*node

	// How a node of the target is built.
	same *node
	runs []run
	// level is above that of every node that this one is built from.
	level  int
	method method

	// The small fields are together, since there may be millions of nodes.
	depth     uint8            // 0 for a release, 1 for a file
	format    container.Format // of an opened node
	deflated  bool
	needsCuts bool // the plan names some of its chunks
	counted   bool // among the plan's steps
	planned   bool // the plan is done with this node of the target, so others may name it
}

type method uint8

const (
	copied    method = iota // it is the same as another node
	spliced                 // it is its runs, end to end
	assembled               // it is a container of its parts
)

// A run is some of a node's bytes, from chunk boundary to chunk boundary.
type run struct {
	// from's chunks first to first+count are copied, or are what a fresh run resembles. A count of 0 means all.
	from         *node
	first, count int

	fresh bool
	// growth is a fresh run's size less that of what it resembles.
	growth int64
	unit   int
	// own is the run itself, as a range of its node. Only Make knows it beforehand.
	own extent
	// What Apply made of a fresh run: chunks for a file, or a blob for a part.
	chunks []release.Chunk
	blob   scratch.Blob
}

// extent is some of a node's chunks. A count of 0 means all its bytes.
type extent struct {
	node         *node
	first, count int
}

func (r *run) source() extent { return extent{r.from, r.first, r.count} }

func (e extent) chunks() []release.Chunk {
	if e.count == 0 {
		return e.node.chunks
	}
	return e.node.chunks[e.first : e.first+e.count]
}

func sizeOf(chunks []release.Chunk) int64 { return release.Entry{Chunks: chunks}.Size() }

func (e extent) size() int64 {
	switch {
	case e.node == nil:
		return 0
	case e.count == 0:
		return e.node.size
	}
	return sizeOf(e.chunks())
}

func (n *node) isFile() bool { return n.depth == 1 }

func (n *node) root() *node {
	for n.parent != nil {
		n = n.parent
	}
	return n
}

func (n *node) inTarget() bool { return n.root().index == 0 }

func (n *node) inSolid() bool { return n.parent.format == container.Solid }

// mayRepeat reports whether a node may copy chunks from an earlier one of the target. Jars that bundle the same library have them in common.
func (n *node) mayRepeat(from *node) bool {
	return n.isFile() && from.isFile() || n.inSolid() && from.inSolid() && n != from
}

func (n *node) newPart(index int) *node { return &node{parent: n, index: index, depth: n.depth + 1} }

// fileList is the regular files among a release's entries.
type fileList struct {
	entries []release.Entry
	places  []int32
}

func (l *fileList) entry(i int) *release.Entry { return &l.entries[l.places[i]] }

func newRoot(index int, entries []release.Entry) *node {
	files := &fileList{entries: entries}
	for i := range entries {
		if entries[i].Kind == release.File {
			files.places = append(files.places, int32(i))
		}
	}
	return &node{index: index, files: files, parts: make([]*node, len(files.places))}
}

// part makes a file's node when it is first needed. Apply needs none for the files that did not change.
func (n *node) part(i int) *node {
	if n.parts[i] == nil {
		file, entry := n.newPart(i), n.files.entry(i)
		file.name, file.chunks, file.size, file.expansion = entry.Path, entry.Chunks, entry.Size(), maxExpansion
		n.parts[i] = file
	}
	return n.parts[i]
}

// filled makes the nodes of all a release's files.
func (n *node) filled() *node {
	for i := range n.parts {
		n.part(i)
	}
	return n
}
