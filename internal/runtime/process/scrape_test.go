package process

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAScrapeFollowsRedirectsOnlyWithinItsInstance(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another server was asked") }))
	defer other.Close()
	routes := http.NewServeMux()
	routes.HandleFunc("/metrics/", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "a 1\n") })
	routes.Handle("/away", http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	routes.Handle("/loop", http.RedirectHandler("/loop", http.StatusFound))
	own := httptest.NewServer(routes)
	defer own.Close()
	for path, want := range map[string]string{"/metrics": "a 1", "/away": "307, a redirect away", "/loop": "10 redirects"} {
		var got []byte
		if response, err := scraper.Get(own.URL + path); err != nil {
			got = []byte(err.Error())
		} else {
			got, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if !strings.Contains(string(got), want) {
			t.Errorf("%s gives %q", path, got)
		}
	}
}
