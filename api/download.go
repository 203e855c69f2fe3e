package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
)

const (
	smallDownload = 1 << 20
	// mostBreaks bounds those of a download between which nothing new arrives.
	mostBreaks = 3
)

// download opens a body of about some size. Its caller checks what arrives.
func (c *Client) download(ctx context.Context, path string, size int64) (io.ReadCloser, error) {
	if size > smallDownload {
		large := &resumed{ctx: ctx, client: c, path: path, ReadCloser: http.NoBody}
		return large, large.open()
	}
	content, err := hedge(ctx, c, func(ctx context.Context, to route) ([]byte, error) {
		response, err := c.open(ctx, to, http.MethodGet, path, nil)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(io.LimitReader(response.Body, smallDownload))
		if err != nil {
			return nil, Errorf(Unavailable, "the download failed: %v", err)
		}
		return content, nil
	})
	return io.NopCloser(bytes.NewReader(content)), err
}

// resumed is a body that goes on at whichever replica answers, once the one that sends it has failed.
type resumed struct {
	io.ReadCloser
	ctx    context.Context
	client *Client
	path   string
	// given is how much its reader has had, and read how much of the present answer has come.
	given, read int64
}

// open cannot hedge a large body, so a request that is left unread finds a replica that has it.
func (r *resumed) open() error {
	for breaks := 0; ; breaks++ {
		from, err := hedge(r.ctx, r.client, func(ctx context.Context, to route) (route, error) {
			response, err := r.client.open(ctx, to, http.MethodGet, r.path, nil)
			if err != nil {
				return to, err
			}
			return to, response.Body.Close()
		})
		if err != nil {
			return err
		}
		response, err := r.client.open(r.ctx, from, http.MethodGet, r.path, nil) //nolint:bodyclose // Close does.
		if err == nil {
			r.ReadCloser, r.read = response.Body, 0
		}
		if KindOf(err) != Unavailable || breaks == mostBreaks {
			return err
		}
	}
}

func (r *resumed) Read(p []byte) (int, error) {
	for breaks := 0; ; breaks++ {
		n, err := r.readOn(p)
		if err == nil || errors.Is(err, io.EOF) || breaks == mostBreaks {
			return n, err
		} else if n > 0 { // the failure comes again at the next read
			return n, nil
		}
		_ = r.Close() // it has failed already
		if err := r.open(); err != nil {
			return 0, err
		}
	}
}

func (r *resumed) readOn(p []byte) (int, error) {
	skipped, err := io.CopyN(io.Discard, r.ReadCloser, r.given-r.read)
	r.read += skipped
	if err != nil {
		return 0, err
	}
	n, err := r.ReadCloser.Read(p)
	r.given, r.read = r.given+int64(n), r.read+int64(n)
	return n, err
}
