package lend

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/platform/procs"
	"lodestar/internal/platform/wait"
)

// upgrade is a patch of two units: one that edits the base's text, and one of new random bytes.
type upgrade struct {
	releasetest.Memory
	base, target *release.Manifest
	// unchecked is the same in a format that has no checksums.
	patch, unchecked []byte
}

var (
	sampled sync.Once
	sample  upgrade
)

func newUpgrade(t testing.TB) *upgrade {
	u := &sample
	add := func(files ...[]byte) *release.Manifest {
		var entries []release.Entry
		for i, data := range files {
			chunks, err := release.Split(data, u)
			patchtest.Must(t, err)
			entries = append(entries, release.Entry{Path: []string{"manual.txt", "z.key"}[i], Mode: 0o644, Chunks: chunks})
		}
		m, err := release.New(entries)
		patchtest.Must(t, err)
		return m
	}
	sampled.Do(func() {
		text := patchtest.Text(1, 10_000)
		u.base, u.target = add(text), add(slices.Concat(patchtest.Edit(2, text, 20), patchtest.Text(4, 4000)), patchtest.Random(3, 40_000))
		for format, into := range map[version.Number]*[]byte{version.Newest: &u.patch, version.Third: &u.unchecked} {
			var out bytes.Buffer
			_, err := patch.Make(context.Background(), &out, u.target, u, patch.MakeOptions{Base: u.base, Version: format})
			patchtest.Must(t, err)
			*into = out.Bytes()
		}
	})
	return u
}

type answerer = func(ctx context.Context, w io.Writer, request io.Reader, memory int) error

// site is a controller that gives every unit to a machine, if one will have it.
type site struct {
	*upgrade
	pool    *Pool
	terms   depot.Terms
	lenders []*Lender
	// frozen machines answer nothing, and asked counts the errands that each has been sent.
	frozen []atomic.Bool
	asked  []atomic.Int32
	log    strings.Builder
	// seconds, if set, replaces each errand's estimate.
	seconds float64
}

func newSite(t *testing.T, u *upgrade, answerers ...answerer) *site {
	s := &site{upgrade: u, frozen: make([]atomic.Bool, len(answerers)), asked: make([]atomic.Int32, len(answerers))}
	s.terms.Needs = map[digest.Short]map[string]string{u.base.ID().Short(): nil, u.target.ID().Short(): nil}
	var urls []string
	for i, answer := range answerers {
		lender := &Lender{cores: 1, spare: func() int64 { return 1 << 30 }, answer: answer}
		server := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				s.asked[i].Add(1)
			}
			if s.frozen[i].Load() {
				<-t.Context().Done()
				return
			}
			lender.ServeHTTP(w, r)
		}))
		server.Start()
		t.Cleanup(server.Close)
		urls, s.lenders, s.terms.Machines = append(urls, server.URL), append(s.lenders, lender), append(s.terms.Machines, i)
	}
	client := &http.Client{Transport: &http.Transport{DialContext: nettest.Dial}}
	s.pool = NewPool(Config{Client: client, URL: func(i int) string { return urls[i] }, Log: slog.New(slog.NewTextHandler(&s.log, nil)), Cores: 1})
	s.pool.own.lanes = 1
	return s
}

// apply does as a depot does. It returns how many units of the last pass were lent.
func (s *site) apply(t *testing.T, encoded []byte) (lent int, err error) {
	loan := s.pool.Loan(s.target.ID().Short(), s.terms)
	loan.worth = func(e *patch.Errand) bool {
		e.Seconds = cmp.Or(s.seconds, e.Seconds)
		return true
	}
	for again := true; again; again = err != nil && loan.Again() {
		loan.Begin()
		_, err = patch.Apply(t.Context(), bytes.NewReader(encoded), []*release.Manifest{s.base}, s, release.Discard, patch.ApplyOptions{Delegate: loan, TempDir: t.TempDir()})
	}
	if err != nil {
		return 0, err
	}
	return loan.Confirm(), nil
}

func (s *site) mustApply(t *testing.T, lent int, within time.Duration) {
	t.Helper()
	began := time.Now()
	if got, err := s.apply(t, s.patch); err != nil || got != lent || time.Since(began) > within {
		t.Fatalf("it took %v, with %d units lent: %v\n%s", time.Since(began), got, err, &s.log)
	}
	for _, m := range s.pool.machines {
		if m.load != (load{}) {
			t.Errorf("machine %d is left with %v", m.index, m.load)
		}
	}
}

