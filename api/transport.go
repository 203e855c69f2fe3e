package api

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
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

	"lodestar/internal/content/upload"
	"lodestar/internal/platform/bulk"
	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/retryafter"
)

const (
	defaultPatience = 30 * time.Second
	maxErrorBody    = 1 << 20
)

// ClientConfig says how to reach the ground.
type ClientConfig struct {
	// URLs are the replicas', or a load balancer's. One is enough.
	URLs []string
	// Spread begins with any of them, and not the first, to share the load.
	// It is off so that a caller's order of addresses holds; set it where many clients read at once. With two
	// other changes it took the 99th percentile of reads from 365 ms to 210, and it was not measured alone. See
	// journal/reads.md.
	Spread bool
	Token  string
	// CACert holds the fleet's certificate authority in PEM. Without it the
	// system's authorities are used.
	CACert []byte
	// Patience is how long a request waits for the ground. Zero means 30 s.
	Patience time.Duration
	// Sampler is sampler.New(), or nil. Without it, a dry run forecasts as if every chunk that changed were sent whole.
	Sampler Sampler
}

// Client talks to whichever ground replica answers. It is safe for concurrent use.
type Client struct {
	routes   []route
	http     *http.Client
	patience time.Duration
	sampler  Sampler
	// silence is how long a replica may take before the next is asked too.
	silence   time.Duration
	preferred *atomic.Int32
	proven    *atomic.Pointer[proven]
	answered  *atomic.Pointer[answered]
}

// route is an address and, unless any will do, the number of the replica to reach through it.
type route struct {
	url, replica string
	// takesParts is set once the replica has named itself, which one of the first level does not.
	takesParts bool
}

func (r route) unpinned() route { return route{url: r.url} }

// NewClient checks the configuration. It makes no connection.
func NewClient(config ClientConfig) (*Client, error) {
	client := &Client{sampler: config.Sampler, patience: config.Patience, silence: hedgeAfter, preferred: new(atomic.Int32), proven: new(atomic.Pointer[proven]), answered: new(atomic.Pointer[answered])}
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
		client.routes = append(client.routes, route{url: text})
	}
	if len(client.routes) == 0 {
		return nil, Errorf(Invalid, "the ground's address is not set: set LODESTAR_ADDR, or run `lodestar login`")
	}
	// A lone address may be a load balancer's, and a replica passes requests on too.
	if only := client.routes[0].url; len(client.routes) == 1 {
		client.routes = []route{{url: only, replica: "0"}, {url: only, replica: "1"}, {url: only, replica: "2"}}
	}
	if config.Spread {
		client.preferred.Store(rand.Int32N(int32(len(client.routes))))
	}
	// Debian 12's nginx goes no higher than TLS 1.2 by default.
	secure := &tls.Config{MinVersion: tls.VersionTLS12}
	if len(config.CACert) > 0 {
		if err := certs.Trust(secure, config.CACert); err != nil {
			return nil, Errorf(Invalid, "%v", err)
		}
	}
	client.http = &http.Client{Transport: bearer{token: strings.TrimSpace(config.Token), Transport: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         bulk.Dial((&net.Dialer{Timeout: 5 * time.Second}).DialContext),
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: 10 * time.Second,
		ForceAttemptHTTP2:   true,
		MaxIdleConnsPerHost: 16,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 20 * time.Second},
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
	request.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	addPurpose(request)
	addChoices(request)
	addPreference(request)
	addEndorsement(request)
	return b.Transport.RoundTrip(request)
}

// call sends a JSON request and decodes the answer.
func call[T any](ctx context.Context, c *Client, method, path string, body any) (answer T, err error) {
	var data []byte
	if body != nil {
		if data, err = json.Marshal(body); err != nil {
			return answer, err
		}
	}
	if len(data) <= largeBody {
		return hedge(ctx, c, func(ctx context.Context, to route) (T, error) {
			return exchange[T](ctx, c, to.unpinned(), method, path, data)
		})
	}
	err = c.steadily(ctx, int(c.preferred.Load()), func(l line) error {
		request, err := newRequest(ctx, method, l.url+path, data)
		if err == nil {
			answer, err = answerTo[T](parted{l}, request)
		}
		return err
	})
	return answer, err
}

// exchange is one request by one route.
func exchange[T any](ctx context.Context, c *Client, to route, method, path string, body []byte) (answer T, _ error) {
	request, err := newRequest(ctx, method, to.url+path, body)
	if err != nil {
		return answer, err
	}
	defer c.askAfter(request, to)()
	return answerTo[T](line{client: c, route: to}, request)
}

