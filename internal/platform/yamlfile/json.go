package yamlfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// AsJSON gives each document of a file as the JSON that kubectl makes of it.
// That is YAML 1.1: yes and off are booleans, 0644 is octal, and a date is
// text.
func AsJSON(data []byte) ([][]byte, error) {
	text, err := Text(data)
	if err != nil {
		return nil, err
	}
	if err := checkValues(text, maxValues); err != nil {
		return nil, err
	}
	if isJSON(text) {
		text = yamlBreaks.Replace(text)
	}
	// kubectl ends the last line, which shows in a block of text.
	tops, err := documents(strings.TrimSuffix(text, "\n") + "\n")
	texts, reader := make([][]byte, len(tops)), untyped{aliasesOf(data)}
	for i, document := range tops {
		if texts[i], err = reader.document(document); err != nil {
			return nil, err
		}
	}
	return texts, err
}

// yamlBreaks escapes the characters that are plain text to JSON, and line breaks to YAML, which drops the spaces around them.
var yamlBreaks = strings.NewReplacer("\u2028", `\u2028`, "\u2029", `\u2029`)

// isJSON reports whether a text is nothing but JSON values.
func isJSON(text string) bool {
	for decoder := json.NewDecoder(strings.NewReader(text)); ; {
		if err := decoder.Decode(new(json.RawMessage)); err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

// DecodeAsJSON decodes a file's first document by the json tags of what target points at.
func DecodeAsJSON(data []byte, target any) error {
	texts, err := AsJSON(data)
	if err != nil || len(texts) == 0 {
		return err
	}
	return json.Unmarshal(texts[0], target)
}

// untyped reads values by their spelling alone.
type untyped struct{ aliases }

func (u *untyped) document(document *yaml.Node) ([]byte, error) {
	// kubectl keeps the last of a repeated key. At the top that would read two
	// objects that have run together as the second, and the first would be pruned.
	if document.Kind == yaml.MappingNode {
		if key, _ := repeatedKey(document); key != nil {
			return nil, errorAt(key, "", "it has %s twice; is a --- missing?", key.Value)
		}
	}
	value, err := u.value(document, 0)
	if err != nil {
		return nil, err
	}
	return json.Marshal(value)
}

var yaml11Booleans = map[string]bool{
	"y": true, "Y": true, "yes": true, "Yes": true, "YES": true, "on": true, "On": true, "ON": true,
	"n": false, "N": false, "no": false, "No": false, "NO": false, "off": false, "Off": false, "OFF": false,
}

func (u *untyped) value(node *yaml.Node, depth int) (any, error) {
	node, err := u.follow(node)
	switch {
	case err != nil:
		return nil, err
	case depth > maxNesting:
		return nil, errorAt(node, "", "aliases nest values more than %d deep", maxNesting)
	case node.Kind == yaml.MappingNode:
		return u.mapping(node, depth)
	case node.Kind == yaml.SequenceNode:
		list := make([]any, len(node.Content))
		for i, item := range node.Content {
			if list[i], err = u.value(item, depth+1); err != nil {
				return nil, err
			}
		}
		return list, nil
	}
	if truth, ok := yaml11Booleans[node.Value]; ok && (isPlain(node) && node.Tag == "!!str" || node.Tag == "!!bool") {
		return truth, nil
	}
	if node.Tag == "!!str" || node.Tag == "!!timestamp" || isMerge(node) {
		return node.Value, nil
	}
	var scalar any
	if err := node.Load(&scalar); err != nil {
		return nil, errorAt(node, "", "%q is not a %s", node.Value, node.Tag)
	}
	if scalar == any(0.0) { // the library reads -0 as a float, which no integer field takes
		return 0, nil
	}
	return scalar, nil
}

// mapping takes keys in the file's order, so that a << replaces the keys above
// it. YAML says otherwise, but kubectl does so.
func (u *untyped) mapping(node *yaml.Node, depth int) (map[string]any, error) {
	fields := map[string]any{}
	for keyNode, valueNode := range entries(node) {
		key, err := u.value(keyNode, depth+1)
		if err != nil {
			return nil, err
		}
		value, err := u.value(valueNode, depth+1)
		if err != nil {
			return nil, err
		}
		switch key := key.(type) {
		case nil, []any, map[string]any:
			return nil, errorAt(keyNode, "", "a key must be a single value; quote text that begins with { or [")
		case float64:
			fields[fmt.Sprint(float32(key))] = value
		default:
			if !isMerge(keyNode) {
				fields[fmt.Sprint(key)] = value
			} else if !mergeInto(fields, value) {
				return nil, errorAt(keyNode, "", "<< needs keys and values")
			}
		}
	}
	return fields, nil
}

// mergeInto copies one mapping, or a list of them of which the first prevails.
func mergeInto(fields map[string]any, value any) bool {
	sources, isList := value.([]any)
	if !isList {
		sources = []any{value}
	}
	for _, source := range slices.Backward(sources) {
		mapping, ok := source.(map[string]any)
		if !ok {
			return false
		}
		maps.Copy(fields, mapping)
	}
	return true
}