func taking(span time.Duration) answerer {
	return func(ctx context.Context, w io.Writer, request io.Reader, memory int) error {
		wait.For(ctx, span)
		return patch.Answer(ctx, w, request, memory)
	}
}

// mangling changes the right answer.
func mangling(change func(right []byte) []byte) answerer {
	return func(ctx context.Context, w io.Writer, request io.Reader, memory int) error {
		var right bytes.Buffer
		if err := patch.Answer(ctx, &right, request, memory); err != nil {
			return err
		}
		_, err := w.Write(change(right.Bytes()))
		return err
	}
}

func flip(right []byte) []byte {
	right[len(right)/2] ^= 1
	return right
}

func TestUnitsAreDecodedSideBySide(t *testing.T) {
	u := newUpgrade(t)
	nettest.Test(t, func(t *testing.T) {
		newSite(t, u, taking(2*time.Second), taking(2*time.Second)).mustApply(t, 2, 2*time.Second)
		newSite(t, u, taking(2*time.Second)).mustApply(t, 2, 4*time.Second)
	})
}

func TestAMachineThatFailsCostsSeconds(t *testing.T) {
	u := newUpgrade(t)
	for name, answer := range map[string]answerer{
		"slow":      taking(time.Hour),
		"giving up": func(context.Context, io.Writer, io.Reader, int) error { return errors.New("killed") },
		"cut short": mangling(func(right []byte) []byte { return right[:len(right)-1] }),
		"wrong":     mangling(flip),
	} {
		t.Run(name, func(t *testing.T) {
			nettest.Test(t, func(t *testing.T) {
				s := newSite(t, u, answer)
				s.mustApply(t, 0, 4*time.Second)
				asked := s.asked[0].Load()
				s.mustApply(t, 0, 0)
				if asked == 0 || s.asked[0].Load() != asked {
					t.Errorf("it was asked %d times, and then %d", asked, s.asked[0].Load())
				}
			})
		})
	}
}

func TestAControllerThatFallsIdleDoesNotWaitForASlowerMachine(t *testing.T) {
	u := newUpgrade(t)
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, u, taking(time.Hour), taking(time.Hour))
		s.seconds = 1000
		time.AfterFunc(time.Minute, func() { s.pool.change(func() { s.pool.own.lanes-- }) })
		s.mustApply(t, 0, time.Minute)
	})
}

func TestTheUnitOfAMachineThatFreezesGoesToAnother(t *testing.T) {
	u := newUpgrade(t)
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, u, taking(time.Second), taking(time.Second))
		s.mustApply(t, 2, time.Second)
		s.frozen[0].Store(true)
		s.mustApply(t, 2, 4*time.Second)
		s.frozen[0].Store(false)
		time.Sleep(usual.outrun)
		s.mustApply(t, 2, time.Second)
	})
}

func TestOnlyTheMachineThatWasWrongIsShunned(t *testing.T) {
	u := newUpgrade(t)
	nettest.Test(t, func(t *testing.T) {
		slowlyWrong := func(ctx context.Context, w io.Writer, request io.Reader, memory int) error {
			time.Sleep(time.Second)
			return mangling(flip)(ctx, w, request, memory)
		}
		// With checksums, the one unit goes to the other machine. Without, both are decoded again here.
		for wantLent, encoded := range map[int][]byte{2: u.patch, 0: u.unchecked} {
			s := newSite(t, u, taking(time.Second), slowlyWrong)
			if lent, err := s.apply(t, encoded); err != nil || lent != wantLent {
				t.Fatalf("%d units were lent, not %d: %v", lent, wantLent, err)
			}
			time.Sleep(time.Hour)
			s.mustApply(t, 2, 2*time.Second)
			log := s.log.String()
			if s.asked[1].Load() != 1 || strings.Count(log, "wrongly") != 1 || !strings.Contains(log, `faulty" machine=1`) {
				t.Errorf("it was asked %d times, and the log is %s", s.asked[1].Load(), log)
			}
		}
	})
}

func TestABadPatchIsFoundBadByTheControllerAndBlamedOnNoMachine(t *testing.T) {
	u := newUpgrade(t)
	nettest.Test(t, func(t *testing.T) {
		// A machine finds a wrong checksum itself, and gives the unit up.
		for rest, good := range map[time.Duration][]byte{0: u.unchecked, usual.failed: u.patch} {
			s, bad := newSite(t, u, patch.Answer), slices.Clone(good)
			bad[len(bad)/2] ^= 1
			if _, err := s.apply(t, bad); !errors.Is(err, patch.ErrMalformed) {
				t.Fatalf("it gave %v", err)
			}
			time.Sleep(rest)
			s.mustApply(t, 2, 0)
		}
	})
}

