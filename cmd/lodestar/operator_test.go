package main

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
)

func (s *station) startMoon() { s.startCluster("moon") }

func (s *station) startCluster(name string) (controllers []command) {
	for index := range 3 {
		controllers = append(controllers, start(s.t, nil, "controller", "--config", s.config(fmt.Sprint("cluster/", name, "/controller/", index))))
	}
	s.letAppsIn()
	start(s.t, nil, "agent", "--config", s.config("cluster/"+name+"/machine/0"))
	return controllers
}

// letAppsIn opens the directories to the user that an agent that is root runs apps as.
func (s *station) letAppsIn() {
	for dir := s.dir; dir != filepath.Clean(os.TempDir()); dir = filepath.Dir(dir) {
		if err := os.Chmod(dir, 0o755); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *station) keepsOffItsDisks(secrets ...string) {
	_ = filepath.WalkDir(filepath.Join(s.dir, "ground"), func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		for _, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) {
				s.t.Errorf("%s holds %s", path, secret)
			}
		}
		return nil
	})
}

// script writes an app that runs a shell script, with more lines of spec.
func script(t *testing.T, text, more string) string {
	t.Helper()
	return scriptWith(t, text, "  rollout: {minHealthy: 200s, deadline: 5h}\n"+more)
}

// These limits outlast a test's patience at any speed. On a fast clock, the default deadline
// is ten real seconds, and the default minHealthy a tenth of one.
const (
	// neverLate keeps an instance from failing by being slow to start.
	neverLate = "rollout: {deadline: 100h}"
	// neverProven keeps it from passing by being slow to exit, too.
	neverProven = "rollout: {minHealthy: 100h, deadline: 100h}"
)

// failingScript writes an app that runs a shell script until it has exited too often.
func failingScript(t *testing.T, text string) string {
	t.Helper()
	return scriptWith(t, text, "  "+neverProven+"\n")
}

func scriptWith(t *testing.T, text, spec string) string {
	t.Helper()
	dir := t.TempDir()
	write(t, filepath.Join(dir, "files", "run.sh"), text)
	return write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: hello}\nspec:\n  artifact: files\n  command: [sh, run.sh]\n"+spec)
}

func TestACanaryFailsAndIsRolledBack(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	secret := rand.Text()
	good := script(t, `echo "at $PLACE, with a key of ${#KEY}"; exec sleep 600`,
		"  secrets: {KEY: {env: MY_KEY}}\n  overrides: [{labels: {ring: canary}, env: {PLACE: tycho}}]\n")
	s.run("deploy --cluster moon,mars -f "+good, 2, "MY_KEY")
	s.with("MY_KEY="+secret).run("deploy --cluster moon,mars -f "+good, 0, "generation 1")
	s.run("wait hello --cluster moon", 0, "running")
	s.run("wait hello --timeout 100ms", 5)
	s.shows("logs hello --cluster moon --wait", "at tycho, with a key of 26")
	s.keepsOffItsDisks(secret)

	s.run("deploy --cluster moon,mars --wave ring=canary -f "+failingScript(t, `printf 'boom \033[2J\n'; exit 1`), 0, "after wave 1")
	s.run("wait hello --generation 2", 4, "halted: it failed on moon")
	s.shows("explain hello --cluster moon", `boom \x1b[2J`)
	s.run("rollback hello --cluster moon,mars -m \x1b[31mred", 0, "back to generation 1")
	s.run("wait hello --cluster moon", 0, "running")
	s.run("history hello", 0, "failed on moon", `\x1b[31mred`)
	s.run("restart hello --cluster moon --wait", 0, "done")
	early := start(t, s.env, strings.Fields("wait hello --cluster moon --generation 4 --timeout 10m")...)
	s.run("remove hello -l ring=canary", 0)
	early.exits(0)
	s.run("wait hello --cluster moon", 0, "removed")
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	app := script(t, "exec sleep 600", "")
	deploy := "deploy --cluster mars -f " + app
	s.run(deploy+" --dry-run", 0, "would be generation 1")
	s.run("status -o json", 0, "[]")
	for range 2 {
		s.run(deploy+" --if-generation 0 --request-id first -o json", 0, `"generation": 1`, `"eta": "`)
	}
	s.run(deploy+" --if-generation 0", 3, "is 1, not 0")
	s.run("status hello -o json", 0, `"observed": null`)
	s.run("rollback hello --cluster mars", 3, "no earlier release")
	s.run("wait hello --generation 7", 2, "no generation 7")
	s.run("wait hello --generation 7 --timeout 500ms", 5, "no generation 7")
	s.run("deploy --cluster marz -f "+app, 2, `did you mean "mars"`)
	s.run(deploy+" --artifact "+write(t, filepath.Join(t.TempDir(), "cut.tar.gz"), "\x1f\x8b\x08"), 2)

	noise := make([]byte, 1_000_001)
	rand.Read(noise)
	s.run(deploy+" --artifact "+filepath.Dir(write(t, filepath.Join(t.TempDir(), "big"), string(noise))), 3, "over the quota of mars", "bytes")
	_ = filepath.WalkDir(filepath.Join(s.dir, "ground"), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, noise[:64]) {
			t.Errorf("the refused release was uploaded to %s", path)
		}
		return nil
	})

	token := s.run("token create bo --role deployer --app hel* --cluster mars", 0)
	bo := s.with("LODESTAR_TOKEN=" + token)
	bo.run(deploy, 0, "generation 2")
	bo.run(deploy+" --priority urgent", 3, "urgent")
	bo.run("deploy --cluster moon -f "+app, 3, "not a deployer")
	bo.run("remove hello -l ring=main --priority urgent", 3)
	bo.run("token create eve --role admin", 3, "not an admin")
	bo.run("backup "+filepath.Join(t.TempDir(), "backup"), 3)
	s.run("audit --by bo", 0, "REFUSED: bo may not send", "REFUSED: bo is not a deployer of hello on moon")
	bo.run("login", 0, "Logged in as bo")
	remembered := s.with("LODESTAR_ADDR=", "LODESTAR_TOKEN=", "LODESTAR_CACERT=")
	remembered.run("status", 0, "hello")
	remembered.shows("__complete status h", "hello")
	s.run("token revoke bo", 0)
	remembered.run("status", 3, "revoked")
}

