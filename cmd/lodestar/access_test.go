package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
)

func (s *station) url(index int) string {
	return strings.Split(s.variable("LODESTAR_ADDR"), ",")[index]
}

// as makes a token, and is the station as its holder sees it.
func (s *station) as(name, role string) *station {
	return s.with("LODESTAR_TOKEN=" + strings.TrimSpace(s.run("token create "+name+" --role "+role, 0)))
}

// browser speaks HTTP/2 to the station's ground.
func (s *station) browser() *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(s.variable("LODESTAR_CACERT"))))
	client := &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, ForceAttemptHTTP2: true}}
	s.t.Cleanup(client.CloseIdleConnections)
	return client
}

func (s *station) emptyGround(index int) {
	must(0, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("ground/", index), "data")))
}

// restore loads a backup into a ground that is stopped, and starts it.
func (s *station) restore(file string) {
	for index := range s.ground {
		s.emptyGround(index)
	}
	s.run("restore "+file+" --config "+s.config("ground/0"), 0)
	for index := range s.ground {
		s.startGround(index)
	}
}

// vouchSoon waits until the replicas have met.
func (s *station) vouchSoon() {
	client := s.client()
	eventually(s.t, "a vouching", func() bool { return client.Vouch(s.t.Context()) == nil })
}

func TestAnEmptyReplicaTakesNoTokenThatAnotherKnowsToBeRevoked(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	successor := s.as("successor", "admin")
	successor.run("token revoke admin", 0)
	successor.run("token list --addr "+s.url(0), 0)
	for index := range s.ground {
		s.ground[index].interrupt().exits(0)
	}
	s.emptyGround(1)
	s.startGround(0)
	s.startGround(1)
	client := successor.client()
	eventually(t, "the empty replica to know the successor", func() bool {
		replicas, _ := client.Replicas(t.Context())
		return len(replicas) == 3 && slices.Equal(replicas[1].WaitingFor, []int{2})
	})
	s.run("replicas vouch --addr "+s.url(1), 3, "revoked")
	successor.vouchSoon()
}

func TestARestoreSuspendsTokensAndTheAuthorityMakesAnother(t *testing.T) {
	t.Parallel()
	s, file := newStation(t), filepath.Join(t.TempDir(), "backup")
	departed, stays := s.as("departed", "deployer"), s.as("stays", "viewer")
	s.run("backup "+file, 0)
	s.run("token revoke departed", 0)
	for index := range s.ground {
		s.killGround(index)
	}
	s.restore(file)
	s.vouchSoon()
	departed.run("clusters", 3, "suspended")
	s.run("token resume stays", 0)
	stays.run("clusters", 0, "moon")
	departed.run("clusters", 3, "suspended")
	s.run("audit --by departed", 0, "REFUSED")

	nobody, stranger := s.with("LODESTAR_TOKEN="), t.TempDir()
	start(t, nil, "init", "-f", filepath.Join(s.dir, "..", "fleet.yaml"), "--out", stranger).exits(0)
	nobody.run("token recover thief --key "+filepath.Join(stranger, "authority.key"), 3, "not this fleet's")
	token := nobody.run("token recover rescued --key "+filepath.Join(s.dir, "authority.key"), 0)
	s.with("LODESTAR_TOKEN="+strings.TrimSpace(token)).run("audit", 0, "authority.key")
}

func TestAGroundRestoredElsewhereSendsNothingUntilItIsMoved(t *testing.T) {
	t.Parallel()
	s, file := newStation(t), filepath.Join(t.TempDir(), "backup")
	s.startMoon()
	s.run("backup "+file, 0)
	for index := range s.ground {
		s.killGround(index)
	}
	fleet := filepath.Join(s.dir, "..", "fleet.yaml")
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fleet))), "\n")
	write(t, fleet, "ground: {node: 1, addresses: "+addresses()+"}\n"+rest)
	s.init()
	s = s.with(environment(s.dir)...)
	s.restore(file)
	s.vouchSoon()
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	s.run("wait hello --timeout 2s", 5)
	for _, line := range []string{"replicas", "status", "alerts"} {
		s.shows(line, "sends nothing")
	}
	s.run("fleet apply "+s.dir, 3, "--move-ground")
	s.run("fleet apply --move-ground "+s.dir, 0, "takes the fleet over")
	s.run("wait hello", 0, "running")
}

