package api

import (
	"cmp"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"lodestar/internal/protocol/spec"
)

// Limits on any request, whatever its operation.
const (
	// MaxText bounds each text, in bytes. A spec and its secrets have limits of their own.
	MaxText = MaxMessage
	// MaxList bounds each list.
	MaxList = spec.MaxSites
)

// The range of times. JSON can write no later one.
var earliest, latest = time.Unix(0, 0).UTC(), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Excerpt makes any bytes into text of at most MaxText bytes.
func Excerpt(text string) string {
	const ellipsis = "..."
	text = strings.ToValidUTF8(text, "\ufffd")
	if len(text) > MaxText {
		return strings.ToValidUTF8(text[:MaxText-len(ellipsis)], "") + ellipsis
	}
	return text
}

// CheckInput refuses a request that holds, at any depth, what could not be
// stored and read back: text that is not UTF-8 or is too long, too long a list,
// or a time out of range.
func CheckInput(request any) *Error {
	return checkValue(reflect.ValueOf(request), "the request", MaxText)
}

func checkValue(value reflect.Value, name string, longest int) *Error {
	if !value.IsValid() {
		return nil
	}
	switch value.Type() {
	case reflect.TypeFor[time.Time]():
		if t := value.Interface().(time.Time); !t.IsZero() && (t.Before(earliest) || t.After(latest)) {
			return Errorf(Invalid, "%s must be in the years 1970 to 9999", name)
		}
		return nil
	case reflect.TypeFor[spec.App]():
		longest = spec.MaxAppSize
	case reflect.TypeFor[spec.Secrets](), reflect.TypeFor[Headers](), reflect.TypeFor[[]byte]():
		return nil
	}
	switch kind := value.Kind(); {
	case kind == reflect.String && value.Len() > longest:
		return Errorf(Invalid, "%s has %d bytes, and the limit is %d", name, value.Len(), longest)
	case kind == reflect.String && !utf8.ValidString(value.String()):
		return Errorf(Invalid, "%s must be UTF-8 text, unlike %.100q", name, value.String())
	case (kind == reflect.Slice || kind == reflect.Map) && value.Len() > MaxList:
		return Errorf(Invalid, "%s has %d entries, and the limit is %d", name, value.Len(), MaxList)
	}
	return checkParts(value, name, longest)
}

func checkParts(value reflect.Value, name string, longest int) (refusal *Error) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		return checkValue(value.Elem(), name, longest)
	case reflect.Slice:
		for _, item := range value.Seq2() {
			refusal = cmp.Or(refusal, checkValue(item, name, longest))
		}
	case reflect.Map:
		for key, item := range value.Seq2() {
			refusal = cmp.Or(refusal, checkValue(key, name, longest), checkValue(item, name, longest))
		}
	case reflect.Struct:
		for field, item := range value.Fields() {
			if field.IsExported() {
				tag, _, _ := strings.Cut(cmp.Or(field.Tag.Get("json"), field.Tag.Get("query")), ",")
				refusal = cmp.Or(refusal, checkValue(item, cmp.Or(tag, name), longest))
			}
		}
	}
	return refusal
}
