package yamlfile

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// decoder fills Go values from a document, and notes each field's line.
type decoder struct {
	aliases
	lines map[string]int
	// fields has the answers of fieldsOf, which a wide fleet asks for at every key of every site.
	fields map[reflect.Type]map[string][]int
}

// NeverBlank marks a type whose absence lifts a restraint, so that a key with no value is refused.
type NeverBlank interface{ NeverBlank() }

// Listable is a map that may be written as a list of its keys.
type Listable interface{ SetKeys([]string) }

// Sectioned is a struct that tells an empty section from a missing one. It is told of each that has been read.
type Sectioned interface{ SectionGiven(key string) }

func errorAt(node *yaml.Node, path, format string, args ...any) error {
	return &Error{Line: node.Line, Path: path, Cause: fmt.Sprintf(format, args...)}
}

func (d *decoder) decode(node *yaml.Node, value reflect.Value, path string) error {
	node, err := d.follow(node)
	switch {
	case err != nil:
		return err
	case isMarkup(node):
		return errorAt(node, path, "YAML drops a word that begins with ! or &; quote it if it is text")
	case isNull(node) && value.Type().Implements(reflect.TypeFor[NeverBlank]()):
		return errorAt(node, path, "no value is given; write one, or leave the key out")
	case isNull(node):
		return nil
	}
	if value.Kind() == reflect.Pointer {
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		value = value.Elem()
	}
	switch node.Kind {
	case yaml.SequenceNode:
		if value.Kind() == reflect.Slice {
			return d.decodeList(node, value, path)
		}
		if keyed, ok := reflect.TypeAssert[Listable](value.Addr()); ok {
			var keys []string
			err := d.decodeList(node, reflect.ValueOf(&keys).Elem(), path)
			keyed.SetKeys(keys)
			return err
		}
		return errorAt(node, path, "expected %s, not a list", expected(value))
	case yaml.MappingNode:
		if value.Kind() == reflect.Struct || value.Kind() == reflect.Map {
			return d.decodeMapping(node, value, path, 0, map[string]bool{})
		}
		return errorAt(node, path, "expected %s, not keys and values", expected(value))
	}
	if isPlain(node) && strings.HasPrefix(node.Value, noBreakSpace) {
		return errorAt(node, path, "a no-break space comes before this value; type a plain one, or quote the value")
	}
	if err := setScalar(value, node.Value); err != nil {
		return errorAt(node, path, "%v", err)
	}
	return nil
}

// isMarkup reports text such as !secret or &pass, which YAML takes for a tag or an anchor of no use here.
func isMarkup(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && (!strings.HasPrefix(node.Tag, "!!") || node.Anchor != "" && isAbsent(node))
}

func (d *decoder) decodeList(list *yaml.Node, value reflect.Value, path string) error {
	value.Set(reflect.MakeSlice(value.Type(), len(list.Content), len(list.Content)))
	for i, item := range list.Content {
		itemPath := fmt.Sprintf("%s[%d]", path, i)
		d.lines[itemPath] = item.Line
		if err := d.decodeElement(item, value.Index(i), itemPath); err != nil {
			return err
		}
	}
	return nil
}

// decodeElement is decode inside a list or a map. There is no default to keep
// there, so the words null and ~ are text to a string.
func (d *decoder) decodeElement(node *yaml.Node, value reflect.Value, path string) error {
	if isNull(node) && isPlain(node) && !isMarkup(node) && value.Kind() == reflect.String {
		value.SetString(node.Value)
		return nil
	}
	return d.decode(node, value, path)
}

// decodeMapping passes over the keys that are taken, and adds its own to those. So a
// key replaces a merged one whole, and the two values are never mixed.
func (d *decoder) decodeMapping(mapping *yaml.Node, value reflect.Value, path string, merges int, taken map[string]bool) error {
	mendFlow(mapping)
	if key, first := repeatedKey(mapping); key != nil {
		return errorAt(key, "", "mapping key %q already defined on line %d", key.Value, first.Line)
	}
	var sources []*yaml.Node
	for key, node := range entries(mapping) {
		if isMerge(key) {
			sources = append(sources, node)
			continue
		}
		key, err := d.follow(key)
		if err != nil {
			return err
		}
		if merges > 0 && taken[key.Value] {
			continue
		}
		taken[key.Value] = true
		if err := d.decodeEntry(key, node, value, path); err != nil {
			return err
		}
	}
	for _, source := range slices.Backward(sources) { // of two <<, the later wins
		if err := d.merge(source, value, path, merges+1, taken); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) merge(source *yaml.Node, value reflect.Value, path string, merges int, taken map[string]bool) error {
	const mostMerges = 32
	if merges > mostMerges {
		return errorAt(source, path, "<< is nested more than %d deep", mostMerges)
	}
	source, err := d.follow(source)
	if err != nil {
		return err
	}
	switch source.Kind {
	case yaml.MappingNode:
		return d.decodeMapping(source, value, path, merges, taken)
	case yaml.SequenceNode:
		for _, item := range source.Content {
			if err := d.merge(item, value, path, merges+1, taken); err != nil {
				return err
			}
		}
		return nil
	}
	return errorAt(source, path, "<< needs keys and values")
}

func (d *decoder) decodeEntry(key, node *yaml.Node, parent reflect.Value, parentPath string) error {
	if key.Kind != yaml.ScalarNode {
		return errorAt(key, parentPath, "a key must be a single value; quote text that begins with { or [")
	}
	name := key.Value
	path := strings.TrimPrefix(parentPath+"."+name, ".")
	d.lines[path] = key.Line
	if parent.Kind() == reflect.Map {
		mapKey, element := reflect.New(parent.Type().Key()).Elem(), reflect.New(parent.Type().Elem()).Elem()
		if err := setScalar(mapKey, name); err != nil {
			return errorAt(key, parentPath, "%v", err)
		}
		if err := d.decodeElement(node, element, path); err != nil {
			return err
		}
		if parent.IsNil() {
			parent.Set(reflect.MakeMap(parent.Type()))
		}
		parent.SetMapIndex(mapKey, element)
		return nil
	}
	fields := d.fieldsOf(parent.Type())
	if index, ok := fields[name]; ok {
		err := d.decode(node, parent.FieldByIndex(index), path)
		if sectioned, ok := reflect.TypeAssert[Sectioned](parent.Addr()); ok && cmp.Or(node.Alias, node).Kind == yaml.MappingNode {
			sectioned.SectionGiven(name)
		}
		return err
	}
	names := slices.Sorted(maps.Keys(fields))
	if nearest, ok := Nearest(name, names); ok {
		return errorAt(key, parentPath, "unknown key %q; did you mean %q?", name, nearest)
	}
	return errorAt(key, parentPath, "unknown key %q; the keys here are %s", name, strings.Join(names, ", "))
}

// fieldsOf maps a struct's keys to its fields' indexes. A field without a tag goes by
// its name in lower case.
func (d *decoder) fieldsOf(kind reflect.Type) map[string][]int {
	if fields, known := d.fields[kind]; known {
		return fields
	}
	fields := map[string][]int{}
	for field := range kind.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case strings.Contains(options, "inline"):
			for inner, index := range d.fieldsOf(field.Type) {
				fields[inner] = slices.Concat(field.Index, index)
			}
		case field.IsExported() && name != "-":
			fields[cmp.Or(name, strings.ToLower(field.Name))] = field.Index
		}
	}
	if d.fields == nil {
		d.fields = map[reflect.Type]map[string][]int{}
	}
	d.fields[kind] = fields
	return fields
}
