package server

import (
	"net/http"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/upload"
)

// guardingBases lets a sample be compared only with a release that its sender may read.
func (s *Server) guardingBases(uploads http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == upload.GuessPath {
			var base digest.Sum
			_ = base.UnmarshalText([]byte(r.URL.Query().Get("base"))) // The handler refuses a bad id.
			caller := callerOf(r.Context()).InDryRun()
			may, err := onLoop(r.Context(), s, func(done func(bool, error)) { done(s.config.Ground.MayRead(caller, base), nil) })
			if err == nil && !may {
				err = api.Errorf(api.Forbidden, "release %s belongs to no app that %s may deploy", base.Short(), caller.Name)
			}
			if err != nil {
				refuse(w, err)
				return
			}
		}
		uploads.ServeHTTP(w, r)
	})
}
