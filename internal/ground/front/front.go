// Package front stands before a ground replica's API, and makes it work through
// ordinary proxies and over slow lines. It reads no body, and checks no token.
package front

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"lodestar/api"
)

// Named has each of a replica's answers say whose it is, and pass a proxy as it
// comes. nginx would otherwise hold a watch's events until its buffer is full.
func Named(index int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.ReplicaHeader, strconv.Itoa(index))
		w.Header().Set("X-Accel-Buffering", "no")
		next.ServeHTTP(w, r)
	})
}

// Forward passes a request that names another replica on to it. An upload builds
// on what one replica holds, and a load balancer takes the replicas in turn.
// replicas are their URLs on the site's network, where each checks the token itself.
func Forward(index int, replicas []string, transport http.RoundTripper, next http.Handler) (http.Handler, error) {
	others := map[string]http.Handler{}
	for other, address := range replicas {
		target, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		others[strconv.Itoa(other)] = &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: transport,
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(http.StatusServiceUnavailable)
				_ = json.NewEncoder(w).Encode(api.Errorf(api.Unavailable, "ground replica %d cannot reach replica %d: %v", index, other, err))
			},
		}
	}
	delete(others, strconv.Itoa(index))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if other := others[r.Header.Get(api.ReplicaHeader)]; other != nil {
			other.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	}), nil
}

// Compress shrinks text, which for a fleet's status is to about a ninth. It
// keeps no state between writes, so an open watch costs no memory for it.
func Compress(next http.Handler) http.Handler {
	wrap, err := gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.StatelessCompression), gzhttp.EnableZstd(false),
		gzhttp.ContentTypes([]string{"application/json", "text/event-stream", "text/javascript", "text/css"}))
	if err != nil {
		panic(err) // The options are constant.
	}
	return wrap(next)
}
