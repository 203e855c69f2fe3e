package keys

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// Certificates hold from the clocks' zero, since Firefox refuses an earlier
// start, until the date by which RFC 5280 means "never expires".
var (
	validFrom  = time.Date(1970, time.January, 1, 0, 0, 0, 0, time.UTC)
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// MemberName is in every member's certificate. Members check it in place of a
// host name, so addresses can change without new certificates.
const MemberName = "member.lodestar.internal"

// BuilderName is in a builder's certificate in its place, so that no member takes a builder for another member.
const BuilderName = "builder.lodestar.internal"

const issuerName = certs.IssuerPrefix + "%d"

// Issuer is one site's certificate authority. Each site has its own, so a
// stolen machine's certificate is of no use at another site.
type Issuer struct {
	authority   Authority
	site        spec.Site
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
}

// Issuer derives a site's certificate authority.
func (a Authority) Issuer(site spec.Site) *Issuer {
	key := a.tlsKey("issuer", site.Node, site.LANKeyVersion)
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: fmt.Sprintf(issuerName, site.Node)},
		NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	encoded := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return &Issuer{authority: a, site: site, key: key, certificate: must(x509.ParseCertificate(encoded))}
}

// tlsKey derives a P-256 key, since browsers take no Ed25519 certificate.
func (a Authority) tlsKey(purpose ...any) *ecdsa.PrivateKey {
	for attempt := 0; ; attempt++ {
		scalar := a.derive(purpose, attempt)
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:]); err == nil {
			return key
		}
	}
}

// PEM is the certificate that members trust.
func (i *Issuer) PEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.certificate.Raw})
}

// Identity is one member's certificate and key, and its site's issuer, in PEM.
type Identity struct {
	Issuer      []byte `cbor:"1,keyasint"`
	Certificate []byte `cbor:"2,keyasint"`
	Key         []byte `cbor:"3,keyasint"`
}

// Issue makes a member's identity. hosts are the names by which clients from
// outside the site reach it.
func (i *Issuer) Issue(peer lan.Peer, hosts ...string) Identity {
	template := &x509.Certificate{DNSNames: []string{MemberName}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return i.issue(peer.String(), template)
}

// IssueBuilder makes an identity that can only answer. With it a builder can ask nothing of any member.
func (i *Issuer) IssueBuilder(index int) Identity {
	return i.issue(fmt.Sprint("builder/", index), &x509.Certificate{DNSNames: []string{BuilderName}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}})
}

func (i *Issuer) issue(name string, template *x509.Certificate) Identity {
	key := i.authority.tlsKey("member", i.site.Node, i.site.LANKeyVersion, name)
	template.Subject, template.NotBefore, template.NotAfter, template.KeyUsage = pkix.Name{CommonName: name}, validFrom, validUntil, x509.KeyUsageDigitalSignature
	encoded := must(x509.CreateCertificate(rand.Reader, template, i.certificate, key.Public(), i.key))
	return Identity{
		Issuer:      i.PEM(),
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}),
	}
}

// MutualTLS serves and dials other members of the site, and nobody else.
func (i Identity) MutualTLS() (*tls.Config, error) {
	certificate, err := tls.X509KeyPair(i.Certificate, i.Key)
	if err != nil {
		return nil, fmt.Errorf("reading this node's certificate: %w", err)
	}
	site := x509.NewCertPool()
	if !site.AppendCertsFromPEM(i.Issuer) {
		return nil, errors.New("this node's identity names no issuer")
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		RootCAs: site, ServerName: MemberName,
		ClientCAs: site, ClientAuth: tls.RequireAndVerifyClientCert,
	}, nil
}

// PeerOf names the other end of a connection whose handshake admits only members.
func PeerOf(state tls.ConnectionState) (lan.Peer, error) {
	if len(state.PeerCertificates) == 0 {
		return lan.Peer{}, errors.New("the peer has no certificate")
	}
	return PeerNamed(state.PeerCertificates[0].Subject.CommonName)
}

// Names gives the site and the member that an identity is for.
func (i Identity) Names() (site contact.Node, member lan.Peer, err error) {
	certificate, err := tls.X509KeyPair(i.Certificate, i.Key)
	if err == nil {
		_, err = fmt.Sscanf(certificate.Leaf.Issuer.CommonName, issuerName, &site)
	}
	if err != nil {
		return site, member, fmt.Errorf("reading this node's certificate: %w", err)
	}
	member, err = PeerNamed(certificate.Leaf.Subject.CommonName)
	return site, member, err
}

// PeerNamed reverses lan.Peer.String.
func PeerNamed(name string) (lan.Peer, error) {
	kind, number, _ := strings.Cut(name, "/")
	index, err := strconv.Atoi(number)
	peer := lan.Peer{Machine: kind == "machine", Index: index}
	if err != nil || peer.String() != name {
		return lan.Peer{}, fmt.Errorf("the certificate of %q is not a member's", name)
	}
	return peer, nil
}
