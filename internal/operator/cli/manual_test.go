package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const repository = "../../.."

var (
	fencedBlock  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	indentedLine = regexp.MustCompile(`(?m)^    .*`)
	codeSpan     = regexp.MustCompile("`([^`\n]+)`")
	heading      = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN _-]`)
	pageLink     = regexp.MustCompile(`\]\(([^)#]*)(?:#([^)]*))?\)`)
	commandLine  = regexp.MustCompile(`(?m)(?:^ *(?:\$ )?|go run \./cmd/)lodestar ([^#\n]*)`)
	quotedText   = regexp.MustCompile(`"[^"]*"|'[^']*'`)
	commandName  = regexp.MustCompile(`^[a-z][a-z|-]*$`)
	flagName     = regexp.MustCompile(`^\[?(--?)([a-z][a-z-]*)`)
)

// manual gives the text of the README and of each page, by its path.
func manual(t *testing.T) map[string]string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(repository, "docs", "*.md"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no pages: %v", err)
	}
	pages := map[string]string{}
	for _, path := range append(paths, filepath.Join(repository, "README.md")) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		pages[path] = string(text)
	}
	return pages
}

// anchors names a page's headings as GitHub does.
func anchors(page string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(fencedBlock.ReplaceAllString(page, ""), -1) {
		names = append(names, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}

func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	for path, page := range manual(t) {
		for _, link := range pageLink.FindAllStringSubmatch(fencedBlock.ReplaceAllString(page, ""), -1) {
			target, anchor := path, link[2]
			if strings.Contains(link[1], "://") {
				continue
			} else if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", filepath.Base(path), err)
			} else if anchor != "" {
				if text, err := os.ReadFile(target); err != nil || !slices.Contains(anchors(string(text)), anchor) {
					t.Errorf("%s: %s has no heading #%s", filepath.Base(path), filepath.Base(target), anchor)
				}
			}
		}
	}
}

func subcommand(parent *cobra.Command, name string) *cobra.Command {
	for _, child := range parent.Commands() {
		if child.Name() == name {
			return child
		}
	}
	return nil
}

// checkLine finds the first command or flag in words that the program lacks.
// Upper-case words are placeholders, and a|b stands for each of a and b.
func checkLine(command *cobra.Command, words []string) error {
	isArgument := len(words) > 0 && strings.Contains(command.Use, " [") && subcommand(command, words[0]) == nil && command.HasParent()
	if len(words) > 0 && !isArgument && command.HasSubCommands() && commandName.MatchString(words[0]) {
		for name := range strings.SplitSeq(words[0], "|") {
			child := subcommand(command, name)
			if child == nil {
				return fmt.Errorf("%s has no command %s", command.CommandPath(), name)
			}
			if err := checkLine(child, words[1:]); err != nil {
				return err
			}
		}
		return nil
	}
	if len(words) > 0 && !command.HasParent() && !flagName.MatchString(words[0]) {
		return nil
	}
	command.InitDefaultHelpFlag()
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.AddFlagSet(command.Flags())
	flags.AddFlagSet(command.InheritedFlags())
	for _, word := range words {
		if word == "|" || word == "&&" {
			break
		}
		flag := flagName.FindStringSubmatch(word)
		if flag == nil || flag[1] == "--" && flags.Lookup(flag[2]) != nil || len(flag[2]) == 1 && flags.ShorthandLookup(flag[2]) != nil {
			continue
		}
		return fmt.Errorf("%s has no flag %s", command.CommandPath(), word)
	}
	return nil
}

func wholeProgram() *cobra.Command {
	root := newRoot(&terminal{})
	root.InitDefaultCompletionCmd()
	return root
}

func TestTheManualsCommandsAndFlagsExist(t *testing.T) {
	root, checked := wholeProgram(), 0
	for path, page := range manual(t) {
		code := slices.Concat(fencedBlock.FindAllString(page, -1), indentedLine.FindAllString(page, -1))
		for _, span := range codeSpan.FindAllStringSubmatch(page, -1) {
			// In a sentence or a table, the program's name is often left out.
			if first, _, _ := strings.Cut(span[1], " "); subcommand(root, first) != nil && strings.Contains(span[1], " -") {
				span[1] = "lodestar " + span[1]
			}
			code = append(code, strings.ReplaceAll(span[1], `\|`, "|"))
		}
		for _, line := range commandLine.FindAllStringSubmatch(strings.Join(code, "\n"), -1) {
			checked++
			if err := checkLine(root, strings.Fields(quotedText.ReplaceAllString(line[1], "TEXT"))); err != nil {
				t.Errorf("%s: `lodestar %s`: %v", filepath.Base(path), line[1], err)
			}
		}
	}
	if checked < 100 {
		t.Errorf("found only %d commands in the manual", checked)
	}
}

func TestAWrongCommandOrFlagWouldBeFound(t *testing.T) {
	for _, line := range []string{"deplyo", "lab dmeo", "site drain|retyre 1", "deploy -f app.yaml [--clustre mars]", "status -z"} {
		if checkLine(wholeProgram(), strings.Fields(line)) == nil {
			t.Errorf("`lodestar %s` passed", line)
		}
	}
}
