package keys_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

var (
	authority = keys.SeededAuthority(1)
	ground    = spec.Site{Name: "ground", Node: 1}
	relay     = spec.Site{Name: "relay", Node: 2}
	mars      = spec.Site{Name: "mars", Node: 3}
)

func charter(a keys.Authority, groundKey uint32) message.Charter {
	fleet := spec.Fleet{Ground: ground, Relays: []spec.Relay{{Site: relay}}, Clusters: []spec.Cluster{{Site: mars}}}
	fleet.Ground.KeyVersion = groundKey
	return a.Charter(fleet, nil)
}

func ring(site spec.Site) *keys.Ring {
	return keys.NewRing(authority.Private(site), charter(authority, 0))
}

func groundAt(version uint32) *keys.Ring {
	site := ground
	site.KeyVersion = version
	return keys.NewRing(authority.Private(site), charter(authority, version))
}

func notice(kind message.Kind, body []byte, signer message.Trust) []byte {
	return message.Sign(message.Notice{Slot: message.Slot{Kind: kind, From: ground.Node, To: mars.Node}, Body: body}, signer)
}

func accepts(reader *keys.Ring, sealed []byte) bool {
	_, err := message.Verify(sealed, reader)
	return err == nil
}

func TestOnlyTheGroundSpeaksForTheGround(t *testing.T) {
	cluster := ring(mars)
	if !accepts(cluster, notice(message.KindIntent, nil, ring(ground))) {
		t.Error("the ground's intent was refused")
	}
	if accepts(cluster, notice(message.KindIntent, nil, ring(relay))) {
		t.Error("an intent signed by a relay was accepted")
	}
	usurped := charter(authority, 0)
	usurped.Members = slices.Clone(usurped.Members)
	usurped.Members[0].Keys.Version, usurped.Members[0].Keys.Signing = 1, usurped.Members[1].Keys.Signing
	if accepts(cluster, notice(message.KindCharter, wire.Encode(usurped), ring(relay))) {
		t.Error("a charter that gives the ground a relay's key was accepted")
	}
	other := keys.SeededAuthority(2)
	if accepts(cluster, notice(message.KindCharter, wire.Encode(charter(other, 0)), keys.NewRing(other.Private(ground), charter(other, 0)))) {
		t.Error("another fleet's charter was accepted")
	}
}

func TestAClusterThatMissedRotationsCatchesUpFromOneCharter(t *testing.T) {
	cluster, latest := ring(mars), charter(authority, 3)
	intent := notice(message.KindIntent, nil, groundAt(3))
	if accepts(cluster, intent) {
		t.Fatal("a key was accepted before any charter named it")
	}
	if !accepts(cluster, notice(message.KindCharter, wire.Encode(latest), groundAt(3))) {
		t.Fatal("the charter with the new key was refused")
	}
	cluster.Adopt(latest)
	if !accepts(cluster, intent) {
		t.Error("the new key was refused")
	}
	for _, stolen := range [][]byte{
		notice(message.KindIntent, nil, groundAt(0)),
		notice(message.KindCharter, wire.Encode(charter(authority, 2)), groundAt(2)),
		notice(message.KindCharter, wire.Encode(latest), groundAt(2)),
	} {
		if accepts(cluster, stolen) {
			t.Error("a replaced key still works")
		}
	}
}

func TestANewKeyIsUnusedUntilTheCharterNamesIt(t *testing.T) {
	rotated := ground
	rotated.KeyVersion = 1
	signer, next := ring(rotated), charter(authority, 1)
	if !accepts(ring(mars), notice(message.KindIntent, nil, signer)) {
		t.Error("the ground signed with its new key too soon")
	}
	if !signer.Holds(next.Ground().Keys) || ring(ground).Holds(next.Ground().Keys) {
		t.Error("Holds is wrong")
	}
}

func TestLinkKeysArePerPair(t *testing.T) {
	there, _ := ring(relay).LinkKey(mars.Node)
	back, ok := ring(mars).LinkKey(relay.Node)
	other, _ := ring(relay).LinkKey(ground.Node)
	if _, stranger := ring(relay).LinkKey(99); !ok || stranger || there != back || there == other {
		t.Errorf("got %x, %x and %x", there, back, other)
	}
}

func TestOnlyItsClusterUnsealsASecret(t *testing.T) {
	sealed, err := ring(ground).Seal(mars.Node, "app/password", []byte("swordfish"))
	if err != nil || bytes.Contains(sealed, []byte("swordfish")) {
		t.Fatal(err)
	}
	if secret, err := ring(mars).Unseal("app/password", sealed); string(secret) != "swordfish" {
		t.Errorf("got %q, %v", secret, err)
	}
	_, byRelay := ring(relay).Unseal("app/password", sealed)
	_, relabelled := ring(mars).Unseal("other/password", sealed)
	if byRelay == nil || relabelled == nil {
		t.Errorf("a relay got %v, and another label %v", byRelay, relabelled)
	}
}

// handshake returns who the server takes the client for.
func handshake(t *testing.T, client, server keys.Identity, now time.Time) (lan.Peer, error) {
	t.Helper()
	configure := func(identity keys.Identity) *tls.Config {
		config, err := identity.MutualTLS()
		if err != nil {
			t.Fatal(err)
		}
		config.Time = func() time.Time { return now }
		return config
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", configure(server))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialer := make(chan error), configure(client)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().(*net.TCPAddr).String(), dialer)
		if err == nil {
			conn.Close()
		}
		dialed <- err
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := errors.Join(conn.(*tls.Conn).Handshake(), <-dialed); err != nil {
		return lan.Peer{}, err
	}
	return keys.PeerOf(conn.(*tls.Conn).ConnectionState())
}

func TestCertificatesWorkAtAnyDateAndOnlyInTheirSite(t *testing.T) {
	// Each call to Issuer stands for another run of init.
	controller, machine := authority.Issuer(mars).Issue(lan.Replica(0)), authority.Issuer(mars).Issue(lan.Machine(7))
	for _, year := range []int{1970, 2030, 2500} {
		if peer, err := handshake(t, machine, controller, time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)); peer != lan.Machine(7) {
			t.Errorf("in %d: %v, %v", year, peer, err)
		}
	}
	rekeyed := mars
	rekeyed.LANKeyVersion++
	for _, site := range []spec.Site{ground, rekeyed} {
		server := authority.Issuer(site).Issue(lan.Replica(0))
		machine.Issuer = server.Issuer
		if _, err := handshake(t, machine, server, time.Now()); err == nil {
			t.Errorf("%s let the machine in", site.Name)
		}
	}
}

// Firefox refuses a certificate that starts before 1970, and a clock may read 1970.
func TestCertificatesStartAtTheClocksZero(t *testing.T) {
	identity := authority.Issuer(ground).Issue(lan.Replica(0))
	for _, text := range [][]byte{identity.Issuer, identity.Certificate} {
		block, _ := pem.Decode(text)
		if certificate, err := x509.ParseCertificate(block.Bytes); err != nil || certificate.NotBefore.Unix() != 0 {
			t.Errorf("it starts at %v: %v", certificate.NotBefore, err)
		}
	}
}
