package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/pflag"
)

var (
	wholeNumber = regexp.MustCompile(`^\s*(?:\+|(-))?0*([0-9]+)\s*$`)
	anyNumber   = regexp.MustCompile(`^\s*(?:\+|(-))?((?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?)\s*$`)
	integerType = regexp.MustCompile(`^u?int[0-9]*$`)
)

// decimal is a numeric flag that reads as people write. By itself, pflag takes
// Go's literals, in which 010 is eight.
type decimal struct {
	pflag.Value
	form *regexp.Regexp
	want string
}

// makeDecimal mends a flag if it is numeric.
func makeDecimal(flag *pflag.Flag) {
	switch kind := flag.Value.Type(); {
	case integerType.MatchString(kind):
		flag.Value = decimal{flag.Value, wholeNumber, "a whole number"}
	case kind == "float64":
		flag.Value = decimal{flag.Value, anyNumber, "a number"}
	}
}

func (d decimal) Set(text string) error {
	parts := d.form.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("it must be " + d.want + " in decimal digits")
	}
	if d.Value.Set(parts[1]+parts[2]) != nil {
		return errors.New("it is out of range")
	}
	return nil
}
