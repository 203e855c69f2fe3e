package ledger

import "lodestar/internal/content/depot"

// mostGuesses covers the deploys that a client may still be asking a second replica about.
const mostGuesses = 256

// largestGuess is advice, which a restart forgets. A patch that is made has its own account.
type largestGuess struct {
	_          struct{} `cbor:",toarray"`
	App        string
	Generation uint64
	Files      []depot.Cost
}

func (l *Ledger) noteLargest(guess largestGuess) {
	switch {
	case len(guess.Files) == 0:
	case l.deciding != nil:
		l.deciding.Guesses = append(l.deciding.Guesses, guess)
	default:
		l.guesses = lastOf(append(l.guesses, guess), mostGuesses)
	}
}

// LargestFiles gives the files that were guessed to cost the most in a recent deploy.
func (l *Ledger) LargestFiles(app string, generation uint64) []depot.Cost {
	for _, guess := range l.guesses {
		if guess.App == app && guess.Generation == generation {
			return guess.Files
		}
	}
	return nil
}
