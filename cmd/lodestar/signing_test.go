package main

import (
	"crypto/ed25519"
	"crypto/rsa"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"lodestar/api"
	"lodestar/internal/node/config"
)

// writeKey writes an SSH key pair, and returns the private one's path.
func writeKey(t *testing.T, name string) (path string, private ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil)
	path = write(t, filepath.Join(t.TempDir(), name), string(pem.EncodeToMemory(must(ssh.MarshalPrivateKey(private, "")))))
	write(t, path+".pub", string(ssh.MarshalAuthorizedKey(must(ssh.NewPublicKey(public)))))
	return path, private
}

// serveAgent returns the variable that leads to an ssh-agent with one key.
func serveAgent(t *testing.T, private ed25519.PrivateKey) string {
	dir, keyring := must(os.MkdirTemp("", "agent")), agent.NewKeyring() // a test's own directory is too long for a socket
	must(0, keyring.Add(agent.AddedKey{PrivateKey: private}))
	listener := must(net.Listen("unix", filepath.Join(dir, "socket")))
	t.Cleanup(func() { _, _ = listener.Close(), os.RemoveAll(dir) })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = agent.ServeAgent(keyring, conn) // it ends when the client hangs up
			conn.Close()
		}
	}()
	return "SSH_AUTH_SOCK=" + listener.Addr().String()
}

func TestATokenAloneNeitherUpgradesNorShutsASiteOut(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	root := filepath.Join(in.out, "authority.key")
	ops, private := writeKey(t, "ops")
	tokenOnly := append(environment(in.out), config.SigningKeyVariable+"=", serveAgent(t, private))
	says := func(status int, words string, args ...string) {
		t.Helper()
		if said := start(t, tokenOnly, args...).exits(status); !strings.Contains(said, words) {
			t.Errorf("%v said %q, without %q", args, said, words)
		}
	}

	first := writeUpgrade(t, "first", "")
	says(3, "lodestar sign FILE", "deploy", "-f", first, "--cluster", "orbiter")
	says(0, "must be signed", "deploy", "-f", first, "--cluster", "orbiter", "--dry-run")
	says(3, "not one of the fleet's signers", "deploy", "-f", first, "--cluster", "orbiter", "--key", ops)
	says(3, "only this fleet's authority.key", "keys", "grant", ops+".pub", "--key", ops)
	says(0, "ops may sign", "keys", "grant", ops+".pub", "--key", root)
	says(0, "Signed", "sign", first, "--key", ops+".pub")
	says(0, "", "deploy", "-f", first, "--cluster", "orbiter")
	in.operate("wait", "lodestar")
	says(0, "signed by ops", "audit", "--match", "ops", "--app", "lodestar")
	write(t, filepath.Join(filepath.Dir(first), "bin", "more"), "")
	says(3, "another release", "deploy", "-f", first, "--cluster", "orbiter")

	t.Log("A relay that has lost its data returns to its program, though its signer has been revoked since.")
	says(0, "revoke the signer ops", "keys", "revoke", "ops", "--key", root)
	says(3, "whose key was revoked", "deploy", "-f", writeUpgrade(t, "next", ""), "--cluster", "orbiter", "--key", ops)
	relay := in.node("relay/orbiter")
	eventually(t, "the relay to keep the revocation", func() bool { return len(must(config.ReadCharter(relay.Dir)).Charter.Ground().Statements) == 2 })
	in.running["relay/orbiter"].interrupt().exits(0)
	must(0, os.RemoveAll(relay.Data))
	in.start("relay/orbiter")
	eventually(t, "its program", func() bool { return markOf(in.running["relay/orbiter"].PID) == "first" })

	t.Log("Privileged apps can be held to the same.")
	app := writeApp(t, 1)
	write(t, app, strings.Replace(string(must(os.ReadFile(app))), "spec: {", "spec: {targets: {clusters: [mars]}, devices: [/dev/null], overrides: [{clusters: [mars], env: {A: b}}], ", 1))
	says(0, "", "apply", "-f", app)
	fleet += "signed: [lodestar, privileged]\n"
	in.apply(fleet)
	says(3, "a device can be", "deploy", "-f", app, "--cluster", "mars")
	says(0, "since it is not signed", "apply", "-f", app, "--key", root)
	says(0, "", "deploy", "-f", app, "--cluster", "mars", "--key", root)
	in.operate("wait", "hello")
	if said := start(t, tokenOnly, "apply", "-f", app).exits(0); strings.Contains(said, "signed") {
		t.Errorf("apply said %q of a signed app", said)
	}
	says(3, "signs nothing under --release", "deploy", "-f", app, "--release", "running", "--key", root)

	job := "kind: Job\nmetadata: {name: once}\nspec: {artifact: " + filepath.Dir(ops) + ", command: [/bin/true], devices: [/dev/null]}"
	says(0, "", "deploy", "-f", write(t, app+".job", job), "--cluster", "mars", "--key", root)
	in.operate("wait", "once")

	t.Log("Whoever signs needs no secret's value, and a weak key is not granted.")
	says(0, "Signed", "sign", write(t, app+".secret", strings.Replace(string(must(os.ReadFile(app))), "spec: {", "spec: {secrets: {S: {file: absent}}, ", 1)), "--key", root)
	short := must(ssh.NewPublicKey(&must(rsa.GenerateKey(nil, 1024)).PublicKey))
	says(2, "too weak", "keys", "grant", write(t, ops+"-short.pub", string(ssh.MarshalAuthorizedKey(short))), "--key", root)

	t.Log("A retirement is undone, and a revocation is not.")
	without := fleet[:strings.Index(fleet, "clusters:")] + "signed: [lodestar, privileged]\n"
	write(t, plan, alwaysOn([2]int{1, 2}))
	in.running["relay/orbiter"].interrupt().exits(0)
	in.operate("restart", "hello", "--cluster", "mars")
	in.apply(without, "--retire", "mars")
	in.start("relay/orbiter")
	if keys := ask[api.Keys](in, "keys"); !slices.Equal(keys.Retired, []string{"mars"}) || len(keys.Revoked) > 0 {
		t.Errorf("after a retirement: %+v", keys)
	}
	in.apply(strings.Replace(fleet, "storage: 1GB", "storage: 2GB", 1))
	in.deploy(2, "mars", 1)
	if asked := ask[[]api.Request](in, "requests"); len(asked) != 1 || !strings.Contains(asked[0].Clusters[0].Problem, "retired before it answered") {
		t.Errorf("the request from before the retirement: %+v", asked)
	}
	says(3, "whose key was revoked", "keys", "revoke", "mars", "--key", ops)
	says(0, "revoke cluster mars for good", "keys", "revoke", "mars", "--key", root)
	says(3, "shut out for good", "fleet", "apply", in.out, "--overwrite")
	in.apply(strings.Replace(without, "storage: 1GB", "storage: 3GB", 1))
}
