package pull

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/distribution/reference"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/errdef"
	"oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"
	"oras.land/oras-go/v2/registry/remote/errcode"
	"oras.land/oras-go/v2/registry/remote/retry"
)

// patience is how long a registry may be silent.
var patience = 30 * time.Second

// resolve uses the logins that docker has saved.
func resolve(ctx context.Context, name reference.Named) (*remote.Repository, oci.Descriptor, error) {
	repository, err := remote.NewRepository(name.String())
	if err != nil {
		return nil, oci.Descriptor{}, fmt.Errorf("%w: %w", ErrBadName, err)
	}
	logins, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return nil, oci.Descriptor{}, err
	}
	repository.Client = &auth.Client{Client: newClient(patience), Cache: auth.NewCache(), Credential: credentials.Credential(logins), Header: http.Header{"User-Agent": {"lodestar"}}}
	root, err := repository.Resolve(ctx, repository.Reference.Reference)
	// As with docker, only a registry on this machine may do without TLS.
	if errors.Is(err, http.ErrSchemeMismatch) && isLoopback(reference.Domain(name)) {
		repository.PlainHTTP = true
		root, err = repository.Resolve(ctx, repository.Reference.Reference)
	}
	return repository, root, err
}

func isLoopback(domain string) bool {
	host := (&url.URL{Host: domain}).Hostname()
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback()
}

func newClient(patience time.Duration) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: patience / 2}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatient{conn, patience}, nil
	}
	policy := &retry.GenericPolicy{Retryable: retry.DefaultPredicate, Backoff: retry.DefaultBackoff, MinWait: 200 * time.Millisecond, MaxWait: 3 * time.Second, MaxRetry: attempts - 1}
	return &http.Client{Transport: &retry.Transport{Base: transport, Policy: func() retry.Policy { return policy }}}
}

// impatient ends a transfer that has stalled, however long it may take in all.
type impatient struct {
	net.Conn
	limit time.Duration
}

func (c impatient) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.limit)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// explain says what an operator can do about a failure.
func (i *Image) explain(err error) error {
	registry := reference.Domain(i.name)
	refusal, _ := errors.AsType[*errcode.ErrorResponse](err)
	request, _ := errors.AsType[*url.Error](err)
	switch {
	case errors.Is(err, errdef.ErrNotFound) && i.root.Digest == "":
		return fmt.Errorf("%w in the registry %s", ErrBadName, registry)
	case errors.Is(err, auth.ErrBasicCredentialNotFound), refusal != nil && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden):
		return fmt.Errorf("the registry %s denies access, or has no such image; check the name, and run `docker login %[1]s`", registry)
	case errors.Is(err, http.ErrSchemeMismatch):
		return fmt.Errorf("the registry %s does not use TLS; copy the image to an archive, and deploy that", registry)
	case errors.As(err, new(*tls.CertificateVerificationError)) && request != nil:
		return fmt.Errorf("the registry %s is not trusted (%w); name its authority's certificate in SSL_CERT_FILE", registry, request.Err)
	case request != nil:
		return fmt.Errorf("cannot reach the registry %s: %w", registry, request.Err)
	}
	return fmt.Errorf("from the registry %s: %w", registry, err)
}
