package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

// This file has the kinds of flag that commands share, and what pflag is made to refuse.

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

// single is a flag that takes one text. By itself, pflag keeps the last of
// several, and drops the others in silence.
type single struct {
	pflag.Value
	flag *pflag.Flag
}

// makeSingle mends a flag if it takes one text.
func makeSingle(flag *pflag.Flag) {
	if flag.Value.Type() == "string" {
		flag.Value = single{flag.Value, flag}
	}
}

func (s single) Set(text string) error {
	if s.flag.Changed && text != s.String() {
		return fmt.Errorf("it takes one value, and already has %q", s.String())
	}
	return s.Value.Set(text)
}

// refuseEmpty keeps a script's unset variable from standing for a default, such as the working directory.
func refuseEmpty(cmd *cobra.Command) error {
	for _, name := range []string{"artifact", "at", "config", "dir", "epoch", "hotfix", "out", "request-id", "set", "to"} {
		if flag := cmd.Flag(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return exit.BadInput.Errorf("--%s is empty", name)
		}
	}
	return nil
}

// requireFlags marks flags that cmd has defined as required.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// durationFlag reads a span as a spec does, days included.
func durationFlag(command *cobra.Command, value *time.Duration, name, usage string) {
	command.Flags().Var((*duration)(value), name, usage)
	command.Flags().Lookup(name).DefValue = ""
}

type duration time.Duration

func (d *duration) String() string { return time.Duration(*d).String() }
func (d *duration) Type() string   { return "duration" }

func (d *duration) Set(text string) error {
	parsed, err := units.ParseDuration(text)
	if err == nil && parsed < 0 {
		return errors.New("it cannot be negative")
	}
	*d = duration(parsed)
	return err
}

// priorityFlag adds --priority, whose default is what value holds.
func priorityFlag(command *cobra.Command, value *message.Priority) {
	command.Flags().Var((*priority)(value), "priority", "urgent, routine or bulk")
	completeWords(command, "priority", "urgent", "routine", "bulk")
}

type priority message.Priority

func (p *priority) String() string        { return message.Priority(*p).String() }
func (p *priority) Type() string          { return "string" }
func (p *priority) Set(text string) error { return (*message.Priority)(p).UnmarshalText([]byte(text)) }

// commaList refuses an empty list, as from an unset variable, since no list often stands for everything.
func commaList(text string) (items []string, err error) {
	for item := range strings.SplitSeq(text, ",") {
		item = strings.TrimSpace(item)
		if item != "" {
			items = append(items, item)
		}
	}
	if items == nil {
		return nil, errors.New("it is empty")
	}
	return items, nil
}

// names is a flag that takes a,b and may be repeated.
type names []string

func (n *names) String() string { return strings.Join(*n, ",") }
func (n *names) Type() string   { return "names" }

func (n *names) Set(text string) error {
	items, err := commaList(text)
	*n = append(*n, items...)
	return err
}

// labels is a flag that takes a=1,b=2 and may be repeated.
type labels map[string]string

func (l *labels) String() string { return "" }
func (l *labels) Type() string   { return "key=value" }

func (l *labels) Set(text string) error {
	items, err := commaList(text)
	if *l == nil {
		*l = labels{}
	}
	for _, item := range items {
		key, value, ok := strings.Cut(item, "=")
		if !ok {
			return fmt.Errorf("%q is not key=value", item)
		}
		if earlier, given := (*l)[key]; given && earlier != value {
			return fmt.Errorf("a cluster must have all the labels, and its %s cannot be both %q and %q", key, earlier, value)
		}
		(*l)[key] = value
	}
	return err
}

// parseTime gives the zero time for no text.
func parseTime(flag, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	parsed, err := units.ParseTime(text)
	if err != nil {
		return parsed, exit.BadInput.Errorf("%s: %v", flag, err)
	}
	return parsed, nil
}
