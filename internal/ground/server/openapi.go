package server

import (
	_ "embed" // for guide
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// guide is the OpenAPI document's description. The manual quotes it up to its first heading.
//
//go:embed openapi.md
var guide string

// allowNulls describes each pointer to a struct as it is written, if its field is not omitted. huma does that only for scalars.
func allowNulls(schemas huma.Registry) {
	for name, schema := range schemas.Map() {
		described := schemas.TypeFromRef(schemaPath + name)
		if described == nil || described.Kind() != reflect.Struct {
			continue
		}
		for _, field := range reflect.VisibleFields(described) {
			key, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if property := schema.Properties[key]; property != nil && property.Ref != "" && field.Type.Kind() == reflect.Pointer && options == "" {
				property.AnyOf, property.Ref = []*huma.Schema{{Ref: property.Ref}, {Type: "null"}}, ""
			}
		}
	}
}

const schemaPath = "#/components/schemas/"
