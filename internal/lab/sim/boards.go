package sim

import (
	"fmt"
	"time"

	"lodestar/internal/ground/board"
	"lodestar/internal/ground/board/boardtest"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/score"
)

// mostBoardRows is the size of the largest scenario whose boards are checked, since each check reads every row.
const mostBoardRows = 60

// boards has readers who take their summaries and their watch from whichever ground replica was asked last.
type boards struct {
	readers []*boardtest.Reader
	made    int
	failed  bool
}

// replicaBoard is that of one start of a replica.
type replicaBoard struct {
	*board.Board
	// checked is the second in which it last was. What time changes, a board sees once a second.
	checked time.Time
}

func (r *run) newBoard() *replicaBoard {
	r.boards.made++
	return &replicaBoard{Board: board.New(fmt.Sprint(r.boards.made))}
}

// checkBoard rides on a question that is asked anyway, and so changes no run.
func (r *run) checkBoard(b *replicaBoard, view status.View) {
	clusters := r.scenario.Fleet.Clusters
	if r.boards.failed || len(clusters) > mostBoardRows || !view.Now().After(b.checked) || b.IsAheadOf(view) {
		return
	}
	apps, _ := view.Apps()
	if len(apps) == 0 {
		return
	}
	b.checked = view.Now()
	if len(apps)*len(clusters) > mostBoardRows {
		return
	}
	if r.boards.readers == nil {
		r.boards.readers = boardtest.Readers(apps[0], []string{clusters[0].Name, clusters[len(clusters)-1].Name})
	}
	for _, reader := range r.boards.readers {
		if err := reader.Check(b.Board, view); err != nil && !r.boards.failed {
			r.boards.failed, r.findings = true, append(r.findings, score.Finding{Promise: score.Honest, Text: fmt.Sprintf("at %v, %v", r.now(), err)})
		}
	}
}
