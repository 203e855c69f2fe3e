package signing

import (
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Leaves stand for a spec as one cluster runs it, with the names of its secrets, on each of some releases that is not zero.
func Leaves(app spec.App, secrets []string, releases ...digest.Sum) (leaves []digest.Sum) {
	settings := Build{}.sum(app, secrets)
	for _, release := range releases {
		if !release.IsZero() {
			leaves = append(leaves, digest.Of(wire.Encode([]any{"leaf", release, settings})))
		}
	}
	return leaves
}

// Tree is a hash tree of all that a deploy's clusters are to run. Its root is signed once, and a cluster
// is sent only the path from its own leaf: 11 hashes in a fleet of 2,000, where a list would have 2,000.
type Tree struct {
	// rows begins with the leaves, in order, and ends with the root.
	rows [][]digest.Sum
}

// NewTree takes at least one leaf.
func NewTree(leaves []digest.Sum) Tree {
	row := slices.Compact(slices.SortedFunc(slices.Values(leaves), digest.Sum.Compare))
	tree := Tree{rows: [][]digest.Sum{row}}
	for len(row) > 1 {
		var above []digest.Sum
		for pair := range slices.Chunk(row, 2) {
			above = append(above, climb(pair[0], pair[1:]))
		}
		row, tree.rows = above, append(tree.rows, above)
	}
	return tree
}

// climb hashes each pair in order, so that a path need not say which side it is on.
func climb(node digest.Sum, path []digest.Sum) digest.Sum {
	for _, other := range path {
		if other.Compare(node) < 0 {
			node, other = other, node
		}
		node = digest.Of(wire.Encode([]any{"pair", node, other}))
	}
	return node
}

// Build is what is signed of the tree.
func (t Tree) Build(app string) Build { return Build{App: app, Root: t.rows[len(t.rows)-1][0]} }

func (t Tree) path(leaf digest.Sum) (path []digest.Sum) {
	at, _ := slices.BinarySearchFunc(t.rows[0], leaf, digest.Sum.Compare)
	for _, row := range t.rows {
		if at^1 < len(row) {
			path = append(path, row[at^1])
		}
		at /= 2
	}
	return path
}

// For gives an approved tree the paths from one cluster's leaves, of which a hotfix has a second.
func (a Approved) For(tree Tree, leaves []digest.Sum) Approved {
	a.approval.Paths = nil
	for _, leaf := range leaves {
		a.approval.Paths = append(a.approval.Paths, tree.path(leaf))
	}
	a.Signature = wire.Encode(a.approval)
	return a
}

// Covers is Build.Covers, which for a tree takes the paths that came with the signature.
func (a Approved) Covers(name string, release digest.Sum, app spec.App, secrets []string) error {
	if a.Root.IsZero() || a.App != name {
		return a.Build.Covers(name, release, app, secrets)
	}
	for _, leaf := range Leaves(app, secrets, release) {
		if slices.ContainsFunc(a.approval.Paths, func(path []digest.Sum) bool { return climb(leaf, path) == a.Root }) {
			return nil
		}
	}
	return errOtherValues
}
