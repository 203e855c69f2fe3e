package server

import (
	"context"
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
)

// Limits on a request's body. A plan file grows by a third in JSON, and a fleet may be as large.
const (
	maxBody     = 4 << 20
	maxPlanBody = contact.MaxFileSize/3*4 + maxBody
)

type body[T any] struct{ Body T }

func (b body[T]) content() any { return b.Body }

type nothing struct{}

// route registers an operation that runs on the loop.
func route[In, Out any](s *Server, method, path, id, summary string, run func(api.Caller, In, func(Out, error))) {
	operation := huma.Operation{OperationID: id, Method: method, Path: path, Summary: summary, MaxBodyBytes: maxBody, BodyReadTimeout: time.Minute}
	if path == "/v1/contacts" || path == "/v1/fleet" || path == "/v1/keys" {
		operation.MaxBodyBytes = maxPlanBody
	}
	huma.Register(s.api, operation, func(ctx context.Context, in *In) (*body[Out], error) {
		if request, ok := any(*in).(interface{ content() any }); ok {
			attemptOf(ctx).describe(request.content())
		}
		if refusal := api.CheckInput(in); refusal != nil {
			return nil, refusal
		}
		out, err := onLoop(ctx, s, func(done func(Out, error)) {
			if start := func() { run(callerOf(ctx), *in, done) }; isCaughtUp(ctx, path) {
				s.ground.Authenticated(start)
			} else {
				start()
			}
		})
		return &body[Out]{out}, err
	})
}

// write registers an operation that takes a JSON body.
func write[In, Out any](s *Server, method, path, id, summary string, run func(api.Caller, In, func(Out, error))) {
	route(s, method, path, id, summary, func(caller api.Caller, in body[In], done func(Out, error)) { run(caller, in.Body, done) })
}

// read registers a linearizable read.
func read[In, Out any](s *Server, path, id, summary string, question func(status.View, In) (Out, error)) {
	route(s, http.MethodGet, path, id, summary, func(caller api.Caller, in In, done func(Out, error)) {
		ground.Read(s.ground, caller, func(view status.View) (Out, error) { return question(view, in) }, done)
	})
}

// Selection is exported because huma reads no embedded struct that is not.
type Selection struct {
	App        string   `query:"app"`
	Clusters   []string `query:"cluster,explode"`
	Labels     []string `query:"label,explode" doc:"key=value"`
	NoForecast bool     `query:"noForecast" doc:"In status, leave every eta null"`
}

// Resolve implements huma.Resolver.
func (s *Selection) Resolve(huma.Context) []error {
	last := s.query().Targets.Labels
	for _, label := range s.Labels {
		if key, value, _ := strings.Cut(label, "="); last[key] != value {
			return []error{&huma.ErrorDetail{Location: "query.label", Message: "a label can have only one value", Value: api.Excerpt(key)}}
		}
	}
	return nil
}

func (s Selection) query() api.Query {
	query := api.Query{App: s.App, NoForecast: s.NoForecast, Targets: api.Targets{Clusters: s.Clusters, Labels: map[string]string{}}}
	for i, cluster := range s.Clusters {
		s.Clusters[i] = strings.TrimSpace(cluster)
	}
	for _, label := range s.Labels {
		key, value, _ := strings.Cut(label, "=")
		query.Targets.Labels[key] = value
	}
	return query
}

type paged struct {
	App     string `query:"app"`
	Cluster string `query:"cluster" doc:"Of one-offs, those sent to one cluster"`
	From    uint64 `query:"from" doc:"The highest number wanted"`
	Limit   int    `query:"limit" minimum:"0"`
}

func (p paged) page() api.Page { return api.Page{From: p.From, Limit: p.Limit} }

// chosen is a body with an api.ChoicesHeader.
type chosen[T any] struct {
	Choices string `header:"Lodestar-Choices" doc:"Names what a deploy's waves and releases were chosen from. A retry with the same may differ in those"`
	Prefer  string `header:"Prefer" doc:"With return=minimal, an answer for more than 256 clusters is brief, and waits for no forecast"`
	Body    T
}

func (c chosen[T]) content() any { return c.Body }

func (c chosen[T]) isBrief() bool { return strings.Contains(c.Prefer, api.PreferBrief) }

