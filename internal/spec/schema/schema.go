// Package schema describes an app's spec to editors. It is derived from the
// types that read the file, so the two cannot drift apart.
package schema

import (
	"reflect"

	"github.com/invopop/jsonschema"

	"lodestar/internal/spec"
	"lodestar/internal/units"
)

// App is the JSON schema of the file that deploy reads.
func App() *jsonschema.Schema {
	reflector := jsonschema.Reflector{FieldNameTag: "yaml", RequiredFromJSONSchemaTags: true, Anonymous: true, DoNotReference: true, Mapper: scalar}
	schema := reflector.Reflect(spec.AppFile{})
	schema.Title, schema.Required = "Lodestar app", []string{"metadata", "spec"}
	schema.Properties.Value("metadata").Required = []string{"name"}
	return schema
}

// scalar describes the types that are written otherwise than they are stored.
func scalar(t reflect.Type) *jsonschema.Schema {
	switch t {
	case reflect.TypeFor[spec.Runtime]():
		return words(spec.Process, spec.Container, spec.Kubernetes)
	case reflect.TypeFor[spec.OnFailure]():
		return words(spec.Revert, spec.Hold)
	case reflect.TypeFor[spec.OnUnknown]():
		return words(spec.Fail, spec.Continue)
	case reflect.TypeFor[spec.Replicas]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "integer", Minimum: "1"}, {Const: "all"}}}
	case reflect.TypeFor[spec.Duration]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "string"}, {Type: "integer", Const: 0}}, Examples: []any{"10s", "5m"}}
	case reflect.TypeFor[units.Size]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "string"}, {Type: "integer"}}, Examples: []any{"512MB", "4 GiB"}}
	case reflect.TypeFor[string]():
		// The reader takes a bare number or boolean for its text.
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "string"}, {Type: "number"}, {Type: "boolean"}}}
	}
	return nil
}

func words(choices ...any) *jsonschema.Schema {
	return &jsonschema.Schema{Type: "string", Enum: choices}
}
