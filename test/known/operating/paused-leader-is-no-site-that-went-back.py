#!/usr/bin/env python3
"""A leading controller that is paused for ten seconds does not make its site think that it was put back from an image. With TRIGGER=0 it is killed for that time instead."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from ops import *

f = Mixed(cluster(machines=3), package=NEW, speed=int(os.environ.get('SPEED', 1))).up()
health = lambda n: Raised.health(f, n)
web = lambda v: f'# {v}\n' + log('web', f'{v} $$') + '; exec sleep 3000'
f.must_ship('web', web(0))
f.must_ship('db')
f.must(controller(0), 'hold', 'db', '-m', 'not yet')
f.ship('db', '# 2\nexec sleep 3000', hooks={'beforeRollout': ['sh', '-c', log('hook', 'migrated')]})
alerted = lambda: 'cluster-went-back' in f.out('alerts')
for turn in range(1, 1 + int(os.environ.get('TURNS', 8))):
    need(until(lambda: all(health(n).get('ready') for n in range(3)) and any(health(n).get('leading') for n in range(3)), 40), 'no leader')
    leader = controller(next(n for n in range(3) if health(n).get('leading')))
    time.sleep(2)
    f.running[leader].send_signal(signal.SIGSTOP) if TRIGGER else f.power_off(leader)
    time.sleep(5)
    f.ship('web', web(turn))
    time.sleep(5)
    f.running[leader].send_signal(signal.SIGCONT) if TRIGGER else f.start(leader)
    note('turn', turn, leader)
    if until(alerted, 6):
        break
time.sleep(8)
f.crew(controller(0), 'release', 'db')
f.settle('db', seconds=30)
f.say('status'), f.say('alerts')
finish(not alerted() and seen('hook'), f'after {turn} turns, cluster-went-back is {"" if alerted() else "not "}raised, and the waiting deploy ran its hook {len(seen("hook"))} times')
