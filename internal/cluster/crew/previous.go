package crew

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
)

// hint tells a crew with the command of 3.0 how to end a wait. A site that is upgraded over its link keeps that
// program for its crew, and it lacks the flags. It is empty for any other command.
type hint string

func readCommand(body io.Reader) (Command, hint, error) {
	var read struct {
		Command
		StartAnyway *bool `json:"startAnyway"`
	}
	err := json.NewDecoder(body).Decode(&read)
	command := read.Command
	command.StartAnyway = read.StartAnyway != nil && *read.StartAnyway
	if read.StartAnyway != nil || command.Verb != Override && command.Verb != Retire {
		return command, "", err
	}
	program, _ := os.Executable() // the hint is of use without it
	return command, hint(fmt.Sprintf("your command lacks --start-anyway and --switched-off; this controller's program has them: %s", program)), err
}

func (h hint) status(status Status) Status {
	if h != "" {
		status.Problems = append(status.Problems, string(h))
	}
	return status
}

func (h hint) refusal(err error) error {
	if h == "" || err == nil {
		return err
	}
	return fmt.Errorf("%w; %s", err, h)
}