func TestAMachineIsSentOnlyWhatItMaySeeAndHasRoomFor(t *testing.T) {
	u := newUpgrade(t)
	base, target, secure := u.base.ID().Short(), u.target.ID().Short(), map[string]string{"zone": "secure"}
	for name, c := range map[string]struct {
		change func(*site)
		lent   int
	}{
		"no labels for the target": {func(s *site) { s.terms.Needs[target] = secure }, 0},
		"the labels":               {func(s *site) { s.terms.Needs[target], s.lenders[0].labels = secure, secure }, 2},
		"no labels for the base":   {func(s *site) { s.terms.Needs[base] = secure }, 1},
		"a base of no known app":   {func(s *site) { delete(s.terms.Needs, base) }, 1},
		"no memory":                {func(s *site) { s.lenders[0].spare = func() int64 { return 1000 } }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			nettest.Test(t, func(t *testing.T) {
				s := newSite(t, u, patch.Answer)
				c.change(s)
				s.mustApply(t, c.lent, 0)
				if asked := s.asked[0].Load(); int(asked) != c.lent {
					t.Errorf("it was sent %d units", asked)
				}
			})
		})
	}
}

func TestAMachineRefusesMoreThanItsCores(t *testing.T) {
	u := newUpgrade(t)
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, u, patch.Answer)
		s.lenders[0].admit(load{lanes: 1}) // another controller's
		s.mustApply(t, 0, 0)
	})
}

// requests is a patch.Delegate that records each errand's request and memory.
type requests struct {
	bodies [][]byte
	memory int
}

func (r *requests) Place(ctx context.Context, e *patch.Errand) (func() error, error) {
	var body bytes.Buffer
	err := e.Ask(&body)
	r.bodies, r.memory = append(r.bodies, body.Bytes()), max(r.memory, int(e.Memory))
	return func() error { return e.Run(ctx, func(uint64) bool { return true }) }, err
}

func requestsOf(t testing.TB) *requests {
	u, r := newUpgrade(t), &requests{}
	_, err := patch.Apply(context.Background(), bytes.NewReader(u.patch), []*release.Manifest{u.base}, u, release.Discard, patch.ApplyOptions{Delegate: r})
	patchtest.Must(t, err)
	return r
}

func TestADecoderRunsApartAtTheLowestPriority(t *testing.T) {
	r := requestsOf(t)
	var here, apart bytes.Buffer
	patchtest.Must(t, patch.Answer(t.Context(), &here, bytes.NewReader(r.bodies[0]), r.memory))
	var niceness []int
	look := readerFunc(func([]byte) (int, error) {
		for _, p := range procs.Descendants(os.Getpid()) {
			priority, _ := unix.Getpriority(unix.PRIO_PGRP, p.PID)
			niceness = append(niceness, 20-priority)
		}
		return 0, io.EOF
	})
	patient := decoder{look: time.Hour}
	patchtest.Must(t, patient.answer(t.Context(), &apart, io.MultiReader(look, bytes.NewReader(r.bodies[0])), r.memory))
	if !bytes.Equal(here.Bytes(), apart.Bytes()) || !slices.Equal(niceness, []int{lowest}) {
		t.Errorf("it gave %d bytes of %d, at a niceness of %v", apart.Len(), here.Len(), niceness)
	}
	if patient.answer(t.Context(), io.Discard, bytes.NewReader(r.bodies[0]), 1000) == nil {
		t.Error("it took more memory than it had asked for")
	}
}

func TestAProcessThatGetsNoTimeStarves(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "1000")
	patchtest.Must(t, cmd.Start())
	if !(decoder{look: 10 * time.Millisecond}).starves(t.Context(), cmd.Process.Pid) {
		t.Error("it was not noticed")
	}
	_, _ = cmd.Process.Kill(), cmd.Wait()
}

func FuzzAnswer(f *testing.F) {
	for _, body := range requestsOf(f).bodies {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		err := patch.Answer(t.Context(), io.Discard, bytes.NewReader(request), 64<<20)
		if err != nil && !errors.Is(err, patch.ErrMalformed) && !errors.Is(err, patch.ErrVersion) {
			t.Fatal(err)
		}
	})
}
