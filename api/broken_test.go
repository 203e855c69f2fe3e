package api_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/api"
)

func TestAWatchEndsWithAnyErrorOfItsCallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/watch" {
				fmt.Fprint(w, "data: ")
			}
			fmt.Fprint(w, "{}\n\n")
		})
		failures := []error{api.Errorf(api.Unavailable, "of another call"), api.ErrStop}
		calls := 0
		err := client.Watch(t.Context(), api.Query{}, func(api.Update) error { calls++; return failures[calls-1] })
		if !errors.Is(err, failures[0]) {
			t.Errorf("got %v after %d calls", err, calls)
		}
	})
}

func TestADownloadGoesOnForAsLongAsMoreOfItComes(t *testing.T) {
	content := make([]byte, 100_000)
	_, _ = rand.Read(content)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if _, err := packer.Write(content); errors.Join(err, packer.Close()) != nil {
		t.Fatal(err)
	}
	for _, step := range []int64{0, 5000, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			var reach atomic.Int64
			breaking := func(w http.ResponseWriter, _ *http.Request) {
				if step < 20_000 { // or it ends cleanly, as through a proxy
					w.Header().Set("Content-Length", fmt.Sprint(packed.Len()))
				}
				_, _ = w.Write(packed.Bytes()[:min(1000+int(reach.Add(step)), packed.Len())])
			}
			var got bytes.Buffer
			file := api.File{Size: int64(len(content)), SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}
			err := dial(t, time.Minute, breaking, breaking).Download(t.Context(), 1, "mars", file, &got)
			if whole := bytes.Equal(got.Bytes(), content); whole != (step > 0) || whole != (err == nil) {
				t.Errorf("with %d more each time, %d bytes came: %v", step, got.Len(), err)
			}
		})
	}
}

func TestAReplicaIsNotBlamedForABalancersTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked sync.Map
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			named := r.Header.Get(api.ReplicaHeader)
			if _, again := asked.LoadOrStore(named, true); named == "2" || named == "1" && !again {
				<-r.Context().Done()
			}
			fmt.Fprintf(w, `{"index": %s, "phase": "running"}`, named)
		})
		replicas, err := client.Replicas(t.Context())
		if err != nil || len(replicas) != 3 || replicas[1].Phase != "running" || replicas[2].Phase != "unreachable" {
			t.Errorf("got %+v: %v", replicas, err)
		}
	})
}
