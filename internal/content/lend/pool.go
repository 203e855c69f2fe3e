package lend

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/content/patch"
	"lodestar/internal/protocol/wire"
)

// Config is what a Pool is made of.
type Config struct {
	Client *http.Client
	// URL is that of a machine's agent, or "" if it has none to lend from.
	URL func(machine int) string
	Log *slog.Logger
	// Cores and Memory are what the controller itself has for units.
	Cores  int
	Memory int64
}

// timing is how long a pool bears with machines.
type timing struct {
	// silence ends a request, and grace is how long an errand is left to one place in any case.
	silence, grace time.Duration
	// An offer is good for fresh. A machine is left alone for one of the others after it has failed, been outrun, or been wrong.
	fresh, failed, outrun, wrong time.Duration
}

var usual = timing{silence: 3 * time.Second, grace: 3 * time.Second, fresh: time.Minute, failed: 10 * time.Second, outrun: 5 * time.Minute, wrong: 24 * time.Hour}

// Pool is a controller's side: its own cores, and those of the machines.
type Pool struct {
	config Config
	timing timing

	mu       sync.Mutex
	machines map[int]*machine
	// own is the load here. Urgent errands pause the others, and so count only each other.
	own, urgent load
	// changed is closed when somewhere may have become free.
	changed chan struct{}
	// waiting counts the errands that have had no place yet.
	waiting int
}

// A machine's fields are guarded by Pool.mu.
type machine struct {
	index int
	// offer has no cores if there is none. It is asked for again from expires on, and asking is set meanwhile.
	offer   offer
	expires time.Time
	asking  bool
	load    load
}

// NewPool knows no machine yet.
func NewPool(config Config) *Pool {
	return &Pool{config: config, timing: usual, machines: map[int]*machine{}, changed: make(chan struct{})}
}

func (p *Pool) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	close(p.changed)
	p.changed = make(chan struct{})
}

// shun leaves a machine alone for at least some time.
func (p *Pool) shun(m *machine, span time.Duration) {
	p.change(func() {
		if until := time.Now().Add(span); m.offer.Cores > 0 || until.After(m.expires) {
			m.offer, m.expires = offer{}, until
		}
	})
}

// mostLenders is how many of a site's machines are considered for one errand.
const mostLenders = 16

// lendersLocked lists the first of some machines that suit. It asks those on the way whose
// offers are not known, and says whether any of those has yet to answer.
func (p *Pool) lendersLocked(indexes []int, suits func(*machine) bool) (lenders []*machine, unheard bool) {
	found := 0
	for _, index := range indexes {
		m := p.machines[index]
		if m == nil {
			m = &machine{index: index}
			p.machines[index] = m
		}
		if !m.asking && !time.Now().Before(m.expires) {
			m.asking = true
			go p.ask(m, m.expires)
		}
		switch {
		case m.offer.Cores > 0 && suits(m):
			lenders = append(lenders, m)
		case m.offer.Cores == 0 && m.asking:
			unheard = true
		default:
			continue
		}
		found++
		if found == mostLenders {
			break
		}
	}
	return lenders, unheard
}

func (p *Pool) ask(m *machine, expired time.Time) {
	offered := p.fetchOffer(m.index)
	p.change(func() {
		m.asking = false
		if m.expires.Equal(expired) { // or else it has been shunned meanwhile
			m.offer, m.expires = offered, time.Now().Add(p.timing.fresh)
		}
	})
}

// fetchOffer gives none for a machine that does not answer, or whose program does not lend, or reads less than this one.
func (p *Pool) fetchOffer(index int) offer {
	ctx, cancel := context.WithTimeout(context.Background(), p.timing.silence)
	defer cancel()
	response, err := p.send(ctx, index, http.MethodGet, "", nil)
	if err != nil {
		return offer{}
	}
	defer response.Close()
	body, _ := io.ReadAll(io.LimitReader(response, 1<<20)) // decoding then fails
	offered, err := wire.Decode[offer](body)
	if err != nil || offered.Format < patch.Version {
		return offer{}
	}
	return offered
}
