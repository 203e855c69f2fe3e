package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestar/api"
)

func TestAFleetFromBeforeTicketsComesToThemOverItsLinks(t *testing.T) {
	t.Parallel()
	installed, released, current := thirdProgram(t), releasedProgram(t), must(os.Executable())
	in, _, _ := newInstallationOf(t, installed)
	in.install(everyNode()...)
	deploy := func(version int) {
		t.Helper()
		in.operate("deploy", "-f", secretApp(t, version, ""), "--cluster", "mars")
		in.operate("wait", "hello")
		in.awaitInstances(version, 1)
	}
	deploy(1)
	in.reinstall(current, three("ground")...)
	k := withSigner(in)
	in.operate("deploy", "-f", writeUpgrade(t, "released", fmt.Sprintf(`exec %q "$@"`, released)), "--cluster", "orbiter,mars")
	in.operate("wait", "lodestar")
	k.says(3, "level 4", "ticket", "mars", "--key", k.ops)
	in.raise("ground", "orbiter", "mars")
	in.operate("deploy", "-f", writeUpgrade(t, "new", ""), "--cluster", "orbiter,mars")
	in.operate("wait", "lodestar")
	in.raise("orbiter", "mars")
	for _, name := range three("controller") {
		k.awaitKey("mars", name, api.KeyGood)
	}
	k.says(3, "fleet apply", "ticket", "mars", "--key", k.ops)
	in.operate("fleet", "apply", filepath.Join(in.dir, "fleet.yaml"))
	k.ticket("mars")

	t.Log("Until its first key is ended, the whole site comes back from its package.")
	in.program = installed
	in.wipeAndAwait("new", clusterNodes("mars")...)
	in.program = current
	deploy(2)

	t.Log("Afterwards, a node does.")
	k.says(3, "--despite-old-packages", "keys", "revoke", "mars", "--derived", "--key", k.ops)
	in.operate("keys", "revoke", "mars", "--derived", "--despite-old-packages", "--key", k.ops)
	deploy(3)
	in.program = installed
	in.wipeAndAwait("new", "cluster/mars/controller/0")
	in.wipeAndAwait("new", "cluster/mars/machine/0")
	in.program = current
	in.running["cluster/mars/controller/1"].kill()
	deploy(4)
}
