package lend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/urgency"
)

const (
	// A unit is worth lending if it takes longer to decode than twice its crossing at lanRate, and a process's start.
	lanRate, startSeconds = 100e6, 0.1
	// mostTries bounds the machines that are given one errand, and mostPasses the passes over a patch that use any.
	mostTries, mostPasses = 3, 2
)

// Loan is the patch.Delegate of one patch, for as many passes as that takes.
type Loan struct {
	pool   *Pool
	terms  depot.Terms
	target digest.Short
	// worth reports whether an errand gains by being lent.
	worth func(*patch.Errand) bool

	mu sync.Mutex
	// results are those of this pass, by unit. doubted are what machines gave in the passes that failed.
	results map[int]result
	doubted []result
	// refuted are the machines whose answers failed a checksum.
	refuted []*machine
	passes  int
}

// result is a unit's hash, from a machine or else from here.
type result struct {
	unit int
	sum  uint64
	from *machine
}

// Loan begins the applying of a patch.
func (p *Pool) Loan(target digest.Short, terms depot.Terms) *Loan {
	worth := func(e *patch.Errand) bool { return e.Seconds > 2*crossing(e)+startSeconds }
	return &Loan{pool: p, terms: terms, target: target, worth: worth, results: map[int]result{}}
}

func crossing(e *patch.Errand) float64 { return float64(e.Bytes) / lanRate }

// Begin precedes each pass over the patch.
func (l *Loan) Begin() { clear(l.results) }

// Again follows a pass that gave a wrong release, or none. It reports whether a machine may be the cause.
// If so, the next pass has none of those machines, so a patch is never called bad on their word.
func (l *Loan) Again() bool {
	before := len(l.doubted)
	for _, r := range l.results {
		if r.from != nil {
			l.doubted = append(l.doubted, r)
			l.terms.Machines = slices.DeleteFunc(slices.Clone(l.terms.Machines), func(index int) bool { return index == r.from.index })
		}
	}
	l.passes++
	if l.passes == mostPasses {
		l.terms.Machines = nil
	}
	return len(l.doubted) > before
}

// Confirm follows the pass that gave the right release. It shuns the machines that
// had said otherwise, and returns how many units of that pass were lent.
func (l *Loan) Confirm() (lent int) {
	wrong := l.refuted
	for _, r := range l.doubted {
		if r.sum != l.results[r.unit].sum {
			wrong = append(wrong, r.from)
		}
	}
	for _, m := range wrong {
		l.pool.config.Log.Warn("a machine decoded part of a patch wrongly, and its memory or processor may be faulty", "machine", m.index, "release", l.target)
		l.pool.shun(m, l.pool.timing.wrong)
	}
	for _, r := range l.results {
		if r.from != nil {
			lent++
		}
	}
	return lent
}

// An errand may be at several places, one after another, or at two at once if it is late. Its fields are its run's.
type errand struct {
	*patch.Errand
	loan *Loan
	job  *urgency.Job
	// tried are the machines that it has been given to, and here is set once the controller has it.
	tried []*machine
	here  bool
}

// A place has room set aside for an errand. Its machine is nil for the controller.
type place struct {
	*machine
	load *load
	// cores is how many the errand has there.
	cores int
}

