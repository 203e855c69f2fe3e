// Package link carries bundles between neighbours.
package link

// User feeds links.
type User interface{}

// Links are the links of one node.
type Links interface{}
