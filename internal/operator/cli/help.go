package cli

import (
	"embed"
	"strings"

	"github.com/spf13/cobra"
)

// helpFiles has the long help of the commands that need more than a line. It is the
// manual's detailed reference: docs/ teaches, and leaves each command's fine points here.
//
//go:embed help/*.txt
var helpFiles embed.FS

// helpPath is help/fleet_apply.txt for "lodestar fleet apply".
func helpPath(command *cobra.Command) string {
	return "help/" + strings.Join(strings.Fields(command.CommandPath())[1:], "_") + ".txt"
}

// addHelp gives each command below parent its long help, if it has one.
func addHelp(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if text, err := helpFiles.ReadFile(helpPath(command)); err == nil {
			command.Long = string(text)
		}
		addHelp(command)
	}
}
