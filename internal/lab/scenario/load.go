package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/scenarios"
)

// The files of a scenario.
const (
	HeaderFile   = "scenario.yaml"
	FleetFile    = "fleet.yaml"
	ContactsFile = "contacts.ionrc"
	WeatherFile  = "weather.yaml"
	OpsFile      = "ops.jsonl"
	FaultsFile   = "faults.jsonl"
)

// Files is a scenario's text, by file name.
type Files map[string][]byte

// Builtin lists the scenarios that Load knows by name.
func Builtin() []string {
	names, _ := fs.Glob(scenarios.Files, "*") // the pattern is well formed
	return names
}

// Load reads a scenario from a directory, or a built-in one by its name.
func Load(name string) (*Scenario, error) {
	source, dir := os.DirFS(name), "."
	if _, err := os.Stat(filepath.Join(name, HeaderFile)); err != nil {
		if !slices.Contains(Builtin(), name) {
			return nil, exit.BadInput.Errorf("%s is neither a directory with a %s nor a built-in scenario (%s)", name, HeaderFile, strings.Join(Builtin(), ", "))
		}
		source, dir = scenarios.Files, name
	}
	files := Files{}
	for _, file := range []string{HeaderFile, FleetFile, ContactsFile, WeatherFile, OpsFile, FaultsFile, OffersFile} {
		data, err := fs.ReadFile(source, path.Join(dir, file))
		if file == OffersFile && errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, exit.BadInput.Errorf("%s: %w", name, err)
		}
		files[file] = data
	}
	return files.Parse(name)
}

// Parse checks the files and returns their scenario. dir appears in errors.
func (f Files) Parse(dir string) (*Scenario, error) {
	r := &reader{}
	for _, file := range []struct {
		name  string
		parse func(path string, data []byte) error
	}{
		{FleetFile, r.fleet}, {HeaderFile, r.header}, {ContactsFile, r.contacts},
		{WeatherFile, r.weather}, {OpsFile, r.ops}, {FaultsFile, r.faults}, {OffersFile, r.offers},
	} {
		if err := file.parse(filepath.Join(dir, file.name), f[file.name]); err != nil {
			return nil, exit.BadInput.Wrap(err)
		}
	}
	return &r.Scenario, nil
}

// AddFaults adds those of another faults.jsonl.
func (s *Scenario) AddFaults(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	more := reader{*s}
	more.Faults = nil
	if err := more.faults(path, data); err != nil {
		return err
	}
	s.Faults = append(s.Faults, more.Faults...)
	SortFaults(s.Faults)
	return nil
}

// SetFaults replaces the faults.
func (f Files) SetFaults(faults []Fault) {
	var text []byte
	for _, fault := range faults {
		text = fmt.Appendln(text, fault)
	}
	f[FaultsFile] = text
}

// Write puts the files in a directory, where Load finds them.
func (f Files) Write(dir string) error {
	errs := []error{os.MkdirAll(dir, 0o755)}
	for name, data := range f {
		errs = append(errs, os.WriteFile(filepath.Join(dir, name), data, 0o644))
	}
	return errors.Join(errs...)
}

// reader checks each file against those read before it.
type reader struct{ Scenario }

func (r *reader) fleet(path string, data []byte) (err error) {
	r.Fleet, err = spec.ParseFleet(path, data)
	return err
}

func (r *reader) header(path string, data []byte) error {
	file, err := yamlfile.Parse(path, data, &r.Header)
	if err != nil {
		return err
	}
	return file.Locate(r.checkHeader())
}

func (r *reader) contacts(path string, data []byte) (err error) {
	if r.Plan, err = contact.Parse(path, data, Epoch); errors.Is(err, contact.ErrNoContacts) && r.Fleet.HasBearers() {
		r.Plan, err = new(contact.Plan), nil
	}
	return err
}

func (r *reader) weather(path string, data []byte) error {
	file, err := yamlfile.Parse(path, data, &r.Weather)
	if err != nil {
		return err
	}
	r.Weather.Carriers = carriersOf(r.Fleet)
	return file.Locate(r.checkBearers())
}

func (r *reader) ops(path string, data []byte) error {
	order := newOpOrder(&r.Scenario)
	return eachLine(path, data, func(line []byte) error {
		op := Op{Line: len(r.Ops) + 1, Priority: message.Routine}
		if _, err := yamlfile.Parse(path, line, &op); err != nil {
			return err
		}
		r.Ops = append(r.Ops, op)
		return order.check(&op)
	})
}

func (r *reader) faults(path string, data []byte) error {
	var previous time.Duration
	return eachLine(path, data, func(line []byte) error {
		var f Fault
		if _, err := yamlfile.Parse(path, line, &f); err != nil {
			return err
		}
		r.Faults = append(r.Faults, f)
		if err := r.checkTime(f.At, &previous); err != nil {
			return err
		}
		return r.checkTarget(f.Target)
	})
}

// eachLine visits the lines that hold something, and locates visit's error.
func eachLine(path string, data []byte, visit func(line []byte) error) error {
	number := 0
	data = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)))
	for line := range bytes.Lines(data) {
		number++
		if text := bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(text) == 0 || text[0] == '#' {
			continue
		}
		if err := visit(line); err != nil {
			located, ok := errors.AsType[*yamlfile.Error](err)
			if !ok {
				located = &yamlfile.Error{Cause: err.Error()}
			}
			located.File, located.Line = path, number
			return located
		}
	}
	return nil
}
