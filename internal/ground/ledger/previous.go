package ledger

// Until the ground's level is raised, a replica may run release 25c844c, or go back to it.
// Each replica then applies the log itself, so every command must have the effect that it
// has in that release. This is the only file that knows of the difference.

// rules are the decisions that release 25c844c makes otherwise. A check that the
// proposer makes before the log is none of them.
type rules interface {
	// admit takes out of a command what these rules do not act on.
	admit(Command) Command
}

// current has this release's rules. Each method is in the file of its subject.
type current struct{}

// previous has those of release 25c844c. Its methods are all here.
type previous struct{}

func (l *Ledger) rules() rules {
	if l.Format() < fourthFormat {
		return previous{}
	}
	return current{}
}

func (current) admit(command Command) Command { return command }

func (previous) admit(command Command) Command { return command }
