package keys

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"strings"
)

// LimitedPEM is the issuer as operators get it: the same name and key, believed only about the site's
// own addresses. Members keep the one with no limit, so that an address can change with no new files.
func (i *Issuer) LimitedPEM() []byte {
	template := &x509.Certificate{
		RawSubject: i.certificate.RawSubject, NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		PermittedDNSDomainsCritical: true, PermittedDNSDomains: []string{MemberName},
	}
	for _, address := range i.site.Addresses {
		ip := net.ParseIP(address.Host)
		if ip == nil {
			template.PermittedDNSDomains = append(template.PermittedDNSDomains, strings.TrimSuffix(address.Host, "."))
			continue
		}
		if ip.To4() != nil {
			ip = ip.To4()
		}
		template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))})
	}
	// A kind of name that no constraint mentions is not limited at all.
	if len(template.PermittedIPRanges) == 0 {
		template.ExcludedIPRanges = []*net.IPNet{{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(0, 32)}, {IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)}}
	}
	// Firefox refuses two certificates of one issuer and serial number.
	serial := sha256.Sum256(fmt.Append(nil, i.certificate.SubjectKeyId, template.PermittedDNSDomains, template.PermittedIPRanges))
	template.SerialNumber = new(big.Int).SetBytes(serial[:16])
	// With no randomness the signature is RFC 6979's, so the file changes only when an address does.
	encoded := must(x509.CreateCertificate(nil, template, template, i.key.Public(), i.key))
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}
