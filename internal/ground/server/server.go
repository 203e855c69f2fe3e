// Package server is the ground's HTTP interface. Any replica takes any request.
// It authenticates, bounds and audits, off the loop. What a caller may do, and
// every change, is for package ground to decide.
package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"lodestar/api"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/ground"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/layers"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// Config is what a server is made of.
type Config struct {
	Loop   loop.Loop
	Ground *ground.Ground
	// Uploads is the depot's handler.
	Uploads http.Handler
	// Receive stores the release in a whole archive, and the one that derive makes of it.
	Receive func(ctx context.Context, archive io.Reader, derive release.Derive) (given, derived *release.Manifest, err error)
	Layers  layers.Finder
	Media   Media
	Peers   Peers
	// Uploaders is told who has shown this replica a release.
	Uploaders *Uploaders
	// CheckPass verifies a token that the fleet's authority signed.
	CheckPass func(pass string, now time.Time) error
	// PartsDir holds the bodies that come in parts. Whoever gives it empties it at the start.
	PartsDir string
}

// Server is an http.Handler. Serve it over TLS.
type Server struct {
	http.Handler
	config Config
	ground *ground.Ground
	api    huma.API
	parts  *parts
	board  *board.Board
	news   news
	turns  turns
	// signingOn counts the device flows under way.
	signingOn atomic.Int32
}

// mostMistakes is how many of a request's mistakes its refusal names.
const mostMistakes = 10

func init() {
	// This is how huma takes an error type, for its own refusals and for OpenAPI.
	huma.NewError = func(status int, message string, details ...error) huma.StatusError {
		// A small body can have a mistake every few bytes.
		named := details[:min(len(details), mostMistakes)]
		for _, detail := range named {
			// The value that huma would quote may be a whole body, with its secrets.
			if located, ok := errors.AsType[*huma.ErrorDetail](detail); ok {
				message += "; " + located.Location + ": " + located.Message
			} else if detail != nil {
				message += "; " + detail.Error()
			}
		}
		message = api.Excerpt(message)
		if len(named) < len(details) {
			message += fmt.Sprintf("; and %d more", len(details)-len(named))
		}
		// The body was late, or this replica was frozen while it came.
		if status == http.StatusRequestTimeout {
			return api.Errorf(api.Unavailable, "%s", message)
		}
		if status >= http.StatusInternalServerError {
			return api.Errorf(api.Internal, "%s", message)
		}
		return api.Errorf(api.Invalid, "%s", message)
	}
}

// withoutMajority are the paths that are served while the group is down.
var withoutMajority = []string{"/v1/replica", "/v1/vouch"}

// New builds the routes. It may be called off the loop.
func New(config Config) *Server {
	s := &Server{config: config, ground: config.Ground, board: board.New(rand.Text()[:12]), turns: make(turns, mostTurns)}
	s.news.next, s.news.hurry = make(chan struct{}), make(chan struct{}, 1)
	routes := http.NewServeMux()
	s.api = humago.New(routes, description())
	s.api.UseMiddleware(nameAttempt)
	s.addApps()
	s.addFleet()
	s.addAccess()
	s.addAudit()
	s.addVouch()
	s.addWatch()
	s.addSummaries()
	s.addBackup()
	s.addMirror()
	s.addSignOn()
	s.addMedia()
	s.addFiles()
	s.addParts()
	s.addAlerts()
	s.addLogbooks()
	allowNulls(s.api.OpenAPI().Components.Schemas)
	routes.Handle("/v1/uploads/", s.forDeployers(http.StripPrefix("/v1/uploads", s.guardingBases(s.notingManifests(foreseeing(s, config.Uploads))))))
	routes.Handle("POST /v1/uploads/layers", s.forDeployers(http.HandlerFunc(s.serveLayers)))

	working := &jobs{byName: map[string]int{}}
	routes.Handle("GET /v1/uploads/jobs/{name}", working)

	outer := http.NewServeMux()
	authenticated, admitted := s.guard(s.withParts(routes), s.authenticate), s.guard(s.withParts(routes), s.admit)
	outer.Handle("/v1/", working.noting(authenticated))
	outer.Handle("POST /v1/uploads/{id}/chunks", admitted)
	outer.Handle("POST /v1/uploads/{id}/commit", admitted)
	outer.HandleFunc("POST /v1/uploads/begin", func(w http.ResponseWriter, r *http.Request) {
		if upload.IsWhole(r) {
			admitted.ServeHTTP(w, r)
		} else {
			authenticated.ServeHTTP(w, r)
		}
	})
	for _, path := range withoutMajority {
		outer.Handle(path, s.guard(routes, s.recognise))
	}
	outer.Handle("/v1/sessions", routes)
	outer.Handle("/v1/sessions/", routes)
	outer.Handle("/", routes)
	s.Handler = dropStalled(turningAway(s.ground, withLongQueries(outer)), stallLimit)
	return s
}

func description() huma.Config {
	config := huma.DefaultConfig("Lodestar", "1")
	config.Info.Description = guide
	// A key that was ignored, such as dryRun, would make a request do what it was not meant to.
	config.RejectUnknownQueryParameters = true
	// The stock pages and links would load scripts from elsewhere, and add fields.
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	config.Components.Schemas = huma.NewMapRegistry(schemaPath, schemaName)
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[spec.Replicas](), reflect.TypeFor[replicas]())
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[spec.Portion](), reflect.TypeFor[portion]())
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[units.Size](), reflect.TypeFor[int64]())
	return config
}

// schemaName keeps spec.Cluster apart from api.Cluster.
func schemaName(t reflect.Type, hint string) string {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.PkgPath() == reflect.TypeFor[spec.App]().PkgPath() {
		return t.Name() + "Spec"
	}
	return huma.DefaultSchemaNamer(t, hint)
}

type replicas int

func (replicas) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{OneOf: []*huma.Schema{{Type: huma.TypeInteger}, {Type: huma.TypeString, Enum: []any{"all"}}}}
}

// portion is how spec.Portion appears in JSON.
type portion int

func (portion) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{OneOf: []*huma.Schema{{Type: huma.TypeInteger}, {Type: huma.TypeString, Examples: []any{"25%"}}}}
}

func (s *Server) forDeployers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkDeployer(rightsOf(callerOf(r.Context()), onlyMeasures(r))); err != nil {
			refuse(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func checkDeployer(caller api.Caller) error {
	if !caller.May(api.Deployer, "", "") {
		return api.Errorf(api.Forbidden, "%s is not a deployer of any app", caller.Name)
	}
	return nil
}

func refuse(w http.ResponseWriter, err error) {
	refusal := api.Errorf(api.KindOf(err), "%v", err)
	if known, ok := errors.AsType[*api.Error](err); ok {
		maps.Copy(w.Header(), known.GetHeaders())
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(refusal.GetStatus())
	_ = json.NewEncoder(w).Encode(refusal)
}

// onLoop starts an operation on the node's loop, and waits for its one answer.
func onLoop[T any](ctx context.Context, s *Server, start func(done func(T, error))) (T, error) {
	value, err := loop.Ask(ctx, s.config.Loop, start)
	if errors.Is(err, loop.ErrUnanswered) {
		err = api.Errorf(api.Unavailable, "the request ended before its answer")
	}
	if audited, ok := errors.AsType[ground.Audited](err); ok {
		attemptOf(ctx).audited, err = true, audited.Refusal
	}
	return value, err
}
