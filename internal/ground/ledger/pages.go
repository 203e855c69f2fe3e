package ledger

import (
	"slices"
	"strconv"
)

// Required, staged and held steps may all still run, so a pair can have any number.
// Its record holds the latest, and pages hold the rest, which a deploy leaves alone.

// pageLength is how many steps, or holdings, a page has.
const pageLength = 32

// pages counts those that a pair's record leaves out.
type pages struct {
	Steps    int `cbor:"1,keyasint,omitempty"`
	Holdings int `cbor:"2,keyasint,omitempty"`
}

func pageKey(pair *Pair, list string, page int) string {
	return pagePrefix + pair.Cluster + "/" + pair.App + "/" + list + strconv.Itoa(page)
}

// savePair stores a pair in which anything may have changed.
func (u *update) savePair(pair *Pair) {
	pair.rewrites++
	if u.deciding != nil {
		u.deciding.Rewritten = append(u.deciding.Rewritten, Change{Cluster: pair.Cluster, App: pair.App})
	}
	u.storePair(pair, &Pair{})
}

// storePair leaves the pages that are the same in stored. It is for a pair that
// has since gained and lost steps, and changed none.
func (u *update) storePair(pair, stored *Pair) {
	record := *pair
	sameStep := func(a, b *Step) bool { return a.Generation == b.Generation }
	sameHolding := func(a, b *Holding) bool { return *a == *b }
	record.Steps = storePages(u, pair, "s", &pair.Pages.Steps, pair.Steps, stored.Steps, sameStep)
	record.Holdings = storePages(u, pair, "h", &pair.Pages.Holdings, pair.Holdings, stored.Holdings, sameHolding)
	record.Pages = pair.Pages
	key := pairPrefix + pair.Cluster + "/" + pair.App
	if u.deciding != nil {
		u.deciding.replace(key, u.Pair(pair.Cluster, pair.App), pair)
	}
	u.index(pair)
	if u.gathered != nil {
		u.gathered[key] = &record
		u.wrote(key)
	} else {
		u.put(key, &record)
	}
	u.note(Change{Cluster: pair.Cluster, App: pair.App})
}

// storePages brings one list's count of pages up to date, and returns what they leave.
func storePages[T any](u *update, pair *Pair, list string, count *int, items, stored []T, same func(a, b *T) bool) []T {
	had := *count
	*count = max(0, len(items)/pageLength-1)
	for page := range *count {
		from, to := page*pageLength, (page+1)*pageLength
		kept := page < had && to <= len(stored)
		for i := from; kept && i < to; i++ {
			kept = same(&items[i], &stored[i])
		}
		if !kept {
			u.put(pageKey(pair, list, page), items[from:to])
		}
	}
	for page := *count; page < had; page++ {
		u.delete(pageKey(pair, list, page))
	}
	return items[*count*pageLength:]
}

func (u *update) deletePair(pair *Pair) {
	storePages[Step](u, pair, "s", &pair.Pages.Steps, nil, nil, nil)
	storePages[Holding](u, pair, "h", &pair.Pages.Holdings, nil, nil, nil)
	u.delete(pairPrefix + pair.Cluster + "/" + pair.App)
	delete(u.apps[pair.App].clusters, pair.Cluster)
}

// loadPages completes a pair's record. The pages that are not stale are taken from its last copy.
func (l *Ledger) loadPages(pair, last *Pair, stale func(key string) bool) {
	pair.Steps = withPages(l, pair, "s", pair.Pages.Steps, pair.Steps, last.Steps, stale)
	pair.Holdings = withPages(l, pair, "h", pair.Pages.Holdings, pair.Holdings, last.Holdings, stale)
}

func withPages[T any](l *Ledger, pair *Pair, list string, count int, rest, last []T, stale func(key string) bool) []T {
	if count == 0 {
		return slices.Clip(rest)
	}
	lists := make([][]T, count, count+1)
	for page := range lists {
		if key, end := pageKey(pair, list, page), (page+1)*pageLength; stale(key) || end > len(last) {
			lists[page], _ = get[[]T](l.state, key)
		} else {
			lists[page] = last[end-pageLength : end]
		}
	}
	return slices.Concat(append(lists, rest)...)
}

// Rewrites counts the changes to a pair, since the ledger was loaded, that did more
// than add a step. While it stays the same, so does each step that the pair still has.
func (p *Pair) Rewrites() int { return p.rewrites }
