package message

import "fmt"

// Priority ranks work. A lower value goes first.
type Priority uint8

// The priorities.
const (
	Urgent Priority = iota
	Routine
	Bulk
)

var priorityNames = [...]string{"urgent", "routine", "bulk"}

func (p Priority) String() string { return priorityNames[min(p, Bulk)] }

// MarshalText writes the priority's name.
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads a priority's name.
func (p *Priority) UnmarshalText(text []byte) error {
	for value, name := range priorityNames {
		if name == string(text) {
			*p = Priority(value)
			return nil
		}
	}
	return fmt.Errorf("priority %q is not urgent, routine or bulk", text)
}