func TestThePlanAndTheFleetChangeWhileRunning(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	var text string
	for _, link := range []string{"1 2", "2 1"} {
		text += fmt.Sprintf("a contact +0 +720000 %s 50000\na range +0 +720000 %s 0\n", link, link)
	}
	plan := write(t, filepath.Join(t.TempDir(), "plan.ionrc"), text+"a contact +3600 +4000 1 3 1000\na range +3600 +4000 1 3 60\n")
	s.run("contacts apply --dry-run "+plan, 0, "ground to moon: 1 contacts added and 1 dropped", "mars gets this plan too late", "no planned contact leads back from mars", "Nothing was saved")
	s.run("contacts apply "+write(t, plan+".bad", "a contact +0 soon 1 2 5\n"), 2, "plan.ionrc.bad:1")
	s.run("contacts apply --epoch 2001-01-01T00:00:00Z "+plan, 2, "no contact from the ground")
	s.run("contacts apply "+plan, 0, "Saved")
	s.run("contacts apply --merge "+write(t, plan+".part", "a contact +3600 +3700 3 1 2000\na range +3600 +3700 3 1 60\n"), 0, "mars to ground: 1 contacts added and 0 dropped")
	s.run("contacts get", 0, " 1 3 1000\n", " 3 1 2000\n")
	s.run("contacts apply "+write(t, plan+".got", must(s.client().Plan(t.Context())).Text), 0, "Nothing changes")
	s.run("contacts --site moon", 0, "50 kB/s")

	file := filepath.Join(s.dir, "..", "fleet.yaml")
	write(t, file, strings.ReplaceAll(string(must(os.ReadFile(file))), "name: moon,", "name: moon, sendAhead: never,"))
	s.run("fleet apply "+file, 0, "moon: sendAhead never", "Saved")
	s.run("fleet apply "+s.dir, 3, "Run init with the newest file")
	s.run("fleet apply "+write(t, file+".signed", string(must(os.ReadFile(file)))+"\nsigned: []\n"), 3, "only the root")
	edited := strings.NewReplacer("name: mars, node: 3", "name: titan, node: 4", "quota: 1MB", "quota: 2MB").Replace(string(must(os.ReadFile(file))))
	write(t, file, edited)
	s.run("fleet apply --dry-run --retire mars "+file, 0, "no node of titan can join until you make its ticket")
	write(t, filepath.Join(s.dir, "..", "contacts.ionrc"), text)
	s.init()
	s.run("fleet apply "+s.dir, 3, "--retire mars")
	s.run("fleet apply --retire mars "+s.dir, 0, "add cluster titan", "retire cluster mars", "moon: quota 2 MB, from 1 MB", "no planned contact reaches titan")
	s.run("fleet apply "+s.dir, 0, "Nothing changes")
	s.run("clusters", 0, "titan")
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	s.run("wait hello", 0, "running")

	write(t, file, strings.Replace(edited, "{node: 1,", "{node: 1, keyVersion: 1,", 1))
	s.init()
	s.run("fleet apply "+s.dir, 3, "restart them first")
	for index := range s.ground {
		s.killGround(index)
		s.startGround(index)
	}
	s.run("fleet apply "+s.dir, 0, "ground: key version 1")
	s.run("deploy --cluster moon -f "+writeApp(t, 2), 0)
	s.run("wait hello", 0, "running")
}

// identityProvider approves every device, with the claims that it is given.
type identityProvider struct {
	issuer, certificate string
	// slowUntil is when its person approves, in Unix milliseconds.
	slowUntil atomic.Int64
	// withdrawn takes the key that it signs with off its list.
	withdrawn atomic.Bool
	// userInfo is the map that its endpoint of that name gives.
	userInfo atomic.Value
}

