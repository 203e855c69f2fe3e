package kube

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
)

// A 404 for a whole path may mean that a kind has gone, or that a proxy has lost
// its way. Only the server's own list of what it has tells which.

type resource struct {
	name       string
	namespaced bool
}

func versionPath(apiVersion string) string {
	if strings.Contains(apiVersion, "/") {
		return "/apis/" + apiVersion
	}
	return "/api/" + apiVersion
}

func resourceKey(ref Ref) string { return ref.APIVersion + " " + ref.Kind }

// ForgetKinds makes the client ask again which kinds the server has.
func (c *Client) ForgetKinds() { c.resources.Clear() }

func (c *Client) resource(ctx context.Context, ref Ref) (resource, error) {
	if known, ok := c.resources.Load(resourceKey(ref)); ok {
		return known.(resource), nil
	}
	list, err := c.do(ctx, http.MethodGet, versionPath(ref.APIVersion), nil)
	if errors.Is(err, errNoPath) {
		if versions, listErr := c.versions(ctx, ref); listErr != nil || !slices.Contains(versions, ref.APIVersion) {
			err = listErr
		}
	}
	if err != nil {
		return resource{}, err
	}
	for _, r := range list.List("resources") {
		if r.Text("kind") == ref.Kind && !strings.Contains(r.Text("name"), "/") {
			found := resource{r.Text("name"), r["namespaced"] == true}
			c.resources.Store(resourceKey(ref), found)
			return found, nil
		}
	}
	return resource{}, fmt.Errorf("%w in %s", ErrUnknownKind, ref.APIVersion)
}

// versions lists the API versions that the server has of a kind's group.
func (c *Client) versions(ctx context.Context, kind Ref) (versions []string, err error) {
	if !strings.Contains(kind.APIVersion, "/") {
		return []string{"v1"}, nil
	}
	list, err := c.do(ctx, http.MethodGet, "/apis", nil)
	for _, group := range list.List("groups") {
		if group.Text("name") == path.Dir(kind.APIVersion) {
			for _, version := range group.List("versions") {
				versions = append(versions, version.Text("groupVersion"))
			}
		}
	}
	return versions, err
}

// Get reads an object, in another API version if its own is no longer served.
func (c *Client) Get(ctx context.Context, ref Ref) (Object, error) {
	object, err := c.call(ctx, http.MethodGet, ref, "", nil)
	if !errors.Is(err, ErrUnknownKind) {
		return object, err
	}
	versions, listErr := c.versions(ctx, ref)
	for _, ref.APIVersion = range versions {
		if object, err := c.call(ctx, http.MethodGet, ref, "", nil); !errors.Is(err, ErrUnknownKind) {
			return object, err
		}
	}
	if listErr != nil {
		return nil, listErr
	}
	return nil, err
}

// Definition reads the definition of a custom kind.
func (c *Client) Definition(ctx context.Context, kind Ref) (Object, error) {
	r, err := c.resource(ctx, kind)
	if err != nil {
		return nil, err
	}
	return c.Get(ctx, Ref{APIVersion: "apiextensions.k8s.io/v1", Kind: "CustomResourceDefinition", Name: r.name + "." + path.Dir(kind.APIVersion)})
}

// ShowsReady reports whether an object's kind has a Ready column. Unlike its definition, that needs only the right to read the object.
func (c *Client) ShowsReady(ctx context.Context, ref Ref) (bool, error) {
	shown, err := c.call(ctx, http.MethodGet, ref, "", table)
	return slices.ContainsFunc(shown.List("columnDefinitions"), func(column Object) bool {
		if _, jsonPath, isGiven := strings.Cut(column.Text("description"), "(in JSONPath format): "); isGiven {
			return readyColumn.MatchString(jsonPath)
		}
		return strings.EqualFold(column.Text("name"), "Ready")
	}), err
}
