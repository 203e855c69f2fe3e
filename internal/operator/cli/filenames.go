package cli

import (
	"fmt"
	"regexp"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// system is a value of runtime.GOOS. Its methods fit a name from Linux to its usual file systems.
type system string

var (
	unfitForWindows = regexp.MustCompile(`[\x00-\x1f<>:"\\|?*]|[. ]$`)
	windowsDevice   = regexp.MustCompile(`(?i)^(con|conin\$|conout\$|prn|aux|nul|(com|lpt)[0-9¹²³]) *(\.|$)`)
)

// fit writes what a name cannot have as %XX.
func (s system) fit(name string) string {
	if s != "windows" {
		return name
	}
	escape := func(character string) string { return fmt.Sprintf("%%%02X", character[0]) }
	name = unfitForWindows.ReplaceAllStringFunc(name, escape)
	if windowsDevice.MatchString(name) {
		name = escape(name) + name[1:]
	}
	return suffixed(name, "")
}

// fold is equal for names that lead to one file.
func (s system) fold(name string) string {
	if s == "linux" {
		return name
	}
	return norm.NFD.String(cases.Fold().String(name))
}
