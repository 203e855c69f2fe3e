package kube

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	requestTimeout = 30 * time.Second
	largestAnswer  = 64 << 20
	// FieldManager is whom the API server records as the author of the fields that are applied.
	FieldManager = "lodestar"
	// ScaleManager has the replicas that no manifest names. Under FieldManager, the next apply would drop them.
	ScaleManager = FieldManager + "-scale"
)

// Client talks to one API server. It is safe for concurrent use.
type Client struct {
	kubeconfig string
	connection atomic.Pointer[connection]
	// resources maps an API version and kind to a resource.
	resources sync.Map
}

// NewClient reads a kubeconfig when it is first needed, and again after a
// failure, so that credentials can be replaced.
func NewClient(kubeconfig string) *Client { return &Client{kubeconfig: kubeconfig} }

func (c *Client) connect() (conn *connection, err error) {
	conn = c.connection.Load()
	if conn != nil {
		return conn, nil
	}
	written := writtenAt(c.kubeconfig)
	if conn, err = connect(c.kubeconfig); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	conn.written = written
	c.connection.Store(conn)
	return conn, nil
}

// Namespace is the kubeconfig's, for objects that name none.
func (c *Client) Namespace() (string, error) {
	conn, err := c.connect()
	if err != nil {
		return "", err
	}
	return conn.namespace, nil
}

func (c *Client) do(ctx context.Context, method, path string, body any) (Object, error) {
	answer, err := c.send(ctx, method, path, body)
	if errors.Is(err, ErrNoRight) {
		// The server may have read its roles between the two, so only a second refusal counts.
		if err = c.checkRoles(ctx); err == nil {
			answer, err = c.send(ctx, method, path, body)
		}
	}
	return answer, c.unlessAggregated(ctx, path, err)
}

func (c *Client) send(ctx context.Context, method, path string, body any) (Object, error) {
	conn, err := c.connect()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	var sent []byte
	_, isPlain := body.(plainText)
	accept := "application/json"
	if as, isForm := body.(form); isForm {
		accept = "application/json;as=" + string(as) + ";g=meta.k8s.io;v=v1," + accept
	} else if body != nil && !isPlain {
		if sent, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, conn.server+path, bytes.NewReader(sent))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Accept": {accept}, "Content-Type": {"application/json"}, "User-Agent": {FieldManager}}
	if _, merges := body.(mergePatch); merges {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	} else if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/apply-patch+yaml")
	}
	if conn.token != "" {
		request.Header.Set("Authorization", "Bearer "+conn.token)
	}
	answer, err := conn.exchange(request)
	if errors.Is(err, ErrUnavailable) && !isPlain || errors.Is(err, ErrForbidden) && !conn.written.Equal(writtenAt(c.kubeconfig)) {
		if c.connection.CompareAndSwap(conn, nil) {
			conn.http.CloseIdleConnections()
		}
	}
	return answer, err
}

func writtenAt(path string) time.Time {
	if info, err := os.Stat(path); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

func (c *connection) exchange(request *http.Request) (answer Object, err error) {
	response, err := c.http.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, failure.Err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, largestAnswer))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	_ = Decode(data, &answer) // a proxy's answer is not JSON
	switch code := response.StatusCode; {
	case code == http.StatusNotFound && answer.Text("details", "name") == "":
		return nil, fmt.Errorf("%w: %w for %s", ErrUnavailable, errNoPath, request.URL.Path)
	case code >= http.StatusMultipleChoices:
		return nil, refusal{
			code: code, message: cmp.Or(answer.Text("message"), response.Status), causes: answer.List("details", "causes"),
			lacksRoles:     rolesUnread.Match(data),
			throughServer:  response.Header.Get("Audit-Id") != "",
			fromAggregator: aggregatorsWords.MatchString(cmp.Or(answer.Text("message"), string(data))),
		}
	case answer.Text("kind") == "":
		return nil, fmt.Errorf("%w: the answer for %s is not an API server's", ErrUnavailable, request.URL.Path)
	}
	return answer, nil
}

// Namespaced reports whether objects of a kind are in namespaces.
func (c *Client) Namespaced(ctx context.Context, kind Ref) (bool, error) {
	r, err := c.resource(ctx, kind)
	return r.namespaced, err
}

// call acts on an object, or with no name on its collection.
func (c *Client) call(ctx context.Context, method string, ref Ref, query string, body any) (answer Object, err error) {
	r, err := c.resource(ctx, ref)
	if err != nil {
		return nil, err
	}
	path := versionPath(ref.APIVersion)
	if r.namespaced && ref.Namespace != "" {
		path += "/namespaces/" + url.PathEscape(ref.Namespace)
	}
	path = strings.TrimSuffix(path+"/"+r.name+"/"+url.PathEscape(ref.Name), "/")
	if answer, err = c.do(ctx, method, path+"?"+query, body); errors.Is(err, errNoPath) {
		c.resources.Delete(resourceKey(ref))
		_, gone := c.resource(ctx, ref)
		err = cmp.Or(gone, err)
	}
	return answer, err
}

// List returns the objects of a kind that match a label selector. With no
// namespace, they are of every one.
func (c *Client) List(ctx context.Context, kind Ref, selector string) (objects []Object, _ error) {
	for query := (url.Values{"limit": {"500"}, "labelSelector": {selector}}); ; {
		list, err := c.call(ctx, http.MethodGet, kind, query.Encode(), nil)
		if err != nil {
			return nil, err
		}
		for _, item := range list.List("items") {
			item["apiVersion"], item["kind"] = kind.APIVersion, kind.Kind
			objects = append(objects, item)
		}
		query.Set("continue", list.Text("metadata", "continue"))
		if query.Get("continue") == "" {
			return objects, nil
		}
	}
}

// Any reports whether there is an object of a kind, in any namespace.
func (c *Client) Any(ctx context.Context, kind Ref) (bool, error) {
	list, err := c.call(ctx, http.MethodGet, kind, "limit=1", nil)
	return len(list.List("items")) > 0, err
}

// Version is an object's resourceVersion, or empty if it is absent. Only its metadata travels.
func (c *Client) Version(ctx context.Context, ref Ref) (string, error) {
	object, err := c.call(ctx, http.MethodGet, ref, "", onlyMetadata)
	if errors.Is(err, ErrNotFound) {
		return "", nil
	}
	return object.Text("metadata", "resourceVersion"), err
}

// form stands for the body of a read that asks for another form of the object.
type form string

const onlyMetadata, table form = "PartialObjectMetadata", "Table"
