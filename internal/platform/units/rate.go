package units

import (
	"fmt"
	"regexp"
	"strings"
)

var bitsPattern = regexp.MustCompile(`^(.*?)(?:bit|b)$`)

// ParseRate reads 250kB/s, or 2Mbit/s, as the bytes of one second.
func ParseRate(text string) (Size, error) {
	amount, unit, _ := strings.Cut(text, "/")
	amount, divisor := strings.TrimSpace(amount), Size(1)
	if bits := bitsPattern.FindStringSubmatch(amount); bits != nil {
		amount, divisor = bits[1], 8
	}
	size, err := ParseSize(amount)
	if err != nil || strings.TrimSpace(unit) != "s" {
		return 0, fmt.Errorf("%q is not a rate such as 250kB/s or 2Mbit/s", text)
	}
	return size / divisor, nil
}
