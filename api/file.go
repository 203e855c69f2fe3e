package api

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// File describes a file that has been fetched.
type File struct {
	Machine  int       `json:"machine"`
	Modified time.Time `json:"modified"`
	Size     int64     `json:"size"`
	SHA256   string    `json:"sha256"`
	// Growing is set if the file was still being appended to, so that this is only its start.
	Growing bool `json:"growing,omitempty"`
}

// Download writes the file with which a cluster has answered a fetch, and checks it
// against the hash that its machine took. After a failure, what was written is of no use.
func (c *Client) Download(ctx context.Context, request uint64, cluster string, file File, w io.Writer) error {
	path := "/v1/downloads?" + url.Values{"request": {strconv.FormatUint(request, 10)}, "cluster": {cluster}}.Encode()
	hash := sha256.New()
	// The answer has no length, so a proxy ends it cleanly when its replica fails.
	for given := int64(0); ; {
		more, err := c.unpack(ctx, path, given, file.Size+1, io.MultiWriter(hash, w))
		if err == nil {
			break
		}
		given += more
		if more == 0 || !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != file.SHA256 {
		return fmt.Errorf("the file is damaged: its SHA-256 is %s, and should be %s", sum, file.SHA256)
	}
	return nil
}

// unpack copies a part of a gzipped download.
func (c *Client) unpack(ctx context.Context, path string, from, end int64, w io.Writer) (copied int64, _ error) {
	body, err := c.download(ctx, path, math.MaxInt64)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	content, err := gzip.NewReader(body)
	if err == nil {
		_, err = io.CopyN(io.Discard, content, from)
	}
	if err == nil {
		copied, err = io.Copy(w, io.LimitReader(content, end-from))
	}
	if err != nil {
		err = fmt.Errorf("copying the file: %w", err)
	}
	return copied, err
}

// Discard names a fetch to end.
type Discard struct {
	Request uint64 `json:"request" minimum:"1"`
}

// Discard ends a fetch on all its clusters, and deletes whatever the ground has of it.
func (c *Client) Discard(ctx context.Context, request uint64) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/discards", Discard{Request: request})
	return err
}
