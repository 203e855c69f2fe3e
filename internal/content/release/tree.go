package release

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
)

// node is a file, directory or symbolic link. Hard links share one.
type node struct {
	kind   Kind
	mode   uint32
	link   string
	chunks []*Chunk
	// first is the name under which the manifest holds its bytes.
	first string
}

// values is its chunks, once the hashers have named them.
func (n *node) values() []Chunk {
	chunks := make([]Chunk, len(n.chunks))
	for i, chunk := range n.chunks {
		chunks[i] = *chunk
	}
	return chunks
}

// tree gathers an artifact's entries. As with tar, a later entry replaces an
// earlier one of the same name.
type tree struct {
	nodes map[string]*node
	// size, count and names include what was replaced, so that they bound the work.
	size  int64
	count int
	// names is the bytes of all paths and links.
	names int
	// verbatim keeps what differs between checkouts.
	verbatim  bool
	system    system
	built     Built
	sightings []sighting
}

func newTree() *tree {
	return &tree{system: thisSystem, nodes: map[string]*node{}, built: Built{Capabilities: map[string][]int{}}}
}

// add records an entry before its bytes are read, so limits are met early.
func (t *tree) add(name string, mode fs.FileMode, size int64, target string) (*node, error) {
	n := &node{mode: unixMode(mode)}
	switch mode.Type() {
	case 0:
		if size < 0 || size > MaxSize-t.size {
			return nil, fmt.Errorf("%w, from %q on", errTooLarge, name)
		}
		t.size += size
	case fs.ModeDir:
		n.kind = Dir
	case fs.ModeSymlink:
		if len(target) > MaxPath {
			return nil, invalid("the link %.60q has a target longer than the limit of %d bytes", name, MaxPath)
		}
		t.names += len(target)
		n.kind, n.mode, n.link = Symlink, 0, strings.Clone(target)
	default:
		return nil, invalid("%q is a device, pipe or socket, which a release cannot hold", name)
	}
	return n, t.set(name, n)
}

// link records a hard link to an earlier entry.
func (t *tree) link(name, target string) error {
	first, err := cleanPath(target)
	if err != nil {
		return err
	}
	n, ok := t.nodes[first]
	if !ok || n.kind == Dir {
		return invalid("the hard link %q names %q, which is not an earlier file", name, target)
	}
	return t.set(name, n)
}

func (t *tree) set(name string, n *node) error {
	name, err := cleanPath(name)
	// A name may be a slice of its entry's whole header, which must not be kept.
	switch name = strings.Clone(name); {
	case err != nil:
		return err
	case name == "." && n.kind != Dir:
		return invalid("an entry has no name")
	case name != ".":
		t.nodes[name] = n
	}
	t.count, t.names = t.count+1, t.names+len(name)
	for dir := path.Dir(name); dir != "." && t.nodes[dir] == nil; dir = path.Dir(dir) {
		t.nodes[dir] = &node{kind: Dir, mode: 0o755}
		t.count, t.names = t.count+1, t.names+len(dir)
	}
	switch {
	case t.count > MaxEntries:
		return errTooMany
	case t.names > MaxManifest:
		return invalid("its paths and links take more than the limit of %d MiB", MaxManifest>>20)
	}
	return nil
}

func cleanPath(name string) (string, error) {
	if strings.HasPrefix(name, "/") || strings.Contains("/"+name+"/", "/../") {
		return "", invalid("the path %q escapes the release", name)
	}
	name = path.Clean(name)
	if name == "." {
		return name, nil
	}
	return name, checkPath(name)
}

func (t *tree) leavesOut(name string) bool { return !t.verbatim && ofVersionControl(name) }

func (t *tree) manifest() (*Manifest, error) {
	maps.DeleteFunc(t.nodes, func(name string, _ *node) bool { return t.leavesOut(name) })
	if len(t.nodes) == 0 {
		return nil, invalid("it holds no files")
	}
	entries := make([]Entry, 0, len(t.nodes))
	for _, name := range slices.Sorted(maps.Keys(t.nodes)) {
		n := t.nodes[name]
		if n.kind == File && n.first != "" {
			entries = append(entries, Entry{Path: name, Kind: HardLink, Link: n.first})
			continue
		}
		entry := Entry{Path: name, Kind: n.kind, Mode: n.mode, Link: n.link, Chunks: n.values()}
		entries, n.first, n.chunks = append(entries, entry), name, nil
	}
	t.nodes = nil
	return New(entries)
}

// OfFiles is the release of some files, by their paths, that anyone may read.
func OfFiles(files map[string][]Chunk) (*Manifest, error) {
	t := newTree()
	for name, chunks := range files {
		n, err := t.add(name, 0o644, Entry{Chunks: chunks}.Size(), "")
		if err != nil {
			return nil, err
		}
		for i := range chunks {
			n.chunks = append(n.chunks, &chunks[i])
		}
	}
	return t.manifest()
}

var specialBits = [...]struct {
	unix uint32
	mode fs.FileMode
}{{0o4000, fs.ModeSetuid}, {0o2000, fs.ModeSetgid}, {0o1000, fs.ModeSticky}}

func unixMode(mode fs.FileMode) uint32 {
	bits := uint32(mode.Perm())
	for _, special := range specialBits {
		if mode&special.mode != 0 {
			bits |= special.unix
		}
	}
	return bits
}

func fileMode(bits uint32) fs.FileMode {
	mode := fs.FileMode(bits).Perm()
	for _, special := range specialBits {
		if bits&special.unix != 0 {
			mode |= special.mode
		}
	}
	return mode
}
