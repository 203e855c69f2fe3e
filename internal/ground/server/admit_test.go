package server

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

func TestNoStepOfAnUploadTakesAViewersOrARevokedToken(t *testing.T) {
	r := newRig(t)
	server := New(Config{Loop: r.loop(), Ground: r.ground, Uploaders: &Uploaders{}, Uploads: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	for name, role := range map[string]api.Role{"deployer": api.Deployer, "revoked": api.Deployer, "viewer": api.Viewer} {
		token := api.NewToken{Name: name, Hash: digest.Of([]byte(name)).String(), Grants: []api.Grant{{Role: role}}}
		await(r, func(done func(nothing, error)) { r.ground.CreateToken(admin, token, empty(done)) })
	}
	await(r, func(done func(nothing, error)) { r.ground.RevokeToken(admin, "revoked", "", empty(done)) })
	for token, want := range map[string]int{"deployer": http.StatusOK, "revoked": http.StatusUnauthorized, "viewer": http.StatusForbidden, "": http.StatusUnauthorized} {
		for _, step := range []string{"begin", "begin?whole", "id/chunks", "id/commit"} {
			request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/uploads/"+step, bytes.NewReader(nil)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			if server.ServeHTTP(answer, request); answer.Code != want {
				t.Errorf("%s with the token %q gave %d", step, token, answer.Code)
			}
		}
	}
}
