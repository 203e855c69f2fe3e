package cli

import (
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"lodestar/api"
)

// commandsBelow lists the commands that help shows, each before its own.
func commandsBelow(parent *cobra.Command) (all []*cobra.Command) {
	for _, command := range parent.Commands() {
		if command.IsAvailableCommand() {
			all = append(append(all, command), commandsBelow(command)...)
		}
	}
	return all
}

func TestEveryHelpFileHasItsCommand(t *testing.T) {
	all := commandsBelow(wholeProgram())
	files, _ := fs.Glob(helpFiles, "help/*")
	for _, file := range files {
		if !slices.ContainsFunc(all, func(command *cobra.Command) bool { return helpPath(command) == file }) {
			t.Errorf("no command shows %s", file)
		}
	}
}

func TestHelpListsEveryKindOfAlertInOrder(t *testing.T) {
	rest := subcommand(wholeProgram(), "alerts").Long
	for _, kind := range api.AlertKinds {
		var found bool
		if _, rest, found = strings.Cut(rest, "\n  "+string(kind)+" "); !found {
			t.Fatalf("help/alerts.txt lacks %s, or has it out of order", kind)
		}
	}
}
