package lz

import (
	"cmp"
	"io"
	"maps"
	"slices"

	"lodestar/internal/content/patch/scratch"
)

// The base's text is read in pages. The encoder names those that each segment resembles.
const (
	pageSize = 16 << 10
	maxPages = 2 * segmentSize / pageSize
)

// landmarks indexes the base's text by a sample of its 32-byte strings. Only the encoder has one.
type landmarks struct {
	// sorted holds a string's hash above its page.
	sorted []uint64
	// A string is in the sample if its hash is below rarity.
	rarity uint64
	pages  int
}

// eachLandmark visits the sampled strings of a text, but not one that repeats the last.
func (l *landmarks) eachLandmark(text []byte, visit func(at int, hash uint64)) {
	var rolling, last uint64
	for i, b := range text {
		rolling = rolling<<2 + (uint64(b)+1)*0x9e3779b97f4a7c15
		if hash := (rolling ^ rolling>>32) * 0xbf58476d1ce4e5b9; hash < l.rarity && hash != last {
			visit(i, hash<<32)
			last = hash
		}
	}
}

func findLandmarks(text scratch.Blob) (*landmarks, error) {
	const most, leastGap = 1 << 21, 64
	size := int(text.Size())
	l := &landmarks{rarity: ^uint64(0) / uint64(max(leastGap, 2*size/most)), pages: (size + pageSize - 1) / pageSize}
	buffer, r := make([]byte, min(size, 1<<20)), scratch.Reader(text)
	for from := 0; from < size; from += len(buffer) {
		piece := buffer[:min(len(buffer), size-from)]
		if _, err := io.ReadFull(r, piece); err != nil {
			return nil, err
		}
		l.eachLandmark(piece, func(at int, hash uint64) {
			if len(l.sorted) < most {
				l.sorted = append(l.sorted, hash|uint64((from+at)/pageSize))
			}
		})
	}
	slices.Sort(l.sorted)
	l.sorted = slices.Compact(l.sorted)
	return l, nil
}

// resembling lists in order the pages that a text has most in common with. It is expected near a page.
func (l *landmarks) resembling(text []byte, near int) []int {
	if l.pages <= maxPages/8 {
		return []int{0, 1, 2, 3, 4, 5, 6, 7}[:l.pages]
	}
	votes := map[int]int{}
	l.eachLandmark(text, func(_ int, hash uint64) {
		i, _ := slices.BinarySearch(l.sorted, hash|uint64(near))
		page, holders := -1, 0
		for _, entry := range l.sorted[max(i-2, 0):min(i+2, len(l.sorted))] {
			if other := int(uint32(entry)); entry>>32 == hash>>32 {
				holders++
				if page < 0 || abs(other-near) < abs(page-near) {
					page = other
				}
			}
		}
		if holders == 0 {
			return
		}
		// A string that is in many places says little, unless it is where it was expected.
		if holders == 1 || abs(page-near) <= 1 {
			near = page
			votes[page] += 3
			votes[min(page+1, l.pages-1)]++
			votes[max(page-1, 0)]++
		}
		votes[page]++
	})
	const leastVotes = 5
	maps.DeleteFunc(votes, func(_, n int) bool { return n < leastVotes })
	pages := slices.SortedFunc(maps.Keys(votes), func(a, b int) int { return cmp.Or(votes[b]-votes[a], a-b) })
	pages = pages[:min(len(pages), maxPages)]
	slices.Sort(pages)
	return pages
}

func abs(v int) int { return max(v, -v) }
