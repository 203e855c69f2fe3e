package server

import (
	"net/http"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
)

// Span is exported because huma reads no embedded struct that is not.
type Span struct {
	App          string   `query:"app"`
	Clusters     []string `query:"cluster,explode" doc:"A cluster or a relay"`
	Labels       []string `query:"label,explode" doc:"key=value"`
	Source       string   `query:"source" pattern:"^((machine|controller)/[0-9]+)?$" patternDescription:"machine/N or controller/N"`
	SinceSeconds int64    `query:"sinceSeconds" minimum:"0" maximum:"315360000" doc:"How long ago the span begins; by default a day before it ends"`
	UntilSeconds int64    `query:"untilSeconds" minimum:"0" maximum:"315360000" doc:"How long ago it ends"`
}

func (s Span) query(each bool) api.LogbookQuery {
	return api.LogbookQuery{
		App: s.App, Targets: Selection{Clusters: s.Clusters, Labels: s.Labels}.query().Targets, Source: s.Source,
		Since: time.Duration(s.SinceSeconds) * time.Second, Until: time.Duration(s.UntilSeconds) * time.Second, Each: each,
	}
}

func (s *Server) addLogbooks() {
	type events struct {
		Span
		Each bool `query:"each" doc:"Keep the repeats of an event apart"`
	}
	route(s, http.MethodGet, "/v1/events", "events", "What happened at some sites, from their logbooks",
		func(caller api.Caller, in events, done func([]api.Logbook, error)) {
			s.ground.Events(caller, in.query(in.Each), done)
		})
	route(s, http.MethodGet, "/v1/samples", "samples", "One site's processors, memory, disks and apps' metrics, for plots",
		func(caller api.Caller, in Span, done func([]api.Plot, error)) {
			s.ground.Samples(caller, in.query(false), done)
		})
	write(s, http.MethodPost, "/v1/samples/detail", "ask-for-detail", "Ask sites for each minute's samples of some time",
		func(caller api.Caller, in api.DetailWanted, done func(api.DetailAsked, error)) {
			query := Span{SinceSeconds: in.SinceSeconds, UntilSeconds: in.UntilSeconds}.query(false)
			query.Targets = in.Targets
			ground.AskForDetail(s.ground, caller, query, done)
		})
}
