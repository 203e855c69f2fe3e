#!/usr/bin/env python3
"""A group reverts together, though another app's upgrade meanwhile wants the device that a member had given up. With TRIGGER=0 there is no such upgrade."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

def apply(n, **cache):
    commit('repo', 'cache', {'run.sh': noting('start', f'v{n}') + '\nexec sleep 3000\n'}, **cache)
    commit('repo', 'api', {'run.sh': noting('start', f'v{n}') + f'\nuntil [ -e {SEEN}/crash{n} ]; do sleep .2; done; exit 3\n'}, needs=['cache'], rollout={'minHealthy': '1s'} | ({'probation': '24h'} if n == 2 else {}))
    need(f.say('apply', '-f', TMP / 'repo').returncode == 0 and f.settle('cache') and f.settle('api'), f.status)


f, RADIO = Rig().up(), {'resources': {'counted': {'sdr': 1}}}
f.stop(machine(0))
with open(f.config(machine(0)), 'a') as config:
    config.write('resources: {counted: {sdr: [one]}}\n')
f.start(machine(0))
f.runs('v1', name='other')
apply(1, **RADIO), apply(2)
if TRIGGER:
    f.sent('v2', name='other', **RADIO)
    f.settle('other', seconds=15)
time.sleep(5)
(SEEN / 'crash2').touch()
need(until(lambda: versions('api')[-1] == 'v1', 90), f.status)
until(lambda: versions('cache')[-1] == 'v1', 30)
f.show()
finish(versions('cache')[-1] == 'v1', f'api has reverted to v1, and cache runs {versions("cache")[-1]}')