// Place implements patch.Delegate.
func (l *Loan) Place(ctx context.Context, what *patch.Errand) (run func() error, err error) {
	e := &errand{Errand: what, loan: l, job: urgency.Of(ctx)}
	hurrying, stop := e.job.UntilHurried(ctx)
	defer stop()
	l.pool.change(func() { l.pool.waiting++ })
	defer l.pool.change(func() { l.pool.waiting-- })
	for hurried := hurrying.Done(); ; {
		at, changed := e.findPlace()
		if at != nil {
			return func() error { return e.run(ctx, at) }, nil
		}
		select {
		case <-changed:
		case <-hurried:
			hurried = nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// findPlace sets room aside, or else says when to look again.
func (e *errand) findPlace() (*place, <-chan struct{}) {
	p, asked := e.loan.pool, load{e.Lanes, e.Memory}
	p.mu.Lock()
	defer p.mu.Unlock()
	here := &place{load: &p.own, cores: min(e.Lanes, p.config.Cores)}
	if e.job.Urgent() {
		here.load = &p.urgent
	}
	var lenders []*machine
	var unheard bool
	if len(e.tried) < mostTries && e.loan.worth(e.Errand) {
		lenders, unheard = p.lendersLocked(e.loan.terms.Machines, e.suits)
	}
	var best *place
	for _, m := range lenders {
		cores := min(e.Lanes, m.offer.Cores)
		better := best == nil || cores > best.cores || cores == best.cores && m.load.lanes < best.load.lanes
		if better && m.load.takes(asked, m.offer.Cores, m.offer.Memory) {
			best = &place{m, &m.load, cores}
		}
	}
	free := here.load.lanes == 0 || here.load.takes(asked, p.config.Cores, p.config.Memory)
	// It is worth a moment to hear whether a machine has the cores that are lacking here.
	asGood := best != nil && here.cores >= best.cores || best == nil && (!unheard || here.cores == e.Lanes)
	if alone := len(lenders) == 0 && !unheard; alone || free && asGood {
		best = here
	}
	if best == nil {
		return nil, p.changed
	}
	best.load.add(asked, 1)
	e.here = best == here
	if !e.here {
		e.tried = append(e.tried, best.machine)
	}
	return best, nil
}

// findIdle is findPlace for an errand that is not late. A controller with nothing else to do repeats it, since
// it may be much the faster. So lending is never far slower than not lending.
func (e *errand) findIdle() (*place, <-chan struct{}) {
	p := e.loan.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.own.lanes+p.urgent.lanes+p.waiting > 0 {
		return nil, p.changed
	}
	p.own.add(load{e.Lanes, e.Memory}, 1)
	e.here = true
	return &place{load: &p.own, cores: 1}, nil
}

func (e *errand) suits(m *machine) bool {
	terms := e.loan.terms
	maySee := terms.Allow(m.offer.Labels, e.loan.target) && terms.Allow(m.offer.Labels, e.Bases...)
	return maySee && e.Memory <= m.offer.Memory && !slices.Contains(e.tried, m)
}

// outcome is how one place ended. It is final if it is the controller's, or if its bytes were the ones to be kept.
type outcome struct {
	at    *place
	err   error
	final bool
}

// run sees an errand through, from its first place.
func (e *errand) run(ctx context.Context, first *place) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p, outcomes := e.loan.pool, make(chan outcome, mostTries+1)
	var running []*place
	// late fires when the newest place has had its time, and changed when another is worth looking for again.
	var late <-chan time.Time
	var changed <-chan struct{}
	young := time.After(p.timing.grace)
	for next := first; ; {
		if at := next; at != nil {
			running = append(running, at)
			attempts.Go(func() { outcomes <- e.attempt(ctx, at) })
			late = time.After(p.timing.grace + time.Duration((1.5*e.Seconds/float64(at.cores)+crossing(e.Errand))*float64(time.Second)))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case o := <-outcomes:
			index := slices.Index(running, o.at)
			if o.final {
				e.shunOutrun(running[:index])
				return o.err
			}
			running = slices.Delete(running, index, index+1)
		case <-late:
			late = nil
		case <-young:
			young = nil
		case <-changed:
		}
		next, changed = nil, nil
		switch {
		case e.here || e.claimed():
		case len(running) == 0 || late == nil:
			next, changed = e.findPlace()
		case young == nil:
			next, changed = e.findIdle()
		}
	}
}

// shunOutrun takes the places that began before the one that ended first.
func (e *errand) shunOutrun(places []*place) {
	for _, at := range places {
		if p := e.loan.pool; at.machine != nil {
			p.shun(at.machine, p.timing.outrun)
		}
	}
}

func (e *errand) claimed() bool {
	e.loan.mu.Lock()
	defer e.loan.mu.Unlock()
	_, claimed := e.loan.results[e.Index]
	return claimed
}

func (e *errand) attempt(ctx context.Context, at *place) outcome {
	l, p := e.loan, e.loan.pool
	leave := sync.OnceFunc(func() { p.change(func() { at.load.add(load{e.Lanes, e.Memory}, -1) }) })
	defer leave()
	var answered, won bool
	claim := func(sum uint64) bool {
		if at.machine != nil {
			leave()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		_, lost := l.results[e.Index]
		if !lost {
			l.results[e.Index] = result{e.Index, sum, at.machine}
		}
		answered, won = true, !lost
		return won
	}
	if at.machine == nil {
		err := e.Run(ctx, claim)
		return outcome{at, err, won || !answered}
	}
	err := p.borrow(ctx, at.machine, e.Errand, claim)
	if errors.Is(err, patch.ErrWrongAnswer) {
		l.mu.Lock()
		l.refuted = append(l.refuted, at.machine)
		l.mu.Unlock()
	}
	if !answered && ctx.Err() == nil {
		p.config.Log.Info("a machine did not decode its part of a patch", "machine", at.index, "release", l.target, "error", err)
		p.shun(at.machine, p.timing.failed)
	}
	return outcome{at, err, won}
}