func newIdentityProvider(t *testing.T, claims *atomic.Value) *identityProvider {
	p := &identityProvider{}
	key := must(rsa.GenerateKey(rand.Reader, 2048))
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		self := "https://" + r.Host
		signed := fmt.Sprintf(`{"iss": %q, "sub": "1", "iat": %d, "exp": %d, "email": "ada@example.com", "email_verified": true, %s}`,
			self, time.Now().Unix(), time.Now().Add(time.Hour).Unix(), claims.Load())
		answer, ok := map[string]map[string]any{
			"/.well-known/openid-configuration": {"issuer": self, "jwks_uri": self + "/keys", "token_endpoint": self + "/token", "device_authorization_endpoint": self + "/device", "userinfo_endpoint": self + "/userinfo"},
			"/device":                           {"device_code": "d", "user_code": "ABCD", "verification_uri": self, "interval": 1, "expires_in": 600},
			"/token":                            {"access_token": "a", "id_token": oidctest.SignIDToken(key, "k", oidc.RS256, signed)},
		}[r.URL.Path]
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/token" && time.Now().UnixMilli() < p.slowUntil.Load():
			w.WriteHeader(http.StatusBadRequest)
			answer = map[string]any{"error": "authorization_pending"}
		case r.URL.Path == "/device" && r.FormValue("client_id") != "lodestar":
			w.WriteHeader(http.StatusUnauthorized)
			answer = map[string]any{"error": "invalid_client"}
		case r.URL.Path == "/userinfo" && r.Header.Get("Authorization") == "Bearer a":
			answer, _ = p.userInfo.Load().(map[string]any)
		case !ok && p.withdrawn.Load():
			answer = map[string]any{"keys": []any{}}
		case !ok:
			keys.ServeHTTP(w, r)
			return
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(server.Close)
	p.issuer, p.certificate = server.URL, write(t, filepath.Join(t.TempDir(), "idp.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	return p
}

func TestSingleSignOn(t *testing.T) {
	t.Parallel()
	var claims atomic.Value
	claims.Store(`"aud": "lodestar", "groups": ["flight"]`)
	provider := newIdentityProvider(t, &claims)
	issuer, certificate := provider.issuer, provider.certificate
	s := newStation(t).with("SSL_CERT_FILE=" + certificate)
	for index := range s.ground {
		s.killGround(index)
		s.startGround(index)
	}
	ada := s.with("LODESTAR_TOKEN=")
	ada.run("login --sso", 2, "no single sign-on")
	s.run("sso enable --client-id lodestar --issuer "+issuer, 0)
	ada.run("login --sso", 3, "in no group")
	s.run("sso grant flight --role deployer --cluster mars", 0, "deployer on mars")
	ada.run("login --sso", 0, "ABCD", "Logged in as sso:ada@example.com")
	ada.run("deploy --cluster mars -f "+writeApp(t, 1), 0)
	s.run("history hello", 0, "sso:ada@example.com")

	s.run("sso enable --client-id lodestar --issuer "+issuer+"/", 2, "nothing was changed", "issuer")
	s.run("sso enable --client-id loadstar --issuer "+issuer, 2, "nothing was changed", "invalid_client")
	s.run("sso grant flight --role admin", 0)
	ada.run("sso enable --client-id lodestar --groups-claim roles --issuer "+issuer, 3, "ends every session", "token")
	ada.run("sso enable --client-id lodestar --scope groups --issuer "+issuer, 0)
	ada.run("status", 0, "hello")

	claims.Store(`"aud": "lodestar", "email_verified": null`)
	provider.userInfo.Store(map[string]any{"sub": "2", "groups": []string{"flight"}})
	ada.run("login --sso", 3, "someone else")
	provider.userInfo.Store(map[string]any{"sub": "1"})
	ada.run("login --sso", 3, "names no group", "--groups-claim")
	provider.userInfo.Store(map[string]any{"sub": "1", "groups": []string{"flight"}, "email": "ada@example.com", "email_verified": true})
	ada.run("login --sso", 0, "Logged in as sso:ada@example.com")
	claims.Store(`"aud": "lodestar", "_claim_names": {"groups": "src1"}, "_claim_sources": {"src1": {"endpoint": "https://graph.invalid"}}`)
	ada.run("login --sso", 3, "too many groups")
	claims.Store(`"aud": "lodestar", "email_verified": null, "groups": ["flight"]`)
	ada.run("login --sso", 0, "Logged in as sso:1")
	s.run("audit", 0, "as sso:ada@example.com, unverified")
	s.run("token revoke sso:ada@example.com", 0)
	ada.run("status", 3, "revoked")
	ada.run("login --sso", 0)

	claims.Store(`"aud": "another-client", "groups": ["flight"]`)
	ada.run("login --sso", 3, "audience")
	ada.run("status", 0, "hello")
	s.run("sso revoke flight", 0)
	ada.run("status", 3, "has ended")
}
