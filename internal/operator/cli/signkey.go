package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"lodestar/internal/node/config"
	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
)

// signingKey is the path of an authority.key, of an SSH private key, or of the public half of one that ssh-agent holds.
type signingKey string

func (k *signingKey) bind(command *cobra.Command, whose string) {
	command.Flags().StringVar((*string)(k), "key", "", whose+" (default: $"+config.SigningKeyVariable+")")
}

func (k signingKey) path() string {
	if k != "" {
		return string(k)
	}
	return os.Getenv(config.SigningKeyVariable)
}

func (k signingKey) sign(claim signing.Claim) (signing.Statement, error) {
	signer, err := k.open()
	if err != nil {
		return signing.Statement{}, err
	}
	defer signer.Close()
	return signing.Sign(signer.Signer, claim)
}

// openKey signs until it is closed.
type openKey struct {
	ssh.Signer
	io.Closer
	// root is set if this is the fleet's authority.key.
	root *keys.Authority
}

func (k signingKey) open() (openKey, error) {
	if k.path() == "" {
		return openKey{}, exit.BadInput.Errorf("give --key, or set %s", config.SigningKeyVariable)
	}
	text, err := os.ReadFile(k.path())
	if err != nil {
		return openKey{}, exit.BadInput.Errorf("the signing key: %w", err)
	}
	text = certs.PlainPEM(text)
	if bytes.Contains(text, []byte("BEGIN LODESTAR")) {
		authority, err := config.ReadAuthority(k.path())
		return openKey{authority.Signer(), io.NopCloser(nil), &authority}, err
	}
	private, err := ssh.ParsePrivateKey(text)
	if err == nil {
		return openKey{Signer: private, Closer: io.NopCloser(nil)}, nil
	}
	if locked, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok && locked.PublicKey != nil {
		return k.inAgent(locked.PublicKey.Marshal())
	}
	if public, err := config.ReadSigner(k.path()); err == nil {
		return k.inAgent(public.Key)
	}
	return openKey{}, exit.BadInput.Errorf("%s is neither an authority.key nor an SSH key that can be read here (%w); for a key in ssh-agent or in hardware, give its .pub file", k.path(), err)
}

func (k signingKey) inAgent(public []byte) (openKey, error) {
	absent := fmt.Sprintf("%s cannot sign without ssh-agent; run ssh-add with its private key", k.path())
	conn, err := net.Dial("unix", os.Getenv("SSH_AUTH_SOCK"))
	if err != nil {
		return openKey{}, exit.BadInput.Errorf("%s (no agent answers at $SSH_AUTH_SOCK)", absent)
	}
	held, err := agent.NewClient(conn).Signers()
	if err != nil {
		return openKey{}, errors.Join(fmt.Errorf("asking ssh-agent: %w", err), conn.Close())
	}
	at := slices.IndexFunc(held, func(key ssh.Signer) bool { return bytes.Equal(key.PublicKey().Marshal(), public) })
	if at < 0 {
		_ = conn.Close() // nothing was asked of it
		return openKey{}, exit.BadInput.Errorf("%s", absent)
	}
	return openKey{Signer: held[at], Closer: conn}, nil
}
