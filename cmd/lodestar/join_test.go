package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/family"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// keyed is an installation with a signer.
type keyed struct {
	*installation
	ops string
}

func withSigner(in *installation) keyed {
	ops, _ := writeKey(in.t, "ops")
	in.operate("keys", "grant", ops+".pub", "--key", filepath.Join(in.out, "authority.key"))
	in.t.Cleanup(func() {
		for version := range 5 {
			family.Signal(syscall.SIGKILL, livingInstancesOf(in.computers, version)...)
		}
	})
	return keyed{in, ops}
}

func (k keyed) says(status int, words string, args ...string) {
	k.t.Helper()
	if said := launch(k.t, []string{k.program}, environment(k.out), args...).exits(status); !strings.Contains(said, words) {
		k.t.Fatalf("%v said %q, without %q", args, said, words)
	}
}

func (k keyed) ticket(args ...string) string {
	k.t.Helper()
	return write(k.t, filepath.Join(k.t.TempDir(), "site.ticket"), k.operate(slices.Concat([]string{"ticket", "--key", k.ops}, args)...))
}

// join has no token. It starts the nodes that it writes, and returns them.
func (k keyed) join(ticket, computer string, args ...string) (targets []string) {
	k.t.Helper()
	out := filepath.Join(k.computers, computer)
	launch(k.t, []string{k.program}, nil, slices.Concat([]string{"join", ticket, "--out", out}, args)...).exits(0)
	for _, entry := range must(os.ReadDir(out)) {
		targets = append(targets, computer+"/"+entry.Name())
		k.start(computer + "/" + entry.Name())
	}
	return targets
}

// secretApp writes one whose instances note their process only if they were given the secret.
func secretApp(t *testing.T, version int, more string) string {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "files", "run.sh"), fmt.Sprintf("[ $WORD = word%d ] && echo $$ >\"$LODESTAR_DATA/pid.%[1]d\"\nexec sleep 600\n", version))
	write(t, filepath.Join(dir, "word"), fmt.Sprint("word", version))
	return write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: hello}\nspec: {artifact: files, command: [sh, run.sh], replicas: all, secrets: {WORD: {file: word}}, "+
		"rollout: {minHealthy: 200ms, deadline: 100h}"+more+"}\n")
}

func (k keyed) awaitKey(site, name, state string) (found api.Key) {
	k.t.Helper()
	eventually(k.t, fmt.Sprintf("%s/%s to be %s", site, name, state), func() bool {
		return slices.ContainsFunc(ask[api.SiteKeys](k.installation, "keys", site).Keys, func(key api.Key) bool {
			found = key
			return key.Name == name && key.State == state
		})
	})
	return found
}

