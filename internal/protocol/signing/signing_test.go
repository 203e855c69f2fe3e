package signing_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

var (
	root    = keys.SeededAuthority(1)
	release = digest.Of([]byte("release"))
	both    = root.State(signing.Claim{Policy: &signing.Policy{Serial: 1, Signed: []spec.Class{spec.Upgrades, spec.Privileged}}})
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKey() ssh.Signer {
	_, private, _ := ed25519.GenerateKey(nil)
	return must(ssh.NewSignerFromKey(private))
}

func signerOf(key ssh.Signer) *signing.Signer {
	return &signing.Signer{Name: "ops", Key: key.PublicKey().Marshal()}
}

func privileged() spec.App {
	app := spec.DefaultApp()
	app.Command, app.Devices, app.Env = []string{"./run"}, []string{"/dev/ttyS0"}, map[string]string{"AUTH": "on", "ZONE": "a"}
	app.Overrides = []spec.Override{{Clusters: []string{"mars"}, Env: map[string]string{"ZONE": "b", "EXTRA": "1"}, Replicas: 5}}
	return app
}

// sent is the app as a ground with some rules sends it to a cluster.
func sent(ground signing.Rules, key ssh.Signer, cluster string) (spec.App, error) {
	build := signing.NewBuild("gps", []digest.Sum{release}, privileged(), []string{"TOKEN"})
	approved, err := ground.OpenBuild(wire.Encode(must(signing.Sign(key, signing.Claim{Build: &build}))))
	app := privileged().For(cluster, nil)
	app.Sealed, app.Signature = map[string][]byte{"TOKEN": {1}}, approved.Signature
	return must(wire.Decode[spec.App](wire.Encode(app))), err
}

func TestASignatureCoversWhatRunsAndNotWhere(t *testing.T) {
	rules := signing.Read(root.Public(), []signing.Statement{both})
	for name, c := range map[string]struct {
		edit    func(*spec.App)
		refusal string
	}{
		"nothing":              {func(*spec.App) {}, ""},
		"replicas":             {func(a *spec.App) { a.Replicas, a.Machines = 9, map[string]string{"a": "b"} }, ""},
		"what the ground adds": {func(a *spec.App) { a.Derived.Foreign = 1 }, ""},
		"the command":          {func(a *spec.App) { a.Command = []string{"sh"} }, "other settings"},
		"a hook":               {func(a *spec.App) { a.Hooks.BeforeRollout = []string{"sh"} }, "other settings"},
		"a file":               {func(a *spec.App) { a.Files = map[string]spec.File{"rc": {}} }, "other settings"},
		"a new variable":       {func(a *spec.App) { a.Env["LD_PRELOAD"] = "x" }, "other settings"},
		"one as a secret":      {func(a *spec.App) { a.Sealed["LD_PRELOAD"] = nil }, "other settings"},
		"a dropped variable":   {func(a *spec.App) { delete(a.Env, "AUTH") }, "other settings"},
		"an overridden one":    {func(a *spec.App) { a.Env["ZONE"] = "c" }, "other settings"},
		"that one dropped":     {func(a *spec.App) { delete(a.Env, "ZONE") }, "other settings"},
		"no signature":         {func(a *spec.App) { a.Signature = nil }, "not signed"},
		"a damaged signature":  {func(a *spec.App) { a.Signature[len(a.Signature)-1] ^= 1 }, "damaged"},
	} {
		for _, cluster := range []string{"mars", "moon"} {
			app := must(sent(rules, root.Signer(), cluster))
			c.edit(&app)
			if err := rules.Check("gps", release, app); (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
				t.Errorf("%s on %s: got %v, want %q", name, cluster, err, c.refusal)
			}
		}
	}
	app := must(sent(rules, root.Signer(), "mars"))
	if rules.Check("other", release, app) == nil || rules.Check("gps", digest.Of(nil), app) == nil {
		t.Error("the signature serves another app, or another release")
	}
}

func TestASiteNeedsOnlyTheRootsKeyToBelieveASigner(t *testing.T) {
	site := signing.Read(root.Public(), []signing.Statement{both})
	for _, key := range []ssh.Signer{
		newKey(), must(ssh.NewSignerFromKey(must(rsa.GenerateKey(rand.Reader, 2048)))), must(ssh.NewSignerFromKey(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))),
	} {
		if _, err := sent(site, key, "mars"); !strings.Contains(fmt.Sprint(err), "not one of the fleet's signers") {
			t.Errorf("with no grant: %v", err)
		}
		app := must(sent(site.With(root.State(signing.Claim{Grant: signerOf(key)})), key, "mars"))
		if err := site.Check("gps", release, app); err != nil {
			t.Errorf("%s: %v", key.PublicKey().Type(), err)
		}
		if err := site.With(root.State(signing.Claim{Revoke: signerOf(key)})).Check("gps", release, app); !strings.Contains(fmt.Sprint(err), "revoked") {
			t.Errorf("after a revocation: %v", err)
		}
	}
}

func TestOnlyTheRootMakesRules(t *testing.T) {
	ops, thief, otherRoot := newKey(), newKey(), keys.SeededAuthority(2)
	site := signing.Read(root.Public(), []signing.Statement{both, root.State(signing.Claim{Grant: signerOf(ops)})})
	for _, forger := range []ssh.Signer{ops, thief, otherRoot.Signer()} {
		for _, claim := range []signing.Claim{{Grant: signerOf(thief)}, {Revoke: signerOf(ops)}, {Policy: &signing.Policy{Serial: 9}}} {
			if after := site.With(must(signing.Sign(forger, claim))); len(after.Statements) != 2 || len(after.Signers) != 1 || !after.Requires(privileged()) {
				t.Errorf("a forged statement gave %+v", after)
			}
		}
	}
	stolenGround := signing.Read(otherRoot.Public(), []signing.Statement{otherRoot.State(signing.Claim{Grant: signerOf(thief)})})
	if site.Check("gps", release, must(sent(stolenGround, thief, "mars"))) == nil {
		t.Error("another root's grant was believed")
	}
	later := site.With(root.State(signing.Claim{Policy: &signing.Policy{Serial: 2}}))
	if later.Requires(privileged()) || later.With(both).Requires(privileged()) {
		t.Error("an earlier policy holds over a later one")
	}
}

func TestALaterCharterTurnsNoCheckOff(t *testing.T) {
	fleet := spec.Fleet{Ground: spec.Site{Node: 1}, Clusters: []spec.Cluster{{Site: spec.Site{Name: "mars", Node: 2}}}}
	ring := keys.NewRing(root.Private(fleet.Clusters[0].Site), root.Charter(fleet, nil).WithStatements([]signing.Statement{both}))
	stolen := root.Charter(fleet, nil)
	stolen.Version, stolen.Members[1].Level = 2, level.Previous
	if ring.Adopt(stolen); ring.CheckSigned("gps", release, privileged()) == nil {
		t.Error("a charter with no statements and a lower level let an unsigned app in")
	}
}

func TestAJobsSignatureCoversItsRun(t *testing.T) {
	job, release := spec.DefaultApp(), digest.Of([]byte("release"))
	job.Job, job.Command = true, []string{"migrate"}
	build := signing.NewBuild("db", []digest.Sum{release}, job, nil)
	for _, app := range []spec.App{job, job.AsRun()} {
		if err := build.Covers("db", release, app, nil); err != nil {
			t.Errorf("with the hooks %v: %v", app.Hooks, err)
		}
	}
	if job.Hooks.BeforeRollout = []string{"steal"}; build.Covers("db", release, job, nil) == nil {
		t.Error("it covers another hook")
	}
}
