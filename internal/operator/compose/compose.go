// Package compose turns a Compose project into app files. It reads the project with Compose's own library, so that a file means what it does there.
//
// Each part of a service is struck out as it is converted, and whatever is left is listed. So no key is dropped in silence, not even one that a later Compose adds.
package compose

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/cli"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/sirupsen/logrus"

	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/spec"
)

// Stack is a converted project.
type Stack struct {
	Services []Service `json:"services"`
	// Notes are about all of it.
	Notes []string `json:"notes"`
	dir   string
}

// Service is what became of one.
type Service struct {
	Name string `json:"name"`
	// File is the path of its app file, unless Refusal says why it has none.
	File    string `json:"file,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	// LeftOut is set if that is only for its profile, as Compose would leave it out too.
	LeftOut bool   `json:"leftOut,omitempty"`
	Notes   []Note `json:"notes,omitempty"`
	text    []byte
	// secrets are values by their paths, within the stack's directory.
	secrets map[string]string
}

// Note says what is not kept of a key, or is kept in another way.
type Note struct {
	Key  string `json:"key"`
	Text string `json:"text"`
}

// project is what the conversions of its services share.
type project struct {
	*types.Project
	// out is the absolute path of the app files' directory.
	out     string
	targets spec.FileTargets
	// variables has each service's, with its env_files read. hidden has the values of all that look secret.
	variables map[string]types.Mapping
	hidden    []string
	// places are what the services mount of the project's directories and volumes.
	places []place
}

// Convert reads some Compose files, of which later ones add to the first, for app files that are to lie in a directory. It writes nothing.
func Convert(ctx context.Context, paths []string, dir string, targets spec.FileTargets) (Stack, error) {
	stack, said := Stack{dir: dir}, &warnings{}
	logrus.SetOutput(io.Discard) // the library has no other way to give its warnings
	logrus.StandardLogger().ReplaceHooks(logrus.LevelHooks{logrus.WarnLevel: {said}})
	loaded, err := load(ctx, paths)
	if err != nil {
		return stack, exit.BadInput.Wrap(err)
	}
	p := &project{Project: loaded, targets: targets}
	if p.out, err = filepath.Abs(dir); err != nil {
		return stack, err
	}
	p.resolveVariables()
	p.resolvePlaces()
	for _, name := range slices.Sorted(maps.Keys(p.Services)) {
		service := p.convert(name)
		if service.Refusal == "" {
			service.File = filepath.Join(dir, appName(name)+".yaml")
		}
		stack.Services = append(stack.Services, service)
	}
	for _, name := range slices.Sorted(maps.Keys(p.DisabledServices)) {
		why := "it is only in the profile " + strings.Join(p.DisabledServices[name].Profiles, " or ") + "; set COMPOSE_PROFILES to convert it"
		stack.Services = append(stack.Services, Service{Name: name, Refusal: why, LeftOut: true})
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(p.Jobs)), slices.Sorted(maps.Keys(p.DisabledJobs))) {
		stack.Services = append(stack.Services, Service{Name: name, Refusal: "it is under jobs; describe it in a file of kind: Job"})
	}
	stack.Notes = slices.Concat(said.texts, p.notes(paths))
	return stack, nil
}

// load leaves relative paths as they are, since those are the project's and the others the machine's.
func load(ctx context.Context, paths []string) (*types.Project, error) {
	envFiles := strings.FieldsFunc(os.Getenv("COMPOSE_ENV_FILES"), func(r rune) bool { return r == ',' }) // Compose's command reads that itself
	options, err := cli.NewProjectOptions(paths, cli.WithOsEnv, cli.WithEnvFiles(envFiles...), cli.WithDotEnv, cli.WithDefaultProfiles(),
		cli.WithResolvedPaths(false), cli.WithoutEnvironmentResolution, cli.WithoutLabelsResolution)
	if err != nil {
		return nil, err
	}
	return options.LoadProject(ctx)
}

// warnings are the library's, such as that of a variable which is not set.
type warnings struct{ texts []string }

func (*warnings) Levels() []logrus.Level { return []logrus.Level{logrus.WarnLevel} }

func (w *warnings) Fire(entry *logrus.Entry) error {
	if !slices.Contains(w.texts, entry.Message) && !strings.Contains(entry.Message, "`version` is obsolete") {
		w.texts = append(w.texts, entry.Message)
		slices.Sort(w.texts)
	}
	return nil
}

func (p *project) notes(paths []string) []string {
	notes := []string{
		"Containers share their machine's network. Every port that one listens on is open there, and no network keeps two apart.",
		"An image that expects root runs as nobody, and owns root's files. One that must change its user needs user: root, and a privileged token.",
		"An app has its service's name on the whole cluster. " + spec.ProjectVariable + " in its env keeps another project's app of that name from replacing it.",
		"An image's own HEALTHCHECK is not run. Its VOLUME is kept only with stateful: true.",
	}
	if p.targets.IsZero() {
		notes = append(notes, "The files name no clusters, which apply needs. Add spec.targets to each, or convert with --cluster or -l.")
	}
	for _, name := range p.unread(paths) {
		notes = append(notes, fmt.Sprintf("%s was not read. Name it after the first file to have it.", name))
	}
	return notes
}

// unread lists the files that Compose would add if it were given none.
func (p *project) unread(paths []string) []string {
	var others []string
	if listed := p.Environment["COMPOSE_FILE"]; listed != "" {
		others = strings.Split(listed, cmp.Or(p.Environment["COMPOSE_PATH_SEPARATOR"], string(os.PathListSeparator)))
	} else if len(paths) == 1 {
		own := strings.TrimSuffix(filepath.Base(paths[0]), filepath.Ext(paths[0])) + ".override"
		others = slices.Concat(cli.DefaultOverrideFileNames, []string{own + ".yaml", own + ".yml"})
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(others))), func(name string) bool {
		info, err := os.Stat(p.local(name))
		return err != nil || slices.ContainsFunc(paths, func(path string) bool {
			read, err := os.Stat(path)
			return err == nil && os.SameFile(read, info)
		})
	})
}

// local is a path of the project's, as this computer finds it.
func (p *project) local(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(p.WorkingDir, path)
}

// written is that path as an app file names it.
func (p *project) written(path string) string {
	if relative, err := filepath.Rel(p.out, p.local(path)); err == nil && !filepath.IsAbs(path) {
		return filepath.ToSlash(relative)
	}
	return path
}

// appName has only what the name of an app may.
func appName(service string) string {
	return strings.Trim(strings.NewReplacer("_", "-", ".", "-").Replace(strings.ToLower(service)), "-")
}
