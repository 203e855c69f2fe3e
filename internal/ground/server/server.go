// Package server is the ground's HTTP interface. Any replica takes any request.
package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"lodestar/internal/api"
	"lodestar/internal/ground"
	"lodestar/internal/loop"
	"lodestar/internal/release"
	"lodestar/internal/spec"
	"lodestar/internal/units"
)

// Config is what a server is made of.
type Config struct {
	Loop   loop.Loop
	Ground *ground.Ground
	// Uploads is the depot's handler.
	Uploads http.Handler
	// Receive stores the release in a whole archive.
	Receive func(ctx context.Context, archive io.Reader) (*release.Manifest, error)
	Media   Media
}

// Server is an http.Handler. Serve it over TLS.
type Server struct {
	http.Handler
	config    Config
	ground    *ground.Ground
	api       huma.API
	providers providers
	// signingOn counts the device flows under way.
	signingOn atomic.Int32
}

func init() {
	// This is how huma takes an error type, for its own refusals and for OpenAPI.
	huma.NewError = func(status int, message string, details ...error) huma.StatusError {
		for _, detail := range details {
			// The value that huma would quote may be a whole body, with its secrets.
			if located, ok := errors.AsType[*huma.ErrorDetail](detail); ok {
				message += "; " + located.Location + ": " + located.Message
			} else if detail != nil {
				message += "; " + detail.Error()
			}
		}
		if status >= http.StatusInternalServerError {
			return api.Errorf(api.Internal, "%s", message)
		}
		return api.Errorf(api.Invalid, "%s", message)
	}
}

// New builds the routes. It may be called off the loop.
func New(config Config) *Server {
	s := &Server{config: config, ground: config.Ground}
	routes := http.NewServeMux()
	s.api = humago.New(routes, description())
	s.addApps()
	s.addFleet()
	s.addAccess()
	s.addWatch()
	s.addBackup()
	s.addSignOn()
	s.addMedia()
	s.addFiles()
	routes.Handle("/v1/uploads/", s.forDeployers(http.StripPrefix("/v1/uploads", config.Uploads)))

	outer := http.NewServeMux()
	outer.Handle("/v1/", s.guard(routes, s.authenticate))
	outer.Handle("/v1/replica", s.guard(routes, s.recognise))
	outer.Handle("/v1/vouch", s.guard(routes, s.recognise))
	outer.Handle("/v1/sessions", routes)
	outer.Handle("/v1/sessions/", routes)
	outer.Handle("/", routes)
	s.Handler = outer
	return s
}

func description() huma.Config {
	config := huma.DefaultConfig("Lodestar", "1")
	// The stock pages and links would load scripts from elsewhere, and add fields.
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", schemaName)
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[spec.Replicas](), reflect.TypeFor[replicas]())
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

type credentialKey struct{}

// credential is a request's token, and whom it stood for when the request came.
type credential struct {
	token  string
	caller api.Caller
}

func callerOf(ctx context.Context) api.Caller { return ctx.Value(credentialKey{}).(credential).caller }

func (s *Server) guard(next http.Handler, identify func(context.Context, string) (api.Caller, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		caller, err := identify(r.Context(), token)
		if err != nil {
			refuse(w, err)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), credentialKey{}, credential{token, caller})))
	})
}

func (s *Server) authenticate(ctx context.Context, token string) (api.Caller, error) {
	return onLoop(ctx, s, func(done func(api.Caller, error)) { s.ground.Authenticate(token, done) })
}

func (s *Server) recognise(ctx context.Context, token string) (api.Caller, error) {
	return onLoop(ctx, s, func(done func(api.Caller, error)) { done(s.ground.Recognise(token)) })
}

func (s *Server) forDeployers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkDeployer(r.Context()); err != nil {
			refuse(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func checkDeployer(ctx context.Context) error {
	if caller := callerOf(ctx); !caller.May(api.Deployer, "", "") {
		return api.Errorf(api.Forbidden, "%s is not a deployer of any app", caller.Name)
	}
	return nil
}

func refuse(w http.ResponseWriter, err error) {
	refusal := api.Errorf(api.KindOf(err), "%v", err)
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
	return value, err
}
