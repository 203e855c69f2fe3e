package config

import (
	"crypto/rsa"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

// SigningKeyVariable names the key with which the command line signs by itself.
const SigningKeyVariable = "LODESTAR_SIGNING_KEY"

// WriteSigningEnv is WriteEnv for a lab, whose commands sign with the root's key. A real fleet's is kept offline.
func (in *Installation) WriteSigningEnv(dir string) error {
	if err := authorityFile.write(in.Dir, in.Authority); err != nil {
		return err
	}
	return in.WriteEnv(dir, SigningKeyVariable+"="+filepath.Join(in.Dir, authorityFile.name))
}

// ReadSigner reads an SSH public key. The signer is called after the file.
func ReadSigner(path string) (signing.Signer, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return signing.Signer{}, exit.BadInput.Wrap(err)
	}
	key, _, _, _, err := ssh.ParseAuthorizedKey([]byte(strings.TrimPrefix(string(text), "\ufeff")))
	if _, certificate := key.(*ssh.Certificate); err != nil || certificate {
		return signing.Signer{}, exit.BadInput.Errorf("%s is not an SSH public key; give the .pub file that ssh-keygen wrote", path)
	}
	if weak(key) {
		return signing.Signer{}, exit.BadInput.Errorf("%s is too weak to sign programs; make another with `ssh-keygen -t ed25519`", path)
	}
	return signing.Signer{Name: strings.TrimSuffix(filepath.Base(path), ".pub"), Key: key.Marshal()}, nil
}

// weak is true of DSA, and of RSA under 2,048 bits.
func weak(key ssh.PublicKey) bool {
	if key.Type() == ssh.KeyAlgoRSA {
		return key.(ssh.CryptoPublicKey).CryptoPublicKey().(*rsa.PublicKey).N.BitLen() < 2048
	}
	return key.Type() == "ssh-dss"
}

// Grant has the root name some signers, beside those that the directory has named before.
func (in *Installation) Grant(signers ...signing.Signer) error {
	for _, signer := range signers {
		in.Charter = in.Charter.WithStatements([]signing.Statement{in.Authority.State(signing.Claim{Grant: &signer})})
	}
	return exit.BadInput.Wrap(signing.Read(in.Authority.Public(), in.Charter.Ground().Statements).CheckNames())
}

// SignedIn lists, in order, the kinds of app for which a fleet file demands a signature.
func SignedIn(fleet spec.Fleet) []spec.Class {
	if fleet.Signed == nil {
		return signing.DefaultPolicy().Signed
	}
	return append([]spec.Class{}, slices.Compact(slices.Sorted(slices.Values(fleet.Signed)))...)
}

// statePolicy has the root say what needs a signature, if the fleet file has changed that.
func (in *Installation) statePolicy() {
	present, signed := signing.Read(in.Authority.Public(), in.Charter.Ground().Statements).Policy, SignedIn(in.Fleet)
	if !slices.Equal(signed, present.Signed) {
		// The time orders the policies of two copies of the directory.
		policy := signing.Policy{Serial: max(present.Serial+1, uint64(time.Now().Unix())), Signed: signed}
		in.Charter = in.Charter.WithStatements([]signing.Statement{in.Authority.State(signing.Claim{Policy: &policy})})
	}
}

// signatureFile is what `lodestar sign` writes beside an app file.
func signatureFile(appFile string) pemFile[signing.Statement] {
	return pemFile[signing.Statement]{filepath.Base(SignaturePath(appFile)), "LODESTAR SIGNATURE", 0o644}
}

// SignaturePath is where an app file's signature is kept.
func SignaturePath(appFile string) string { return appFile + ".sig" }

// ReadSignature reads an app file's.
func ReadSignature(appFile string) (signing.Statement, error) {
	return signatureFile(appFile).read(filepath.Dir(appFile))
}

// WriteSignature writes an app file's.
func WriteSignature(appFile string, statement signing.Statement) error {
	return signatureFile(appFile).write(filepath.Dir(appFile), statement)
}
