package spec

import (
	"fmt"
	"regexp"
	"regexp/syntax"

	"lodestar/internal/platform/yamlfile"
)

// A pattern runs over megabytes on a small computer, in a time that grows with its steps.
const longestPattern, mostPatternSteps = 256, 1000

// Logs says which of the lines that an app prints go in the logbook.
type Logs struct {
	// Keep is a pattern.
	Keep string `cbor:"1,keyasint,omitempty" yaml:"keep" json:"keep,omitempty"`
}

// ParsePattern reads a regular expression that lines are matched with.
func ParsePattern(text string) (*regexp.Regexp, error) {
	if len(text) > longestPattern {
		return nil, fmt.Errorf("the pattern has %d bytes, and the limit is %d", len(text), longestPattern)
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("expected a regular expression such as (?i)error|panic: %w", err)
	}
	if program, err := syntax.Compile(parsed.Simplify()); err != nil || len(program.Inst) > mostPatternSteps {
		return nil, fmt.Errorf("the pattern %q repeats too much; use * or + in place of large counts", text)
	}
	return regexp.Compile(text)
}

func (a App) checkLogs() error {
	if a.Logs.Keep == "" {
		return nil
	}
	if a.Runtime != Process && a.Runtime != Container {
		return yamlfile.Field("spec.logs", "Lodestar sees only what a process or a container prints")
	}
	if _, err := ParsePattern(a.Logs.Keep); err != nil {
		return yamlfile.Field("spec.logs.keep", "%v", err)
	}
	return nil
}