// admits reports whether a node answers a client on the LAN.
func admits(node config.Node, secure *tls.Config) bool {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
	response, err := client.Get("https://" + node.Listen.Plus(config.ContentPort).String() + "/process")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// ringOf has all that is on a node's disk, and hears some more.
func ringOf(node config.Node, overheard ...signing.Statement) *keys.Ring {
	credentials := must(node.Credentials())
	ring := keys.OpenRing(credentials.Site, must(config.ReadCharter(node.Dir)).Charter, keys.Keeping{Own: credentials.OwnFile.Own})
	ring.Learn(overheard)
	return ring
}

func TestASiteJoinsWithNoRootKeyAndASpareWithNoLink(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.install(append(three("ground"), "relay/orbiter")...)
	k := withSigner(in)
	must(0, os.Remove(filepath.Join(in.out, "authority.key")))
	// The hook would fail on a site that took itself for one that has lost its disks.
	app := secretApp(t, 1, ", hooks: {beforeRollout: [\"true\"]}, targets: {labels: {kind: ship}}")
	fleet = strings.Replace(fleet, "name: mars,", "name: mars, labels: {kind: ship},", 1)
	in.operate("fleet", "apply", write(t, filepath.Join(in.dir, "fleet.yaml"), fleet))
	in.operate("apply", "-f", app)

	fleet += fmt.Sprintf("- {name: aurora, node: 4, machines: 2, quota: 1GB, labels: {kind: ship}, addresses: %s}\n", loopbacks(1))
	k.says(0, "lodestar ticket aurora", "fleet", "apply", write(t, filepath.Join(in.dir, "fleet.yaml"), fleet))
	in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{2, 4})))
	k.says(0, "Waiting for a ticket: aurora", "keys")
	k.says(0, "aurora", "alerts")
	k.says(3, "first run `lodestar ticket aurora`", "apply", "-f", app)
	stranger, _ := writeKey(t, "stranger")
	k.says(3, "not one of the fleet's signers", "ticket", "aurora", "--key", stranger)
	ticket, crew := k.ticket("aurora"), k.ticket("aurora", "--agents-only")
	if !slices.ContainsFunc(ask[[]api.Alert](in, "alerts"), func(a api.Alert) bool {
		return a.Kind == api.AppLacking && strings.Contains(a.Subject+a.Message, "aurora")
	}) {
		t.Errorf("no alert names the new site:\n%s", in.operate("alerts"))
	}

	t.Log("The ground seals a secret to a site that it has never heard.")
	in.operate("apply", "-f", app)
	k.says(2, "--as agent", "join", crew, "--as", "controller", "--out", t.TempDir())
	k.join(ticket, "bridge", "--as", "controller,agent")
	k.says(2, "--again", "join", ticket, "--as", "controller,agent", "--out", filepath.Join(in.computers, "bridge"))
	in.awaitInstances(1, 1)

	t.Log("With the link down, the site numbers a spare, and gives it the app.")
	in.running["relay/orbiter"].interrupt().exits(0)
	spare := k.join(crew, "spare", "--name", "spare")[0]
	in.awaitInstances(1, 2)
	if number := in.node(spare).Index; number != 1 {
		t.Errorf("the spare is machine %d", number)
	}
	in.start("relay/orbiter")
	k.awaitKey("aurora", "spare", api.KeyGood)
	in.operate("wait", "hello", "--cluster", "aurora")

	t.Log("Its revocation ends its session.")
	k.says(0, "revoke the machine spare", "keys", "revoke", "aurora/spare", "--key", k.ops)
	eventually(t, "the spare to be down", func() bool { return strings.Contains(in.operate("alerts"), "aurora/machine/1") })

	t.Log("What a signer did outlasts it only by choice.")
	k.says(3, "only this fleet's authority.key", "keys", "replace", "ops", stranger+".pub", "--renew", "all", "--key", k.ops)
	k.says(3, "grants the ticket ticket-1", "keys", "revoke", "ops", "--key", k.ops)
}

func TestARelayAndThreeControllersJoinBeforeAnyKnowsTheOthersKey(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.install(three("ground")...)
	k, tickets := withSigner(in), t.TempDir()
	fleet = strings.Replace(fleet, "clusters:", relayLine("hub", 4)+"clusters:", 1) + clusterLine("aurora", 5)
	in.operate("fleet", "apply", write(t, filepath.Join(in.dir, "fleet.yaml"), fleet))
	in.operate("ticket", "aurora", "hub", "--out", tickets, "--key", k.ops)
	k.join(filepath.Join(tickets, "hub.ticket"), "hub")
	for number, roles := range []string{"controller,agent", "controller", "controller"} {
		k.join(filepath.Join(tickets, "aurora.ticket"), fmt.Sprint("aurora", number), "--as", roles, "--number", fmt.Sprint(number))
	}
	in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 4}, [2]int{4, 5})), "--epoch", in.clock.Epoch.Format(time.RFC3339))
	in.operate("deploy", "-f", secretApp(t, 1, ""), "--cluster", "aurora")
	in.awaitInstances(1, 1)
	k.awaitKey("aurora", "machine/0", api.KeyGood)
}

