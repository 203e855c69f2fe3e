package api_test

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lodestar/api"
)

func TestATokenOfUnderASecondExpires(t *testing.T) {
	ground := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var token api.NewToken
		if json.NewDecoder(r.Body).Decode(&token) != nil {
			return // an attempt that the client gave up
		}
		if token.LifeSeconds != 1 {
			t.Errorf("it lives %d seconds", token.LifeSeconds)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer ground.Close()
	client, err := api.NewClient(api.ClientConfig{URLs: []string{ground.URL}, CACert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ground.Certificate().Raw})})
	if err == nil {
		_, err = client.CreateToken(t.Context(), "ada", nil, 500*time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
}
