package certs_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func block(kind string, content []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}))
}

type issued struct {
	*x509.Certificate
	key crypto.Signer
}

func (i issued) pem() string { return block("CERTIFICATE", i.Raw) }

func (i issued) pkcs8() string { return block("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(i.key))) }

func newKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// issue makes an authority if it is given no names, and a root if i is zero.
func (i issued) issue(key crypto.Signer, lastYear int, names ...string) issued {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, DNSNames: names, IsCA: len(names) == 0, BasicConstraintsValid: true,
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(lastYear, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	if i.key == nil {
		i = issued{template, key}
	}
	return issued{must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, i.Certificate, key.Public(), i.key)))), key}
}

const name = "lodestar.example.org"

var (
	root   = issued{}.issue(newKey(), 9000)
	middle = root.issue(newKey(), 9000)
	ground = spec.Site{Node: 1, Addresses: []spec.Address{{Host: "10.0.0.1"}, {Host: "g1.example.org"}, {Host: "2001:db8::1"}}}
	issuer = keys.SeededAuthority(1).Issuer(ground)
)

// replica is a certs.Server whose files are text.
type replica struct {
	certs.Server
	chain, key string
	log        bytes.Buffer
}

func newReplica(hosts ...string) *replica {
	r, identity := &replica{}, issuer.Issue(lan.Replica(0), hosts...)
	r.Fleets, r.Log = new(must(tls.X509KeyPair(identity.Certificate, identity.Key))), slog.New(slog.NewTextHandler(&r.log, nil))
	r.Read = func() (chain, key certs.File, err error) {
		return certs.File{Path: "chain.pem", Text: []byte(r.chain)}, certs.File{Path: "key.pem", Text: []byte(r.key)}, nil
	}
	return r
}

// shows is the certificate that a client accepts.
func (r *replica) shows(client *tls.Config, host string) (*x509.Certificate, error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetCertificate: r.Certificate, NextProtos: []string{"h2"}}))
	defer listener.Close()
	served := make(chan struct{})
	go func() {
		conn := must(listener.Accept())
		defer close(served)
		defer conn.Close()
		_ = conn.(*tls.Conn).Handshake() // the client has the verdict
	}()
	defer func() { <-served }()
	client.ServerName = host
	conn, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

func browser(authority string) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM([]byte(authority))
	return config
}

func TestAPairWorksHoweverItWasSaved(t *testing.T) {
	ec, rsaKey := newKey(), must(rsa.GenerateKey(rand.Reader, 2048))
	leaf, old := middle.issue(ec, 9000, name), middle.issue(rsaKey, 9000, name)
	chain, windows := leaf.pem()+middle.pem(), strings.NewReplacer("-----BEGIN", "\ufeff-----BEGIN", "\n", "\r\n")
	for how, files := range map[string][2]string{
		"PKCS 8":           {chain, leaf.pkcs8()},
		"SEC 1":            {chain, block("EC PARAMETERS", []byte{6}) + block("EC PRIVATE KEY", must(x509.MarshalECPrivateKey(ec)))},
		"PKCS 1":           {old.pem() + middle.pem(), block("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(rsaKey))},
		"on Windows":       {windows.Replace(chain), windows.Replace(leaf.pkcs8())},
		"root first":       {root.pem() + middle.pem() + leaf.pem(), leaf.pkcs8()},
		"in one file":      {"Bag Attributes\n" + leaf.pkcs8() + chain, leaf.pkcs8() + chain},
		"with no last end": {strings.TrimSpace(leaf.pem()) + strings.TrimSpace(middle.pem()), strings.TrimSpace(leaf.pkcs8())},
	} {
		r := newReplica()
		r.chain, r.key = files[0], files[1]
		if _, err := r.shows(browser(root.pem()), name); err != nil {
			t.Errorf("%s: %v\n%s", how, err, &r.log)
		}
	}
}

func TestABadPairIsNamedOnceAndTheLastGoodOneStays(t *testing.T) {
	first, next, expired := root.issue(newKey(), 9000, name), middle.issue(newKey(), 9000, name), root.issue(newKey(), 2001, name)
	chain := next.pem() + middle.pem()
	for cause, files := range map[string][2]string{
		"only one has been replaced":           {chain, first.pkcs8()},
		"chain.pem is cut short":               {chain[:len(chain)-100], next.pkcs8()},
		"key.pem is empty":                     {chain, ""},
		"chain.pem has no CERTIFICATE, only P": {next.pkcs8(), chain},
		"only CERTIFICATE REQUEST":             {block("CERTIFICATE REQUEST", next.Raw), next.pkcs8()},
		"chain.pem is not in PEM":              {string(next.Raw), next.pkcs8()},
		"key.pem has a passphrase":             {chain, block("ENCRYPTED PRIVATE KEY", []byte{1})},
		"certificate 2 of chain.pem":           {next.pem() + block("CERTIFICATE", []byte{1}), next.pkcs8()},
		"expired at 2001":                      {expired.pem(), expired.pkcs8()},
		"no subjectAltName":                    {middle.pem(), middle.pkcs8()},
	} {
		r := newReplica()
		expect := func(chain, key string, want issued) {
			r.chain, r.key = chain, key
			if shown, err := r.shows(browser(root.pem()), name); err != nil || !shown.Equal(want.Certificate) {
				t.Errorf("%s: another certificate was shown: %v", cause, err)
			}
		}
		expect(first.pem(), first.pkcs8(), first)
		expect(files[0], files[1], first)
		expect(files[0], files[1], first)
		expect(chain, next.pkcs8(), next)
		if strings.Count(r.log.String(), cause) != 1 {
			t.Errorf("%s: the log has\n%s", cause, &r.log)
		}
	}
}

func TestThoseWhoTrustTheFleetsAuthorityStillGetItsCertificate(t *testing.T) {
	const host = "g1.example.org"
	r, own, elsewhere := newReplica(host), root.issue(newKey(), 9000, host), root.issue(newKey(), 9000, name)
	r.chain, r.key = own.pem(), own.pkcs8()
	client := &tls.Config{}
	if err := certs.Trust(client, issuer.LimitedPEM()); err != nil {
		t.Fatal(err)
	}
	if _, err := r.shows(client, host); err != nil {
		t.Errorf("the command line, at a name that both have: %v", err)
	}
	r.chain, r.key = elsewhere.pem(), elsewhere.pkcs8()
	if _, err := r.shows(browser(string(issuer.LimitedPEM())), host); err != nil {
		t.Errorf("a browser, at a name that only the fleet's has: %v", err)
	}
}

func TestABrowserBelievesTheFleetsAuthorityOnlyAboutTheGround(t *testing.T) {
	named := ground
	named.Addresses = ground.Addresses[1:2]
	for _, site := range []spec.Site{ground, named} {
		limited := keys.SeededAuthority(1).Issuer(site).LimitedPEM()
		for _, host := range []string{"10.0.0.1", "g1.example.org", "2001:db8::1", "10.0.0.2", "2001:db8::2", "bank.example.org"} {
			isGround := strings.Contains(fmt.Sprint(site.Addresses), host)
			if _, err := newReplica(host).shows(browser(string(limited)), host); (err == nil) != isGround {
				t.Errorf("%s, with the ground at %v: %v", host, site.Addresses, err)
			}
			client := &tls.Config{}
			if err := certs.Trust(client, limited); err != nil {
				t.Fatal(err)
			}
			if _, err := newReplica(host).shows(client, host); err != nil {
				t.Errorf("the command line cannot follow a replica to %s: %v", host, err)
			}
		}
	}
}
