#!/usr/bin/env python3
"""After a lost disk, no run is called skipped whose time came before its schedule was deployed. With TRIGGER=0 the job has had no earlier schedule."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from ops import *

f = Mixed(cluster(controllers=1, machines=1), package=NEW, relay=False).up()
if TRIGGER:
    f.must_ship('tick', log('tick', 'run'), kind='Job', schedule='* * * * *')
    need(until(lambda: seen('tick'), 20), 'no run')
    f.must_ship('tick', log('tick', 'run'), kind='Job', schedule='0 0 1 7 *')
time.sleep(7)
past = f.later(0)
time.sleep(7)
f.must_ship('tick', log('tick', 'run'), kind='Job', schedule=f'{int(past[14:16])} {int(past[11:13])} * * *')  # first due tomorrow
time.sleep(5)
need('job-failed' not in f.out('alerts'), 'an alert before the loss')
f.reinstall(machine(0))
alerted = until(lambda: 'job-failed' in f.out('alerts'), 40)
f.say('status'), f.say('alerts')
finish(not alerted, 'job-failed is raised, though no run was due' if alerted else 'no alert')
