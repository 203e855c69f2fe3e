package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newFleet lists a new fleet's nodes, with keys that name their owner or as the first level wrote them.
func newFleet(t *testing.T, named bool) []Node {
	const text = "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 1GB}]\nclusters:\n" +
		"- {name: mars, node: 3, machines: 2, quota: 1GB}\n- {name: moon, node: 4, machines: 1, quota: 1GB}\n"
	in := sure(Open(t.TempDir(), OnLoopback(sure(spec.ParseFleet("fleet.yaml", []byte(text)))), nil))
	sure(0, in.Write(in.Nodes()))
	for _, node := range in.Nodes() {
		if secrets := sure(node.Secrets()); !named {
			secrets.Owner = Owner{}
			sure(0, secretsFile.write(node.Dir, secrets))
		}
	}
	return in.Nodes()
}

func TestKeysAndDataServeOnlyTheirOwnNode(t *testing.T) {
	for _, named := range []bool{true, false} {
		nodes := newFleet(t, named)
		all, keys := append(newFleet(t, named), nodes...), map[string][]byte{}
		for _, node := range all {
			sure(0, node.ClaimData(sure(node.Secrets()).Owner))
			keys[node.Dir] = sure(os.ReadFile(filepath.Join(node.Dir, "keys")))
		}
		for _, node := range nodes {
			self := sure(node.Secrets()).Owner
			for _, other := range all {
				// An agent has no charter. Keys that do not name its fleet or site fail only in TLS.
				own, peers := other.Dir == node.Dir, node.Role == Agent && other.Peer() == node.Peer()
				moved := node
				moved.Data = other.Data
				if _, err := moved.CheckData(self); (err == nil) != (own || !named && peers && other.Site == node.Site) {
					t.Errorf("named %v: %s with the data in %s: %v", named, node.Target(), other.Dir, err)
				}
				sure(0, os.WriteFile(filepath.Join(node.Dir, "keys"), keys[other.Dir], 0o600))
				if _, err := node.Secrets(); (err == nil) != (own || peers && (!named || other.Site == node.Site)) {
					t.Errorf("named %v: %s with the keys in %s: %v", named, node.Target(), other.Dir, err)
				}
			}
		}
	}
}

func TestKeysThatOthersCanReadAreMadePrivate(t *testing.T) {
	node := newFleet(t, true)[0]
	path := filepath.Join(node.Dir, "keys")
	sure(0, os.Chmod(path, 0o755))
	if sure(node.Secrets()); sure(os.Stat(path)).Mode()&0o077 != 0 {
		t.Errorf("the keys keep mode %v", sure(os.Stat(path)).Mode())
	}
}

func TestAnAddressThatCannotBeReachedIsRefused(t *testing.T) {
	plan := sure(contact.Parse("plan", []byte("a contact +0 +60 1 2 1000\na range +0 +60 1 2 0\n"), time.Now()))
	for _, c := range []struct{ ground, relay, want string }{
		{"", "10.1.0.1", ""},
		{"", "orbiter.example", ""},
		{", radio: 127.0.0.1", "'[2001:db8::1]'", ""},
		{", gateways: [{connect: ion, peers: [2]}]", "'[2001:db8::1]'], gateways: [{connect: ion, peers: [1]}", ""},
		{", gateways: [{connect: ion, peers: [2]}]", "10.1.0.1], gateways: [{listen: '0.0.0.0:4556', peers: [1]}", ""},
		{", gateways: [{listen: '0.0.0.0:4556', peers: [2]}]", "10.1.0.1], gateways: [{connect: ion, peers: [1]}", "no contact back from orbiter"},
		{"", "'[2001:db8::1]'", "(IPv4) and orbiter at 2001:db8::1 (IPv6)"},
		{", radio: '[::1]'", "10.1.0.1", "its radio"},
		{"", "127.0.0.1", "(loopback)"},
		{"", "0.0.0.0", "no address that others can reach"},
		{"", "'[::]'", "no address that others can reach"},
		{"", "224.0.0.1", "not the address of one computer"},
		{"", "'[fe80::1]'", "needs its interface"},
	} {
		text := "ground: {node: 1, addresses: [10.0.0.1, 10.0.0.2, 10.0.0.3]" + c.ground + "}\nrelays: [{name: orbiter, node: 2, storage: 1GB, addresses: [" + c.relay + "]}]\n"
		if err := CheckAddresses(sure(spec.ParseFleet("fleet.yaml", []byte(text))), plan); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestABuilderKeepsItsCacheUnderANewNumber(t *testing.T) {
	node, was := Node{Role: Builder, Data: t.TempDir()}, Owner{Node: 1, Site: "ground", Role: Builder, Index: 1}
	sure(0, node.ClaimData(was))
	renumbered, replica := was, was
	renumbered.Index, replica.Role = 0, Ground
	if _, err := node.CheckData(renumbered); err != nil {
		t.Error(err)
	}
	if _, err := node.CheckData(replica); err == nil {
		t.Error("a replica took a builder's data")
	}
}
