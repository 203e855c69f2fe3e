package api_test

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/api"
	"lodestar/api/sampler"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/nettest"
)

// dial serves one replica for each handler. They share a certificate.
func dial(t *testing.T, patience time.Duration, handlers ...http.HandlerFunc) *api.Client {
	t.Helper()
	config := api.ClientConfig{Token: " secret\r\n", Patience: patience, Sampler: sampler.New()}
	for _, handler := range handlers {
		server := nettest.NewServer(t, handler)
		server.StartTLS()
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, " "+strings.TrimPrefix(server.URL, "https://")+"/")
		config.CACert = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	}
	client, err := api.NewClient(config)
	if err != nil {
		t.Fatal(err)
	}
	client.DialInMemory()
	t.Cleanup(client.Close)
	return client
}

func refusing(kind api.Kind) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		refusal := api.Errorf(kind, "no")
		w.WriteHeader(refusal.GetStatus())
		_ = json.NewEncoder(w).Encode(refusal)
	}
}

func TestASubmissionPassesOverFailedReplicasUnderOneID(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		ids := make(chan string, 2)
		note := func(r *http.Request) {
			var submission api.Submission
			body, _ := io.ReadAll(r.Body)
			_ = json.Unmarshal(body, &submission)
			ids <- submission.RequestID + " " + r.Header.Get("Authorization")
		}
		client := dial(t, time.Minute,
			func(_ http.ResponseWriter, r *http.Request) { note(r); <-r.Context().Done() },
			refusing(api.Unavailable),
			func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"generation": `) },
			func(w http.ResponseWriter, r *http.Request) { note(r); fmt.Fprint(w, `{"generation": 7}`) },
		)
		saved, err := client.Submit(t.Context(), api.Submission{})
		if err != nil || saved.Generation != 7 {
			t.Fatal(saved, err)
		}
		if first, second := <-ids, <-ids; first != second || !strings.HasSuffix(first, " Bearer secret") || first[0] == ' ' {
			t.Fatalf("the replicas were sent %q and %q", first, second)
		}
	})
}

func TestARefusalIsFinalAndHasItsExitCode(t *testing.T) {
	for kind, code := range map[api.Kind]exit.Code{
		api.Invalid: exit.BadInput, api.NotFound: exit.BadInput, api.Internal: exit.Error,
		api.OverQuota: exit.Refused, api.Forbidden: exit.Refused, api.Conflict: exit.Refused, api.Unauthenticated: exit.Refused,
	} {
		_, err := dial(t, time.Minute, refusing(kind)).Status(t.Context(), api.Query{})
		if api.KindOf(err) != kind || exit.CodeOf(err) != code {
			t.Errorf("%s gave %v, with code %d", kind, err, exit.CodeOf(err))
		}
	}
}

func TestTheClientGivesUpOnAGroundThatStaysAway(t *testing.T) {
	_, err := dial(t, 300*time.Millisecond, refusing(api.Unavailable)).Status(t.Context(), api.Query{})
	if api.KindOf(err) != api.Unavailable || !strings.Contains(err.Error(), "did not answer within") {
		t.Fatal(err)
	}
}

func TestGivingUpNamesEachReplicasReason(t *testing.T) {
	saying := func(reason string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(api.Errorf(api.Unavailable, "%s", reason))
		}
	}
	synctest.Test(t, func(t *testing.T) {
		_, err := dial(t, time.Minute, saying("a key is missing"), saying("it is starting"), saying("a key is missing")).Claims(t.Context())
		if err == nil || strings.Count(err.Error(), "a key is missing") != 1 || !strings.Contains(err.Error(), "it is starting") {
			t.Errorf("got %v", err)
		}
	})
}

func TestATokenIsNeverSentInTheClear(t *testing.T) {
	if _, err := api.NewClient(api.ClientConfig{URLs: []string{"http://ground"}}); api.KindOf(err) != api.Invalid {
		t.Fatal(err)
	}
}

func TestOneStrangerAmongTheAddressesCostsNothing(t *testing.T) {
	works := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `["nav"]`) }
	if apps, err := dial(t, time.Minute, http.NotFound, works).Apps(t.Context()); err != nil || len(apps) != 1 {
		t.Fatal(apps, err)
	}
	// With an hour's patience, only an answer that is final returns.
	if _, err := dial(t, time.Hour, http.NotFound, http.NotFound).Apps(t.Context()); err == nil || !strings.Contains(err.Error(), "404") {
		t.Fatal(err)
	}
}

func TestAnAnswerThatTricklesInOutlastsPatienceAndIsAskedForOnce(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		slow := func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			for _, letter := range `["a long answer on a slow line"]` {
				fmt.Fprint(w, string(letter))
				_ = http.NewResponseController(w).Flush()
				time.Sleep(100 * time.Millisecond)
			}
		}
		client := dial(t, 2*time.Second, slow, slow)
		if apps, err := client.Apps(t.Context()); err != nil || len(apps) != 1 || asked.Load() != 1 {
			t.Fatal(apps, err, asked.Load())
		}
	})
}

func TestPulsesComeFromAReplicaThatAnswers(t *testing.T) {
	client := dial(t, time.Minute, refusing(api.Unavailable), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/pulse" {
			_, _ = w.Write([]byte("data: "))
		}
		_, _ = w.Write([]byte("{}\n"))
	})
	if err := client.Pulses(t.Context(), func(api.Pulse) error { return api.ErrStop }); !errors.Is(err, api.ErrStop) {
		t.Error(err)
	}
}