func answerTo[T any](doer upload.Doer, request *http.Request) (answer T, _ error) {
	response, err := doer.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return answer, Errorf(Unavailable, "reading the answer of %s: %v", response.Request.URL.Host, err)
	}
	return answer, nil
}

func newRequest(ctx context.Context, method, target string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err == nil && body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	return request, err
}

// open sends one request by one route, and turns any failure into an Error.
func (c *Client) open(ctx context.Context, to route, method, path string, body []byte) (*http.Response, error) {
	request, err := newRequest(ctx, method, to.url+path, body)
	if err != nil {
		return nil, err
	}
	return c.do(to, request)
}

func (c *Client) do(to route, request *http.Request) (*http.Response, error) {
	if to.replica != "" {
		request.Header.Set(ReplicaHeader, to.replica)
	} else if len(c.routes) > lan.Replicas {
		request.Header.Set(DirectHeader, "1")
	}
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := c.http.Do(request)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, strayError{fmt.Errorf("%w (LODESTAR_CACERT names the fleet's certificate authority)", err)}
	}
	if isOtherPort(err) {
		return nil, strayError{fmt.Errorf("%w; %s", err, PortHint)}
	}
	if err != nil {
		return nil, Errorf(Unavailable, "%v", err)
	}
	if response.StatusCode == http.StatusRequestURITooLong && request.Method == http.MethodGet {
		_ = response.Body.Close() // it is a proxy's page
		return c.do(to, withQueryInBody(request))
	}
	succeeded := response.StatusCode < http.StatusMultipleChoices
	if heard, ok := request.Context().Value(bytesKey{}).(func()); ok && succeeded {
		response.Body = tapped{response.Body, heard}
	}
	if err := inflate(response); err != nil {
		return nil, Errorf(Unavailable, "reading the answer of %s: %v", request.URL.Host, errors.Join(err, response.Body.Close()))
	}
	if succeeded {
		c.answered.Store(&answered{to.pinnedBy(response), time.Now()})
		return response, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody))
	var refusal Error
	if json.Unmarshal(text, &refusal) == nil && refusal.Kind != "" {
		refusal.RetryAfter = retryafter.Asked(response.Header)
		return nil, &refusal
	}
	// The answer is the upload handler's, a proxy's, or a stranger's.
	refusal = *Errorf(Unavailable, "%s answered %s: %.200s", request.URL.Host, response.Status, bytes.TrimSpace(text))
	switch code, uploading := response.StatusCode, strings.Contains(request.URL.Path, uploadsPath); {
	case code == http.StatusRequestEntityTooLarge, code == http.StatusBadRequest && uploading:
		refusal.Kind = Invalid
	case code < http.StatusInternalServerError && !uploading && code != http.StatusRequestTimeout && code != http.StatusTooManyRequests:
		refusal.Kind = Internal
		if code == http.StatusNotFound {
			hint := PortHint
			if response.Header.Get(ReplicaHeader) != "" {
				hint = "the ground's release may be too old for this: `lodestar version` shows it"
			}
			refusal.Message += "; " + hint
			return nil, strayError{&refusal}
		}
		return nil, strayError{&refusal}
	}
	return nil, &refusal
}

// PortHint is for someone who may have given the wrong port.
const PortHint = "operators use the last of a ground replica's four ports, which is 7403 by default"

// isOtherPort knows a node's port for monitoring, which has no TLS, and those within its site, which want a certificate.
func isOtherPort(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return errors.Is(err, http.ErrSchemeMismatch) || ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate required")
}

// inflate undoes gzip. No JSON or event begins as gzip does, so those are known
// by their bytes, even through a proxy that drops the header.
func inflate(response *http.Response) (err error) {
	body, kind := bufio.NewReader(response.Body), response.Header.Get("Content-Type")
	var content io.Reader = body
	start, _ := body.Peek(2)
	text := strings.HasPrefix(kind, "application/json") || strings.HasPrefix(kind, "text/event-stream")
	if response.Header.Get("Content-Encoding") == "gzip" || text && string(start) == "\x1f\x8b" {
		content, err = gzip.NewReader(body)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{content, response.Body}
	return err
}

// QueryHeader marks a POST that stands for a GET whose query is too long for a proxy. The body has that query.
const QueryHeader = "Lodestar-Query-In-Body"

func withQueryInBody(get *http.Request) *http.Request {
	post, query := get.Clone(get.Context()), get.URL.RawQuery
	post.Method, post.URL.RawQuery, post.Body, post.ContentLength = http.MethodPost, "", io.NopCloser(strings.NewReader(query)), int64(len(query))
	post.GetBody = nil
	post.Header.Set(QueryHeader, "1")
	return post
}
