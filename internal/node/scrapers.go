package node

import (
	"net"
	"net/http"
	"net/netip"
	"strings"

	"lodestar/internal/content/digest"
)

// forScrapers refuses another computer that lacks the token with some hash, since metrics name sites and apps.
// The hash is zero in a keys file of release 3.1, whose scrapers have no token, and are served while takesAny.
func forScrapers(token digest.Sum, takesAny func() bool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		refusal := "another computer must send the token in metrics.token, which init wrote in the fleet's directory"
		if token.IsZero() {
			refusal += "; this node's keys file is too old to know that token, so run init and install the new one"
		}
		if digest.Of([]byte(given)) == token || isFromThisComputer(r) || token.IsZero() && takesAny() {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", "Bearer")
		http.Error(w, refusal, http.StatusUnauthorized)
	})
}

func isFromThisComputer(r *http.Request) bool {
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	local, known := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && (remote.Addr().IsLoopback() || known && local.AddrPort().Addr().Unmap() == remote.Addr().Unmap())
}
