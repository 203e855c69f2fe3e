package pull

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"lodestar/internal/platform/retryafter"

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

func resolve(ctx context.Context, name reference.Named, notes io.Writer) (*remote.Repository, oci.Descriptor, error) {
	repository, err := remote.NewRepository(name.String())
	if err != nil {
		return nil, oci.Descriptor{}, fmt.Errorf("%w: %w", ErrBadName, err)
	}
	logins, err := savedLogins()
	if err != nil {
		return nil, oci.Descriptor{}, err
	}
	repository.Client = &auth.Client{Client: newClient(patience, notes), Cache: auth.NewCache(), Credential: loginFor(name, logins), Header: http.Header{"User-Agent": {"lodestar"}}}
	root, err := findRoot(ctx, repository)
	// As with docker, only a registry on this machine may do without TLS.
	if errors.Is(err, http.ErrSchemeMismatch) && isLoopback(reference.Domain(name)) {
		repository.PlainHTTP = true
		root, err = findRoot(ctx, repository)
	}
	return repository, root, err
}

// findRoot asks with HEAD, which counts against no limit on pulls. A registry need
// not give the digest in its answer, and the manifest is then fetched and hashed.
func findRoot(ctx context.Context, repository *remote.Repository) (oci.Descriptor, error) {
	root, err := repository.Resolve(ctx, repository.Reference.Reference)
	unanswered := errors.As(err, new(*url.Error))
	refused := errors.Is(err, errdef.ErrNotFound) || errors.As(err, new(*errcode.ErrorResponse))
	if err == nil || unanswered || refused {
		return root, err
	}
	root, body, err := repository.FetchReference(ctx, repository.Reference.Reference)
	if err != nil {
		return root, err
	}
	return root, body.Close()
}

// savedLogins are those in REGISTRY_AUTH_FILE, then docker's, then podman's.
func savedLogins() (credentials.Store, error) {
	docker, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return nil, err
	}
	stores := []credentials.Store{docker}
	if path := os.Getenv("REGISTRY_AUTH_FILE"); path != "" {
		named, err := credentials.NewStore(path, credentials.StoreOptions{})
		if err != nil {
			return nil, err
		}
		stores = []credentials.Store{named, docker}
	}
	for _, dir := range podmansDirs() {
		// Under su, the directory is another user's, and cannot be read.
		if podman, err := credentials.NewStore(filepath.Join(dir, "auth.json"), credentials.StoreOptions{}); err == nil {
			stores = append(stores, podman)
		}
	}
	return credentials.NewStoreWithFallbacks(stores[0], stores[1:]...), nil
}

// podmansDirs are where it keeps logins until the next boot, and for good.
func podmansDirs() []string {
	dirs := []string{fmt.Sprint("/run/containers/", os.Getuid())}
	if session := os.Getenv("XDG_RUNTIME_DIR"); session != "" {
		dirs[0] = filepath.Join(session, "containers")
	}
	if config := os.Getenv("XDG_CONFIG_HOME"); config != "" {
		return append(dirs, filepath.Join(config, "containers"))
	}
	if home, err := os.UserHomeDir(); err == nil { // on macOS too
		dirs = append(dirs, filepath.Join(home, ".config", "containers"))
	}
	return dirs
}

// loginFor prefers the login that names most of an image's path, as podman saves them.
func loginFor(name reference.Named, logins credentials.Store) auth.CredentialFunc {
	return func(ctx context.Context, host string) (auth.Credential, error) {
		for scope := reference.Path(name); scope != "."; scope = path.Dir(scope) {
			if login, err := logins.Get(ctx, host+"/"+scope); err == nil && login != auth.EmptyCredential {
				return login, nil
			}
		}
		login, err := credentials.Credential(logins)(ctx, host)
		if err == nil && login == auth.EmptyCredential && host == "registry-1.docker.io" {
			return logins.Get(ctx, "docker.io") // podman's name for it
		}
		return login, err
	}
}

func isLoopback(domain string) bool {
	host := (&url.URL{Host: domain}).Hostname()
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback()
}

func newClient(patience time.Duration, notes io.Writer) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: patience / 2}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatient{conn, patience}, nil
	}
	policy := &retries{notes: notes}
	return &http.Client{Transport: &retry.Transport{Base: transport, Policy: func() retry.Policy { return policy }}}
}

var errLimited = errors.New("it limits requests")

// retries repeats a request soon after a hiccup, or after as long as the registry asks.
type retries struct {
	mu    sync.Mutex
	notes io.Writer
}

var afterHiccup = retry.GenericPolicy{Retryable: retry.DefaultPredicate, Backoff: retry.DefaultBackoff, MinWait: 200 * time.Millisecond, MaxWait: 3 * time.Second, MaxRetry: 2}

func (r *retries) Retry(attempt int, response *http.Response, err error) (time.Duration, error) {
	const mostWaits, longestWait = 6, 5 * time.Minute
	var pause time.Duration
	switch {
	case err != nil:
	case response.StatusCode == http.StatusTooManyRequests:
		pause = cmp.Or(retryafter.Asked(response.Header), time.Second<<attempt)
	case response.StatusCode >= http.StatusInternalServerError:
		pause = retryafter.Asked(response.Header)
	}
	if pause == 0 {
		return afterHiccup.Retry(attempt, response, err)
	}
	if attempt >= mostWaits || pause > longestWait {
		return 0, fmt.Errorf("%w (%s); try again in %v", errLimited, response.Status, pause.Round(time.Second))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.notes, "The registry is busy; waiting %v.\n", pause.Round(time.Second))
	return pause, nil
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
	case errors.Is(err, errLimited) && request != nil:
		return fmt.Errorf("the registry %s is busy: %w", registry, request.Err)
	case request != nil:
		return fmt.Errorf("cannot reach the registry %s: %w", registry, request.Err)
	}
	return fmt.Errorf("from the registry %s: %w", registry, err)
}
