package kubernetes

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

func TestAnInstanceThatWasOvertaken(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"other": provesNoOtherVersion, "same": takesItsOwnVersionBackOnceItIsTheLastGoodOne, "frozen": hasWhatItOverwroteAppliedAgain,
	})
}

func (m *machine) isOvertaken(id string) {
	m.t.Helper()
	if exit := m.Exit(id); !exit.Refused || !strings.Contains(exit.Problem, errOvertaken.Error()) {
		m.t.Errorf("got %+v", exit)
	}
}

func versioned(version string) []string {
	return []string{object("v1", "ConfigMap", "a", "data: {v: "+version+"}"), object("v1", "ConfigMap", "b", "data: {v: "+version+"}")}
}

func provesNoOtherVersion(m *machine) {
	id := m.start(2, versioned("new")...)
	m.Healthy(id)
	m.other().settle(2, versioned("old")...)
	m.isOvertaken(id)
}

// driven is an instance of the machine's only release, which the test runs itself.
func (m *machine) driven(generation uint64, log io.Writer) (in *instance) {
	for release := range m.Installed {
		in = newInstance(m.Runtime, agent.Instance{ID: "driven", App: m.app, Generation: generation, Release: release, Spec: spec.DefaultApp()}, log)
	}
	in.confirmed = func() bool { return false }
	return in
}

func takesItsOwnVersionBackOnceItIsTheLastGoodOne(m *machine) {
	m.settle(1, versioned("one")...)
	for _, confirmed := range []bool{false, true} {
		in := m.driven(1, io.Discard)
		in.confirmed = func() bool { return confirmed }
		first := in.mayFollow(m.t.Context())
		in.followsSince = in.followsSince.Add(-in.deadline() - time.Second)
		if later := in.mayFollow(m.t.Context()); first != nil || errors.Is(later, errOvertaken) != confirmed {
			m.t.Errorf("confirmed is %v: got %v at first, and %v after the deadline", confirmed, first, later)
		}
	}
}

// freezing is a log that holds its instance up after each line.
type freezing func(line string)

func (f freezing) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func hasWhatItOverwroteAppliedAgain(m *machine) {
	m.settle(1, versioned("old")...)
	other, newer := m.other(), ""
	err := m.driven(1, freezing(func(line string) {
		if strings.Contains(line, "applied ConfigMap frozen/a") {
			newer = other.start(2, versioned("new")...)
			other.Healthy(newer)
		}
	})).run(m.t.Context())
	m.equal("how it ends, and what it leaves", []any{err, m.get("configmaps/b")["data"]}, "["+errOvertaken.Error()+" map[v:old]]")
	other.isOvertaken(newer)
	other.settle(2, versioned("new")...)
	m.equal("after the next start", m.get("configmaps/b")["data"], "map[v:new]")
}
