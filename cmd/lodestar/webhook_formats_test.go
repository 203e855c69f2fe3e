package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"lodestar/internal/platform/tooltest"
)

// mailbox keeps the posts that it admits.
type mailbox struct {
	*httptest.Server
	t     *testing.T
	mu    sync.Mutex
	posts []letter
}

type letter struct {
	header http.Header
	body   string
}

// newMailbox answers 401 to a post with another authorization.
func newMailbox(t *testing.T, authorization string) *mailbox {
	m := &mailbox{t: t}
	m.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || r.Header.Get("Authorization") != authorization {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.posts = append(m.posts, letter{r.Header, string(body)})
		w.WriteHeader(http.StatusAccepted)
	}))
	t.Cleanup(m.Close)
	return m
}

func (m *mailbox) find(texts ...string) (letter, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, post := range m.posts {
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(post.body, text) }) {
			return post, true
		}
	}
	return letter{}, false
}

// gets waits for a post with all the texts.
func (m *mailbox) gets(texts ...string) (post letter) {
	m.t.Helper()
	eventually(m.t, fmt.Sprint("a post with ", texts), func() (found bool) {
		post, found = m.find(texts...)
		return found
	})
	return post
}

func TestARealAlertmanagerCallsSomeoneAndIsRemindedAfterItsRestart(t *testing.T) {
	t.Parallel()
	program := tooltest.Path(t, "prometheus-alertmanager")
	s, pager, dir := newStation(t), newMailbox(t, ""), t.TempDir()
	address := net.JoinHostPort(s.node("ground/0").Listen.Host, "9093") // No other test has that host.
	config := write(t, filepath.Join(dir, "config.yml"), fmt.Sprintf(`
route: {receiver: pager, group_by: ['...'], group_wait: 0s, group_interval: 1s}
receivers: [{name: pager, webhook_configs: [{url: %q}]}]`, pager.URL))
	startManager := func() command {
		return launch(t, []string{program}, nil, "--config.file", config, "--storage.path", t.TempDir(), "--web.listen-address", address, "--cluster.listen-address=")
	}

	// That it is away shows although no alert passes the filter.
	s.run("alerts webhook add --format alertmanager --app hello http://"+address, 0)
	s.startMoon()
	s.shows("alerts", "connection refused")
	manager := startManager()
	eventually(t, "the failure's end", func() bool { return !strings.Contains(s.run("alerts", 0), "webhook-failing") })

	s.run("deploy --cluster moon -f "+failingScript(t, "exit 1"), 0)
	failed := `"alertname":"rollout-failed"`
	pager.gets(`"status":"firing"`, failed, `"app":"hello"`, `"cluster":"moon"`, `"generation":"1"`, `"severity":"critical"`)
	manager.Signal(syscall.SIGKILL)
	<-manager.Done
	s.killGround(s.leader())
	startManager()
	eventually(t, "a reminder", func() bool { return strings.Contains(fetch("http://"+address+"/api/v2/alerts"), failed) })
	if _, early := pager.find(`"status":"resolved"`, failed); early {
		t.Error("it was resolved while it held")
	}
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	pager.gets(`"status":"resolved"`, failed)
	if post, found := pager.find("replica-down"); found {
		t.Errorf("it passed the filter: %s", post.body)
	}
}

