package kube

const keepsUnknown = "x-kubernetes-preserve-unknown-fields"

// KeepFields gives a definition's schemas the fields that only the live one's have, and reports whether there were any.
// The server erases a field that its schema lacks at an object's next write, whoever's object that is.
func KeepFields(definition, live Object) (kept bool) {
	for _, version := range definition.List("spec", "versions") {
		for _, was := range live.List("spec", "versions") {
			if was.Text("name") == version.Text("name") {
				kept = keepFields(version.Map("schema", "openAPIV3Schema"), was.Map("schema", "openAPIV3Schema"), true) || kept
			}
		}
	}
	return kept
}

// keepFields adds them with no type, default or rule, since those may not fit the rest.
func keepFields(schema, was Object, isTop bool) (kept bool) {
	if schema == nil || was == nil || was["type"] != nil && was.Text("type") != schema.Text("type") {
		return false
	}
	lacksRoom := schema.Text("type") == "object" && schema[keepsUnknown] != true && schema["additionalProperties"] == nil
	if lacksRoom && (was[keepsUnknown] == true && was["type"] != nil || was["additionalProperties"] != nil) {
		schema[keepsUnknown], kept, lacksRoom = true, true, false
	}
	isResource := isTop || schema["x-kubernetes-embedded-resource"] == true
	for name := range was.Map("properties") {
		switch field := schema.Map("properties", name); {
		case isResource && (name == "apiVersion" || name == "kind" || name == "metadata"):
		case field != nil:
			kept = keepFields(field, was.Map("properties", name), false) || kept
		case lacksRoom:
			schema.Set(true, "properties", name, keepsUnknown)
			kept = true
		}
	}
	for _, inner := range []string{"items", "additionalProperties"} {
		kept = keepFields(schema.Map(inner), was.Map(inner), false) || kept
	}
	return kept
}
