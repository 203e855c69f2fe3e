package artifact

import (
	"cmp"
	"slices"
)

// Content says which bytes a version has, wherever they lie in its files. No
// byte occurs twice in a version.
type Content struct {
	extents []extent // by stream, then offset
}

// Contents returns those of version 0 and of the version after each change.
func (a App) Contents(changes ...float64) []Content {
	// Only an image's layout affects which bytes change, and a tree's is slow to edit.
	if a.Kind != "image" {
		a.Kind = "binary"
	}
	v := a.first()
	contents := []Content{v.content()}
	for _, change := range changes {
		if v = v.Next(change); a.newBytes(change) > 0 {
			contents = append(contents, v.content())
		} else {
			contents = append(contents, contents[len(contents)-1])
		}
	}
	return contents
}

func (v Version) content() Content {
	var parts [][]extent
	for _, f := range v.files {
		parts = append(parts, f.extents)
	}
	extents := slices.Concat(parts...)
	slices.SortFunc(extents, func(a, b extent) int {
		if a.stream != b.stream {
			return cmp.Compare(a.stream, b.stream)
		}
		return cmp.Compare(a.offset, b.offset)
	})
	return Content{extents}
}

// Size counts the bytes.
func (c Content) Size() (size int64) { return file{extents: c.extents}.size() }

// Without returns the bytes that other lacks.
func (c Content) Without(other Content) Content {
	var left []extent
	theirs := other.extents
	for _, e := range c.extents {
		end := e.offset + e.size
		for ; len(theirs) > 0; theirs = theirs[1:] {
			t := theirs[0]
			if t.stream > e.stream || t.stream == e.stream && t.offset >= end {
				break
			}
			if t.stream < e.stream {
				continue
			}
			if t.offset > e.offset {
				left = append(left, extent{e.stream, e.offset, t.offset - e.offset})
			}
			if e.offset = max(e.offset, t.offset+t.size); e.offset >= end {
				break
			}
		}
		if e.offset < end {
			left = append(left, extent{e.stream, e.offset, end - e.offset})
		}
	}
	return Content{left}
}