func TestAWebhooksSecretsChangeAndWhatWaitsIsKept(t *testing.T) {
	t.Parallel()
	s, duty, chat := newStation(t), newMailbox(t, "Bearer second-token"), newMailbox(t, "")
	firstKey, secondKey, otherKey := strings.Repeat("a1", 16), strings.Repeat("b2", 16), strings.Repeat("c3", 16)
	add := "alerts webhook add --format pagerduty " + duty.URL + " "
	s.run(add, 2, "routing key")
	s.run(add+"--routing-key "+firstKey+" --kind rollout-halt", 2, "no kind of alert")
	s.run(add+"--routing-key "+firstKey+" --header webhook-id:1", 2, "by the ground itself")
	s.run(add+"--routing-key "+firstKey+" --header first-token", 2, "NAME: VALUE")
	var first, second struct{ ID, Secret string }
	must(0, json.Unmarshal([]byte(s.run(add+"--routing-key "+firstKey+" --kind rollout-halted --header authorization:first-token --header X-Team:nav -o json", 0)), &first))
	s.run(add+"--routing-key "+firstKey, 3, "already")
	s.run(add+"--routing-key "+otherKey+" --cluster venus", 0, "venus, which no app or cluster matches")
	s.run("alerts webhook remove "+duty.URL, 2, "give an ID")
	s.run("alerts webhook add --format slack --cluster ma* "+chat.URL+"/private-path", 0)

	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	chat.gets(`"text":"hello on mars (rollout-halted): `, `"mrkdwn":false`)
	s.shows("alerts", "401 Unauthorized")

	update := "alerts webhook update " + first.ID
	s.run(update, 2, "give a new secret")
	s.run(update+" --routing-key "+otherKey, 3, "already")
	notepad := write(t, filepath.Join(t.TempDir(), "headers"), "\ufeffAuthorization: Bearer second-token\r\n\r\n")
	must(0, json.Unmarshal([]byte(s.run(update+" --new-secret -o json --header @"+notepad+" --routing-key "+secondKey, 0)), &second))
	post := duty.gets(`"event_action":"trigger"`, secondKey, "rollout-halted/hello on mars")
	for _, secret := range []string{first.Secret, second.Secret} {
		if err := must(webhooks.NewWebhook(secret)).Verify([]byte(post.body), post.header); err != nil || first.Secret == second.Secret || post.header.Get("X-Team") != "nav" {
			t.Errorf("%v: %v", post.header, err)
		}
	}
	s.run("deploy --cluster mars,moon -f "+writeApp(t, 2), 0)
	duty.gets(`"event_action":"resolve"`, secondKey, "rollout-halted/hello on mars")
	for _, box := range []*mailbox{duty, chat} {
		if post, found := box.find("webhook-failing"); found {
			t.Errorf("it passed a filter: %s", post.body)
		}
	}

	secrets := []string{first.Secret, second.Secret, firstKey, secondKey, "first-token", "second-token", "private-path"}
	shown := s.run("audit", 0, "update-webhook") + s.run("alerts webhook list -o json", 0, "Authorization") + s.run("alerts webhook list", 0, "kind=rollout-halted")
	if slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(shown, secret) }) {
		t.Errorf("a secret is shown:\n%s", shown)
	}
	s.killGround(0)
	s.keepsOffItsDisks(secrets...)
}

func TestConsoleAddsAndUpdatesAWebhook(t *testing.T) {
	t.Parallel()
	s, chat := newStation(t), newMailbox(t, "Bearer right")
	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	b := s.console()
	b.goTo("f", "Fleet")
	b.press("Add a webhook")
	b.fill("Address", chat.URL)
	b.fill("Format", "Sl")
	b.fill("Headers", "Authorization: Bearer wrong")
	b.fill("Only these apps", "nav-*, hello")
	b.confirm("Add")
	b.sees("slack", "nav-*, hello", "Nothing matches nav-*", "401 Unauthorized")
	b.press("Update webhook")
	b.fill("Draw a new signing secret", " ")
	b.fill("Headers", "Authorization: Bearer right")
	secret := evaluate[string](b, `document.querySelector('dialog[open] code').innerText`)
	b.confirm("Update")
	post := chat.gets("hello on mars", `"mrkdwn":false`)
	if err := must(webhooks.NewWebhook(secret)).Verify([]byte(post.body), post.header); err != nil {
		t.Error(err)
	}
}

func TestAnIncidentEndsByEachRoutingKeyThatOpenedIt(t *testing.T) {
	t.Parallel()
	s, duty := newStation(t), newMailbox(t, "")
	keys := []string{strings.Repeat("a1", 16), strings.Repeat("b2", 16), strings.Repeat("c3", 16)}
	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	for i, verb := range []string{"add --format pagerduty", "update", "update"} {
		s.run("alerts webhook "+verb+" "+duty.URL+" --routing-key "+keys[i], 0)
		duty.gets(`"trigger"`, "rollout-halted", keys[i])
	}
	s.run("deploy --cluster mars,moon -f "+writeApp(t, 2), 0)
	for _, key := range keys {
		duty.gets(`"resolve"`, "rollout-halted", key)
	}
}

func TestAnAlertThatIsRefusedKeepsNoOtherFromBeingRepeated(t *testing.T) {
	t.Parallel()
	var refused, repeated atomic.Bool
	manager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "replica-down") {
			refused.Store(true)
			w.WriteHeader(http.StatusForbidden)
		} else if refused.Load() && strings.Contains(string(body), "hello on mars") {
			repeated.Store(true)
		}
	}))
	t.Cleanup(manager.Close)
	s, witness := newStation(t), newMailbox(t, "")
	s.run("alerts webhook add --format alertmanager "+manager.URL, 0)
	s.run("alerts webhook add "+witness.URL, 0)
	s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApp(t, 1), 0)
	s.run("rollout pause hello --cluster mars", 0)
	witness.gets("rollout-halted", "hello on mars")
	s.killGround((s.leader() + 1) % 3)
	eventually(t, "a reminder", repeated.Load)
}
