package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/spec"
)

const onRunning = "running"

// hotfixFlags are --hotfix, and for a deploy --built-on.
type hotfixFlags struct {
	value   string
	builtOn uint64
}

// Lets an urgent change pass an upgrade that is on its way, which cut the simulated mean of urgent lateness by a third to
// a half. Off because the cluster then runs a pairing of release and settings that nobody has tested, and rolls out
// twice; use it when the forecast offers it. See journal/hotfix.md.
func (h *hotfixFlags) bind(command *cobra.Command, usage string) {
	command.Flags().StringVar(&h.value, "hotfix", "", usage)
}

// path is that of a fix's artifact, if one was given.
func (h hotfixFlags) path() string {
	if h.value == onRunning {
		return ""
	}
	return h.value
}

// hotfix is nil without the flag. Only a deploy takes a path.
func (h hotfixFlags) hotfix(takesPath bool) (fix *api.Hotfix, err error) {
	switch {
	case h.path() != "" && !takesPath:
		err = exit.BadInput.Errorf("--hotfix takes the word running here, not %q; only deploy takes an artifact", h.value)
	case h.builtOn != 0 && h.path() == "":
		err = exit.BadInput.Errorf("--built-on needs --hotfix with an artifact")
	case h.value != "":
		fix = &api.Hotfix{BuiltOn: h.builtOn}
	}
	return fix, err
}

// openFix gives a deploy's hotfix its artifact, if it has one.
func (d *preparedDeploy) openFix(flags hotfixFlags) (err error) {
	if flags.path() == "" {
		return nil
	}
	d.submission.OwnReleases = d.submission.OwnReleases || spec.NamesCluster(flags.path())
	own := d.submission
	d.fix = artifactOpener{ctx: d.ctx, term: d.term, client: d.client, atHand: d.atHand, submission: api.Submission{
		Action: api.Deploy, App: own.App, Targets: own.Targets, Spec: own.Spec.WithoutCommands(), Secrets: own.Secrets, ClusterSecrets: own.ClusterSecrets, RequestID: own.RequestID,
	}}
	if d.fixes, err = d.fix.open(artifactSources{one: flags.path(), signed: d.signed, lacking: d.sources.lacking, isFix: true}); err != nil {
		return fmt.Errorf("--hotfix takes the word running or an artifact: %w", err)
	}
	return nil
}

// printSaved prints the targets of a submission's generations.
func printSaved(term *terminal, w io.Writer, saved api.Saved) {
	if saved.Hotfix != nil {
		fmt.Fprintf(w, "First comes its hotfix, as generation %d:\n", saved.Hotfix.Generation)
		printTargets(term, w, *saved.Hotfix)
		fmt.Fprintf(w, "Then generation %d:\n", saved.Generation)
	}
	printTargets(term, w, saved)
}

// offerHotfix prints the command that would make an urgent change run sooner, if there is one.
func offerHotfix(term *terminal, w io.Writer, command string, targets []api.Target) {
	var said remarks
	offered := false
	for _, target := range targets {
		if target.HotfixETA == nil {
			continue
		}
		effect := "put these settings on the running release"
		offered = true
		if target.Restores != 0 {
			effect = "return to a good release that is there"
		}
		said.add("On ", target.Name, fmt.Sprintf(" a hotfix would %s at %s.", effect, stamp(*target.HotfixETA)))
	}
	if !offered {
		return
	}
	said.print(term, w)
	fmt.Fprintf(w, "For that, run: %s --hotfix running\n", plain(command))
	if targets[0].Restores == 0 {
		fmt.Fprintln(w, "For a change of code, build it on the running release too, and give that artifact to `deploy --hotfix`.")
	}
}

// hotfixCommand is what offerHotfix adds the flag to. Once an app is saved, apply finds it unchanged.
func (a *applier) hotfixCommand(result applied) string {
	if a.dryRun {
		return a.typed
	}
	return "lodestar deploy -f " + shellWord(result.path)
}

// retyped is a command as it was given, without its token, its priority and the flags that would keep it from saving anything again.
func retyped(cmd *cobra.Command) string {
	words := append(strings.Fields(cmd.CommandPath()), cmd.Flags().Args()...)
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		switch value := flag.Value.(type) {
		case pflag.SliceValue:
			values = value.GetSlice()
		case *labels:
			values = []string{api.LabelText(*value)}
		}
		for _, value := range values {
			if !slices.Contains([]string{"token", "request-id", "if-generation", "dry-run", "priority"}, flag.Name) {
				words = append(words, "--"+flag.Name+"="+shellWord(value))
			}
		}
	})
	return strings.Join(words, " ")
}

func shellWord(text string) string {
	if text != "" && strings.Trim(text, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-+=.,:/@") == "" {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
