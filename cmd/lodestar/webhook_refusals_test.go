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

func TestANewLeaderPostsTheRefusedEventUnderItsIDAndNoneThatPassedIt(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	var refusedAs, takenAs, firstToPass atomic.Value
	var later atomic.Int32
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case !bytes.Contains(body, []byte(`"kind":"rollout-halted"`)):
			if id := r.Header.Get("webhook-id"); refusedAs.Load() != nil && (firstToPass.CompareAndSwap(nil, id) || firstToPass.Load() == id) {
				later.Add(1)
			}
		case mended.Load():
			takenAs.CompareAndSwap(nil, r.Header.Get("webhook-id"))
		default:
			refusedAs.CompareAndSwap(nil, r.Header.Get("webhook-id"))
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer far.Close()
	s := newStation(t)
	s.run("alerts webhook add "+far.URL, 0)
	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	s.shows("alerts", "has taken later alerts")
	s.killGround(s.leader())
	before := later.Load()
	mended.Store(true)
	eventually(t, "an empty queue", func() bool {
		hooks, err := s.client().Webhooks(t.Context())
		return err == nil && hooks[0].Waiting == 0
	})
	if takenAs.Load() != refusedAs.Load() || later.Load() != before {
		t.Errorf("%v was taken as %v, and the later alert came %d times more", refusedAs.Load(), takenAs.Load(), later.Load()-before)
	}
}
