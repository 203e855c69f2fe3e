// Package kube reads a release of Kubernetes manifests and images, and talks to
// an API server.
// The ground uses it to check a release. What to apply or delete is for package kubernetes to decide.
package kube

import (
	"encoding/json"
	"slices"
	"strings"
)

// Object is a manifest, or a part of one, as JSON decodes it.
type Object map[string]any

// Get returns the value at a path of keys, or nil.
func (o Object) Get(path ...string) any {
	var value any = map[string]any(o)
	for _, key := range path {
		inner, _ := value.(map[string]any)
		value = inner[key]
	}
	return value
}

// Text returns the string at a path, or "".
func (o Object) Text(path ...string) string {
	text, _ := o.Get(path...).(string)
	return text
}

// Number returns the whole number at a path, or 0.
func (o Object) Number(path ...string) int64 {
	text, _ := o.Get(path...).(json.Number)
	number, _ := text.Int64()
	return number
}

// Map returns the object at a path, or nil.
func (o Object) Map(path ...string) Object {
	inner, _ := o.Get(path...).(map[string]any)
	return inner
}

// List returns the objects in the list at a path.
func (o Object) List(path ...string) (objects []Object) {
	list, _ := o.Get(path...).([]any)
	for _, item := range list {
		if inner, ok := item.(map[string]any); ok {
			objects = append(objects, inner)
		}
	}
	return objects
}

// Set puts a value at a path, and makes the way to it.
func (o Object) Set(value any, path ...string) {
	for _, key := range path[:len(path)-1] {
		if o.Map(key) == nil {
			o[key] = map[string]any{}
		}
		o = o.Map(key)
	}
	o[path[len(path)-1]] = value
}

// Clone returns a copy that shares nothing, as JSON would decode it.
func (o Object) Clone() Object {
	clone, _ := cloned(map[string]any(o)).(map[string]any)
	return clone
}

func cloned(value any) (clone any) {
	switch value := value.(type) {
	case nil, string, bool, json.Number:
		return value
	case map[string]any:
		if value == nil {
			return nil
		}
		fields := make(map[string]any, len(value))
		for key, inner := range value {
			fields[key] = cloned(inner)
		}
		return fields
	case []any:
		items := slices.Clone(value)
		for i := range items {
			items[i] = cloned(items[i])
		}
		return items
	}
	text, _ := json.Marshal(value) // Set is given only what JSON can hold
	_ = Decode(text, &clone)
	return clone
}

// Deleting reports whether the object has been deleted, and waits for its finalizers.
func (o Object) Deleting() bool { return o.Get("metadata", "deletionTimestamp") != nil }

// UID tells the object from earlier and later ones of its name.
func (o Object) UID() string { return o.Text("metadata", "uid") }

// Annotation returns one of the object's, or "".
func (o Object) Annotation(key string) string { return o.Text("metadata", "annotations", key) }

// Annotate gives the object an annotation.
func (o Object) Annotate(key, value string) { o.Set(value, "metadata", "annotations", key) }

// Ref names an object.
type Ref struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Namespace  string `json:"namespace,omitempty"`
	Name       string `json:"name"`
}

// Ref names the object as its own fields do.
func (o Object) Ref() Ref {
	return Ref{o.Text("apiVersion"), o.Text("kind"), o.Text("metadata", "namespace"), o.Text("metadata", "name")}
}

// Object is a manifest with nothing but the name.
func (r Ref) Object() Object {
	object := Object{"apiVersion": r.APIVersion, "kind": r.Kind, "metadata": map[string]any{"name": r.Name}}
	if r.Namespace != "" {
		object.Set(r.Namespace, "metadata", "namespace")
	}
	return object
}

// Type is the kind, after its API group if it has one: Service, or apps/Deployment.
func (r Ref) Type() string { return r.APIVersion[:strings.LastIndex(r.APIVersion, "/")+1] + r.Kind }

// Same reports whether both name one object, perhaps in different API versions.
func (r Ref) Same(other Ref) bool {
	return r.Name == other.Name && r.Namespace == other.Namespace && r.Type() == other.Type()
}

func (r Ref) String() string {
	return r.Kind + " " + strings.TrimPrefix(r.Namespace+"/"+r.Name, "/")
}