func (c chosen[T]) choices() digest.Sum {
	if c.Choices == "" {
		return digest.Sum{}
	}
	return digest.Of([]byte(c.Choices))
}

func (s *Server) addApps() {
	route(s, http.MethodPost, "/v1/generations", "submit", "Save a deploy, rollback, removal or cancellation", func(caller api.Caller, in chosen[api.Submission], done func(api.Saved, error)) {
		in.Body.Choices, in.Body.Brief = in.choices(), in.isBrief()
		s.ground.Submit(caller, in.Body, done)
	})
	type numbered struct {
		App        string `query:"app" required:"true"`
		Generation uint64 `query:"generation" required:"true"`
	}
	route(s, http.MethodGet, "/v1/generations", "forecast", "The whole answer to the submission that saved a generation, as of now", func(caller api.Caller, in numbered, done func(api.Saved, error)) {
		ground.Forecast(s.ground, caller, in.App, in.Generation, done)
	})
	route(s, http.MethodPost, "/v1/trials", "try", "Forecast a submission without saving it", func(caller api.Caller, in chosen[api.Trial], done func(api.Saved, error)) {
		in.Body.Submission.Choices, in.Body.Submission.Brief = in.choices(), in.isBrief()
		s.ground.Try(rightsOf(caller, !in.Body.Earnest), in.Body, done)
	})
	write(s, http.MethodPost, "/v1/changes", "apply", "Save several submissions or none, or undo such a change", func(caller api.Caller, change api.Change, done func(api.SavedChange, error)) {
		s.ground.SaveChange(rightsOf(caller, change.DryRun), change, done)
	})
	type changeOf struct {
		Change uint64 `query:"change"`
	}
	read(s, "/v1/changes", "change", "The generations of one change, and their outcomes", func(view status.View, in changeOf) (api.ChangeRecord, error) {
		return view.Change(in.Change)
	})
	write(s, http.MethodPost, "/v1/steerings", "steer", "Pause, resume or hasten a generation, or open its next wave", s.ground.Steer)
	write(s, http.MethodPost, "/v1/requests", "ask", "Save a one-off: logs, a file, a restart, or a change to a machine", s.ground.Ask)
	read(s, "/v1/requests", "requests", "The latest one-offs and their answers; with a limit of 1, their logs too",
		func(view status.View, in paged) ([]api.Request, error) {
			return view.Requests(in.App, in.Cluster, in.page())
		})
	write(s, http.MethodPost, "/v1/freezes", "freeze", "Freeze clusters for some time, or lift a freeze", s.ground.Freeze)
	read(s, "/v1/freezes", "freezes", "The freezes that have not ended, and whether each cluster has them",
		func(view status.View, in Selection) ([]api.Freeze, error) { return view.Freezes(in.query().Targets) })
	s.addDownloads()
	s.addOutboxes()
	write(s, http.MethodPost, "/v1/comparisons", "compare", "Where some deploys would change what is wanted", s.compare)
	write(s, http.MethodPost, "/v1/claims", "claim", "Record which files some apps were applied from", func(caller api.Caller, claims api.Claims, done func(nothing, error)) {
		s.ground.Claim(caller, claims, empty(done))
	})
	read(s, "/v1/claims", "claims", "The apps that were applied from files", func(view status.View, _ nothing) ([]api.Claim, error) { return view.Claims() })
	type generationOf struct {
		Selection
		Generation uint64 `query:"generation" doc:"By default, each cluster's newest"`
	}
	read(s, "/v1/wanted", "wanted", "An app's file, for each group of clusters that should run the same",
		func(view status.View, in generationOf) ([]api.Wanted, error) {
			return view.Wanted(in.query(), in.Generation)
		})
	read(s, "/v1/apps", "apps", "Name the apps", func(view status.View, _ nothing) ([]string, error) { return view.Apps() })
	route(s, http.MethodGet, "/v1/status", "status", "What is desired and what was observed, for each app and cluster",
		func(caller api.Caller, in Selection, done func([]api.Status, error)) {
			s.ground.Status(caller, in.query(), done)
		})
	write(s, http.MethodPost, "/v1/ahead", api.SendAheadAction, "Have a build sent in idle time, or withdraw it", func(caller api.Caller, build api.Build, done func(api.SentAhead, error)) {
		ground.SendAhead(s.ground, caller, build, done)
	})
	read(s, "/v1/ahead", "ahead", "The releases that clusters are sent in idle time, before any deploy asks for them",
		func(view status.View, in Selection) ([]api.Ahead, error) { return view.Ahead(in.query()) })
	read(s, "/v1/journeys", "explain", "Where an app's newest generation is, and what it waits for",
		func(view status.View, in Selection) ([]api.Journey, error) { return view.Explain(in.query()) })
	route(s, http.MethodGet, "/v1/history", "history", "An app's generations, newest first",
		func(caller api.Caller, in paged, done func([]api.Generation, error)) {
			ground.ReadHistory(s.ground, caller, in.App, in.page(), done)
		})
}

