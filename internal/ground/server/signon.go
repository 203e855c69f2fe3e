package server

import (
	"context"
	"net/http"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/sse"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/wait"
)

const (
	// Anyone may begin a device flow, and each polls the provider, so they are bounded.
	mostDeviceFlows   = 300
	longestDeviceFlow = 10 * time.Minute

	electionPatience, electionPoll = 10 * time.Second, 250 * time.Millisecond
)

func (s *Server) addSignOn() {
	read(s, "/v1/sign-on", "sign-on", "The settings of single sign-on", func(view status.View, _ nothing) (api.SignOn, error) { return view.SignOn() })
	huma.Register(s.api, huma.Operation{OperationID: "set-sign-on", Method: http.MethodPut, Path: "/v1/sign-on", Summary: "Replace the settings of single sign-on", MaxBodyBytes: maxBody, BodyReadTimeout: time.Minute},
		func(ctx context.Context, in *body[api.NewSignOn]) (*body[nothing], error) {
			return &body[nothing]{}, setSignOn(ctx, s, in.Body)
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

// setSignOn first tries a provider that has changed, since that ends every session, and a mistake would let nobody back in.
func setSignOn(ctx context.Context, s *Server, change api.NewSignOn) error {
	attemptOf(ctx).describe(change)
	if refusal := api.CheckInput(change); refusal != nil {
		return refusal
	}
	caller, provider := callerOf(ctx), change.SignOn.Provider
	if caller.CheckAdmin() == nil && ground.CheckSignOn(change.SignOn) == nil && provider.Issuer != "" { // otherwise SetSignOn refuses it
		was, err := s.signOn(ctx)
		if err != nil && api.KindOf(err) != api.NotFound {
			return err
		}
		if !was.Provider.Equal(provider) {
			if err := provider.Try(ctx); err != nil {
				return api.Errorf(api.Invalid, "nobody could sign on so, and nothing was changed: %s", api.Excerpt(err.Error()))
			}
		}
	}
	_, err := onLoop(ctx, s, func(done func(nothing, error)) { s.ground.SetSignOn(caller, change, empty(done)) })
	return err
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
	provider, err := findProvider(ctx, settings.Provider)
	if err != nil {
		return err
	}
	identity, err := settings.Provider.DeviceFlow(ctx, provider, prompt)
	if err != nil {
		return err
	}
	return throughElection(ctx, func() error { return s.openSession(ctx, api.NewSession{Identity: identity, Hash: hash}) })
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
	var hash digest.Sum
	if hash.UnmarshalText([]byte(given.Hash)) != nil {
		return api.Errorf(api.Invalid, "the token's hash must be a SHA-256 in hex")
	}
	provider, err := findProvider(ctx, settings.Provider)
	if err != nil {
		return err
	}
	said, issued, err := verify(ctx, provider, settings.Provider.ClientID, given.IDToken)
	if err != nil {
		return api.Errorf(api.Unauthenticated, "the ID token is refused: %v", err)
	}
	if err := said.complete(ctx, provider, given.AccessToken, settings.GroupsClaim); err != nil {
		return api.Errorf(api.Unauthenticated, "the ID token has no claim %q, and the provider's UserInfo is of no use: %s", settings.GroupsClaim, api.Excerpt(err.Error()))
	}
	session := said.session(settings.GroupsClaim)
	session.Hash, session.Issuer = hash, settings.Provider.Issuer
	if refusal := api.CheckInput(session); refusal != nil {
		return refusal
	}
	_, err = onLoop(ctx, s, func(done func(nothing, error)) {
		vouched := ground.Vouched{Session: session, By: settings, TooManyGroups: said.leavesOut(settings.GroupsClaim)}
		if !issued.IsZero() {
			vouched.Age = new(time.Since(issued))
		}
		s.ground.OpenSession(vouched, empty(done))
	})
	return err
}

// findProvider asks afresh for each sign-on, since a key that was remembered
// would still be trusted after the provider had withdrawn it.
func findProvider(ctx context.Context, provider api.Provider) (*oidc.Provider, error) {
	found, err := provider.Find(ctx)
	if err != nil {
		return nil, api.Errorf(api.Internal, "%v", err)
	}
	return found, nil
}
