package server

import (
	"lodestar/api"
	"lodestar/internal/ground/status"
)

// Words is exported for the same reason as Selection.
type Words struct {
	Selection
	Apps  string `query:"apps" doc:"Words, of which one must be part of the app's name or team. One with * or ? is a pattern for the whole, and team=NAME picks one team"`
	Sites string `query:"sites" doc:"The same for the site's name and labels"`
}

func (w Words) search() api.Search { return api.Search{Query: w.query(), Apps: w.Apps, Sites: w.Sites} }

// Excerpt is exported for the same reason too.
type Excerpt struct {
	Find  string `query:"find" doc:"Keep the links with a site, or in a queue an app, whose name has one of these words"`
	Links int    `query:"links" minimum:"0" doc:"Keep only so many links; of a queue, those that will be last to clear"`
	Cargo int    `query:"cargo" minimum:"0" doc:"Keep only so many releases of each, and name only a few clusters for each of those"`
}

type listed struct {
	Words
	Show  string `query:"show" enum:"all,attention,moving"`
	Order string `query:"order" enum:"need,name,last" doc:"need has first what needs a person, and then what is under way. last is for one app's rows, and has first those that will be last to run it"`
	After string `query:"after" doc:"The next of the page before"`
	Limit int    `query:"limit" minimum:"0" doc:"50 by default"`
}

func (l listed) search() api.Search {
	search := l.Words.search()
	search.Show, search.Order, search.After, search.Limit = l.Show, l.Order, l.After, l.Limit
	return search
}

func (s *Server) addSummaries() {
	read(s, "/v1/summary", "summary", "The rows counted by state, and the generations that are under way",
		func(view status.View, in Words) (api.Summary, error) { return s.board.Summary(view, in.search()) })
	read(s, "/v1/summary/apps", "app-summaries", "A page of the apps, each with its rows counted",
		func(view status.View, in listed) (api.Listing[api.AppSummary], error) {
			return s.board.Apps(view, in.search())
		})
	read(s, "/v1/summary/clusters", "cluster-summaries", "A page of the clusters, each with its rows counted",
		func(view status.View, in listed) (api.Listing[api.ClusterSummary], error) {
			return s.board.Clusters(view, in.search())
		})
	read(s, "/v1/summary/reach", "reach", "When an app's newest generation should run on 99.9% of its clusters, and which is last",
		func(view status.View, in Selection) (api.Reach, error) { return s.board.Reach(view, in.query()) })
	type alerts struct {
		Selection
		Apps  string `query:"apps" doc:"Words, as for a summary. Alerts that are of no app are kept"`
		Own   bool   `query:"own" doc:"Leave out those of apps"`
		Limit int    `query:"limit" minimum:"0" doc:"50 by default"`
	}
	read(s, "/v1/summary/alerts", "alert-summary", "The alerts counted by kind, and the first of each", func(view status.View, in alerts) (api.AlertSummary, error) {
		return s.board.Alerts(view, api.Search{Query: in.query(), Apps: in.Apps, Limit: in.Limit}, in.Own)
	})
	read(s, "/v1/rows", "rows", "A page of the status",
		func(view status.View, in listed) (api.Listing[api.Status], error) {
			return s.board.Rows(view, in.search())
		})
}
