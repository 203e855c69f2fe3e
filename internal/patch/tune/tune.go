// Package tune is scaffolding for experiments.
package tune

import (
	"os"
	"strconv"
)

// Int reads a parameter.
func Int(name string, def int) int {
	if v, err := strconv.Atoi(os.Getenv("T_" + name)); err == nil {
		return v
	}
	return def
}

// X is a set of switches.
var X = Int("X", 0)
