#!/usr/bin/env python3
"""Power cuts do not let a release pass a probation that it would fail: "a fault can only make that later".
Every instance of v2 crashes after three minutes, so it exits three times within its twelve minutes of probation. The canary's machine loses power every two minutes.
The second wave must not get v2. With TRIGGER=0 the power stays on."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(up=False)
f.spec['clusters'].append({'name': 'mawson', 'node': 4, 'machines': 1, 'quota': '1GB', 'addresses': hosts(40, 1)})
f.plan = links((1, 2), (2, 3), (2, 4))
f.up()
BOTH = ('--cluster', 'davis,mawson')
f.runs('v1', flags=BOTH)
f.send('v2', script=f'sleep {180 / f.speed}; exit 1', rollout={'minHealthy': '1s', 'probation': '12m'}, flags=(*BOTH, '--wave', 'davis'))
opened = lambda: any('v2' in (text(p) or '') for p in f.home('cluster/mawson/machine/0').rglob('run.sh')) and re.search(r'mawson +2 ', f.status('db'))
cuts, end = 0, time.time() + 150
need(until(lambda: starts()[-1][2] == 'v2', 30), f.status)
while time.time() < end and not opened() and starts()[-1][2] == 'v2':
    if not TRIGGER or 'probation' not in f.status('db') and cuts:
        time.sleep(1)
        continue
    time.sleep(120 / f.speed)
    f.off(M[0])
    before, cuts = len(starts()), cuts + 1
    f.on(M[0])
    until(lambda: len(starts()) > before, 30)
time.sleep(5)
f.show()
finish(not opened(), f'no instance of v2 can run for over three minutes; after {cuts} power cuts on the canary, the second wave has begun v2: {bool(opened())}')
