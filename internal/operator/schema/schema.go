// Package schema describes the files that users write, to editors and for the manual's
// reference. Their keys come from the types that read them, and a test finds any key
// that has no description, so the two cannot drift apart.
package schema

import (
	"iter"
	"log/slog"
	"maps"
	"reflect"

	"github.com/invopop/jsonschema"

	"lodestar/internal/content/digest"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// App is the JSON schema of the file that deploy reads.
func App() *jsonschema.Schema {
	schema := describe("Lodestar app", spec.AppFile{}, appKeys)
	schema.Required = []string{"metadata", "spec"}
	schema.Properties.Value("metadata").Required = []string{"name"}
	return schema
}

// Fleet is the JSON schema of the file that init reads.
func Fleet() *jsonschema.Schema {
	keys := maps.Clone(fleetKeys)
	for key, text := range siteKeys {
		keys["ground."+key], keys["relays."+key], keys["clusters."+key] = text, text, text
	}
	schema := describe("Lodestar fleet", spec.Fleet{}, keys)
	for _, sites := range []string{"relays", "clusters"} {
		schema.Properties.Value(sites).Items.Properties.Delete("zones")
		schema.Properties.Value(sites).Items.Properties.Delete("tls")
	}
	return schema
}

// Node is the JSON schema of a node's configuration.
func Node() *jsonschema.Schema { return describe("Lodestar node", config.Node{}, nodeKeys) }

func describe(title string, file any, descriptions map[string]string) *jsonschema.Schema {
	reflector := jsonschema.Reflector{FieldNameTag: "yaml", RequiredFromJSONSchemaTags: true, Anonymous: true, DoNotReference: true, Mapper: scalar}
	schema := reflector.Reflect(file)
	schema.Title = title
	for path, key := range Keys(schema) {
		key.Description = descriptions[path]
	}
	return schema
}

// Keys visits a schema's keys in order, each before those under it. A path, such as
// "spec.volumes.host", passes through lists and maps without naming them.
func Keys(schema *jsonschema.Schema) iter.Seq2[string, *jsonschema.Schema] {
	return func(yield func(string, *jsonschema.Schema) bool) { walk("", schema, yield) }
}

func walk(prefix string, schema *jsonschema.Schema, yield func(string, *jsonschema.Schema) bool) bool {
	if schema == nil {
		return true
	}
	for key := schema.Properties.Oldest(); key != nil; key = key.Next() {
		if !yield(prefix+key.Key, key.Value) || !walk(prefix+key.Key+".", key.Value, yield) {
			return false
		}
	}
	return walk(prefix, schema.Items, yield) && walk(prefix, schema.AdditionalProperties, yield)
}

// scalar describes the types that are written otherwise than they are stored.
func scalar(t reflect.Type) *jsonschema.Schema {
	switch t {
	case reflect.TypeFor[spec.Runtime]():
		return words(spec.Process, spec.Container, spec.Kubernetes)
	case reflect.TypeFor[spec.OnFailure]():
		return words(spec.Revert, spec.Hold)
	case reflect.TypeFor[spec.Hotfix]():
		return words(spec.NoHotfix, spec.OnRunning)
	case reflect.TypeFor[spec.SendAhead]():
		return words(spec.WhenIdle, spec.Never)
	case reflect.TypeFor[spec.OnUnknown]():
		return words(spec.Fail, spec.Continue)
	case reflect.TypeFor[spec.OnSilence]():
		return words(spec.GiveUp, spec.Wait)
	case reflect.TypeFor[spec.Replicas]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "integer", Minimum: "1"}, {Const: "all"}}}
	case reflect.TypeFor[spec.Needs]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{
			{Type: "array", Items: &jsonschema.Schema{Type: "string"}}, {Type: "object", AdditionalProperties: &jsonschema.Schema{Type: "integer"}},
		}}
	case reflect.TypeFor[spec.Portion]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "integer", Minimum: "1"}, {Type: "string", Pattern: "^[0-9]+ ?%$"}}}
	case reflect.TypeFor[spec.Duration]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "string"}, {Type: "integer", Const: 0}}, Examples: []any{"10s", "5m"}}
	case reflect.TypeFor[units.Size]():
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "string"}, {Type: "integer"}}, Examples: []any{"512MB", "4 GiB"}}
	case reflect.TypeFor[digest.Sum]():
		return &jsonschema.Schema{Type: "string", Pattern: "^[0-9a-f]{64}$"}
	case reflect.TypeFor[spec.Carries]():
		return words("urgent", "routine", "all")
	case reflect.TypeFor[spec.Address](), reflect.TypeFor[spec.Rate](), reflect.TypeFor[spec.Cost](), reflect.TypeFor[spec.Budget]():
		return &jsonschema.Schema{Type: "string"}
	case reflect.TypeFor[slog.Level]():
		return words("debug", "info", "warn", "error")
	case reflect.TypeFor[string]():
		// The reader takes a bare number or boolean for its text.
		return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{{Type: "string"}, {Type: "number"}, {Type: "boolean"}}}
	}
	return nil
}

func words(choices ...any) *jsonschema.Schema {
	return &jsonschema.Schema{Type: "string", Enum: choices}
}
