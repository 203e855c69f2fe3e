package board

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lodestar/api"
)

const usualPage = 50

func limitOf(search api.Search) int { return min(cmp.Or(search.Limit, usualPage), api.MaxPage) }

// place is where an item stands in a list. A page begins after one, so rows that come or go shift no other.
type place struct {
	rank      int
	app, site string
}

func (p place) String() string { return fmt.Sprintf("%d/%s/%s", p.rank, p.app, p.site) }

func parsePlace(text string) (p place) {
	rank, rest, _ := strings.Cut(text, "/")
	p.rank, _ = strconv.Atoi(rank)
	p.app, p.site, _ = strings.Cut(rest, "/")
	return p
}

func (p place) follows(other place) bool {
	return cmp.Or(p.rank-other.rank, strings.Compare(p.app, other.app), strings.Compare(p.site, other.site)) > 0
}

// page picks its items from all of a list's, which must be offered in order of name.
type page[T any] struct {
	after  place
	limit  int
	byName bool
	total  int
	// ranks has the first of each rank that follow after.
	ranks [3][]placed[T]
}

type placed[T any] struct {
	place
	item T
}

func newPage[T any](search api.Search) *page[T] {
	return &page[T]{after: parsePlace(search.After), limit: limitOf(search), byName: search.Order == api.OrderName}
}

func (p *page[T]) offer(at place, item T) {
	p.total++
	if p.byName {
		at.rank = 0
	}
	if len(p.ranks[at.rank]) <= p.limit && at.follows(p.after) {
		p.ranks[at.rank] = append(p.ranks[at.rank], placed[T]{at, item})
	}
}

func (p *page[T]) listing() api.Listing[T] {
	listing, all := api.Listing[T]{Total: p.total, Items: []T{}}, slices.Concat(p.ranks[:]...)
	if len(all) > p.limit {
		all = all[:p.limit]
		listing.Next = all[p.limit-1].String()
	}
	for _, one := range all {
		listing.Items = append(listing.Items, one.item)
	}
	return listing
}
