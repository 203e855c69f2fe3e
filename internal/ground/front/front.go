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
// on what one replica holds, and a load balancer takes the replicas in turn. choose takes the number
// that was named, or -1. It gives a replica's URL on the site's network, where each checks the token itself, or none for next.
func Forward(index int, choose func(named int) (replica int, address string), transport http.RoundTripper, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		named, err := strconv.Atoi(r.Header.Get(api.ReplicaHeader))
		if err != nil {
			named = -1
		}
		other, address := choose(named)
		if address == "" {
			next.ServeHTTP(w, r)
			return
		}
		fail := func(w http.ResponseWriter, _ *http.Request, err error) {
			unavailable(w, "ground replica %d cannot reach replica %d: %v", index, other, err)
		}
		if target, err := url.Parse(address); err != nil {
			fail(w, r, err)
		} else {
			(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: transport, ErrorHandler: fail}).ServeHTTP(w, r)
		}
	})
}

// StandBy turns away a client that knows the replicas' own addresses.
func StandBy(index int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(api.DirectHeader) != "" {
			NoReplica(index).ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// NoReplica has a client ask elsewhere.
func NoReplica(index int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		unavailable(w, "this ground/%d is not a replica", index)
	})
}

func unavailable(w http.ResponseWriter, format string, args ...any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(api.Errorf(api.Unavailable, format, args...))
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
