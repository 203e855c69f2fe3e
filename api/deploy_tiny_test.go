package api_test

import (
	"io"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/wire"
)

func TestATinyDeployStaysWithTheReplicaThatAnsweredAndAsksNothingFirst(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		submission, artifact := smallDeploy(t)
		asked := make(chan string, 100)
		replica := func(name string) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(api.ReplicaHeader, name)
				if asked <- name + " " + path.Base(r.URL.Path); path.Base(r.URL.Path) == "begin" {
					_, _ = w.Write(wire.Encode([]uint32{}))
				} else {
					_, _ = io.WriteString(w, "{}")
				}
			}
		}
		client := dial(t, time.Minute, refusing(api.Unavailable), replica("1"), replica("2"))
		if _, err := client.Caller(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := client.Deploy(t.Context(), submission, artifact, nil); err != nil {
			t.Fatal(err)
		}
		var got []string
		for len(asked) > 0 {
			got = append(got, <-asked)
		}
		if want := []string{"1 caller", "1 begin", "1 commit", "1 generations"}; !slices.Equal(got, want) {
			t.Errorf("it asked %q", got)
		}
	})
}
