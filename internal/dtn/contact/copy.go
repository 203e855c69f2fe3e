package contact

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Copy says what a file had when it was written out from the plan in force. Without it, a pass
// that was deleted from either end would look like one that the file never spoke of.
type Copy struct {
	// Until is when its last contact ended. It had every earlier one of its links. Zero is no copy.
	Until time.Time
	// Links, in order, are those that it speaks of even if all their passes are deleted.
	Links []Link
}

// copyTime is unlike a contact's, so that a search which deletes a pass by its time spares the mark.
const copyTime = "20060102T150405Z"

var copyMark = regexp.MustCompile(`#copy until (\d{8}t\d{6}z)((?: \d+>\d+)*)`)

// mostMarked keeps a mark within the line that a header may take.
const mostMarked = 128

// CopyOf describes a file that has these contacts. Only that of one site lists its links, since
// a script that picks some sites' rows from a wider copy must not cancel the others'.
func CopyOf(contacts []Contact, ofOneSite bool) (c Copy) {
	for _, contact := range contacts {
		c.Until = later(c.Until, contact.End.Add(time.Second-1).Truncate(time.Second))
		if ofOneSite {
			c.Links = append(c.Links, contact.Link())
		}
	}
	c.Links = slices.Compact(slices.SortedFunc(slices.Values(c.Links), Link.Compare))
	if len(c.Links) > mostMarked {
		c.Links = nil
	}
	return c
}

// mark is empty for no copy.
func (c Copy) mark() (text string) {
	if c.Until.IsZero() {
		return ""
	}
	text = "#copy until " + c.Until.UTC().Format(copyTime)
	for _, l := range c.Links {
		text += fmt.Sprintf(" %d>%d", l.From, l.To)
	}
	return text
}

func readCopy(marks []byte) (c Copy, err error) {
	for _, mark := range copyMark.FindAllSubmatch(marks, -1) {
		until, err := time.Parse(copyTime, strings.ToUpper(string(mark[1])))
		if err != nil {
			return Copy{}, fmt.Errorf("the mark of a copy has no valid time in %q", mark[1])
		}
		c.Until = later(c.Until, sooner(until, Forever))
		for word := range strings.FieldsSeq(string(mark[2])) {
			var l Link
			if _, err := fmt.Sscanf(word, "%d>%d", &l.From, &l.To); err != nil {
				return Copy{}, fmt.Errorf("the mark of a copy has no valid direction in %.40q", word)
			}
			c.Links = append(c.Links, l)
		}
	}
	slices.SortFunc(c.Links, Link.Compare)
	return c, nil
}

// speaksOf reports whether a file names a link, or is a copy that did.
func (p *Plan) speaksOf(l Link) bool {
	_, had := slices.BinarySearchFunc(p.copied.Links, l, Link.Compare)
	return p.byLink[l] != nil || had
}
