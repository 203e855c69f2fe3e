package main

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"lodestar/api"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/pebblekv"
	"lodestar/internal/platform/loop/realloop"
)

// receiver is a webhook's far end.
type receiver struct {
	*httptest.Server
	mu sync.Mutex
	// secret is empty while it refuses every post.
	secret string
	// ids are those of each event's posts, and taken the events in order.
	ids   map[string]string
	taken []string
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{ids: map[string]string{}}
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.mu.Lock()
		defer r.mu.Unlock()
		var event api.AlertEvent
		body, err := io.ReadAll(request.Body)
		if err != nil || json.Unmarshal(body, &event) != nil {
			return
		}
		what, id := event.Type+" "+event.Data.Key(), request.Header.Get(webhooks.HeaderWebhookID)
		if earlier := r.ids[what]; event.Data.App != "" && earlier != "" && earlier != id {
			t.Errorf("%s came as both %s and %s", what, earlier, id)
		}
		if r.ids[what] = id; r.secret == "" {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		if err := must(webhooks.NewWebhook(r.secret)).Verify(body, request.Header); err != nil {
			t.Errorf("%s: %v", what, err)
		}
		r.taken = append(r.taken, what)
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) accept(secret string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.secret = secret
}

// takes waits for events to have come in an order.
func (r *receiver) takes(t *testing.T, events ...string) {
	t.Helper()
	eventually(t, strings.Join(events, ", "), func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		places := make([]int, len(events))
		for i, event := range events {
			places[i] = slices.Index(r.taken, event)
		}
		return places[0] >= 0 && slices.IsSorted(places)
	})
}

func (s *station) leader() (leader int) {
	s.t.Helper()
	client := s.client()
	eventually(s.t, "a leader", func() bool {
		replicas, _ := client.Replicas(s.t.Context())
		leader = slices.IndexFunc(replicas, func(r api.Replica) bool { return r.Healthy && r.Leader == r.Index })
		return leader >= 0
	})
	return leader
}

func TestAWebhookMissesNothingThroughItsOwnOutageAndTheLeadersDeath(t *testing.T) {
	t.Parallel()
	s, far := newStation(t), newReceiver(t)
	s.startMoon()
	s.run("alerts webhook add ftp://example.org", 2, "http:// or https://")
	s.with("LODESTAR_TOKEN="+s.run("token create dee --role deployer", 0)).run("alerts webhook add "+far.URL, 3, "not an admin")
	hook, secret, err := s.client().AddWebhook(t.Context(), far.URL+"/private-path")
	if err != nil {
		t.Fatal(err)
	}
	s.run("alerts webhook add "+far.URL+"/private-path", 3, "already")

	// The alert begins and ends while the far end takes nothing, and then the leader dies.
	s.run("deploy --cluster moon -f "+failingScript(t, "exit 1"), 0)
	s.run("wait hello", 4)
	eventually(t, "the failing webhook's alert", func() bool { return strings.Contains(s.run("alerts", 0), "502 Bad Gateway") })
	eventually(t, "the failure's event", func() bool { return !strings.Contains(s.run("alerts webhook list -o json", 0), `"waiting": 1,`) })
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	s.run("wait hello", 0)
	leader := s.leader()
	s.killGround(leader)
	s.keepsOffItsDisks(secret, "private-path")
	far.accept(secret)
	replica := "replica-down/ground/" + string(rune('0'+leader))
	far.takes(t, "alert.began rollout-failed/hello on moon", "alert.ended rollout-failed/hello on moon", "alert.began "+replica)
	s.startGround(leader)
	far.takes(t, "alert.ended "+replica)
	far.takes(t, "alert.ended webhook-failing/webhook "+hook.ID)

	if shown := s.run("audit", 0, "add-webhook") + s.run("alerts", 0); strings.Contains(shown, "private-path") || strings.Contains(shown+s.run("alerts webhook list -o json", 0), secret) {
		t.Errorf("a webhook's secrets are shown:\n%s", shown)
	}
	s.run("alerts webhook remove "+far.URL+"/private-path", 0)
	s.run("alerts webhook list -o json", 0, "[]")
}

func TestTheLeaderHasEveryMetricThatTheRulesAndTheDashboardName(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --cluster moon -f "+failingScript(t, "exit 1"), 0)
	s.run("wait hello", 4)
	var metrics string
	eventually(t, "the failure's metric", func() bool {
		host, _, _ := net.SplitHostPort(s.hosts()[s.leader()])
		metrics = fetch("http://" + host + ":7402/metrics")
		return strings.Contains(metrics, `lodestar_alert{app="hello",cause="",cluster="moon",kind="rollout-failed",subject="hello on moon"} 1`)
	})
	for _, file := range []string{"rules.yml", "dashboard.json"} {
		names := regexp.MustCompile(`lodestar_\w+`).FindAllString(string(must(os.ReadFile("../../packaging/monitoring/"+file))), -1)
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(metrics, "\n"+name+"{") }) {
			t.Errorf("%s names %v, and the leader has:\n%s", file, names, metrics)
		}
	}
}

func TestConsoleAddsAndRemovesAWebhook(t *testing.T) {
	t.Parallel()
	s, far := newStation(t), newReceiver(t)
	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	b := s.console()
	b.goTo("f", "Fleet")
	b.press("Add a webhook")
	b.until(`document.querySelector('dialog code')?.innerText`)
	far.accept(evaluate[string](b, `document.querySelector('dialog code').innerText`))
	b.fill("Address", far.URL)
	b.confirm("Add")
	far.takes(t, "alert.began rollout-halted/hello on mars")
	b.press("Remove webhook")
	b.confirm("Remove")
	b.sees("No one is told")
}

// newStationThatDiffers has a third replica whose ledger lacks a pair.
func newStationThatDiffers(t *testing.T) *station {
	t.Helper()
	s := newStation(t)
	s.run("deploy --cluster mars -f "+writeApp(t, 1), 0)
	s.awaitReplicas("the deploy on every replica", func(replicas []api.Replica) bool {
		return replicas[2].Digest != "" && replicas[2].Digest == replicas[0].Digest && replicas[2].Digest == replicas[1].Digest
	})
	s.ground[2].interrupt().exits(0)

	// As if the replica had once applied a command otherwise.
	l := realloop.New(realloop.Config{})
	kv := must(pebblekv.Open(l, filepath.Join(must(config.Read(s.config("ground/2"))).Data, "kv"), pebblekv.Options{}))
	var change disk.Batch
	kv.Scan("replica/state/", func(key string, _ []byte) bool {
		if strings.HasSuffix(key, "/pair/mars/hello") {
			change.Delete(key)
		}
		return true
	})
	kv.Write(&change)
	if err := kv.Close(); err != nil || len(change.Changes) != 1 {
		t.Fatal(err, change)
	}
	s.startGround(2)
	return s
}

func TestALedgerThatDiffersRaisesAnAlert(t *testing.T) {
	t.Parallel()
	s := newStationThatDiffers(t)
	eventually(t, "the alert", func() bool {
		return slices.ContainsFunc(must(s.client().Alerts(t.Context())), func(a api.Alert) bool { return a.Key() == "replica-differs/ground/2" })
	})
}
