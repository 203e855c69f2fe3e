package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheGroundTakesUpAnOrganisationsCertificateWhileItRuns(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	dir := t.TempDir()
	chain := write(t, filepath.Join(dir, "chain.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw})))
	key := write(t, filepath.Join(dir, "key.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey))})))
	host, _, _ := net.SplitHostPort(s.hosts()[0])
	isShown := func() bool {
		browser := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
		browser.RootCAs.AddCert(donor.Certificate())
		conn, err := tls.Dial("tcp", host+":7403", browser)
		return err == nil && conn.Close() == nil
	}
	file, authority := filepath.Join(s.dir, "..", "fleet.yaml"), filepath.Join(s.dir, "ca.pem")
	plain, before := string(must(os.ReadFile(file))), string(must(os.ReadFile(authority)))
	s.run("clusters", 0, "moon")

	write(t, file, strings.Replace(plain, "{node: 1,", fmt.Sprintf("{node: 1, tls: {certificate: %q, key: %q},", chain, chain), 1))
	s.run("init --out "+s.dir+" -f "+file, 0, "has no PRIVATE KEY")
	s.run("clusters", 0, "moon")
	write(t, file, strings.Replace(plain, "{node: 1,", fmt.Sprintf("{node: 1, tls: {certificate: %q, key: %q},", chain, key), 1))
	s.init()
	eventually(t, "the organisation's certificate", isShown)
	s.run("clusters", 0, "moon")

	write(t, file, plain)
	s.init()
	eventually(t, "the fleet's certificate again", func() bool { return !isShown() })
	if string(must(os.ReadFile(authority))) != before {
		t.Error("ca.pem has changed")
	}
}
