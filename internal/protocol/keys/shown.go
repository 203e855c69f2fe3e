package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"

	"lodestar/internal/protocol/signing"
)

// grantsExtension holds a node's grants. It is in the arc that is set aside for examples, since only members ever read it.
var grantsExtension = asn1.ObjectIdentifier{2, 999, 7400, 1}

// Certificate wraps a key for TLS, which proves that its bearer has the secret. Its own signature means nothing.
func (s Secret) Certificate(place string, grants []byte) *tls.Certificate {
	key := ed25519.NewKeyFromSeed(s[:])
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: place}, NotBefore: validFrom, NotAfter: validUntil,
		ExtraExtensions: []pkix.Extension{{Id: grantsExtension, Value: grants}},
	}
	return &tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
}

// Shown reads what Certificate made. granted is false of any other certificate.
func Shown(certificate *x509.Certificate) (_ signing.Key, grants []byte, granted bool) {
	key, isPlain := certificate.PublicKey.(ed25519.PublicKey)
	for _, extension := range certificate.Extensions {
		if isPlain && extension.Id.Equal(grantsExtension) {
			return signing.Key(key), extension.Value, true
		}
	}
	return signing.Key{}, nil, false
}

// IssuerKey names an issuer, whose certificate differs each time that init signs it.
func IssuerKey(issuer *x509.Certificate) signing.Key {
	return sha256.Sum256(issuer.RawSubjectPublicKeyInfo)
}

// CheckIssued refuses a certificate that an issuer did not make for a member.
func CheckIssued(certificate, issuer *x509.Certificate) error {
	roots := x509.NewCertPool()
	roots.AddCert(issuer)
	_, err := certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: MemberName, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return err
}

// Parse gives an identity's certificate and its issuer's. Both are nil for a node that has joined.
func (i Identity) Parse() (*tls.Certificate, *x509.Certificate, error) {
	if len(i.Certificate) == 0 {
		return nil, nil, nil
	}
	own, err := tls.X509KeyPair(i.Certificate, i.Key)
	block, _ := pem.Decode(i.Issuer)
	if err != nil || block == nil {
		return nil, nil, errors.Join(errors.New("this node's certificate cannot be read"), err)
	}
	issuer, err := x509.ParseCertificate(block.Bytes)
	return &own, issuer, err
}
