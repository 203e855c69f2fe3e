package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/errcode"

	"lodestar/internal/platform/wait"
)

// download reads a blob or a manifest. Where the line breaks, it asks for the rest,
// for as long as that brings more. Its caller checks the digest.
type download struct {
	ctx        context.Context
	repository *remote.Repository
	// kind is "blobs" or "manifests", as in the registry's paths.
	kind   string
	wanted oci.Descriptor

	body   io.ReadCloser
	offset int64
	// failures counts the breaks since the last new byte.
	failures int
}

func (d *download) Read(p []byte) (int, error) {
	const mostFailures = 6
	for d.offset < d.wanted.Size {
		n, err := d.read(p)
		if n > 0 || err == nil { // a failure comes again at the next read
			d.offset, d.failures = d.offset+int64(n), 0
			return n, nil
		}
		d.Close()
		// A balancer answers with a server's error while its registry restarts.
		if answer, ok := errors.AsType[*errcode.ErrorResponse](err); ok && answer.StatusCode < http.StatusInternalServerError || errors.Is(err, errLimited) {
			return 0, err
		}
		// The pauses double, and together take about as long as a registry may be silent.
		d.failures++
		if d.failures > mostFailures || !wait.For(d.ctx, patience>>(mostFailures+1-d.failures)) {
			return 0, fmt.Errorf("the download broke off after %d of %d bytes: %w", d.offset, d.wanted.Size, err)
		}
	}
	return 0, io.EOF
}

func (d *download) read(p []byte) (n int, err error) {
	if d.body == nil {
		err = d.open()
	}
	if err == nil {
		n, err = d.body.Read(p)
	}
	if errors.Is(err, io.EOF) {
		err = errCut
	}
	return n, err
}

// errCut stands in for io.EOF, which a reader would take for the end of the blob.
var errCut = errors.New("the connection was closed")

func (d *download) open() error {
	name := d.repository.Reference
	address := url.URL{Scheme: "https", Host: name.Host(), Path: path.Join("/v2", name.Repository, d.kind, d.wanted.Digest.String())}
	if d.repository.PlainHTTP {
		address.Scheme = "http"
	}
	request, err := http.NewRequestWithContext(auth.AppendRepositoryScope(d.ctx, name, auth.ActionPull), http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Accept", d.wanted.MediaType+", */*")
	if d.offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", d.offset, d.wanted.Size-1))
	}
	response, err := d.repository.Client.Do(request) //nolint:bodyclose // Close does.
	if err != nil {
		return err
	}
	switch d.body = response.Body; response.StatusCode {
	case http.StatusPartialContent:
		return nil
	case http.StatusOK: // a registry need not serve ranges
		_, err := io.CopyN(io.Discard, d.body, d.offset)
		return err
	}
	return &errcode.ErrorResponse{Method: request.Method, URL: request.URL, StatusCode: response.StatusCode}
}

func (d *download) Close() {
	if d.body != nil {
		d.body.Close()
		d.body = nil
	}
}
