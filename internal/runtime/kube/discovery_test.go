package kube

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	it "lodestar/internal/content/image/imagetest"
)

// clientOf talks to a server that has an answer for some paths and queries, and gives the rest to otherwise.
func clientOf(t *testing.T, answers map[string]string, otherwise http.HandlerFunc) *Client {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer, ok := answers[r.URL.Path+r.URL.Query().Get("continue")]; ok {
			fmt.Fprint(w, answer)
		} else {
			otherwise(w, r)
		}
	}))
	t.Cleanup(server.Close)
	data := base64.StdEncoding.EncodeToString(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	config := fmt.Appendf(nil, frame, "server: '"+server.URL+"', certificate-authority-data: "+data, "token: a")
	return NewClient(filepath.Join(it.Files{"config": config}.Write(t.TempDir()), "config"))
}

const podKind = `{"kind": "APIResourceList", "resources": [{"name": "pods", "kind": "Pod"}]}`

func TestOnlyTheAPIServerSaysThatAnObjectIsGone(t *testing.T) {
	answer := func(code int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, code) }
	}
	for name, proxy := range map[string]http.HandlerFunc{
		"text": http.NotFound, "a status": answer(http.StatusNotFound, `{"kind": "Status", "reason": "NotFound", "details": {}}`),
		"a login page": answer(http.StatusOK, "<html>"), "empty JSON": answer(http.StatusOK, "{}"),
	} {
		for _, passed := range []map[string]string{nil, {"/api/v1": podKind, "/apis/a.example/v1": podKind}} {
			for _, version := range []string{"v1", "a.example/v1"} {
				_, err := clientOf(t, passed, proxy).Get(t.Context(), Ref{APIVersion: version, Kind: "Pod", Name: "a"})
				if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnknownKind) {
					t.Errorf("%s, in %s, past %d paths: got %v", name, version, len(passed), err)
				}
			}
		}
	}
	client := clientOf(t, map[string]string{"/apis": `{"kind": "APIGroupList"}`}, http.NotFound)
	if _, err := client.Get(t.Context(), Ref{APIVersion: "a.example/v1", Kind: "Pod", Name: "a"}); !errors.Is(err, ErrUnknownKind) {
		t.Errorf("a group that is not listed gave %v", err)
	}
}

func TestAListIsReadToItsEnd(t *testing.T) {
	client := clientOf(t, map[string]string{
		"/api/v1":          podKind,
		"/api/v1/pods":     `{"kind": "PodList", "metadata": {"continue": "more"}, "items": [{}]}`,
		"/api/v1/podsmore": `{"kind": "PodList", "items": [{}]}`,
	}, http.NotFound)
	if pods, err := client.List(t.Context(), Ref{APIVersion: "v1", Kind: "Pod"}, ""); len(pods) != 2 {
		t.Errorf("got %v and %v", pods, err)
	}
}
