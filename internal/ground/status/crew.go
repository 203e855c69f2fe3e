package status

const (
	// crewSize leaves cores for the loop and its workers.
	crewSize = 4
	// leastShared is more items than most changes touch. Each further view begins with nothing remembered.
	leastShared = 256
)

// Crew reads very many sites on several cores, each with a view of its own.
type Crew struct{ views []View }

// NewCrew is for the goroutine that has the view.
func NewCrew(v View) *Crew { return &Crew{views: []View{v}} }

// Each calls read with every number below count. Each call may write only what is its own.
func (c *Crew) Each(count int, read func(v View, i int)) {
	first := c.views[0]
	if count < leastShared || first.Another == nil || first.Ledger.Each == nil {
		for i := range count {
			read(first, i)
		}
		return
	}
	for len(c.views) < crewSize {
		next := first.Another().For(first.caller)
		next.now = first.now
		c.views = append(c.views, next)
	}
	// A mistake is handed back to the question, which answers for it.
	var mistakes [crewSize]any
	first.Ledger.Each(crewSize, func(member int) {
		defer func() { mistakes[member] = recover() }()
		for i := member * count / crewSize; i < (member+1)*count/crewSize; i++ {
			read(c.views[member], i)
		}
	})
	for _, mistake := range mistakes {
		if mistake != nil {
			panic(mistake)
		}
	}
}
