package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"golang.org/x/oauth2"
)

// fickleProvider has the device flow, with PKCE or without, and spoils its first poll.
type fickleProvider struct {
	needsPKCE bool
	spoil     func(http.ResponseWriter)

	mu        sync.Mutex
	challenge string
}

func (p *fickleProvider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	self, verifier := "http://"+r.Host, r.FormValue("code_verifier")
	answer := func(status int, body map[string]any) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body)
	}
	switch {
	case r.URL.Path == "/device" && p.needsPKCE != (r.FormValue("code_challenge_method") == "S256"):
		answer(http.StatusBadRequest, map[string]any{"error": "invalid_request"})
	case r.URL.Path == "/device":
		p.challenge = r.FormValue("code_challenge")
		answer(http.StatusOK, map[string]any{"device_code": "d", "user_code": "ABCD", "verification_uri": self, "interval": 1, "expires_in": 600})
	case r.URL.Path != "/token":
		answer(http.StatusOK, map[string]any{"issuer": self, "token_endpoint": self + "/token", "device_authorization_endpoint": self + "/device"})
	case p.spoil != nil:
		spoil := p.spoil
		p.spoil = nil
		spoil(w)
	case p.needsPKCE && oauth2.S256ChallengeFromVerifier(verifier) != p.challenge, !p.needsPKCE && verifier != "":
		answer(http.StatusBadRequest, map[string]any{"error": "invalid_grant"})
	default:
		answer(http.StatusOK, map[string]any{"access_token": "access", "id_token": "id"})
	}
}

func TestTheDeviceFlowEndsOnlyAtTheProvidersOwnRefusal(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		provider *fickleProvider
		refusal  string
	}{
		"plain":      {&fickleProvider{}, ""},
		"PKCE":       {&fickleProvider{needsPKCE: true}, ""},
		"a balancer": {&fickleProvider{spoil: func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) }}, ""},
		"no answer":  {&fickleProvider{spoil: func(http.ResponseWriter) { panic(http.ErrAbortHandler) }}, ""},
		"denied":     {&fickleProvider{spoil: func(w http.ResponseWriter) { http.Error(w, "error=access_denied&", http.StatusBadRequest) }}, "access_denied"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(c.provider)
			defer server.Close()
			provider := Provider{Issuer: server.URL, ClientID: "lodestar"}
			found, err := provider.Find(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			identity, err := provider.DeviceFlow(t.Context(), found, func(SignOnStep) {})
			isAsRefused := err != nil && strings.Contains(err.Error(), c.refusal)
			if c.refusal == "" && identity != (Identity{"id", "access"}) || c.refusal != "" && !isAsRefused {
				t.Errorf("got %+v and %v", identity, err)
			}
		})
	}
}
