// Package stage runs this host's share of a scenario's fleet as real
// processes, joined by emulated links, and does to them what faults call for.
package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/family"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

// The directories that a stage makes in its own, and the file that marks them
// as a lab's to delete.
const (
	nodesDir = "nodes"
	logsDir  = "logs"
	markFile = ".lab"
)

// Options say what to stage, and where.
type Options struct {
	Scenario  *scenario.Scenario
	Dir       string
	Hosts     Hosts
	Authority keys.Authority
	// Repeat makes the contact plan repeat for ever.
	Repeat bool
	// Returning keeps the data that the nodes had when this host lost power.
	Returning bool
	// Died is called when a node ends unasked, and Fail when the lab cannot
	// do what it was asked. Both may be called from any goroutine.
	Died func(p *Process, how string)
	Fail func(err error)
}

// Stage is a fleet's processes on this host. A program can have only one.
type Stage struct {
	Options
	// Program is the lodestar binary.
	Program      string
	Installation *config.Installation
	// Processes are this host's nodes.
	Processes []*Process
	// Barrier keeps this host in step with the others, if there are any.
	Barrier *Barrier

	plan     *contact.Plan
	family   *family.Family
	emulator *emulator.Emulator
	fronts   map[contact.Node][]netip.AddrPort
}

// New writes the nodes' directories. It starts nothing.
func New(options Options) (_ *Stage, err error) {
	s := &Stage{Options: options}
	if s.Program, err = os.Executable(); err != nil {
		return nil, err
	}
	if s.Dir, err = filepath.Abs(s.Dir); err != nil {
		return nil, err
	}
	claim, err := s.Hosts.Claim()
	if err != nil {
		return nil, err
	}
	s.Barrier = newBarrier(s.Hosts, claim, digest.Of(fmt.Append(nil, s.Authority.AdminToken(), s.Hosts.Names)).String())
	if err = s.clear(); err == nil {
		err = s.install()
	}
	if err == nil {
		s.family, err = family.Found()
	}
	if err != nil {
		s.Barrier.leave()
		return nil, err
	}
	return s, nil
}

