#!/usr/bin/env python3
"""`queue cancel` leaves a cluster on the release that it had, also behind an unreported `rollback --to last-good`.
v2 succeeds out of contact. The operator, not knowing, rolls back to the last good one, which is v2, deploys v3, and cancels that. A refusal is right too.
With TRIGGER=0 the ground hears that v2 succeeded."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs('v1')
f.send('v2', flags=(*DAVIS, '--at', stamp(f.now(minutes=4))))
f.runs(name='other')
if TRIGGER:
    f.off(RELAY)
need(until(lambda: len(starts()) == 2, 40), f.status)
time.sleep(5)
if not TRIGGER:
    need(f.wait() == 0, f.status)
    f.off(RELAY)
need(f.say('rollback', 'db', '--to', 'last-good', *DAVIS).returncode == 0 and f.send('v3').returncode == 0, 'a command was refused')
done = f.say('queue', 'cancel', 'db')
if done.returncode:
    finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
f.on(RELAY)
need(f.wait('db', 120) == 0, f.status)
f.say('history', 'db')
finish(starts()[-1][2] == 'v2', f'the last good release was v2, and v3 was cancelled; db has started {[v for _, _, v in starts()]}')
