package server

import (
	"io"
	"net/http"

	"lodestar/api"
)

// withLongQueries makes a request that has api.QueryHeader the GET that it stands for.
func withLongQueries(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(api.QueryHeader) != "" {
			query, err := io.ReadAll(http.MaxBytesReader(w, r.Body, http.DefaultMaxHeaderBytes))
			if err != nil {
				refuse(w, api.Errorf(api.Invalid, "the query cannot be read: %v", err))
				return
			}
			r = r.Clone(r.Context())
			r.Method, r.URL.RawQuery, r.Body, r.ContentLength = http.MethodGet, string(query), http.NoBody, 0
			r.Header.Del(api.QueryHeader)
		}
		next.ServeHTTP(w, r)
	})
}
