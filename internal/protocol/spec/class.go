package spec

import "fmt"

// Class is a kind of app that a fleet may run only when it is signed.
type Class string

// The classes. Any other app has none.
const (
	Upgrades   Class = "lodestar"
	Privileged Class = "privileged"
)

// UnmarshalText refuses an unknown class, which would protect nothing.
func (c *Class) UnmarshalText(text []byte) error {
	*c = Class(text)
	if *c != Upgrades && *c != Privileged {
		return fmt.Errorf("expected %s or %s, not %q", Upgrades, Privileged, text)
	}
	return nil
}

// Class is empty for an app that cannot take its machine over.
func (a App) Class() Class {
	switch {
	case a.Runtime == Self:
		return Upgrades
	case a.Privilege() != "":
		return Privileged
	}
	return ""
}

// SignedAs is the Class, or for Files that of the users which would need them signed.
func (a App) SignedAs() Class {
	if a.IsFiles() {
		return Privileged
	}
	return a.Class()
}
