package kube

import (
	"context"
	"reflect"
	"slices"
	"strings"
)

// Own makes FieldManager the only manager of the fields that it has applied. A
// field that it shares, as with whoever first made the object, stays when a
// release drops it. Autoscalers and status writers keep theirs.
func (c *Client) Own(ctx context.Context, live Object) error {
	entries := live.Clone().List("metadata", "managedFields")
	at := slices.IndexFunc(entries, isApplied)
	if at < 0 {
		return nil
	}
	ours := entries[at].Map("fieldsV1")
	for key, leaf := range ours.Map("f:stringData") { // those keys are stored in data
		ours.Set(leaf, "f:data", key)
	}
	delete(ours, "f:stringData")
	for i, entry := range entries {
		if i != at && entry.Text("subresource") == "" {
			subtract(entry.Map("fieldsV1"), ours)
		}
	}
	if reflect.DeepEqual(entries, live.List("metadata", "managedFields")) {
		return nil
	}
	_, err := c.Patch(ctx, live, entries, "metadata", "managedFields")
	return err
}

func isApplied(entry Object) bool {
	return entry.Text("manager") == FieldManager && entry.Text("operation") == "Apply"
}

// Disown gives what FieldManager has applied to another manager, if someone has
// since changed the label that says for whom. The next apply then leaves those fields.
func (c *Client) Disown(ctx context.Context, live Object, label string) (Object, error) {
	entries := live.Clone().List("metadata", "managedFields")
	at := slices.IndexFunc(entries, isApplied)
	if at < 0 || entries[at].Get("fieldsV1", "f:metadata", "f:labels", "f:"+label) != nil {
		return live, nil
	}
	entries[at]["manager"] = FieldManager + "-before-" + live.Text("metadata", "labels", label)
	return c.Patch(ctx, live, entries, "metadata", "managedFields")
}

// subtract takes one set of managed fields from another. In such a set, a field
// is {}, or has "." beside the fields within it.
func subtract(theirs, ours Object) {
	for key := range theirs {
		inner, shared := theirs.Map(key), ours.Map(key)
		if shared == nil {
			continue
		}
		if len(inner) == 0 && len(shared) > 0 && shared["."] == nil {
			continue
		}
		if len(shared) == 0 {
			delete(inner, ".")
		}
		if subtract(inner, shared); len(inner) == 0 {
			delete(theirs, key)
		}
	}
}

// OthersWrote reports whether another manager has put keys in a ConfigMap or a Secret.
func OthersWrote(live Object) bool {
	for _, entry := range live.List("metadata", "managedFields") {
		for _, field := range []string{"f:data", "f:binaryData"} {
			for key := range entry.Map("fieldsV1", field) {
				if entry.Text("manager") != FieldManager && strings.HasPrefix(key, "f:") {
					return true
				}
			}
		}
	}
	return false
}
