package board

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

// request is what a reader asks, once its targets are known to be sound.
type request struct {
	api.Search
	caller api.Caller
	// targets are the sites that it picks, in order. They are nil for all.
	targets []string
}

func (b *Board) begin(view status.View, search api.Search) (r request, err error) {
	r = request{Search: search, caller: view.Caller()}
	if !search.Targets.IsZero() {
		if r.targets, err = view.Select(search.Query); err != nil {
			return r, err
		}
		r.targets = append([]string{}, r.targets...)
	}
	b.Advance(view)
	return r, nil
}

// scope is the cells that a reader asks for and may see. It lasts as long as the board's lock is held.
type scope struct {
	request
	apps []*app
	// sites are those of which it sees any app.
	sites []*site
	// covered has, for each of the caller's grants, the sites that are asked for and that it covers, by index. That is nil for all.
	covered [][]bool
	words   api.Words
}

func (b *Board) scope(r request) *scope {
	s := &scope{request: r, apps: b.apps, sites: b.sites, words: api.WordsOf(r.Apps)}
	if r.App != "" {
		at, found := find(b.apps, r.App, appName)
		s.apps = nil
		if found {
			s.apps = b.apps[at : at+1]
		}
	}
	if r.targets != nil {
		s.sites = nil
		for _, name := range r.targets {
			if site := named(b.sites, name, siteName); site != nil {
				s.sites = append(s.sites, site)
			}
		}
	}
	if wanted := api.WordsOf(r.Sites); len(wanted) > 0 {
		s.sites = slices.DeleteFunc(slices.Clone(s.sites), func(site *site) bool { return !matchSite(wanted, site) })
	}
	for _, grant := range r.caller.Grants {
		var covered []bool
		if len(grant.Clusters) > 0 || len(s.sites) < len(b.sites) {
			covered = make([]bool, len(b.sites))
			for _, site := range s.sites {
				covered[site.index] = grant.Sees("", site.name)
			}
		}
		s.covered = append(s.covered, covered)
	}
	if !slices.ContainsFunc(s.covered, isAll) {
		s.sites = slices.DeleteFunc(slices.Clone(s.sites), func(site *site) bool { return !covers(s.covered, site) })
	}
	return s
}

func isAll(covered []bool) bool { return covered == nil }

func covers(grants [][]bool, site *site) bool {
	return slices.ContainsFunc(grants, func(covered []bool) bool { return covered == nil || covered[site.index] })
}

// grantsFor is the part of covered whose grants cover an app.
func (s *scope) grantsFor(a *app) (grants [][]bool) {
	for i, grant := range s.caller.Grants {
		if grant.Sees(a.name, "") {
			grants = append(grants, s.covered[i])
		}
	}
	return grants
}

// matches reports whether a shape has the words. One app may have different teams on different clusters.
func (s *scope) matches(shape *shape) bool { return s.words.MatchApp(shape.row.App, shape.row.Team) }

// searchCost is how many cells can be passed over in the time that it takes to find one.
const searchCost = 16

// cellsOf yields an app's cells in order, if their shapes pass a test, which may be nil.
func (s *scope) cellsOf(a *app, test func(*shape) bool) func(yield func(*cell) bool) {
	return func(yield func(*cell) bool) {
		grants := s.grantsFor(a)
		var last *shape
		passed := false
		passes := func(shape *shape) bool {
			if shape != last {
				last, passed = shape, (test == nil || test(shape)) && s.matches(shape)
			}
			return passed
		}
		if len(grants) == 0 || !slices.ContainsFunc(a.shapes, passes) {
			return
		}
		cells := a.cells
		if len(s.sites)*searchCost < len(cells) {
			cells = nil
			for _, site := range s.sites {
				if cell := named(a.cells, site.name, siteOfCell); cell != nil {
					cells = append(cells, cell)
				}
			}
		}
		for _, cell := range cells {
			if passes(cell.shape) && covers(grants, cell.site) && !yield(cell) {
				return
			}
		}
	}
}

// cells is cellsOf for every app, in order.
func (s *scope) cells(test func(*shape) bool) func(yield func(*cell) bool) {
	return func(yield func(*cell) bool) {
		for _, app := range s.apps {
			for cell := range s.cellsOf(app, test) {
				if !yield(cell) {
					return
				}
			}
		}
	}
}

// count yields an app's shapes with numbers of cells, and may yield one shape more than once.
// For a reader of all its sites, it need not visit the cells.
func (s *scope) count(a *app) func(yield func(*shape, int) bool) {
	return func(yield func(*shape, int) bool) {
		if slices.ContainsFunc(s.grantsFor(a), isAll) {
			for _, shape := range a.shapes {
				if s.matches(shape) && !yield(shape, shape.cells) {
					return
				}
			}
			return
		}
		var last *shape
		run := 0
		for cell := range s.cellsOf(a, nil) {
			if cell.shape != last && run > 0 {
				if !yield(last, run) {
					return
				}
				run = 0
			}
			last, run = cell.shape, run+1
		}
		if run > 0 {
			yield(last, run)
		}
	}
}

func matchSite(words api.Words, site *site) bool {
	if site.standing != nil {
		for key, value := range site.standing.Labels {
			if words.Match(key + "=" + value) {
				return true
			}
		}
	}
	return words.Match(site.name)
}
