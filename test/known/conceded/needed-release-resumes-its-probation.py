#!/usr/bin/env python3
"""A release that another app needs still reverts if it fails its probation, after a later deploy was rolled back. With TRIGGER=0 there is no such deploy."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f, tried, crash = Rig().up(), dict(rollout={'probation': '6h'}), TMP / 'crash'
def commit(version, script='exec sleep 3000', **spec):
    spec['targets'] = {'clusters': ['davis']}
    files = f.file(version, name='cache', script=script, **spec), f.file(version, name='api', needs=['cache'], **spec)
    for file in files:
        shutil.copytree(file.parent, TMP / 'repo' / file.parent.name, dirs_exist_ok=True)
    need(f.say('apply', '-f', TMP / 'repo', '--set', 'repo').returncode == 0 and f.settle('cache') and f.settle('api'), f.status)
commit('v1')
commit('v2', script=f'until [ -e {crash} ]; do sleep .2; done; exit 3', **tried)
if TRIGGER:
    f.runs('v3', name='cache', **tried)
    need(f.say('rollback', 'cache', '--cluster', 'davis').returncode == 0 and f.settle('cache'), f.status)
crash.touch()
reverted = until(lambda: versions('cache')[-1] == 'v1', 30)
f.show()
finish(reverted, f'cache has started {versions("cache")}')
