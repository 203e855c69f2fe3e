package kube

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/platform/yamlfile"
)

// appendObjects reads a file as kubectl does.
func appendObjects(objects []Object, text []byte) ([]Object, error) {
	documents, err := yamlfile.AsJSON(text)
	if err != nil {
		return nil, err
	}
	for i, document := range documents {
		var object Object
		if Decode(document, &object) != nil {
			err = errNoObject
		} else {
			objects, err = appendObject(objects, object)
		}
		if err != nil {
			return nil, fmt.Errorf("document %d: %w", i+1, err)
		}
	}
	return objects, nil
}

var (
	errNoObject = errors.New("a Kubernetes object needs apiVersion, kind and metadata.name, as text; keep other files out of the release")
	apiVersion  = regexp.MustCompile(`^([a-z0-9][a-z0-9.-]*/)?[a-z0-9]+$`)
	// Names are mostly DNS names, but a role's may be anything that fits in a path.
	unfitName = regexp.MustCompile(`^\.\.?$|[/%]`)
)

func appendObject(objects []Object, object Object) (_ []Object, err error) {
	ref, prefix := object.Ref(), object.Text("metadata", "generateName")
	// A chart may have one object both as a hook and as a part of the release.
	twin := func(other Object) bool {
		return ref.Name != "" && other.Ref().Same(ref) && slices.Equal(other.HookEvents(), object.HookEvents())
	}
	switch {
	case len(object) == 0: // only comments, or {}
		return objects, nil
	case strings.HasSuffix(ref.Kind, "List") && (ref.Name == "" || ref.APIVersion == "v1"): // a custom kind's name may end so
		for _, item := range object.List("items") {
			if objects, err = appendObject(objects, item); err != nil {
				return nil, err
			}
		}
		return objects, nil
	case !apiVersion.MatchString(ref.APIVersion) || ref.Kind == "" || ref.Name+prefix == "":
		return nil, errNoObject
	case unfitName.MatchString(cmp.Or(ref.Name, prefix)) || unfitName.MatchString(ref.Namespace):
		return nil, fmt.Errorf("%v: Kubernetes allows no such name", ref)
	case ref.Namespace == "" && object.Get("metadata", "namespace") != nil && object.Get("metadata", "namespace") != "":
		return nil, fmt.Errorf("%v: put its namespace in quotes", ref)
	case ref.Type() == Definition && slices.ContainsFunc(objects, func(other Object) bool { return reflect.DeepEqual(other, object) }):
		return objects, nil // two subcharts bring it
	case len(objects) == MaxObjects:
		return nil, fmt.Errorf("a release may have %d objects", MaxObjects)
	case slices.ContainsFunc(objects, twin):
		return nil, fmt.Errorf("%v is there twice", ref)
	}
	return append(objects, object), nil
}

// Decode reads JSON, and keeps numbers as they are written.
func Decode(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode(into)
}
