// Package certs is the TLS between operators and the ground: which certificate a
// replica shows, and what a client makes of the authorities that it is given.
package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// File is the content of a file, and its name for messages.
type File struct {
	Path string
	Text []byte
}

// ReadFiles reads those of a chain and its key.
func ReadFiles(chainPath, keyPath string) (chain, key File, err error) {
	chain.Path, key.Path = chainPath, keyPath
	if chain.Text, err = os.ReadFile(chainPath); err == nil {
		key.Text, err = os.ReadFile(keyPath)
	}
	return chain, key, err
}

// Check says why a replica would not take up a pair now.
func Check(chain, key File) error {
	pair, err := parsePair(chain, key)
	if err != nil {
		return err
	}
	return checkDates(pair, chain.Path)
}

// parsePair reads a chain in any order, and its key, which may be in the same file.
func parsePair(chain, key File) (*tls.Certificate, error) {
	certificates, err := chain.blocks("CERTIFICATE")
	if err != nil {
		return nil, err
	}
	keys, err := key.blocks("PRIVATE KEY")
	if err != nil {
		return nil, err
	}
	switch secret := keys[0]; {
	case secret.Type == "ENCRYPTED PRIVATE KEY", secret.Headers["DEK-Info"] != "":
		return nil, fmt.Errorf("%s has a passphrase; take it off with `openssl pkey`", key.Path)
	case secret.Type == "OPENSSH PRIVATE KEY":
		return nil, fmt.Errorf("%s is an SSH key, and not a certificate's", key.Path)
	}
	for i, block := range certificates {
		if _, err := x509.ParseCertificate(block.Bytes); err != nil {
			return nil, fmt.Errorf("certificate %d of %s cannot be read: %w", i+1, chain.Path, err)
		}
	}
	var mismatch error
	for i, leaf := range certificates {
		pair, err := tls.X509KeyPair(pem.EncodeToMemory(leaf), pem.EncodeToMemory(keys[0]))
		if err != nil {
			mismatch = cmp.Or(mismatch, err)
			continue
		}
		for _, issuer := range slices.Delete(certificates, i, i+1) {
			pair.Certificate = append(pair.Certificate, issuer.Bytes)
		}
		if len(pair.Leaf.DNSNames)+len(pair.Leaf.IPAddresses) == 0 {
			return nil, fmt.Errorf("the certificate in %s has no subjectAltName, so no client would take it", chain.Path)
		}
		return &pair, nil
	}
	return nil, fmt.Errorf("%s is not the key of any certificate in %s, as when only one has been replaced: %w", key.Path, chain.Path, mismatch)
}

// blocks lists those whose type ends in kind. There is at least one.
func (f File) blocks(kind string) (found []*pem.Block, err error) {
	text := PlainPEM(f.Text)
	var types []string
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		types = append(types, block.Type)
		if strings.HasSuffix(block.Type, kind) {
			found = append(found, block)
		}
	}
	switch begun := bytes.Count(text, []byte("-----BEGIN ")); {
	case len(bytes.TrimSpace(text)) == 0:
		err = errors.New("is empty")
	case begun == 0:
		err = errors.New("is not in PEM; convert DER with `openssl x509 -inform der` or `openssl pkey -inform der`, and a .pfx or .p12 with `openssl pkcs12 -nodes`")
	case begun > len(types):
		err = errors.New("is cut short or damaged, as when it is still being written")
	case len(found) == 0:
		err = fmt.Errorf("has no %s, only %s", kind, strings.Join(slices.Compact(types), " and "))
	default:
		return found, nil
	}
	return nil, fmt.Errorf("%s %w", f.Path, err)
}

func checkDates(pair *tls.Certificate, path string) error {
	switch leaf, now := pair.Leaf, time.Now(); {
	case now.After(leaf.NotAfter):
		return fmt.Errorf("the certificate in %s expired at %s", path, leaf.NotAfter.Format(time.RFC3339))
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("the certificate in %s is not valid until %s", path, leaf.NotBefore.Format(time.RFC3339))
	}
	return nil
}
