package kube

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

const refused = `{"kind": "Status", "message": "forbidden: User \"agent\" cannot get resource \"pods\""}`

var aPod = Ref{APIVersion: "v1", Kind: "Pod", Name: "a"}

func TestOnlyAServerThatHasReadItsRolesRefuses(t *testing.T) {
	// The server reads its cluster's roles after some requests, and its namespaces' after some more.
	const never = 99
	for _, allows := range []bool{true, false} {
		for _, after := range [][2]int32{{0, 0}, {1, 1}, {0, 2}, {1, 2}, {2, 2}, {0, 3}, {0, never}, {never, never}} {
			var requests atomic.Int32
			client := clientOf(t, map[string]string{"/api/v1": podKind}, func(w http.ResponseWriter, r *http.Request) {
				switch n := requests.Add(1); {
				case n <= after[0], r.URL.Path == "/api/v1/pods/a" && (n <= after[1] || !allows):
					http.Error(w, refused, http.StatusForbidden)
				case r.URL.Path != "/readyz":
					fmt.Fprint(w, `{"kind": "Pod"}`)
				case n <= after[1]:
					http.Error(w, "[+]etcd ok\n[-]informer-sync failed: reason withheld", http.StatusInternalServerError)
				}
			})
			var want error
			if after[1] > 2 || after[0] > 1 {
				want = ErrUnavailable
			} else if !allows {
				want = ErrForbidden
			}
			if _, err := client.Get(t.Context(), aPod); !errors.Is(err, want) || errors.Is(err, ErrForbidden) != errors.Is(want, ErrForbidden) {
				t.Errorf("with roles after %v requests, which allow it (%v): got %v, not %v", after, allows, err, want)
			}
		}
	}
}

func TestAKubeconfigIsReadAgainAfterARefusal(t *testing.T) {
	client := clientOf(t, map[string]string{"/api": podKind, "/api/v1": podKind, "/readyz": "ok"}, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer a" {
			w.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(w, refused)
	})
	_, before := client.Get(t.Context(), aPod)
	must(0, os.WriteFile(client.kubeconfig, bytes.Replace(must(os.ReadFile(client.kubeconfig)), []byte("token: a"), []byte("token: b"), 1), 0o600))
	must(0, os.Chtimes(client.kubeconfig, time.Time{}, time.Unix(1, 0)))
	if _, after := client.Get(t.Context(), aPod); !errors.Is(before, ErrNoRight) || after != nil {
		t.Errorf("got %v, and then %v", before, after)
	}
}
