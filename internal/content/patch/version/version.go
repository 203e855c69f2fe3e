// Package version numbers the formats of a patch, for the packages that code its parts.
//
// A released format is frozen: whatever decides a decoder's output must
// keep its behaviour for that number.
package version

// Number is a patch's first byte.
type Number uint8

// The formats.
const (
	// First is that of release 1.0.
	First Number = 1 + iota
	Second
	// Third adds the swift coder, and derives the tables that describe a program's code.
	Third
	// Fourth lets the swift coder take units of twice the size and use LZMA, gives those of the slow coders a checksum, and opens a zip as one stream.
	Fourth

	Newest = Fourth
)
