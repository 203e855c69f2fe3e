// Package cli is the lodestar command line. Each command has a file of its
// own, which registers the command's constructor, and its long help is in help/.
// An operator's commands reach the ground only through package api, and only
// the lab's commands import the lab.
package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/internal/node/program"
	"lodestar/internal/platform/exit"
)

// The headings of the top-level help, for a command's GroupID.
const (
	groupApps  = "apps"
	groupFleet = "fleet"
	groupNodes = "nodes"
	groupTools = "tools"
)

type constructor func(term *terminal) *cobra.Command

var commands, labCommands []constructor

// register adds a top-level command. Call it from an init function.
func register(build constructor) { commands = append(commands, build) }

// registerLab adds a subcommand of "lab". Call it from an init function.
func registerLab(build constructor) { labCommands = append(labCommands, build) }

// Run executes one command line, and prints its error if it has one.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) exit.Code {
	out := &output{Writer: stdout}
	root := newRoot(&terminal{in: stdin, out: out, err: stderr, format: formatText})
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(out)
	root.SetErr(stderr)

	// Any error from before a command's own work begins is one of usage.
	began := false
	prepare(root, &began)
	strictHelp(root)
	root.SetFlagErrorFunc(suggestFlag)
	command, err := root.ExecuteContextC(ctx)
	if refused := err != nil && command == root; refused && len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		err = suggestCommand(root, args[0], err)
	}
	if err == nil {
		began, err = true, out.lost()
	}
	if err == nil {
		return exit.Done
	}
	// An error may quote an archive, a cluster or a proxy.
	printLines(stderr, "", "lodestar: "+err.Error())
	if !began {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", strings.TrimSuffix(command.CommandPath(), " help"))
		return exit.BadInput
	}
	return exit.CodeOf(err)
}

func newRoot(term *terminal) *cobra.Command {
	root := &cobra.Command{
		Use:           "lodestar",
		Short:         "Deploy and watch apps on remote clusters over store-and-forward links",
		Version:       program.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().VarP(&term.format, "output", "o", "output format: text, wide or json")
	root.AddGroup(
		&cobra.Group{ID: groupApps, Title: "Apps:"},
		&cobra.Group{ID: groupFleet, Title: "The fleet:"},
		&cobra.Group{ID: groupNodes, Title: "Nodes:"},
		&cobra.Group{ID: groupTools, Title: "Tools:"},
	)
	for _, build := range commands {
		root.AddCommand(build(term))
	}
	lab := &cobra.Command{Use: "lab", Short: "Run a whole fleet on emulated links", GroupID: groupTools}
	for _, build := range labCommands {
		lab.AddCommand(build(term))
	}
	if lab.HasSubCommands() {
		root.AddCommand(lab)
	}
	addHelp(root)
	return root
}

// prepare makes each command strict about its flags, and note when its work begins. It also
// makes a mere group of commands refuse an unknown word, for which cobra would exit with 0.
func prepare(command *cobra.Command, began *bool) {
	command.Flags().VisitAll(makeDecimal)
	command.Flags().VisitAll(makeSingle)
	if run := command.RunE; run != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			*began = true
			if err := refuseEmpty(cmd); err != nil {
				return err
			}
			return run(cmd, args)
		}
	} else if command.HasParent() && !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	if command.HasParent() {
		withHints(command)
	}
	for _, child := range command.Commands() {
		prepare(child, began)
	}
}
