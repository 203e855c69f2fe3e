// Package units reads and writes quantities as people type them.
package units

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Size is a number of bytes. As text it may have a unit: 4GB, 4 GiB, 1.5T.
type Size int64

var (
	sizePattern = regexp.MustCompile(`^(\d[\d_]*(?:\.\d+)?(?:[eE]\+?\d{1,2})?)[\s\p{Zs}]*([A-Za-z]*)$`)
	multiples   = map[string]int64{
		"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12, "p": 1e15,
		"ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40, "pi": 1 << 50,
	}
)

// ParseSize reads a size. A fraction of a byte is dropped after a unit, and
// refused without one, where "1.000" could mean a thousand.
func ParseSize(text string) (Size, error) {
	malformed := fmt.Errorf("%q is not a size such as 500MB or 4 GiB", text)
	parts := sizePattern.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return 0, malformed
	}
	multiple, known := multiples[strings.TrimSuffix(strings.ToLower(parts[2]), "b")]
	number, ok := new(big.Rat).SetString(strings.ReplaceAll(parts[1], "_", ""))
	fraction := strings.Contains(parts[1], ".") && !strings.ContainsAny(parts[1], "eE")
	if !known || !ok || (multiple == 1 && fraction) {
		return 0, malformed
	}
	number.Mul(number, new(big.Rat).SetInt64(multiple))
	bytes := new(big.Int).Quo(number.Num(), number.Denom())
	if !bytes.IsInt64() {
		return 0, fmt.Errorf("the size %s is too large", text)
	}
	return Size(bytes.Int64()), nil
}

// UnmarshalText is ParseSize.
func (s *Size) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSize(string(text))
	return err
}

// UnmarshalJSON reads a number of bytes, or a string with a unit.
func (s *Size) UnmarshalJSON(data []byte) error {
	return s.UnmarshalText([]byte(strings.Trim(string(data), `"`)))
}

// String rounds to three figures, in powers of a thousand.
func (s Size) String() string {
	value, names := float64(s), []string{"B", "kB", "MB", "GB", "TB", "PB", "EB"}
	for value >= 999.5 || value <= -999.5 {
		value, names = value/1000, names[1:]
	}
	return strconv.FormatFloat(value, 'g', 3, 64) + " " + names[0]
}