type newFleet struct {
	History     []string `query:"history" doc:"Fingerprints of the fleets that init wrote in the directory"`
	Endorsement string   `header:"Lodestar-Endorsement" doc:"The root's signature on the members, in hexadecimal" pattern:"^([0-9a-f]{2})*$"`
	Body        api.NewFleet
}

func (f newFleet) content() any { return f.Body }

func (s *Server) addFleet() {
	type anySite struct {
		Site string `query:"site"`
	}
	type oneCluster struct {
		Cluster string `query:"cluster" required:"true"`
	}
	type span struct {
		Excerpt
		Site          string `query:"site"`
		WithinSeconds int64  `query:"withinSeconds" default:"86400" minimum:"0" maximum:"315360000"`
	}
	read(s, "/v1/clusters", "clusters", "The clusters, their quotas and their latest reports",
		func(view status.View, in Selection) ([]api.Cluster, error) { return view.Clusters(in.query().Targets) })
	read(s, "/v1/machines", "machines", "A cluster's controllers and workers",
		func(view status.View, in oneCluster) ([]api.Machine, error) { return view.Machines(in.Cluster) })
	read(s, "/v1/storage", "storage", "The releases that the ground keeps, and which a retention lets go", func(view status.View, in struct {
		Releases      int   `query:"releases"`
		UnusedSeconds int64 `query:"unusedSeconds" minimum:"0" maximum:"9000000000"`
	}) (api.Storage, error) {
		return view.Storage(api.Retention{Releases: in.Releases, Unused: api.Duration(time.Duration(in.UnusedSeconds) * time.Second)})
	})
	read(s, "/v1/builders", "builders", "The computers that make patches, and their backlog", func(view status.View, _ nothing) (api.Builders, error) { return view.Builders() })
	read(s, "/v1/relays", "relays", "The relays and their storage", func(view status.View, _ nothing) ([]api.Relay, error) { return view.Relays() })
	read(s, "/v1/contacts", "contacts", "The coming contacts, with what each will carry", func(view status.View, in span) ([]api.Contact, error) {
		return view.Only(status.Excerpt(in.Excerpt)).Contacts(in.Site, time.Duration(in.WithinSeconds)*time.Second)
	})
	read(s, "/v1/contacts/wanted", "wanted-contacts", "The extra contact time that would save the most lateness", status.WantedContacts)
	read(s, "/v1/queue", "queue", "The backlog of each link", func(view status.View, in Excerpt) ([]api.Backlog, error) {
		return view.Only(status.Excerpt(in)).Queue()
	})
	read(s, "/v1/links", "links", "The bearers and IP links, with what they have used", func(view status.View, in anySite) ([]api.Link, error) { return view.Links(in.Site) })
	read(s, "/v1/carriers", "carriers", "The carriers that sites share, with what they have used", func(view status.View, _ struct{}) ([]api.Carrier, error) { return status.Carriers(view), nil })
	write(s, http.MethodPost, "/v1/links/spend", "spend", "Let some bytes cross a bearer, beyond its budget and at any priority", s.ground.Spend)
	read(s, "/v1/plan", "plan", "The contact plan, as a file", func(view status.View, in api.PlanQuery) (api.PlanFile, error) { return view.PlanFile(in) })
	route(s, http.MethodGet, "/v1/plan/behind", "behind", "The sites that have yet to confirm a change of the plan or the fleet",
		func(caller api.Caller, _ nothing, done func([]api.Lag, error)) { s.ground.Behind(caller, done) })
	write(s, http.MethodPut, "/v1/contacts", "apply-plan", "Change the contact plan", s.ground.ApplyPlan)
	route(s, http.MethodPut, "/v1/fleet", "apply-fleet", "Replace the sites, their keys, quotas and labels",
		func(caller api.Caller, in newFleet, done func(api.Amendment, error)) {
			in.Body.History = in.History
			in.Body.Endorsement, _ = hex.DecodeString(in.Endorsement) // it has the pattern
			s.ground.ApplyFleet(caller, in.Body, done)
		})
	read(s, "/v1/levels", "levels", "The sites' levels", func(view status.View, _ nothing) ([]api.SiteLevel, error) { return view.Levels() })
	write(s, http.MethodPost, "/v1/levels", "raise-levels", "Raise the levels of some sites, for good", s.ground.RaiseLevels)
	type oneSite struct {
		Site string `query:"site" doc:"A site whose node number is wanted"`
	}
	route(s, http.MethodGet, "/v1/keys", "keys", "The signers, and what needs a signature",
		func(caller api.Caller, in oneSite, done func(api.Keys, error)) { s.ground.Keys(caller, in.Site, done) })
	write(s, http.MethodPost, "/v1/keys", "change-keys", "Take up what the root or a signer has stated", s.ground.ChangeKeys)
	write(s, http.MethodPost, "/v1/keys/sites", "site-keys", "Some sites' tickets and members, and what a new ticket needs",
		func(caller api.Caller, query api.KeyQuery, done func([]api.SiteKeys, error)) {
			ground.SiteKeys(s.ground, caller, query, done)
		})
	type siteName struct {
		Name string `query:"name" required:"true"`
	}
	route(s, http.MethodGet, "/v1/keys/site", "keys-of-site", "One site's tickets and members", func(caller api.Caller, in siteName, done func(api.SiteKeys, error)) {
		ground.SiteKeys(s.ground, caller, api.KeyQuery{Sites: []string{in.Name}}, func(sites []api.SiteKeys, err error) { done(append(sites, api.SiteKeys{})[0], err) })
	})
	read(s, "/v1/keys/open", "open-keys", "The sites that lack a ticket, and the keys that are pending", func(view status.View, _ nothing) (api.OpenKeys, error) { return status.OpenKeys(view) })
	write(s, http.MethodPost, "/v1/replicas/replace", "replace-replica", "Give a replica's place to another computer", s.ground.ReplaceReplica)
	write(s, http.MethodPost, "/v1/replicas/standby", "set-standby", "Add, move or remove the ground's standby", s.ground.SetStandby)
	route(s, http.MethodGet, "/v1/replica", "replica", "This replica's health, even without a majority",
		func(_ api.Caller, _ nothing, done func(api.Replica, error)) { s.ground.Account(done) })
}

