package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

func TestASiteRefusesAProgramThatWasSignedBeforeOneItHasTaken(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	in.install(append(three("ground"), "relay/orbiter")...)
	root := filepath.Join(in.out, "authority.key")
	earlier := writeUpgrade(t, "earlier", "")
	in.operate("sign", earlier, "--key", root)
	claim := must(wire.Decode[signing.Claim](must(config.ReadSignature(earlier)).Claim))
	claim.Build.Signed -= 3600
	must(0, config.WriteSignature(earlier, must(config.ReadAuthority(root)).State(claim)))
	in.operate("deploy", "-f", writeUpgrade(t, "later", ""), "--cluster", "orbiter", "--key", root)
	in.operate("wait", "lodestar")

	keyless := append(environment(in.out), config.SigningKeyVariable+"=")
	start(t, keyless, "deploy", "-f", earlier, "--cluster", "orbiter").exits(0)
	if said := start(t, keyless, "wait", "lodestar").exits(4); !strings.Contains(said, "sign it again") {
		t.Errorf("wait said %q", said)
	}
	in.operate("deploy", "-f", earlier, "--cluster", "orbiter", "--key", root)
	eventually(t, "the earlier program", func() bool { return markOf(in.running["relay/orbiter"].PID) == "earlier" })
}
