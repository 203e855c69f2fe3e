package server

import (
	"net/http"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/upload"
	"lodestar/internal/ground"
)

// foreseeing lets the depot begin a deploy's checks during its upload. A wrong hint only wastes that work.
func foreseeing(s *Server, uploads http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		if purpose, ok := purposeOf(r); ok && r.URL.Path == "/begin" {
			latest := func() digest.Sum {
				releases, _ := onLoop(ctx, s, func(done func([]digest.Sum, error)) { done(ground.Readable(s.ground, callerOf(ctx), purpose.App), nil) })
				if len(releases) == 0 {
					return digest.Sum{}
				}
				return releases[len(releases)-1]
			}
			r = r.WithContext(upload.WithHints(ctx, upload.Hints{Base: latest, Read: s.config.Layers.Learn}))
		}
		uploads.ServeHTTP(w, r)
	})
}