// clear removes what an earlier lab left, and nothing else. The mark stays
// locked for as long as this program runs.
func (s *Stage) clear() error {
	mark, dirs := filepath.Join(s.Dir, markFile), []string{filepath.Join(s.Dir, nodesDir), filepath.Join(s.Dir, logsDir)}
	for _, dir := range dirs {
		if exists(dir) && !exists(mark) {
			return exit.BadInput.Errorf("%s exists and is not a lab's; choose another directory", dir)
		}
	}
	if err := os.MkdirAll(s.Dir, 0o755); err != nil {
		return err
	}
	lock, err := unix.Open(mark, unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return fmt.Errorf("opening %s: %w", mark, err)
	}
	if unix.Flock(lock, unix.LOCK_EX|unix.LOCK_NB) != nil {
		return exit.BadInput.Errorf("another lab is using %s", s.Dir)
	}
	if s.Returning {
		return nil
	}
	for _, dir := range dirs {
		if err := errors.Join(release.Remove(dir), os.Mkdir(dir, 0o755)); err != nil {
			return err
		}
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (s *Stage) install() error {
	fleet, err := s.Hosts.place(s.Scenario)
	if err != nil {
		return err
	}
	schedule := s.Scenario.Plan.Schedule()
	if s.Repeat && schedule.Period == 0 {
		schedule.Period = s.Scenario.End()
		for _, c := range schedule.Contacts {
			if c.End.Before(contact.Forever) {
				schedule.Period = max(schedule.Period, c.End.Sub(scenario.Epoch))
			}
		}
	}
	if s.plan, err = contact.NewPlan(schedule); err != nil {
		return err
	}
	s.Installation = &config.Installation{
		Dir: filepath.Join(s.Dir, nodesDir), Authority: s.Authority, Fleet: fleet, Charter: s.Authority.Charter(fleet, s.plan.Encode()),
	}
	if err := s.placeFronts(); err != nil {
		return err
	}
	var nodes []config.Node
	for _, node := range s.Installation.Nodes() {
		if s.Hosts.IsLocal(node.Listen) {
			node.Listen = s.Hosts.ListenAt(node.Listen)
			if s.fronts != nil && s.onIP(node.Radio) {
				node.Radio = spec.Address{}
			}
			nodes = append(nodes, node)
			s.Processes = append(s.Processes, &Process{Node: node, stage: s})
		}
	}
	return errors.Join(s.Installation.Write(nodes), os.MkdirAll(s.Scratch(""), 0o755))
}

// Scratch is a directory that is deleted with the nodes' data.
func (s *Stage) Scratch(name string) string {
	return filepath.Join(s.Installation.Dir, "scratch", name)
}

// LogPath names a log, which outlives the nodes' data.
func (s *Stage) LogPath(name string) string { return filepath.Join(s.Dir, logsDir, name+".log") }

// Find returns a node of this host, or nil.
func (s *Stage) Find(target string) *Process {
	for _, p := range s.Processes {
		if p.Target() == target {
			return p
		}
	}
	return nil
}

// SetClock sets the clock that nodes take at their next start.
func (s *Stage) SetClock(clock config.Clock) error {
	return each(s.Processes, func(p *Process) error {
		p.Clock = clock
		return p.Write()
	})
}

// Stop kills every node and leaves their apps running.
func (s *Stage) Stop() {
	_ = each(s.Processes, func(p *Process) error { p.KillAlone(); return nil })
}

// OpenLinks starts the radios of this host's sites.
func (s *Stage) OpenLinks(now func() time.Time, speed float64) (err error) {
	settings := emulator.Config{
		Plan: s.plan, Weather: s.Scenario.Weather, Seed: s.Scenario.Seed,
		Epoch: scenario.Epoch, Now: now, Speed: speed,
		Radios: map[contact.Node]netip.AddrPort{}, Sites: map[contact.Node][]netip.AddrPort{}, Fronts: s.fronts,
	}
	for _, site := range s.Installation.Fleet.Sites() {
		resolved, err := spec.Resolve(append([]spec.Address{s.Hosts.ListenAt(site.Radio)}, site.Addresses...))
		if err != nil {
			return err
		}
		settings.Sites[site.Node] = resolved[1:]
		if s.Hosts.IsLocal(site.Radio) {
			settings.Radios[site.Node] = resolved[0]
		}
	}
	s.emulator, err = emulator.Start(settings)
	return err
}

// LinkBytes is what this host's sites have offered to each link.
func (s *Stage) LinkBytes() map[contact.Link]int64 { return s.emulator.Bytes() }

// Bills is what each bearer has been given.
func (s *Stage) Bills() []emulator.Bill { return s.emulator.Bills() }

// Carriers lists what each has been given by this host.
func (s *Stage) Carriers() []emulator.CarrierUse { return s.emulator.Carriers() }

// Client is an administrator's, of some ground replicas or else of all.
func (s *Stage) Client(urls ...string) (*api.Client, error) {
	if len(urls) == 0 {
		urls = s.Installation.URLs()
	}
	return api.NewClient(api.ClientConfig{
		URLs: urls, Token: s.Authority.AdminToken(), CACert: s.Authority.Issuer(s.Installation.Fleet.Ground).PEM(),
	})
}

// Lodestar runs a command line as an administrator would, in dir.
func (s *Stage) Lodestar(ctx context.Context, dir string, args ...string) (output string, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return "", err
	}
	defer reader.Close()
	// The user's own settings may point at a real fleet.
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "LODESTAR_") })
	env = append(env, s.Installation.Env()...)
	child, err := s.family.Start(family.Command{Argv: append([]string{s.Program}, args...), Env: env, Dir: dir, Output: writer})
	writer.Close()
	if err != nil {
		return "", err
	}
	defer context.AfterFunc(ctx, func() { child.Signal(unix.SIGKILL) })()
	text, err := io.ReadAll(reader)
	<-child.Done
	if err == nil && child.Status != 0 {
		err = exit.Code(child.Status.ExitStatus()).Errorf("lodestar %s: %s", strings.Join(args, " "), strings.TrimSpace(string(text)))
	}
	return string(text), cmp.Or(context.Cause(ctx), err)
}

// WithRole lists this host's nodes that play any of some roles.
func (s *Stage) WithRole(roles ...config.Role) (found []*Process) {
	for _, p := range s.Processes {
		if slices.Contains(roles, p.Role) || slices.Contains(roles, p.AgentPart().Role) {
			found = append(found, p)
		}
	}
	return found
}

// Carry exports what a controller's cluster lacks, and imports it there.
func (s *Stage) Carry(ctx context.Context, controller *Process) error {
	media := s.Scratch(controller.Site + ".media")
	if _, err := s.Lodestar(ctx, s.Dir, "export", controller.Site, media); err != nil {
		return err
	}
	if _, err := s.Lodestar(ctx, s.Dir, "import", media, "--config", controller.Path()); err != nil {
		return err
	}
	return os.Remove(media)
}

// Close ends everything that the stage started, and what they started.
func (s *Stage) Close() {
	for _, p := range s.Processes {
		p.disown()
	}
	s.family.End()
	if s.emulator != nil {
		s.emulator.Close()
	}
	s.Barrier.leave()
}

// Delete deletes the nodes' directories, after Close. Their logs stay.
func (s *Stage) Delete() error { return release.Remove(s.Installation.Dir) }