func (s *Server) addAccess() {
	type revocation struct {
		Name      string `query:"name" required:"true"`
		RequestID string `query:"requestId"`
	}
	route(s, http.MethodGet, "/v1/caller", "caller", "Whom the token stands for",
		func(caller api.Caller, _ nothing, done func(api.Caller, error)) { done(caller, nil) })
	read(s, "/v1/tokens", "tokens", "The operators' tokens", func(view status.View, _ nothing) ([]api.Token, error) { return view.Tokens() })
	write(s, http.MethodPost, "/v1/tokens", "create-token", "Register a token", func(caller api.Caller, token api.NewToken, done func(nothing, error)) {
		s.ground.CreateToken(caller, token, empty(done))
	})
	write(s, http.MethodPost, "/v1/resumptions", "resume-tokens", "Let suspended tokens be used again", func(caller api.Caller, given api.Resumption, done func(nothing, error)) {
		s.ground.ResumeTokens(caller, given, empty(done))
	})
	route(s, http.MethodDelete, "/v1/tokens", "revoke-token", "Revoke a token", func(caller api.Caller, in revocation, done func(nothing, error)) {
		s.ground.RevokeToken(caller, in.Name, in.RequestID, empty(done))
	})
}

func empty(done func(nothing, error)) func(error) { return func(err error) { done(nothing{}, err) } }
