package message

import (
	"reflect"
	"testing"
)

// disturb makes a zero value another.
func disturb(value reflect.Value) {
	switch {
	case value.CanInt():
		value.SetInt(1)
	case value.CanUint():
		value.SetUint(1)
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString("x")
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
	default:
		disturb(value.Field(value.NumField() - 1))
	}
}

func TestEveryFieldOfAStatusIsCompared(t *testing.T) {
	for field := range reflect.TypeFor[AppStatus]().Fields() {
		var status AppStatus
		disturb(reflect.ValueOf(&status).Elem().FieldByIndex(field.Index))
		if status.Equal(new(AppStatus)) || !status.Equal(new(status)) {
			t.Errorf("Equal does not compare %s", field.Name)
		}
	}
}
