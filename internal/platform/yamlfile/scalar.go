package yamlfile

import (
	"encoding"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/platform/units"
)

var truths = map[string]bool{"true": true, "yes": true, "on": true, "false": false, "no": false, "off": false}

func setScalar(value reflect.Value, text string) (err error) {
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target, err = units.ParseTime(text)
		return err
	case encoding.TextUnmarshaler:
		return target.UnmarshalText([]byte(text))
	case *time.Duration:
		*target, err = units.ParseDuration(text)
		return err
	}
	digits := strings.ReplaceAll(text, "_", "")
	switch {
	case value.Kind() == reflect.String:
		value.SetString(text)
	case value.Kind() == reflect.Bool:
		truth, ok := truths[strings.ToLower(text)]
		if !ok {
			err = strconv.ErrSyntax
		}
		value.SetBool(truth)
	case value.CanInt():
		var number int64
		number, err = strconv.ParseInt(digits, 10, value.Type().Bits())
		value.SetInt(number)
	case value.CanUint():
		var number uint64
		number, err = strconv.ParseUint(digits, 10, value.Type().Bits())
		value.SetUint(number)
	case value.CanFloat():
		var number float64
		if number, err = strconv.ParseFloat(digits, 64); math.IsNaN(number) || math.IsInf(number, 0) {
			err = strconv.ErrRange
		}
		value.SetFloat(number)
	default:
		err = strconv.ErrSyntax
	}
	if errors.Is(err, strconv.ErrRange) {
		return fmt.Errorf("%s is out of range", text)
	} else if err != nil {
		return fmt.Errorf("expected %s, not %q", expected(value), text)
	}
	return nil
}

// expected says in a user's words what a value can hold.
func expected(value reflect.Value) string {
	switch {
	case value.Kind() == reflect.Slice:
		return "a list such as [a, b]"
	case value.Kind() == reflect.Struct || value.Kind() == reflect.Map:
		return "keys and values such as {key: value}"
	case value.Kind() == reflect.Bool:
		return "true or false"
	case value.Type().PkgPath() != "" || value.Kind() == reflect.String:
		return "a single value"
	case value.CanUint():
		return "a whole number that is not negative"
	case value.CanInt():
		return "a whole number"
	}
	return "a number"
}
