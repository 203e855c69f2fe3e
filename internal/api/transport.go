package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"lodestar/internal/wait"
)

const (
	// hedgeAfter is how long one replica may stay silent before the next is
	// asked too. Every request is safe to repeat.
	hedgeAfter = 700 * time.Millisecond
	// retryAfter spaces the attempts on one replica.
	retryAfter      = 100 * time.Millisecond
	defaultPatience = 30 * time.Second
	maxErrorBody    = 1 << 20
)

// ClientConfig says how to reach the ground.
type ClientConfig struct {
	// URLs are the replicas'. One is enough.
	URLs []string
	// Spread begins with any of them, and not the first, to share the load.
	Spread bool
	Token  string
	// CACert holds the fleet's certificate authority in PEM. Without it the
	// system's authorities are used.
	CACert []byte
	// Patience is how long a request waits for the ground. Zero means 30 s.
	Patience time.Duration
}

// Client talks to whichever ground replica answers. It is safe for concurrent use.
type Client struct {
	urls      []string
	http      *http.Client
	patience  time.Duration
	preferred *atomic.Int32
}

// NewClient checks the configuration. It makes no connection.
func NewClient(config ClientConfig) (*Client, error) {
	client := &Client{patience: config.Patience, preferred: new(atomic.Int32)}
	if client.patience == 0 {
		client.patience = defaultPatience
	}
	for _, text := range config.URLs {
		text = strings.TrimRight(strings.TrimSpace(text), "/")
		if text == "" {
			continue
		}
		if !strings.Contains(text, "://") {
			text = "https://" + text
		}
		if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, Errorf(Invalid, "the ground's address %q is not an https URL", text)
		}
		client.urls = append(client.urls, text)
	}
	if len(client.urls) == 0 {
		return nil, Errorf(Invalid, "the ground's address is not set: set LODESTAR_ADDR, or run `lodestar login`")
	}
	if config.Spread {
		client.preferred.Store(rand.Int32N(int32(len(client.urls))))
	}
	secure := &tls.Config{MinVersion: tls.VersionTLS13}
	if len(config.CACert) > 0 {
		secure.RootCAs = x509.NewCertPool()
		if !secure.RootCAs.AppendCertsFromPEM(config.CACert) {
			return nil, Errorf(Invalid, "the certificate authority's file holds no PEM certificate")
		}
	}
	client.http = &http.Client{Transport: bearer{token: strings.TrimSpace(config.Token), Transport: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: 10 * time.Second,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second},
	}}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return client, nil
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

type bearer struct {
	*http.Transport
	token string
}

func (b bearer) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.Transport.RoundTrip(request)
}

// call sends a JSON request and decodes the answer.
func call[T any](ctx context.Context, c *Client, method, path string, body any) (T, error) {
	var data []byte
	if body != nil {
		var err error
		if data, err = json.Marshal(body); err != nil {
			var none T
			return none, err
		}
	}
	return hedge(ctx, c, func(ctx context.Context, base string) (T, error) { return exchange[T](ctx, c, method, base+path, data) })
}

// exchange is one request to one replica.
func exchange[T any](ctx context.Context, c *Client, method, target string, body []byte) (answer T, err error) {
	response, err := c.open(ctx, method, target, body)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return answer, Errorf(Unavailable, "reading the answer of %s: %v", response.Request.URL.Host, err)
	}
	return answer, nil
}

// hedge tries the replicas until one gives an answer other than Unavailable.
// Each has at most one attempt under way, and a silent one delays no other.
func hedge[T any](ctx context.Context, c *Client, attempt func(ctx context.Context, base string) (T, error)) (T, error) {
	type outcome struct {
		replica int
		value   T
		err     error
	}
	outer := ctx
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	outcomes := make(chan outcome, len(c.urls))
	start := func(replica int, delay time.Duration) {
		go func() {
			if wait.For(ctx, delay) {
				value, err := attempt(ctx, c.urls[replica])
				outcomes <- outcome{replica, value, err}
			}
		}()
	}
	first, asked := int(c.preferred.Load()), 0
	widen := func() {
		if asked < len(c.urls) {
			start((first+asked)%len(c.urls), 0)
			asked++
		}
	}
	widen()
	silence := time.NewTicker(hedgeAfter)
	defer silence.Stop()
	why := "no replica answered"
	for {
		select {
		case o := <-outcomes:
			if KindOf(o.err) != Unavailable {
				c.preferred.Store(int32(o.replica))
				return o.value, o.err
			}
			if ctx.Err() == nil {
				why = o.err.Error()
			}
			widen()
			start(o.replica, retryAfter)
		case <-silence.C:
			widen()
		case <-ctx.Done():
			var none T
			if outer.Err() != nil {
				return none, outer.Err()
			}
			return none, Errorf(Unavailable, "the ground did not answer within %s: %s", c.patience, why)
		}
	}
}

// open sends one request to one replica, and turns any failure into an Error.
func (c *Client) open(ctx context.Context, method, target string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	return c.do(request)
}

func (c *Client) do(request *http.Request) (*http.Response, error) {
	response, err := c.http.Do(request)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, fmt.Errorf("%w (LODESTAR_CACERT names the fleet's certificate authority)", err)
	}
	if err != nil {
		return nil, Errorf(Unavailable, "%v", err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody))
	var refusal Error
	if json.Unmarshal(text, &refusal) == nil && refusal.Kind != "" {
		return nil, &refusal
	}
	// The answer is the upload handler's, or a proxy's.
	kind := Unavailable
	if response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusRequestEntityTooLarge {
		kind = Invalid
	} else if response.StatusCode < http.StatusInternalServerError && !strings.Contains(request.URL.Path, uploadsPath) {
		kind = Internal
	}
	return nil, Errorf(kind, "%s answered %s: %.200s", request.URL.Host, response.Status, bytes.TrimSpace(text))
}
