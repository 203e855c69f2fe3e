#!/usr/bin/env python3
"""An app that was reverted for its partner's failure goes on with the commit that mends the partner, even if the ground had not heard of the failure.
Otherwise the mended front runs on the old backend, or waits, until someone applies once more. With TRIGGER=0 the ground hears first."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, go = Rig(), LOG.parent / 'go'
T = {'targets': {'clusters': ['davis']}}


def commit(back, front, script='exec sleep 3600'):
    for name, version, more in ('back', back, {}), ('front', front, {'needs': ['back'], 'script': script, 'rollout': {'minHealthy': '1s', 'probation': '1h' if front == 'bad' else '1m'}}):
        shutil.copytree(f.file(version, name=name, **T, **more).parent, TMP / 'repo' / name, dirs_exist_ok=True)
    need(f.say('apply', '-f', TMP / 'repo', '--set', 'shop').returncode == 0, 'the commit was refused')


last = lambda app: starts(app)[-1][2]
commit('v1', 'v1')
need(f.wait('front') == 0 and until(lambda: 'probation' not in f.status('front'), 30), f.status)
commit('v2', 'bad', f'until [ -e {go} ]; do sleep .2; done; exit 1')
need(f.wait('front') == 0, f.status)
if TRIGGER:
    f.off(RELAY)
go.touch()
need(until(lambda: last('front') == last('back') == 'v1', 60), f.status)
if not TRIGGER:
    need(until(lambda: f.status().count('failed') >= 2, 30), f.status)
commit('v2', 'mended')
if TRIGGER:
    f.on(RELAY)
until(lambda: (last('back'), last('front')) == ('v2', 'mended'), 70)
f.show()
finish((last('back'), last('front')) == ('v2', 'mended'), f'the repository has back v2 and the mended front; the site runs back {last("back")} and front {last("front")}')
