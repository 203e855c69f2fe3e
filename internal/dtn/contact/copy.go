package contact

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// Copy says what a file had when it was written out from the plan in force. Without it, a pass
// that was deleted from either end would look like one that the file never spoke of.
type Copy struct {
	// Until is when its last contact ended. It had every earlier one of its links. Zero is no copy.
	Until time.Time
	// Sites are those of which it had every link. They are several if copies were joined.
	Sites []Node
}

// copyTime is unlike a contact's, so that a search which deletes a pass by its time spares the mark.
const copyTime = "20060102T150405Z"

var copyMark = regexp.MustCompile(`#copy until (\d{8}T\d{6}Z)(?: of node (\d+))?`)

// CopyOf describes a file that has these contacts. They are all of site's, unless that is zero.
func CopyOf(contacts []Contact, site Node) (c Copy) {
	for _, contact := range contacts {
		c.Until = later(c.Until, contact.End.Add(time.Second-1).Truncate(time.Second))
	}
	if site != 0 {
		c.Sites = []Node{site}
	}
	return c
}

// mark is empty for no copy.
func (c Copy) mark() (text string) {
	if c.Until.IsZero() {
		return ""
	}
	text = "#copy until " + c.Until.UTC().Format(copyTime)
	if len(c.Sites) > 0 {
		text += fmt.Sprint(" of node ", c.Sites[0])
	}
	return text
}

func readCopy(text []byte) (c Copy, err error) {
	for _, mark := range copyMark.FindAllSubmatch(text, -1) {
		until, err := time.Parse(copyTime, string(mark[1]))
		if err != nil {
			return Copy{}, fmt.Errorf("%q has no valid time", mark[0])
		}
		c.Until = later(c.Until, sooner(until, Forever))
		if mark[2] == nil {
			continue
		}
		site, err := strconv.ParseUint(string(mark[2]), 10, 32)
		if err != nil {
			return Copy{}, fmt.Errorf("%q has no valid node", mark[0])
		}
		c.Sites = append(c.Sites, Node(site))
	}
	slices.Sort(c.Sites)
	return c, nil
}

// speaksOf reports whether a file names a link, or is a copy that would have named it.
func (p *Plan) speaksOf(l Link) bool {
	_, from := slices.BinarySearch(p.copied.Sites, l.From)
	_, to := slices.BinarySearch(p.copied.Sites, l.To)
	return p.byLink[l] != nil || from || to
}
