package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestar/internal/protocol/message"
)

func get(path, tag string) *httptest.ResponseRecorder {
	api := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("If-None-Match", tag)
	Handler(api).ServeHTTP(response, request)
	return response
}

func TestFilesComeUnderThePolicyAndAreRevalidated(t *testing.T) {
	for path, kind := range map[string]string{"/": "text/html", "/web/pages/app.js": "text/javascript", "/web/base.css": "text/css", "/web/star.svg": "image/svg"} {
		response := get(path, "")
		header := response.Header()
		if response.Code != http.StatusOK || !strings.HasPrefix(header.Get("Content-Type"), kind) || header.Get("Content-Security-Policy") != policy {
			t.Errorf("%s: status %d, %v", path, response.Code, header)
		}
		if again := get(path, header.Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s was sent again, with status %d", path, again.Code)
		}
	}
}

func TestEverythingElseIsTheAPIs(t *testing.T) {
	for _, path := range []string{"/v1/status", "/openapi.json", "/web/", "/web/index.html", "/console.go"} {
		if response := get(path, ""); response.Code != http.StatusTeapot {
			t.Errorf("%s: status %d", path, response.Code)
		}
	}
}

func TestEveryKindOfDoubtHasItsWords(t *testing.T) {
	script := get("/web/actions/machine.js", "").Body.String()
	for kind := message.DataMissing; kind.String() != message.DoubtKind(0).String() && !strings.ContainsAny(kind.String(), "0123456789"); kind++ {
		if !strings.Contains(script, kind.String()+": '") {
			t.Errorf("the console cannot say what is wrong with data that is %v", kind)
		}
	}
}
