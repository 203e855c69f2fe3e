package ledger

import "lodestar/internal/content/depot"

// mostGuesses covers the deploys that a client may still be asking a second replica about.
const mostGuesses = 256

// dearestGuess is advice, which a restart forgets. A patch that is made has its own account.
type dearestGuess struct {
	app        string
	generation uint64
	files      []depot.Cost
}

func (l *Ledger) noteDearest(app string, generation uint64, files []depot.Cost) {
	if len(files) > 0 {
		l.guesses = lastOf(append(l.guesses, dearestGuess{app, generation, files}), mostGuesses)
	}
}

// Dearest gives the files that were guessed to cost the most in a recent deploy.
func (l *Ledger) Dearest(app string, generation uint64) []depot.Cost {
	for _, guess := range l.guesses {
		if guess.app == app && guess.generation == generation {
			return guess.files
		}
	}
	return nil
}
