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
	if conn = c.connection.Load(); conn != nil {
		return conn, nil
	}
	if conn, err = connect(c.kubeconfig); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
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
	return answer, c.unlessAggregated(ctx, path, err)
}

func (c *Client) send(ctx context.Context, method, path string, body any) (Object, error) {
	conn, err := c.connect()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	var sent []byte
	if body != nil {
		// A write is seen through, lest it land after the one that follows it.
		ctx = context.WithoutCancel(ctx)
		if sent, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, conn.server+path, bytes.NewReader(sent))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Accept": {"application/json"}, "Content-Type": {"application/json"}, "User-Agent": {FieldManager}}
	if _, merges := body.(mergePatch); merges {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	} else if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/apply-patch+yaml")
	}
	if conn.token != "" {
		request.Header.Set("Authorization", "Bearer "+conn.token)
	}
	answer, err := conn.exchange(request)
	if errors.Is(err, ErrUnavailable) && c.connection.CompareAndSwap(conn, nil) {
		conn.http.CloseIdleConnections()
	}
	return answer, err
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
			throughServer:  response.Header.Get("Audit-Id") != "",
			fromAggregator: aggregatorsWords.MatchString(cmp.Or(answer.Text("message"), string(data))),
		}
	case answer.Text("kind") == "":
		return nil, fmt.Errorf("%w: the answer for %s is not an API server's", ErrUnavailable, request.URL.Path)
	}
	return answer, nil
}

// Place gives an object the namespace that it will have, or none.
func (c *Client) Place(ctx context.Context, object Object) error {
	r, err := c.resource(ctx, object.Ref())
	if err != nil {
		return err
	}
	return c.PlaceAs(object, r.namespaced)
}

// PlaceAs is Place for a kind whose scope is known.
func (c *Client) PlaceAs(object Object, namespaced bool) error {
	if !namespaced {
		delete(object.Map("metadata"), "namespace")
		return nil
	}
	usual, err := c.Namespace()
	object.Set(cmp.Or(object.Ref().Namespace, usual), "metadata", "namespace")
	return err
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
		if query.Set("continue", list.Text("metadata", "continue")); query.Get("continue") == "" {
			return objects, nil
		}
	}
}

// Any reports whether there is an object of a kind, in any namespace.
func (c *Client) Any(ctx context.Context, kind Ref) (bool, error) {
	list, err := c.call(ctx, http.MethodGet, kind, "limit=1", nil)
	return len(list.List("items")) > 0, err
}

// Apply is a server-side apply that wins any conflict, and refuses unknown fields.
func (c *Client) Apply(ctx context.Context, object Object) (Object, error) {
	return c.ApplyAs(ctx, FieldManager, object)
}

// ApplyAs is Apply under another manager's name, which leaves the fields of the rest.
func (c *Client) ApplyAs(ctx context.Context, manager string, object Object) (Object, error) {
	return c.call(ctx, http.MethodPatch, object.Ref(), applying+url.QueryEscape(manager), object)
}

const applying = "force=true&fieldValidation=Strict&fieldManager="

// WouldApply is what Apply would make of an object.
func (c *Client) WouldApply(ctx context.Context, object Object) (Object, error) {
	return c.call(ctx, http.MethodPatch, object.Ref(), applying+FieldManager+"&dryRun=All", object)
}

type mergePatch Object

// Patch sets one field of an object that was read, unless that has changed since.
func (c *Client) Patch(ctx context.Context, object Object, value any, path ...string) (Object, error) {
	patch := Object{}
	patch.Set(object.Text("metadata", "resourceVersion"), "metadata", "resourceVersion")
	patch.Set(value, path...)
	return c.call(ctx, http.MethodPatch, object.Ref(), "", mergePatch(patch))
}

// Label gives a label to an object that was read, and not to a later one of the same name.
func (c *Client) Label(ctx context.Context, object Object, key, value string) error {
	patch := mergePatch{"metadata": Object{"uid": object.Text("metadata", "uid"), "labels": Object{key: value}}}
	_, err := c.call(ctx, http.MethodPatch, object.Ref(), "", patch)
	return err
}

// CouldCreate says why the server would refuse an object, were its name free.
func (c *Client) CouldCreate(ctx context.Context, object Object) error {
	ref := object.Ref()
	ref.Name = ""
	// The name is looked at last.
	if _, err := c.call(ctx, http.MethodPost, ref, "dryRun=All", object); !errors.Is(err, ErrConflict) {
		return err
	}
	return nil
}

// Save creates an object or, if it has a resourceVersion, replaces that version.
func (c *Client) Save(ctx context.Context, object Object) (Object, error) {
	ref, method := object.Ref(), http.MethodPut
	if object.Text("metadata", "resourceVersion") == "" {
		ref.Name, method = "", http.MethodPost
	}
	return c.call(ctx, method, ref, "", object)
}

// Delete deletes an object that was read, and not a later one of the same name.
func (c *Client) Delete(ctx context.Context, object Object) error {
	return c.delete(ctx, object, "Background", "uid")
}

// DeleteUnchanged is Delete, but fails if the object has been written since it was read.
func (c *Client) DeleteUnchanged(ctx context.Context, object Object) error {
	return c.delete(ctx, object, "Background", "resourceVersion")
}

// DeleteAlone is Delete, but leaves what the object has made.
func (c *Client) DeleteAlone(ctx context.Context, object Object) error {
	return c.delete(ctx, object, "Orphan", "uid")
}

func (c *Client) delete(ctx context.Context, object Object, propagation, same string) error {
	options := Object{"propagationPolicy": propagation, "preconditions": Object{same: object.Text("metadata", same)}}
	if _, err := c.call(ctx, http.MethodDelete, object.Ref(), "", options); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}
