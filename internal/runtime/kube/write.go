package kube

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"
)

// Verb is a way to write.
type Verb int

// The verbs.
const (
	Applying Verb = iota
	Merging
	Creating
	Updating
	Deleting
)

// Write is a request that changes one object. It is a value, so it can be planned, and tried, before it is made.
type Write struct {
	Verb    Verb
	Ref     Ref
	Manager string
	Body    Object
}

// Apply is a server-side apply that wins any conflict, and refuses unknown fields.
func Apply(object Object) Write { return ApplyAs(FieldManager, object) }

// ApplyAs is Apply under another manager's name, which leaves the fields of the rest.
func ApplyAs(manager string, object Object) Write {
	return Write{Applying, object.Ref(), manager, object}
}

// Patch sets one field of an object that was read, unless that has changed since.
func Patch(object Object, value any, path ...string) Write {
	patch := Object{}
	patch.Set(object.Text("metadata", "resourceVersion"), "metadata", "resourceVersion")
	patch.Set(value, path...)
	return Write{Merging, object.Ref(), FieldManager, patch}
}

// Label gives a label to an object that was read, and not to a later one of the same name.
func Label(object Object, key, value string) Write {
	return Write{Merging, object.Ref(), FieldManager, Object{"metadata": Object{"uid": object.UID(), "labels": Object{key: value}}}}
}

// Save creates an object or, if it has a resourceVersion, replaces that version.
func Save(object Object) Write {
	if object.Text("metadata", "resourceVersion") == "" {
		return Write{Creating, object.Ref(), FieldManager, object}
	}
	return Write{Updating, object.Ref(), FieldManager, object}
}

// Delete deletes an object that was read, and not a later one of the same name.
func Delete(object Object) Write { return deletion(object, "Background", "uid") }

// DeleteUnchanged is Delete, but fails if the object has been written since it was read.
func DeleteUnchanged(object Object) Write { return deletion(object, "Background", "resourceVersion") }

// DeleteAlone is Delete, but leaves what the object has made.
func DeleteAlone(object Object) Write { return deletion(object, "Orphan", "uid") }

func deletion(object Object, propagation, same string) Write {
	options := Object{"propagationPolicy": propagation, "preconditions": Object{same: object.Text("metadata", same)}}
	return Write{Verb: Deleting, Ref: object.Ref(), Body: options}
}

type mergePatch Object

// Write makes a write. Once begun, it is seen through, lest it land after the one that follows it.
func (c *Client) Write(ctx context.Context, w Write) (Object, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return c.write(context.WithoutCancel(ctx), w, url.Values{})
}

var noDryRun = regexp.MustCompile(`(?i)dry.?run`)

// Try is what a write would leave, by a dry run. That is nil where the server cannot make one, as an aggregated API may not.
func (c *Client) Try(ctx context.Context, w Write) (Object, error) {
	if w.Verb == Deleting { // the server reads a deletion's options only from its body
		w.Body = w.Body.Clone()
		w.Body["dryRun"] = []string{"All"}
	}
	would, err := c.write(ctx, w, url.Values{"dryRun": {"All"}})
	if r, _ := errors.AsType[refusal](err); r.code == http.StatusBadRequest && noDryRun.MatchString(r.message) {
		return nil, nil
	}
	return would, err
}

func (c *Client) write(ctx context.Context, w Write, query url.Values) (Object, error) {
	method, body := http.MethodPatch, any(w.Body)
	switch query.Set("fieldManager", w.Manager); w.Verb {
	case Applying:
		query.Set("force", "true")
		query.Set("fieldValidation", "Strict")
	case Merging:
		body = mergePatch(w.Body)
	case Creating:
		method, w.Ref.Name = http.MethodPost, ""
	case Updating:
		method = http.MethodPut
	case Deleting:
		method, query = http.MethodDelete, nil
	}
	answer, err := c.call(ctx, method, w.Ref, query.Encode(), body)
	if w.Verb == Deleting && errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return answer, err
}
