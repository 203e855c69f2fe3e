#!/usr/bin/env python3
"""A run with `onSilence: wait`, which the ground has heard of and whose agent is down, is not overlapped after the site's one controller gets a new disk. With TRIGGER=0 that only loses power."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / 'conceded/lib'), str(pathlib.Path(__file__).resolve().parents[1])]
from rig import *

LOCK = journal('lock')


def body(seconds):
    """A run holds a lock, and notes it if another run has that."""
    return f'exec 9>>{LOCK}; flock -n 9 || {{ {noting("overlap", "x")}; exit 0; }}; sleep {seconds}'


f = Rig(1, 2).up()
f.must(machine(0), 'drain', '0')
f.runs('v1', script=body(250), kind='Job', schedule='*/2 * * * *', timeout='2h', onSilence='wait')
need(until(noted, 20) and noted()[0][0] == 1, 'no run on machine 1')
f.must(machine(0), 'enlist', '0')
need(until(lambda: ': running' in f.status(), 60), 'the ground did not hear of the run')
time.sleep(10)
f.stop(machine(1))  # only the agent: the run goes on
f.power_off(machine(0))
f.new_disk(machine(0)) if TRIGGER else f.start(machine(0))
until(lambda: noted(kind='overlap'), 80)
f.show()
finish(not noted(kind='overlap'), f'runs {noted()}; beside a live run: {noted(kind="overlap")}')
