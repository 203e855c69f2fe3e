package kube

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	stream "go.yaml.in/yaml/v2"
	"sigs.k8s.io/yaml"
)

// appendObjects reads a file with kubectl's parser, so that it means the same here.
func appendObjects(objects []Object, text []byte) ([]Object, error) {
	decoder := stream.NewDecoder(bytes.NewReader(text))
	for number := 1; ; number++ {
		var next document
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return objects, nil
		} else if err == nil {
			objects, err = appendObject(objects, next.Object)
		}
		if err != nil {
			return nil, fmt.Errorf("document %d: %w", number, err)
		}
	}
}

type document struct{ Object }

func (d *document) UnmarshalYAML(unmarshal func(any) error) error {
	var value any
	var fields stream.MapSlice
	if err := unmarshal(&value); err != nil {
		return err
	}
	if _, ok := value.(map[any]any); !ok || unmarshal(&fields) != nil {
		return errNoObject
	}
	// Two objects run together would be read as the second, and the first be pruned.
	seen := map[string]bool{}
	for _, field := range fields {
		key := fmt.Sprint(field.Key)
		if seen[key] {
			return fmt.Errorf("it has %s twice; is a --- missing?", key)
		}
		seen[key] = true
	}
	data, err := stream.Marshal(value)
	if err == nil {
		data, err = yaml.YAMLToJSON(data)
	}
	if err != nil {
		return err
	}
	return decode(data, &d.Object)
}

var (
	errNoObject = errors.New("a Kubernetes object needs apiVersion, kind and metadata.name, as text; keep other files out of the release")
	apiVersion  = regexp.MustCompile(`^([a-z0-9][a-z0-9.-]*/)?[a-z0-9]+$`)
	// Names are mostly DNS names, but a role's may be anything that fits in a path.
	unfitName = regexp.MustCompile(`^\.\.?$|[/%]`)
)

func appendObject(objects []Object, object Object) (_ []Object, err error) {
	switch ref := object.Ref(); {
	case object == nil: // only comments
		return objects, nil
	case strings.HasSuffix(ref.Kind, "List") && ref.Name == "":
		for _, item := range object.List("items") {
			if objects, err = appendObject(objects, item); err != nil {
				return nil, err
			}
		}
		return objects, nil
	case !apiVersion.MatchString(ref.APIVersion) || ref.Kind == "" || ref.Name == "":
		return nil, errNoObject
	case unfitName.MatchString(ref.Name) || unfitName.MatchString(ref.Namespace):
		return nil, fmt.Errorf("%v: Kubernetes allows no such name", ref)
	case ref.Namespace == "" && object.Get("metadata", "namespace") != nil && object.Get("metadata", "namespace") != "":
		return nil, fmt.Errorf("%v: put its namespace in quotes", ref)
	case len(objects) == MaxObjects:
		return nil, fmt.Errorf("a release may have %d objects", MaxObjects)
	case slices.ContainsFunc(objects, func(other Object) bool { return other.Ref().Same(ref) }):
		return nil, fmt.Errorf("%v is there twice", ref)
	}
	return append(objects, object), nil
}

// decode keeps numbers as they are written.
func decode(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode(into)
}

// EachImage calls visit with each part of an object that names an image, as a
// container does.
func EachImage(object Object, visit func(holder Object)) {
	if ref := object.Ref(); ref.APIVersion != "v1" || ref.Kind == "Pod" || ref.Kind == "ReplicationController" {
		eachImage(object.Get("spec"), visit)
	}
}

func eachImage(value any, visit func(holder Object)) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			eachImage(item, visit)
		}
	case map[string]any:
		if Object(value).Text("image") != "" {
			visit(value)
		}
		for key, inner := range value {
			if !slices.Contains([]string{"metadata", "selector", "nodeSelector", "matchLabels"}, key) {
				eachImage(inner, visit)
			}
		}
	}
}
