package yamlfile

import (
	"bytes"
	"encoding/json"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Marshal writes a value by its fields' yaml tags, as Parse reads it.
func Marshal(value any) ([]byte, error) {
	return yaml.Dump(value, yaml.WithV4Defaults(), yaml.WithLineWidth(-1), yaml.WithQuotePreference(yaml.QuoteLegacy))
}

// FromJSON writes JSON as YAML, with its keys sorted.
func FromJSON(data []byte) ([]byte, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return nil, err
	}
	return Marshal(spelled(value))
}

// spelled settles the scalars that the library would write so that they read back otherwise.
func spelled(value any) any {
	switch value := value.(type) {
	case json.Number:
		return &yaml.Node{Kind: yaml.ScalarNode, Value: value.String()}
	case string:
		if strings.HasPrefix(value, noBreakSpace) {
			return &yaml.Node{Kind: yaml.ScalarNode, Value: value, Style: yaml.DoubleQuotedStyle}
		}
	case []any:
		for i, item := range value {
			value[i] = spelled(item)
		}
	case map[string]any:
		for key, item := range value {
			value[key] = spelled(item)
		}
	}
	return value
}
