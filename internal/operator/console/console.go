// Package console serves the operators' web pages. They are static files that
// call the API with the operator's token, so they can do nothing that it cannot.
package console

import (
	"bytes"
	"embed"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"lodestar/internal/content/digest"
)

//go:embed web
var files embed.FS

// policy lets a page load and call nothing but its own origin. Trusted Types
// with no policy makes the browser refuse every way of turning text into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the console at /, and passes every other request to api.
func Handler(api http.Handler) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("/", api)
	err := fs.WalkDir(files, "web", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		pattern := "GET /" + name
		if name == "web/index.html" {
			pattern = "GET /{$}"
		}
		content, err := files.ReadFile(name)
		routes.Handle(pattern, file(name, content))
		return err
	})
	if err != nil {
		panic(err) // They are compiled in.
	}
	return routes
}

func file(name string, content []byte) http.HandlerFunc {
	tag := strconv.Quote(digest.Of(content).String())
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		// A browser asks each time, so it never mixes the files of two versions.
		header.Set("Cache-Control", "no-cache")
		header.Set("ETag", tag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	}
}
