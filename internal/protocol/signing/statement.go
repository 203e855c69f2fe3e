// Package signing decides which builds a fleet may run, whatever its ground says.
//
// The fleet's root key names the signers, and says which kinds of app need a signature.
// A signer approves builds. Each of these is a Statement: public, undated, and signed as
// `ssh-keygen -Y sign` does it. Nodes merge statements by union, so whoever passes them on
// can withhold one, but can take none back.
package signing

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/wire"
)

// namespace keeps a signature that a key made for anything else from counting here.
const namespace = "lodestar"

// Statement is a Claim, and somebody's signature of it.
type Statement struct {
	_         struct{} `cbor:",toarray"`
	Claim     []byte
	Signature []byte
}

// Claim has one field set, but Revoke may come with Keys. Only the root can make the first three.
type Claim struct {
	Grant *Signer `cbor:"1,keyasint,omitempty"`
	// Revoke voids all that a signer has signed, and any grant of its key.
	Revoke  *Signer  `cbor:"2,keyasint,omitempty"`
	Policy  *Policy  `cbor:"3,keyasint,omitempty"`
	ShutOut *ShutOut `cbor:"4,keyasint,omitempty"`
	Build   *Build   `cbor:"5,keyasint,omitempty"`
	// Keys, beside Revoke, renews what that signer did for the ground. No site can then have the one without the other.
	Keys    *KeyChange `cbor:"6,keyasint,omitempty"`
	SiteKey *SiteKey   `cbor:"7,keyasint,omitempty"`
}

// Signer is an SSH key, in its wire form, and what people call it.
type Signer struct {
	Name string `cbor:"1,keyasint"`
	Key  []byte `cbor:"2,keyasint"`
}

// Fingerprint is as `ssh-keygen -l` shows it.
func (s Signer) Fingerprint() string {
	key, err := ssh.ParsePublicKey(s.Key)
	if err != nil {
		return "an unreadable key"
	}
	return ssh.FingerprintSHA256(key)
}

// ShutOut revokes a site's keys for good.
type ShutOut struct {
	// Fleet is the root's fingerprint, since one signer may serve several fleets.
	Fleet string       `cbor:"1,keyasint"`
	Node  contact.Node `cbor:"2,keyasint"`
}

// Sign makes a statement.
func Sign(key ssh.Signer, claim Claim) (Statement, error) {
	data := wire.Encode(claim)
	signature, err := sshsig.Sign(bytes.NewReader(data), key, sshsig.HashSHA512, namespace)
	if err != nil {
		return Statement{}, err
	}
	return Statement{Claim: data, Signature: signature.Marshal()}, nil
}

// Open returns what a statement claims, and the key that signed it. Whether that key may say so is for Rules.
func (s Statement) Open() (Claim, Signer, error) {
	by, err := s.signer()
	if err != nil {
		return Claim{}, Signer{}, fmt.Errorf("its signature is damaged: %w", err)
	}
	claim, err := wire.Decode[Claim](s.Claim)
	if err != nil {
		return Claim{}, Signer{}, errors.New("its signature is of something that this version cannot read")
	}
	return claim, by, nil
}

// opened is a statement whose signature is sound.
type opened struct {
	statement Statement
	claim     Claim
	by        Signer
}

// openAll gives the sound ones, in the order of Union, and one for each claim and signer. Anyone can
// turn an ECDSA signature into another, so of those the shortest stands, and then the first.
func openAll(statements []Statement) (all []opened) {
	sameClaim := 0
	for _, statement := range Union(statements) {
		claim, by, err := statement.Open()
		if err != nil {
			continue
		}
		if len(all) > 0 && !bytes.Equal(all[sameClaim].statement.Claim, statement.Claim) {
			sameClaim = len(all)
		}
		switch twin := slices.IndexFunc(all[sameClaim:], func(o opened) bool { return o.by.Is(by) }); {
		case twin < 0:
			all = append(all, opened{statement, claim, by})
		case len(statement.Signature) < len(all[sameClaim+twin].statement.Signature):
			all[sameClaim+twin].statement = statement
		}
	}
	return all
}

// sound remembers who signed the statements that were lately checked. A roll is read again at each
// change, and its signatures would be nine tenths of that work.
var sound = struct {
	sync.RWMutex
	by map[[sha256.Size]byte]Signer
}{by: map[[sha256.Size]byte]Signer{}}

const mostSound = 1 << 14

func (s Statement) signer() (Signer, error) {
	sum := sha256.Sum256(slices.Concat(binary.AppendUvarint(nil, uint64(len(s.Claim))), s.Claim, s.Signature))
	sound.RLock()
	by, known := sound.by[sum]
	sound.RUnlock()
	if known {
		return by, nil
	}
	signature, err := sshsig.ParseSignature(s.Signature)
	if err == nil {
		err = sshsig.Verify(bytes.NewReader(s.Claim), signature, signature.PublicKey, sshsig.HashSHA512, namespace)
	}
	if err != nil {
		return Signer{}, err
	}
	// None of these is signed, so anyone could make copies that differ in them. Only a key in hardware signs the rest.
	padded := len(signature.Signature.Rest) > 0 && !strings.HasPrefix(signature.Signature.Format, "sk-")
	if padded || signature.HashAlgorithm != sshsig.HashSHA512 || !bytes.Equal(signature.Marshal(), s.Signature) {
		return Signer{}, errors.New("it is not in its plain form")
	}
	by = Signer{Key: slices.Clip(signature.PublicKey.Marshal())}
	sound.Lock()
	defer sound.Unlock()
	if len(sound.by) >= mostSound {
		clear(sound.by)
	}
	sound.by[sum] = by
	return by, nil
}

// Site is the one whose keys a statement is about. It checks no signature.
func (s Statement) Site() (_ contact.Node, aboutKeys bool) {
	claim, _ := wire.Decode[Claim](s.Claim) // an unreadable one is about none
	switch {
	case claim.Keys != nil:
		return claim.Keys.Site, true
	case claim.SiteKey != nil:
		return claim.SiteKey.Site, true
	}
	return 0, false
}

// Is compares all their bytes.
func (s Statement) Is(other Statement) bool { return s.compare(other) == 0 }

func (s Statement) compare(other Statement) int {
	return cmp.Or(bytes.Compare(s.Claim, other.Claim), bytes.Compare(s.Signature, other.Signature))
}

// Union lists each statement once, in an order that does not depend on theirs.
func Union(lists ...[]Statement) []Statement {
	all := slices.Concat(lists...)
	slices.SortFunc(all, Statement.compare)
	return slices.CompactFunc(all, func(a, b Statement) bool { return a.compare(b) == 0 })
}

// Without lists the statements that others, which Union has put in order, lack.
func Without(statements, others []Statement) []Statement {
	return slices.DeleteFunc(slices.Clone(statements), func(s Statement) bool {
		_, has := slices.BinarySearchFunc(others, s, Statement.compare)
		return has
	})
}

// IsBy reports whether a statement bears a signer's key. It checks no signature.
func (s Statement) IsBy(signer Signer) bool {
	signature, err := sshsig.ParseSignature(s.Signature)
	return err == nil && bytes.Equal(signature.PublicKey.Marshal(), signer.Key)
}
