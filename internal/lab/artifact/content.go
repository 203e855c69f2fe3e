package artifact

import (
	"cmp"
	"slices"
	"sync"
)

// Content says which bytes a version has, wherever they lie in its files. No
// byte occurs twice in a version.
type Content struct {
	extents []extent // by stream, then offset
}

// History gives the contents of an app's versions. One that has been edited for
// months takes a megabyte, so most are worked out again when asked for.
type History struct {
	mu        sync.Mutex // guards Content
	revisions []revision
	// marks has every markGap-th version, as far as asked. last is the one last reached, whose index is at.
	marks []Version
	last  Version
	at    int
	// recent and older hold what was asked for lately.
	recent, older map[int]Content
}

// revision makes a version from the one before it, or else from on.
type revision struct {
	on     *Version
	number int
	change float64
}

const markGap, mostRecent = 64, 128

// History has version 0, and the version after each change.
func (a App) History(changes ...float64) *History {
	// Only an image's layout affects which bytes change, and a tree's is slow to edit.
	if a.Kind != "image" {
		a.Kind = "binary"
	}
	first := a.first()
	h := &History{marks: []Version{first}, last: first, recent: map[int]Content{}}
	for i, change := range changes {
		h.Add(i, i+1, change)
	}
	return h
}

// Add appends what Version.Edit makes of the version at an index, and returns its own index.
func (h *History) Add(on, number int, change float64) int {
	e := revision{number: number, change: change}
	if on != len(h.revisions) {
		e.on = new(h.reach(on))
	}
	h.revisions = append(h.revisions, e)
	return len(h.revisions)
}

// Renews reports whether a version has bytes that the one which it was made from lacks.
func (h *History) Renews(version int) bool {
	return version == 0 || h.last.app.newBytes(h.revisions[version-1].change) > 0
}

// Content is one version's.
func (h *History) Content(version int) Content {
	h.mu.Lock()
	defer h.mu.Unlock()
	content, ok := h.recent[version]
	if ok {
		return content
	}
	if content, ok = h.older[version]; !ok {
		content = h.reach(version).content()
	}
	if len(h.recent) == mostRecent {
		h.older, h.recent = h.recent, map[int]Content{}
	}
	h.recent[version] = content
	return content
}

func (h *History) reach(version int) Version {
	if mark := min(version/markGap, len(h.marks)-1); h.at > version || h.at < mark*markGap {
		h.last, h.at = h.marks[mark], mark*markGap
	}
	for h.at < version {
		e := h.revisions[h.at]
		h.last, h.at = cmp.Or(e.on, &h.last).Edit(e.number, e.change), h.at+1
		if h.at == len(h.marks)*markGap {
			h.marks = append(h.marks, h.last)
		}
	}
	return h.last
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
			e.offset = max(e.offset, t.offset+t.size)
			if e.offset >= end {
				break
			}
		}
		if e.offset < end {
			left = append(left, extent{e.stream, e.offset, end - e.offset})
		}
	}
	return Content{left}
}
