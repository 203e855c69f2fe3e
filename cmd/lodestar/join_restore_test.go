package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/release"
)

func TestAGroundThatHasForgottenATicketGetsItBackFromTheSite(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.install(append(three("ground"), "relay/orbiter")...)
	k, backup := withSigner(in), filepath.Join(in.dir, "ground.bak")
	in.operate("backup", backup)
	for node, name := range map[int]string{4: "near", 5: "far"} {
		fleet += fmt.Sprintf("- {name: %s, node: %d, machines: 1, quota: 1GB, addresses: %s}\n", name, node, loopbacks(1))
	}
	describe := func() {
		in.operate("fleet", "apply", write(t, filepath.Join(in.dir, "fleet.yaml"), fleet))
		in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 2}, [2]int{1, 4}, [2]int{2, 5})))
	}
	describe()
	for _, site := range []string{"near", "far"} {
		k.join(k.ticket(site), site, "--as", "controller,agent")
	}
	in.operate("deploy", "-f", secretApp(t, 1, ""), "--cluster", "near,far")
	in.operate("wait", "hello")

	restore := func() {
		for _, replica := range three("ground") {
			in.running[replica].interrupt().exits(0)
			must(0, release.Remove(in.node(replica).Data))
		}
		start(t, nil, "restore", backup, "--config", in.node("ground/0").Path()).exits(0)
		for _, replica := range three("ground") {
			in.start(replica)
		}
		eventually(t, "the replicas to wait", func() bool {
			asked := start(t, environment(in.out), "replicas")
			<-asked.Done
			return strings.Count(asked.printed(), "waiting") == 3
		})
		in.operate("replicas", "vouch")
		describe()
	}
	restore()
	in.operate("keys", "resume")
	for _, site := range []string{"near", "far"} {
		k.awaitKey(site, "ticket-1", api.KeyGood)
	}

	t.Log("After a second restore the relay says the same again. The other site is given a needless ticket while it is away.")
	in.running["near/agent"].interrupt().exits(0)
	restore()
	in.operate("keys", "resume")
	k.ticket("near", "--name", "needless")
	in.start("near/agent")
	for _, site := range []string{"near", "far"} {
		k.awaitKey(site, "ticket-1", api.KeyGood)
	}
	in.operate("deploy", "-f", secretApp(t, 2, ""), "--cluster", "near,far")
	in.awaitInstances(2, 2)
}

func TestASiteThatInitWroteIsInstalledByTicketAndReturnsByMedia(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{2, 4}))
	in.out = t.TempDir()
	in.init(fleet + fmt.Sprintf("- {name: buoy, node: 4, machines: 1, quota: 1GB, addresses: %s}\n", loopbacks(1)))
	in.install(append(three("ground"), "relay/orbiter")...)
	k := withSigner(in)
	ticket := k.ticket("buoy")
	in.operate("deploy", "-f", secretApp(t, 1, ", hooks: {beforeRollout: [\"true\"]}"), "--cluster", "buoy")
	first := k.join(ticket, "first", "--as", "controller,agent")[0]
	in.operate("wait", "hello")
	in.awaitInstances(1, 1)

	t.Log("With no link, a new computer joins with a ticket that the site never heard of.")
	in.running["relay/orbiter"].interrupt().exits(0)
	in.running[first].kill()
	second := k.join(k.ticket("buoy"), "second", "--as", "controller,agent", "--again", "--name", "second")[0]
	reports := filepath.Join(in.dir, "reports.media")
	eventually(t, "the media to bring its key", func() bool {
		<-start(t, nil, "export", "ground", reports, "--config", in.node(second).Path()).Done
		<-start(t, environment(in.out), "import", reports).Done
		return strings.Contains(in.operate("keys", "buoy"), "second")
	})
}
