package api_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func smallDeploy(t *testing.T) (api.Submission, *release.Artifact) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "file"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	artifact, err := release.Open(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { artifact.Close() })
	submission := api.Submission{App: "nav", Targets: api.Targets{Clusters: []string{"mars"}}, Spec: spec.DefaultApp()}
	submission.Spec.Command = []string{"true"}
	return submission, artifact
}

func TestADeployUploadsToAnotherReplicaWhenOneLosesItsRelease(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		submission, artifact := smallDeploy(t)
		// Whichever replica is sent the release first can never read it back.
		var failing atomic.Int32
		var stored atomic.Bool
		replica := func(number int32) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				switch operation := path.Base(r.URL.Path); {
				case operation == "missing" || operation == "begin":
					_, _ = w.Write(wire.Encode([]uint32{}))
				case operation == "commit":
					if failing.CompareAndSwap(0, number); failing.Load() != number {
						stored.Store(true)
					}
				case operation == "generations" && !stored.Load():
					refusing(api.Incomplete)(w, r)
				default:
					_, _ = io.WriteString(w, "{}")
				}
			}
		}
		if _, err := dial(t, time.Minute, replica(1), replica(2), replica(3)).Deploy(t.Context(), submission, artifact, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestADryRunOffersAGuess(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		submission, _ := smallDeploy(t)
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "file"), []byte("new"), 0o600); err != nil {
			t.Fatal(err)
		}
		artifact, err := release.Open(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		defer artifact.Close()
		var offered atomic.Bool
		_, err = dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			switch path.Base(r.URL.Path) {
			case "missing":
				_, _ = w.Write(wire.Encode([]uint32{0}))
			case "added":
				_, _ = w.Write(wire.Encode(3))
			case "lacked", "guess":
				offered.Store(true)
				refusing(api.NotFound)(w, r)
			default:
				_, _ = io.WriteString(w, `{"bases": ["`+artifact.ID().String()+`"]}`)
			}
		}).TryDeployEach(t.Context(), submission, api.Artifacts{"": artifact})
		if err != nil || !offered.Load() {
			t.Errorf("offered is %v, and the dry run gave %v", offered.Load(), err)
		}
	})
}

func TestADryRunComparesAnOwnArtifactOnlyWithItsClustersReleases(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		submission, artifact := smallDeploy(t)
		id, compared := artifact.ID().String(), 0
		_, err := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			switch path.Base(r.URL.Path) {
			case "missing":
				_, _ = w.Write(wire.Encode([]uint32{}))
			case "added":
				compared++
				_, _ = w.Write(wire.Encode(0))
			default:
				_, _ = fmt.Fprintf(w, `{"bases": [%[1]q, %[2]q], "ownBases": {%[1]q: [%[2]q]}}`, id, strings.Repeat("0", len(id)))
			}
		}).TryDeployEach(t.Context(), submission, api.Artifacts{"mars": artifact})
		if err != nil || compared != 1 {
			t.Errorf("it was compared with %d, and the dry run gave %v", compared, err)
		}
	})
}
