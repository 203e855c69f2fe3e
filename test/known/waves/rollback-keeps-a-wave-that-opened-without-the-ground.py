#!/usr/bin/env python3
"""`rollback` (or HOW='queue cancel') of an undelivered deploy leaves a cluster on the release that it runs, though its wave opened without the ground."""
import pathlib, sys; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from sky import *

f = Sky(dict(a=(3, 1, 10**9), b=(4, 1, 10**9)))
runs = lambda on: [w['code'] for w in f.witness.running('web', on)]
f.ship('web', 'v1', on='a,b')
f.deploy('web', 'v2', '--wave', 'a', on='a,b', rollout=dict(minHealthy='100s'))
need(until(lambda: runs('a') == ['v2'], 30), 'the canary did not start')
time.sleep(1)
ground = f.under('ground')
if not TRIGGER:  # the ground hears of the canary's success before the link closes
    need(f.wait('web', '--cluster', 'a') == 0, 'the canary failed')
heal = f.drop(deaf=ground, mute=ground)
need(until(lambda: runs('b') == ['v2'], 40), 'the wave did not open through the relay')
time.sleep(8)
f.deploy('web', 'v3', on='a,b')
done = f.say(*os.environ.get('HOW', 'rollback').split(), 'web', '--cluster', 'a,b')
if done.returncode:
    finish(True, 'it was refused')
heal()
code = f.wait('web', seconds=120)
f.say('history', 'web')
finish(runs('a') == runs('b') == ['v2'], f'both ran v2 before v3 was taken back; wait exits {code}; a now runs {runs("a")}, and b {runs("b")}; starts on b: {[(s["kind"], s["gen"], s["code"]) for s in f.witness.starts() if s["cluster"] == "b"]}')
