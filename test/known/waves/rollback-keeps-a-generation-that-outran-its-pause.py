#!/usr/bin/env python3
"""`rollback` (or HOW='queue cancel') of an undelivered deploy leaves a cluster on the release that it runs, though a pause of that came too late."""
import pathlib, sys; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from sky import *

f = Sky(dict(a=(3, 1, 10**9)))
runs = lambda: [w['code'] for w in f.witness.running('web')]
f.ship('web', 'v1')
f.deploy('web', 'v2', '--at', f.clock(240), rollout=dict(onFailure='hold'))
time.sleep(6)  # it arrives
ground = f.under('ground')
heal = f.drop(deaf=ground, mute=ground)
need(until(lambda: runs() == ['v2'], 40), 'v2 did not start')
time.sleep(4)
if TRIGGER:
    f.say('rollout', 'pause', 'web')
f.deploy('web', 'v3')
if f.say(*os.environ.get('HOW', 'rollback').split(), 'web', '--cluster', 'a').returncode:
    finish(True, 'it was refused')
heal()
code = f.wait('web', seconds=120)
f.say('history', 'web')
finish(runs() == ['v2'], f'v2 ran before v3 was taken back; wait exits {code}; starts: {[(s["kind"], s["gen"], s["code"]) for s in f.witness.starts()]}')
