package status

import (
	"slices"

	"lodestar/api"
)

// Excerpt shortens a list of contacts or of backlogs. What it leaves at zero cuts nothing.
type Excerpt struct {
	// Find has words, of which one must be part of a name.
	Find         string
	Links, Cargo int
}

// Only is the view whose contacts and queue are an excerpt.
func (v View) Only(excerpt Excerpt) View {
	v.excerpt = excerpt
	return v
}

func (e Excerpt) finds(names ...string) bool {
	words := api.WordsOf(e.Find)
	return len(words) == 0 || slices.ContainsFunc(names, words.Match)
}

// cut also counts what it leaves out.
func (e Excerpt) cut(cargo []api.Cargo) (kept []api.Cargo, more int) {
	const mostNamed = 3
	if e.Cargo == 0 {
		return cargo, 0
	}
	kept = cargo[:min(len(cargo), e.Cargo)]
	for i, item := range kept {
		if len(item.Also) > mostNamed {
			kept[i].Also, kept[i].MoreClusters = item.Also[:mostNamed], len(item.Also)-mostNamed
		}
	}
	return kept, len(cargo) - len(kept)
}

func (e Excerpt) ofQueue(queue []api.Backlog) []api.Backlog {
	kept := queue[:0]
	for _, link := range queue {
		if !e.finds(link.From, link.To) {
			link.Cargo = slices.DeleteFunc(link.Cargo, func(item api.Cargo) bool { return !e.finds(item.App, item.Cluster) && !e.finds(item.Also...) })
			if len(link.Cargo) == 0 {
				continue
			}
		}
		link.Cargo, link.MoreCargo = e.cut(link.Cargo)
		kept = append(kept, link)
	}
	if e.Links > 0 && len(kept) > e.Links {
		slices.SortStableFunc(kept, func(a, b api.Backlog) int { return b.Clear.Compare(a.Clear) })
		kept = kept[:e.Links]
	}
	return kept
}
