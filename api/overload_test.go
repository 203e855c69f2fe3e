package api_test

import (
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
)

func TestAClientBacksOffFromAnOverloadedGround(t *testing.T) {
	for _, refused := range []string{"begin", "generations"} {
		nettest.Test(t, func(t *testing.T) {
			submission, artifact := smallDeploy(t)
			var refusals atomic.Int32
			replica := func(w http.ResponseWriter, r *http.Request) {
				if path.Base(r.URL.Path) == refused {
					refusals.Add(1)
					w.Header().Set("Retry-After", "1")
					w.WriteHeader(http.StatusServiceUnavailable)
					_, _ = io.WriteString(w, `{"kind": "unavailable", "message": "overloaded"}`)
				}
			}
			client, began := dial(t, 30*time.Second, replica, replica, replica), time.Now()
			var err error
			if refused == "begin" {
				_, err = client.Deploy(t.Context(), submission, artifact, nil)
			} else {
				_, err = client.Submit(t.Context(), submission)
			}
			// Pauses of 1, 2, and then 4 seconds at least leave each replica ten attempts.
			if took := time.Since(began); api.KindOf(err) != api.Unavailable || refusals.Load() > 30 || took < 30*time.Second || took > 40*time.Second {
				t.Errorf("%s was asked for %d times in %v: %v", refused, refusals.Load(), took, err)
			}
		})
	}
}

func TestABriefAnswerIsAskedForAndMadeWhole(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Prefer") == api.PreferBrief {
				_, _ = io.WriteString(w, `{"app": "nav", "generation": 7, "brief": true, "warnings": [{"message": "both"}, {"message": "first"}]}`)
			} else if r.URL.RawQuery == "app=nav&generation=7" {
				_, _ = io.WriteString(w, `{"generation": 7, "warnings": [{"message": "both"}]}`)
			}
		})
		saved, err := client.Submit(t.Context(), api.Submission{Brief: true})
		if err == nil && saved.Brief {
			saved, err = client.Forecast(t.Context(), saved)
		}
		if err != nil || saved.Brief || len(saved.Warnings) != 2 {
			t.Errorf("got %+v, %v", saved, err)
		}
	})
}
