package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/yamlfile"
)

// This file answers a slip of the hand with what was probably meant.

// withHints makes a command that is given the wrong arguments say which it takes.
func withHints(command *cobra.Command) {
	check := command.Args
	if check == nil {
		return
	}
	command.Args = func(cmd *cobra.Command, args []string) error {
		err := check(cmd, args)
		if err == nil {
			return nil
		}
		if meant := meantBy(cmd, args); meant != "" {
			return fmt.Errorf("did you mean `%s %s`?", cmd.CommandPath(), meant)
		}
		if cmd.HasSubCommands() && check(cmd, nil) == nil {
			return unknownCommand(cmd, args[0])
		}
		return fmt.Errorf("%s: the form is `%s`", describeArguments(args), strings.TrimSuffix(cmd.UseLine(), " [flags]"))
	}
}

func describeArguments(args []string) string {
	if len(args) == 0 {
		return "an argument is missing"
	}
	return fmt.Sprintf("it does not take %q", strings.Join(args, " "))
}

// meantBy rewrites arguments of which the last belongs to a flag. It is empty if none does.
func meantBy(cmd *cobra.Command, args []string) string {
	if len(args) == 0 || len(args) > 2 {
		return ""
	}
	lacks := func(flag string) bool { return cmd.Flag(flag) != nil && !cmd.Flag(flag).Changed }
	last := args[len(args)-1]
	_, notNumber := strconv.ParseUint(last, 10, 64)
	switch {
	case len(args) == 1 && lacks("file") && mayBeFile(last):
		return "-f " + last
	case len(args) == 1 && lacks("config"):
		return "--config " + last
	case len(args) == 1 || !strings.Contains(cmd.Use, "APP") || strings.Contains(cmd.Use, "PATH"):
		return ""
	case (notNumber == nil || last == "last-good") && lacks("to"):
		return args[0] + " --to " + last
	case notNumber == nil && lacks("generation"):
		return args[0] + " --generation " + last
	case notNumber != nil && lacks("cluster"):
		return args[0] + " --cluster " + last
	}
	return ""
}

// mayBeFile tells a path from the name of an app.
func mayBeFile(word string) bool {
	_, err := os.Stat(word)
	return err == nil || filepath.Ext(word) != "" || filepath.Base(word) != word
}

// noCluster finds a refusal that ends with the unknown name.
var noCluster = regexp.MustCompile(`there is no cluster named "([^"]*)"$`)

// suggestCluster adds to the refusal of a cluster's name the nearest that the caller may see.
func suggestCluster(ctx context.Context, client *api.Client, err error) error {
	if err == nil {
		return nil
	}
	unknown := noCluster.FindStringSubmatch(err.Error())
	if unknown == nil {
		return err
	}
	clusters, _ := client.Clusters(ctx, api.Targets{}) // The refusal stands without them.
	var names []string
	for _, cluster := range clusters {
		names = append(names, cluster.Name)
	}
	if nearest, ok := yamlfile.Nearest(unknown[1], names); ok {
		return fmt.Errorf("%w; did you mean %q?", err, nearest)
	}
	return err
}

// otherToolsWords gives our command for what kubectl, Helm or Docker call it.
var otherToolsWords = map[string]string{
	"delete": "remove", "uninstall": "remove", "rm": "remove",
	"install": "deploy", "upgrade": "deploy",
	"list": "apps", "ls": "apps",
	"describe": "explain", "undo": "rollback",
}

// suggestCommand adds to cobra's refusal of a first word, which knows only spelling. It finds
// `rollout pause` for `pause`, and `remove` for `delete`.
func suggestCommand(root *cobra.Command, word string, refusal error) error {
	meant := pathsNamed(root, word)
	if ours := otherToolsWords[word]; ours != "" {
		meant = []string{root.Name() + " " + ours}
	}
	if len(meant) == 0 {
		return refusal
	}
	return fmt.Errorf("unknown command %q for %q; did you mean `%s`?", word, root.Name(), strings.Join(meant, "` or `"))
}

func unknownCommand(parent *cobra.Command, word string) error {
	unknown := exit.BadInput.Errorf("unknown command %q for %q", word, parent.CommandPath())
	parent.SuggestionsMinimumDistance = 2
	if near := parent.SuggestionsFor(word); len(near) > 0 {
		return fmt.Errorf("%w; did you mean %q?", unknown, near[0])
	}
	return unknown
}

// pathsNamed lists the commands with a name, at any depth below parent.
func pathsNamed(parent *cobra.Command, name string) (paths []string) {
	for _, child := range parent.Commands() {
		if child.Name() == name && !child.Hidden {
			paths = append(paths, child.CommandPath())
		}
		paths = append(paths, pathsNamed(child, name)...)
	}
	return paths
}

// suggestFlag adds the nearest of a command's flags to the refusal of an unknown one.
func suggestFlag(cmd *cobra.Command, err error) error {
	unknown, ok := errors.AsType[*pflag.NotExistError](err)
	if !ok || unknown.GetSpecifiedShortnames() != "" {
		return err
	}
	var names []string
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden {
			names = append(names, flag.Name)
		}
	})
	if nearest, ok := yamlfile.Nearest(unknown.GetSpecifiedName(), names); ok {
		return fmt.Errorf("%w; did you mean --%s?", err, nearest)
	}
	return err
}

// strictHelp makes `help nosuch` fail. By itself, cobra prints some other help and exits with 0.
func strictHelp(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"})
	help.Args = func(_ *cobra.Command, args []string) error {
		found, rest, _ := root.Find(args)
		if len(rest) > 0 && found.HasSubCommands() {
			return unknownCommand(found, rest[0])
		}
		return nil
	}
}

// explainAccess adds to a failure to reach the ground which setting is at fault, where that can be told.
func explainAccess(cmd *cobra.Command, used credentials, err error) error {
	saved, _ := readCredentials()
	fromEnvironment := !cmd.Flag("token").Changed && os.Getenv("LODESTAR_TOKEN") != ""
	if api.KindOf(err) == api.Unauthenticated && fromEnvironment && saved.Token != "" && saved.Token != used.Token && saved.reaches(used) {
		return fmt.Errorf("%w; that token is $LODESTAR_TOKEN's, and hides your login: `unset LODESTAR_TOKEN`", err)
	}
	if api.KindOf(err) == api.Unavailable && strings.Contains(err.Error(), "connection refused") && !strings.Contains(used.Addr, ":7403") {
		return fmt.Errorf("%w; if the ground is up, check the port: %s", err, api.PortHint)
	}
	return err
}
