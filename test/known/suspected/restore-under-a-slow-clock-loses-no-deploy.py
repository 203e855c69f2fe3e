#!/usr/bin/env python3
"""A deploy that a restored ground has saved runs, even if the ground's clock was slow at the restore.
The ground is restored, and v2 is deployed. It is restored again from the same backup, with clocks that are an hour slow, and v3 is deployed before the next contact.
The clocks are then set right, and the fleet is applied as the alert asks. A refusal of v3 is right too. With TRIGGER=0 the clocks are right throughout."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs('v1')
f.call('backup', TMP / 'ground.bak')
f.restore(TMP / 'ground.bak')
f.runs('v2')
f.off(RELAY)
f.restore(TMP / 'ground.bak', hours=-1 if TRIGGER else 0)
done = f.send('v3')
if done.returncode:
    finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
number = re.search(r'\d{10,}', done.stdout)[0]
f.stop(*GROUND)
for node in GROUND:
    f.set_clock(node)
f.on(*GROUND, RELAY)
need(until(lambda: f.call('clusters', check=False).returncode == 0, 30), 'the ground did not start')
if until(lambda: '--move-ground' in f.alerts(), 15):  # as docs/troubleshooting.md says
    f.say('alerts')
    f.say('fleet', 'apply', f.dir, '--move-ground')
f.runs(name='other')
until(lambda: starts()[-1][2] == 'v3', 20)
f.say('history', 'db')
f.say('wait', 'db', '--generation', number, '--timeout', '3s')
f.show()
finish(starts()[-1][2] == 'v3', f'v3 was saved as generation {number}, and a later deploy of another app has run; db has started {starts()}')
