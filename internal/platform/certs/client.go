package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"slices"
	"strings"
)

// IssuerPrefix begins the name of each authority that a fleet makes for itself.
const IssuerPrefix = "Lodestar node "

// fleetProtocol is offered through ALPN by a client that trusts such an authority. No server ever picks it.
const fleetProtocol = "lodestar-ca"

var nameConstraints = asn1.ObjectIdentifier{2, 5, 29, 30}

// AreFleets reports whether some authorities, in PEM, are all a fleet's own. Only its ground then has a certificate of theirs.
func AreFleets(authorities []byte) (all bool) {
	for block, rest := pem.Decode(PlainPEM(authorities)); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			if !strings.HasPrefix(authority.Subject.CommonName, IssuerPrefix) {
				return false
			}
			all = true
		}
	}
	return all
}

// Trust has a client of the ground take only some authorities, in PEM.
//
// The limit on the names of a fleet's own is for browsers, which would believe it about any site. This
// client asks it only about the ground, and lifts the limit, so that it can follow a replica that moves.
func Trust(client *tls.Config, authorities []byte) error {
	for block, rest := pem.Decode(PlainPEM(authorities)); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue // a bundle may hold other things
		}
		if strings.HasPrefix(authority.Subject.CommonName, IssuerPrefix) {
			authority.Extensions = slices.DeleteFunc(authority.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(nameConstraints) })
			authority.PermittedDNSDomains, authority.PermittedIPRanges, authority.ExcludedIPRanges = nil, nil, nil
			client.NextProtos = []string{"h2", "http/1.1", fleetProtocol}
		}
		if client.RootCAs == nil {
			client.RootCAs = x509.NewCertPool()
		}
		client.RootCAs.AddCert(authority)
	}
	if client.RootCAs == nil {
		return errors.New("the certificate authority's file holds no PEM certificate")
	}
	return nil
}
