package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAWebhookThatIsGoneIsLeftAloneAndARefusedEventIsPassed(t *testing.T) {
	t.Parallel()
	var toGone, later, laterThanCrash atomic.Int32
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case r.URL.Path == "/gone":
			toGone.Add(1)
			w.WriteHeader(http.StatusGone)
		case r.URL.Path == "/frail" && bytes.Contains(body, []byte("rollout-halted")):
			panic(http.ErrAbortHandler)
		case r.URL.Path == "/frail" && bytes.Contains(body, []byte("410 Gone")):
			laterThanCrash.Add(1)
		case bytes.Contains(body, []byte("rollout-halted")):
			w.WriteHeader(http.StatusBadRequest)
		case bytes.Contains(body, []byte("410 Gone")):
			later.Add(1)
		}
	}))
	defer far.Close()
	s := newStation(t)
	s.run("alerts webhook add "+far.URL+"/choosy", 0)
	s.run("alerts webhook add "+far.URL+"/frail", 0)
	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	s.shows("alerts", "400 Bad Request")
	s.run("alerts webhook add "+far.URL+"/gone", 0)
	eventually(t, "the alert of the webhook that is gone", func() bool { return later.Load() > 0 && laterThanCrash.Load() > 0 })
	if posts := toGone.Load(); posts != 1 {
		t.Errorf("the webhook that is gone had %d posts", posts)
	}
}
