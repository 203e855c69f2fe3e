package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/sse"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/wait"
)

const (
	providerTimeout = 10 * time.Second
	// Anyone may begin a device flow, and each polls the provider, so they are bounded.
	mostDeviceFlows   = 300
	longestDeviceFlow = 10 * time.Minute

	electionPatience, electionPoll = 10 * time.Second, 250 * time.Millisecond
)

func (s *Server) addSignOn() {
	read(s, "/v1/sign-on", "sign-on", "The settings of single sign-on", func(view status.View, _ nothing) (api.SignOn, error) { return view.SignOn() })
	write(s, http.MethodPut, "/v1/sign-on", "set-sign-on", "Replace the settings of single sign-on",
		func(caller api.Caller, change api.NewSignOn, done func(nothing, error)) {
			s.ground.SetSignOn(caller, change, empty(done))
		})

	public := []map[string][]string{{}}
	huma.Register(s.api, huma.Operation{OperationID: "provider", Method: http.MethodGet, Path: "/v1/sessions/provider", Summary: "Where to sign on", Security: public},
		func(ctx context.Context, _ *nothing) (*body[api.Provider], error) {
			settings, err := s.signOn(ctx)
			return &body[api.Provider]{settings.Provider}, err
		})
	huma.Register(s.api, huma.Operation{OperationID: "open-session", Method: http.MethodPost, Path: "/v1/sessions", Summary: "Trade an ID token for a session", Security: public},
		func(ctx context.Context, in *body[api.NewSession]) (*body[nothing], error) {
			return &body[nothing]{}, s.openSession(ctx, in.Body)
		})
	sse.Register(s.api, huma.Operation{OperationID: "device-session", Method: http.MethodPost, Path: "/v1/sessions/device", Summary: "Sign on with a code, through the ground", Security: public},
		map[string]any{"message": api.SignOnStep{}}, func(ctx context.Context, in *body[api.NewDeviceSession], send sse.Sender) {
			s.streamDeviceSession(ctx, in.Body.Hash, send)
		})
}

// streamDeviceSession is never silent for long. The deadline of each write
// would end an HTTP/2 stream, and a proxy would end any, while the person types.
func (s *Server) streamDeviceSession(ctx context.Context, hash string, send sse.Sender) {
	steps := make(chan api.SignOnStep, 2)
	go func() {
		defer close(steps)
		if err := s.openDeviceSession(ctx, hash, func(step api.SignOnStep) { steps <- step }); err != nil {
			steps <- api.SignOnStep{Error: err.Error()}
		} else {
			steps <- api.SignOnStep{Done: true}
		}
	}()
	// A caller that has gone ends the context, and so the flow.
	for pulse := time.Tick(api.WatchPulse); ; {
		select {
		case step, more := <-steps:
			if !more {
				return
			}
			_ = send.Data(step)
		case <-pulse:
			_ = send.Comment("waiting")
		}
	}
}

func (s *Server) openDeviceSession(ctx context.Context, hash string, prompt func(api.SignOnStep)) error {
	defer s.signingOn.Add(-1)
	if s.signingOn.Add(1) > mostDeviceFlows {
		return api.Errorf(api.Unavailable, "too many people are signing on; try again, or on another replica")
	}
	ctx, cancel := context.WithTimeout(ctx, longestDeviceFlow)
	defer cancel()
	var settings api.SignOn
	err := throughElection(ctx, func() (err error) {
		settings, err = s.signOn(ctx)
		return err
	})
	if err != nil {
		return err
	}
	provider, err := findProvider(ctx, settings.Provider.Issuer)
	if err != nil {
		return err
	}
	idToken, err := settings.Provider.DeviceFlow(ctx, provider, prompt)
	if err != nil {
		return err
	}
	return throughElection(ctx, func() error { return s.openSession(ctx, api.NewSession{IDToken: idToken, Hash: hash}) })
}

// throughElection repeats a step of a device flow while the ground is unavailable. Its caller could only begin again, with a new code.
func throughElection(ctx context.Context, step func() error) error {
	for began := time.Now(); ; {
		if err := step(); api.KindOf(err) != api.Unavailable || time.Since(began) > electionPatience || !wait.For(ctx, electionPoll) {
			return err
		}
	}
}

func (s *Server) signOn(ctx context.Context) (api.SignOn, error) {
	settings, err := onLoop(ctx, s, func(done func(api.SignOn, error)) {
		ground.Read(s.ground, api.Caller{}, func(view status.View) (api.SignOn, error) { return view.Ledger.SignOn(), nil }, done)
	})
	if err == nil && settings.Provider.Issuer == "" {
		err = api.Errorf(api.NotFound, "this ground has no single sign-on; ask an admin for a token")
	}
	return settings, err
}

func (s *Server) openSession(ctx context.Context, given api.NewSession) error {
	settings, err := s.signOn(ctx)
	if err != nil {
		return err
	}
	session := ledger.Session{Issuer: settings.Provider.Issuer}
	if session.Hash.UnmarshalText([]byte(given.Hash)) != nil {
		return api.Errorf(api.Invalid, "the token's hash must be a SHA-256 in hex")
	}
	provider, err := findProvider(ctx, session.Issuer)
	if err != nil {
		return err
	}
	claims, err := verify(ctx, provider, settings.Provider.ClientID, given.IDToken)
	if err != nil {
		return api.Errorf(api.Unauthenticated, "the ID token is refused: %v", err)
	}
	// The prefix keeps these names apart from those of tokens.
	session.Name = fmt.Sprint("sso:", claims["sub"])
	if email, ok := claims["email"].(string); ok && fmt.Sprint(claims["email_verified"]) == "true" { // some providers send it as text
		session.Name = "sso:" + email
	} else if ok && api.CheckInput(email) == nil {
		session.Alias = "sso:" + email
	}
	groups, isList := claims[settings.GroupsClaim].([]any)
	if !isList {
		groups = []any{claims[settings.GroupsClaim]}
	}
	for _, group := range groups {
		if name, ok := group.(string); ok {
			session.Groups = append(session.Groups, name)
		}
	}
	if refusal := api.CheckInput(session); refusal != nil {
		return refusal
	}
	_, err = onLoop(ctx, s, func(done func(nothing, error)) { s.ground.OpenSession(session, settings, empty(done)) })
	return err
}

// findProvider asks afresh for each sign-on, since a key that was remembered
// would still be trusted after the provider had withdrawn it.
func findProvider(ctx context.Context, issuer string) (*oidc.Provider, error) {
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout}), issuer)
	if err != nil {
		return nil, api.Errorf(api.Internal, "reaching the identity provider: %v", err)
	}
	return provider, nil
}

// verify returns the claims of an ID token that was issued to this client alone.
func verify(ctx context.Context, provider *oidc.Provider, clientID, idToken string) (claims map[string]any, err error) {
	verified, err := provider.Verifier(&oidc.Config{ClientID: clientID}).Verify(ctx, idToken)
	if err != nil {
		return nil, err
	}
	if err := verified.Claims(&claims); err != nil {
		return nil, err
	}
	// Any other party to the token could present it here as its holder.
	if at := slices.IndexFunc(verified.Audience, func(audience string) bool { return audience != clientID }); at >= 0 {
		return nil, fmt.Errorf("it is also meant for %q; have the provider name only %q as its audience", verified.Audience[at], clientID)
	}
	if party, named := claims["azp"]; named && party != clientID {
		return nil, fmt.Errorf("it was issued to %q", party)
	}
	if verified.Subject == "" {
		return nil, errors.New("it has no subject")
	}
	return claims, nil
}
