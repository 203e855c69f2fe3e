#!/usr/bin/env python3
"""A hotfix runs at once, though a later deploy is saved and cancelled before the contact. With TRIGGER=0 that is not cancelled."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig().up()
app = lambda mode: dict(env={'MODE': mode}, script=f'{noting("mode", "$MODE")}; exec sleep 3000')
f.runs('v1', name='other')
f.runs('v1', **app('open'))
f.cut()
f.sent('v2', '--hotfix', 'running', needs={'other': 2}, **app('shut'))  # never met, so the upgrade stays behind as if it were large
f.sent('v3', needs={'other': 2}, **app('shut'))
if TRIGGER:
    need(f.say('queue', 'cancel', 'db', '--cluster', 'davis').returncode == 0, 'no cancellation')
f.mend()
ran = until(lambda: 'shut' in versions(kind='mode'), 40)
f.show()
finish(ran, f'the modes that have run: {versions(kind="mode")}')
