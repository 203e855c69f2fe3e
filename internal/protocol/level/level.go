// Package level numbers the sets of formats that a site reads and writes.
//
// A node skips fields that it does not know, so it would misread, without a
// word, whatever needs a higher level than its own. A site's level is raised
// only once all its nodes have it, and until then the site can go back.
package level

import (
	"errors"
	"strconv"
)

// ErrOlder is wrapped, after a node's name, by the error for one that is known to lack a level.
var ErrOlder = errors.New("runs an older version")

// Level is a set of formats. Each includes those below it.
type Level uint8

// The levels. Their numbers are part of the wire format.
const (
	// First is release 1.0, which names no level.
	First Level = iota
	// Second is release 2.0. It adds encryption, patch format 2 and the spec fields that came with them.
	Second
	// Third adds every format that is newer than release 2.0.
	Third
	// Fourth adds every format that release 3.1 cannot safely skip, and hides all but their upgrade from earlier programs.
	Fourth
	// Fifth adds every format that release 4.0 cannot safely skip.
	Fifth

	// Hiding is the lowest at which a site hides its apps from a program of a lower level.
	Hiding = Fourth
	// Previous is that of the release before this one, the oldest that this program runs beside.
	Previous = Fourth
	// Top is the highest that this program has.
	Top = Fifth
)

// Hides reports whether a site of this level hides its apps from any program.
func (l Level) Hides() bool { return l >= Hiding }

// HidesFrom reports whether a site of this level shows a program nothing but its upgrade. Such a program was
// installed on a wiped node, and would misread the rest. One from before the fourth level states none, and so has First.
func (l Level) HidesFrom(program Level) bool { return l.Hides() && program < l }

// Wrappings is how many times a site of this level has what it hides wrapped. A program
// undoes only as many as its own level has, so a lower one finds nothing that it can read.
func (l Level) Wrappings() int { return max(0, int(l)-int(Hiding)+1) }

// String counts from 1, as users do.
func (l Level) String() string { return strconv.Itoa(l.Number()) }

// Number is the level as users see it.
func (l Level) Number() int { return int(l) + 1 }

// Numbered is the level that users know by a number.
func Numbered(number int) Level { return Level(max(number, 1) - 1) }
