// Package contact holds contact plans.
package contact

// Node numbers a site.
type Node uint32

// Contact is one planned transmission window.
type Contact struct{ From, To Node }

// Plan is a set of contacts.
type Plan struct{}