func TestTheCopyOfARevokedControllerReadsNothingNewAndIsNotBelieved(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	k := withSigner(in)
	in.operate("deploy", "-f", secretApp(t, 1, ""), "--cluster", "mars")
	in.awaitInstances(1, 1)
	for _, name := range three("controller") {
		k.awaitKey("mars", name, api.KeyGood)
	}
	stolen, honest, machine := in.node("cluster/mars/controller/1"), in.node("cluster/mars/controller/0"), in.node("cluster/mars/machine/0")
	in.running[stolen.Target()].kill()
	if !admits(honest, must(stolen.LAN())) || !admits(machine, must(stolen.LAN())) {
		t.Fatal("a controller is refused before its revocation")
	}

	ticket := k.ticket("mars")
	k.says(0, "stays good", "keys", "revoke", "mars/controller/1", "--key", k.ops)
	eventually(t, "the site to refuse the stolen disk", func() bool { return !admits(honest, must(stolen.LAN())) && !admits(machine, must(stolen.LAN())) })
	in.operate("deploy", "-f", secretApp(t, 2, ""), "--cluster", "mars")
	in.operate("wait", "hello")
	in.awaitInstances(2, 1)

	// The thief hears every statement, since they are public.
	public := must(wire.Decode[[]signing.Statement](ask[api.SiteKeys](in, "keys", "mars").Statements))
	public = append(public, must(config.ReadCharter(honest.Dir)).Charter.Ground().Statements...)
	relay, said := ringOf(in.node("relay/orbiter")), []byte("said")
	sealed := must(relay.Seal(3, "label", said))
	for who, ring := range map[string]*keys.Ring{"honest": ringOf(honest), "deaf thief": ringOf(stolen), "thief": ringOf(stolen, public...)} {
		_, unread := ring.Unseal("label", sealed)
		if believed := relay.Verify(3, said, ring.Sign(said)); believed != (who == "honest") || (unread == nil) != (who == "honest") {
			t.Errorf("the %s is believed: %v, and cannot read: %v", who, believed, unread)
		}
	}

	t.Log("A new computer takes its place by ticket, and is needed for a majority. The agent is still init's.")
	replacement := k.join(ticket, "replacement", "--as", "controller", "--number", "1")[0]
	eventually(t, "the replacement to be ready", func() bool { return stage.Health(in.node(replacement)).Ready })
	if !admits(in.node(replacement), must(machine.LAN())) || admits(in.node(replacement), must(stolen.LAN())) {
		t.Error("the replacement refuses the agent, or admits the stolen disk")
	}
	in.running[honest.Target()].kill()
	in.operate("deploy", "-f", secretApp(t, 3, ""), "--cluster", "mars")
	in.operate("wait", "hello")
	in.awaitInstances(3, 1)

	t.Log("The signer is replaced, and what it did stays in force.")
	next, _ := writeKey(t, "next")
	k.says(0, "revoke the signer ops", "keys", "replace", "ops", next+".pub", "--renew", "all", "--key", filepath.Join(in.out, "authority.key"))
	k.awaitKey("mars", "controller/1", api.KeyRevoked)
	in.operate("deploy", "-f", secretApp(t, 4, ""), "--cluster", "mars")
	in.operate("wait", "hello")
	in.awaitInstances(4, 1)
	if admits(in.node(replacement), must(stolen.LAN())) {
		t.Error("the stolen disk has outlasted the signer who revoked it")
	}
}

func TestASilentSiteIsRotatedOverALinkThatWorksOneWay(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.install(append(three("ground"), "relay/orbiter")...)
	k := withSigner(in)
	fleet += fmt.Sprintf("- {name: buoy, node: 4, machines: 1, quota: 1GB, addresses: %s}\n", loopbacks(1))
	in.operate("fleet", "apply", write(t, filepath.Join(in.dir, "fleet.yaml"), fleet))
	in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 2})+"a contact +0 +86400 2 4 1000000\na range +0 +86400 2 4 0\n"))
	ticket := k.ticket("buoy")
	buoy := k.join(ticket, "buoy", "--as", "controller,agent")[0]
	in.operate("deploy", "-f", secretApp(t, 1, ""), "--cluster", "buoy")
	in.awaitInstances(1, 1)

	t.Log("While it is off, its key changes twice, and so do the relay's and the ground's.")
	in.running[buoy].interrupt().exits(0)
	for _, site := range []string{"buoy", "orbiter", "ground", "buoy"} {
		before := ask[api.SiteKeys](in, "keys", site).InUse
		in.operate("keys", "rotate", site, "--key", k.ops)
		eventually(t, "a new key for "+site, func() bool { return !slices.Contains([]string{before, ""}, ask[api.SiteKeys](in, "keys", site).InUse) })
	}
	in.operate("deploy", "-f", secretApp(t, 2, ""), "--cluster", "buoy")
	in.start(buoy)
	in.awaitInstances(2, 1)
	if heard := ask[api.SiteKeys](in, "keys", "buoy").Heard; heard != nil {
		t.Fatalf("the link is not one-way: the site was heard at %v", heard)
	}

	t.Log("Once it is heard, its first key is revoked.")
	k.says(2, "no member has been heard with a new key", "keys", "revoke", "buoy", "--superseded", "--key", k.ops)
	in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 4})))
	eventually(t, "its successor", func() bool {
		return slices.ContainsFunc(ask[api.SiteKeys](in, "keys", "buoy").Keys, func(key api.Key) bool { return key.Follows != "" })
	})
	k.says(0, "revoke the member controller/0", "keys", "revoke", "buoy", "--superseded", "--key", k.ops)
	in.operate("deploy", "-f", secretApp(t, 3, ""), "--cluster", "buoy")
	in.operate("wait", "hello")
	in.awaitInstances(3, 1)
}
