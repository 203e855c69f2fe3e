package yamlfile

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

// maxValues bounds what aliases may expand to.
const maxValues = 1 << 20

// decoder fills Go values from a syntax tree, and notes each field's line.
type decoder struct {
	lines   map[string]int
	anchors map[string]ast.Node
	values  int
}

func lineOf(node ast.Node) int {
	if token := node.GetToken(); token != nil {
		return token.Position.Line
	}
	return 0
}

func errorAt(node ast.Node, path, format string, args ...any) error {
	return &Error{Line: lineOf(node), Path: path, Cause: fmt.Sprintf(format, args...)}
}

// resolve looks through anchors, aliases and tags.
func (d *decoder) resolve(node ast.Node, path string) (ast.Node, error) {
	for {
		if d.values++; d.values > maxValues {
			return nil, errorAt(node, "", "the file expands to more than %d values", maxValues)
		}
		var inner ast.Node
		switch n := node.(type) {
		case *ast.AnchorNode:
			inner = n.Value
			d.anchors[n.Name.GetToken().Value] = inner
		case *ast.TagNode:
			inner = n.Value
		case *ast.AliasNode:
			inner = d.anchors[n.Value.GetToken().Value]
		default:
			return node, nil
		}
		if inner == nil {
			return nil, errorAt(node, path, "%s refers to nothing; quote it if it is text", node)
		}
		node = inner
	}
}

func (d *decoder) decode(node ast.Node, value reflect.Value, path string) error {
	node, err := d.resolve(node, path)
	if err != nil || node.Type() == ast.NullType {
		return err
	}
	if value.Kind() == reflect.Pointer {
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		value = value.Elem()
	}
	switch n := node.(type) {
	case *ast.SequenceNode:
		if value.Kind() == reflect.Slice {
			return d.decodeList(n, value, path)
		}
		return errorAt(node, path, "expected %s, not a list", expected(value))
	case ast.MapNode:
		if value.Kind() == reflect.Struct || value.Kind() == reflect.Map {
			return d.decodeMapping(n, value, path, 0)
		}
		return errorAt(node, path, "expected %s, not keys and values", expected(value))
	}
	if t := node.GetToken(); t.Type == token.StringType && node.Type() == ast.StringType && strings.HasPrefix(t.Value, noBreakSpace) {
		return errorAt(node, path, "a no-break space comes before this value; type a plain one, or quote the value")
	}
	if err := setScalar(value, scalarText(node)); err != nil {
		return errorAt(node, path, "%v", err)
	}
	return nil
}

func (d *decoder) decodeList(list *ast.SequenceNode, value reflect.Value, path string) error {
	value.Set(reflect.MakeSlice(value.Type(), len(list.Values), len(list.Values)))
	for i, item := range list.Values {
		itemPath := fmt.Sprintf("%s[%d]", path, i)
		d.lines[itemPath] = lineOf(item)
		if err := d.decodeElement(item, value.Index(i), itemPath); err != nil {
			return err
		}
	}
	return nil
}

// decodeElement is decode inside a list or a map. There is no default to keep
// there, so the words null and ~ are text to a string.
func (d *decoder) decodeElement(node ast.Node, value reflect.Value, path string) error {
	if null, ok := node.(*ast.NullNode); ok && value.Kind() == reflect.String && null.Token.Type != token.ImplicitNullType {
		value.SetString(null.Token.Value)
		return nil
	}
	return d.decode(node, value, path)
}

func (d *decoder) decodeMapping(mapping ast.MapNode, value reflect.Value, path string, merges int) error {
	// Merged keys come first, so that the mapping's own replace them.
	for entries := mapping.MapRange(); entries.Next(); {
		if entries.Key().IsMergeKey() {
			if err := d.merge(entries.Value(), value, path, merges+1); err != nil {
				return err
			}
		}
	}
	for entries := mapping.MapRange(); entries.Next(); {
		if !entries.Key().IsMergeKey() {
			if err := d.decodeEntry(entries.Key(), entries.Value(), value, path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *decoder) merge(source ast.Node, value reflect.Value, path string, merges int) error {
	const mostMerges = 32
	if merges > mostMerges {
		return errorAt(source, path, "<< is nested more than %d deep", mostMerges)
	}
	source, err := d.resolve(source, path)
	if err != nil {
		return err
	}
	switch n := source.(type) {
	case ast.MapNode:
		return d.decodeMapping(n, value, path, merges)
	case *ast.SequenceNode:
		for _, item := range slices.Backward(n.Values) {
			if err := d.merge(item, value, path, merges+1); err != nil {
				return err
			}
		}
		return nil
	}
	return errorAt(source, path, "<< needs keys and values")
}

func (d *decoder) decodeEntry(key, node ast.Node, parent reflect.Value, parentPath string) error {
	name := scalarText(key)
	path := strings.TrimPrefix(parentPath+"."+name, ".")
	d.lines[path] = lineOf(key)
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
	fields := fieldsOf(parent)
	if field, ok := fields[name]; ok {
		return d.decode(node, field, path)
	}
	names := slices.Sorted(maps.Keys(fields))
	if nearest, ok := Nearest(name, names); ok {
		return errorAt(key, parentPath, "unknown key %q; did you mean %q?", name, nearest)
	}
	return errorAt(key, parentPath, "unknown key %q; the keys here are %s", name, strings.Join(names, ", "))
}

// fieldsOf maps a struct's keys to its fields. A field without a tag goes by
// its name in lower case.
func fieldsOf(value reflect.Value) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for field, fieldValue := range value.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case strings.Contains(options, "inline"):
			maps.Copy(fields, fieldsOf(fieldValue))
		case field.IsExported() && name != "-":
			fields[cmp.Or(name, strings.ToLower(field.Name))] = fieldValue
		}
	}
	return fields
}

// scalarText is a scalar as it was typed, without its quotes.
func scalarText(node ast.Node) string {
	if block, ok := node.(*ast.LiteralNode); ok {
		return block.Value.Value
	}
	return node.GetToken().Value
}
