#!/usr/bin/env python3
"""A deploy that a restored ground has saved runs, though the clock was behind an earlier vouching, and not behind the backup. A refusal is right too. With TRIGGER=0 the clocks are right."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig().up()
f.runs('v1')
f.call('backup', TMP / 'ground.bak')
taken = f.now()
time.sleep(25)
need(f.restore(TMP / 'ground.bak'), 'no vouching')
vouched = f.now()
f.runs('v2')
f.cut()
slow = (taken + datetime.timedelta(seconds=30) - f.now()).total_seconds() if TRIGGER else 0
if not f.restore(TMP / 'ground.bak', seconds=slow):
    finish(TRIGGER, 'the vouching was refused')
done = f.send('v3')
if done.returncode:
    finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
number = re.search(r'\d{10,}', done.stdout)[0]
need(not TRIGGER or int(number) < noted()[-1][1], 'the clock was not behind the earlier vouching')
f.stop(*GROUND)
for node in GROUND:
    f.set_clock(node)
f.start(*GROUND, RELAY)
need(until(lambda: f.call('clusters', check=False).returncode == 0, 60), 'the ground did not start')
if until(lambda: '--move-ground' in f.out('alerts'), 15):  # as docs/troubleshooting.md says
    f.say('fleet', 'apply', f.dir, '--move-ground')
f.runs('v1', name='other')
until(lambda: versions()[-1] == 'v3', 20)
f.show(('history', 'db'), ('wait', 'db', '--generation', number, '--timeout', '3s'))
finish(versions()[-1] == 'v3', f'under a clock {-slow / 60:.0f} minutes slow, v3 was saved as generation {number}; a later deploy of another app has run; the starts: {noted()}')