func TestEveryRefusalIsAuditedOnceAndCanBeSearchedFor(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	viewer, plan := s.as("onlooker", "viewer"), filepath.Join(s.dir, "..", "contacts.ionrc")
	tinyDeploy(t, s.client(), "hello", "one", "mars")
	refused := []string{
		"deploy --cluster mars -f " + writeApp(t, 1), "remove hello --cluster mars", "token list", "token revoke admin",
		"contacts apply " + plan, "fleet apply " + s.dir, "export mars " + filepath.Join(t.TempDir(), "media"),
	}
	for _, line := range refused {
		viewer.run(line, 3)
	}
	viewer.run("history absent", 2)
	s.run("token create a/b", 2)
	s.run("deploy --cluster mars -f "+script(t, "", "  needs: {helo: 1}\n"), 2, `did you mean "hello"`)
	s.run("deploy --dry-run --cluster mars -f "+script(t, "", "  needs: {absent: 1}\n"), 2)
	// A retry that straddles two minutes is entered twice.
	entries := slices.CompactFunc(must(s.client().Audit(t.Context(), "", "", api.Page{})).Entries, func(a, b api.AuditEntry) bool { return a.Action == b.Action && a.Refused == b.Refused })
	if entries = slices.DeleteFunc(entries, func(e api.AuditEntry) bool { return e.Refused == "" }); len(entries) != len(refused)+2 {
		t.Errorf("%d refusals: %+v", len(entries), entries)
	}
	if found := s.send(s.browser(), http.MethodGet, "/v1/audit?limit=1&match=Refused+deploy+any+hello+mars", ""); !strings.Contains(found, "not a deployer of any app") {
		t.Errorf("the search found %s", found)
	}
}

func TestAReleaseThatCannotRunIsRefusedThroughTheAPIToo(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	client := s.client()
	submission := tinyDeploy(t, client, "hello", "one", "mars")
	submission.Spec.Command = []string{"./serve"}
	if _, err := client.Submit(t.Context(), submission); !strings.Contains(fmt.Sprint(err), "has no ./serve") {
		t.Errorf("a missing command gave %v", err)
	}
	submission.Spec.Runtime = "container"
	if _, err := client.Submit(t.Context(), submission); api.KindOf(err) != api.Invalid {
		t.Errorf("a plain archive as a container gave %v", err)
	}
}

// send makes a request of the first replica, and returns its status and answer.
func (s *station) send(client *http.Client, method, path, body string) string {
	request := must(http.NewRequestWithContext(s.t.Context(), method, s.url(0)+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.variable("LODESTAR_TOKEN"))
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		s.t.Fatalf("%s %.200s with %.500s: %v", method, path, body, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		s.t.Fatalf("%s %.200s: %v", method, path, err)
	}
	return fmt.Sprint(response.StatusCode, " ", string(answer))
}

func TestSignOnWaitsForAPersonAndTrustsNoMoreThanItMust(t *testing.T) {
	t.Parallel()
	var claims atomic.Value
	claims.Store(`"aud": "lodestar", "groups": ["flight"]`)
	provider := newIdentityProvider(t, &claims)
	s := newStation(t).with("SSL_CERT_FILE=" + provider.certificate)
	for index := range s.ground {
		s.killGround(index)
		s.startGround(index)
	}
	ada, enable := s.with("LODESTAR_TOKEN="), "sso enable --client-id lodestar --issuer "+provider.issuer
	s.run(enable, 0)
	s.run("sso grant flight --role viewer", 0)
	ada.run("login --sso --addr "+s.url(0), 0)
	s.run("sso disable", 0)
	s.run(enable, 0)
	s.run("sso grant flight --role viewer", 0)
	ada.run("status", 3, "has ended")

	provider.slowUntil.Store(time.Now().Add(7 * time.Second).UnixMilli())
	if steps := s.send(s.browser(), http.MethodPost, "/v1/sessions/device", `{"hash": "`+strings.Repeat("1", 64)+`"}`); !strings.Contains(steps, `"done":true`) {
		t.Errorf("a slow sign-on gave %s", steps)
	}

	claims.Store(`"aud": ["lodestar", "wiki"], "groups": ["flight"]`)
	ada.run("login --sso", 3, "wiki")
	claims.Store(`"aud": "lodestar", "groups": ["flight"]`)
	provider.withdrawn.Store(true)
	ada.run("login --sso --addr "+s.url(0), 3, "signature")
}

func TestTheAuditLogShowsWhatARefusedTeamTried(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("apply -f "+scriptWith(t, "true", "  targets: {clusters: [mars]}"), 0)
	team := s.as("nav", "deployer --app nav-*")
	for _, command := range []string{"remove hello --cluster mars --purge", "token create bob --role admin", "machines retire mars 0", "rollback --change 1"} {
		team.run(command, 3)
	}
	s.run("audit --by nav", 0, "its data", "bob", "machine 0")
	s.run("audit --app hello --match rollback", 0, "mars", "to undo change 1")
	s.run("token revoke nav", 0)
	team.run("rollback --change 1 --cluster mars", 3)
	s.run("audit --app hello --match revoked", 0, "rollback")
}
