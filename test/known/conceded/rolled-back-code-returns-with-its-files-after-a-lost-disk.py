#!/usr/bin/env python3
"""Code that was rolled back alone, and runs on its own commit's Files, returns after its site has lost its disk. With TRIGGER=0 the Files are rolled back too."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

def apply(n):
    commit('repo', 'model', {'weights': f'm{n}'}, kind='Files')
    commit('repo', 'db', {'run.sh': noting('start', f'v{n}+$(cat $LODESTAR_USES_MODEL/weights)') + '\nexec sleep 3000\n'}, uses=['model'])
    need(f.say('apply', '-f', TMP / 'repo').returncode == 0 and f.settle('db') and f.settle('model'), f.status)


f = Rig().up()
f.runs('v1', name='other')
apply(1), apply(2)
for app in ['db'] if TRIGGER else ['db', 'model']:
    need(f.say('rollback', app, *DAVIS).returncode == 0 and f.settle(app), f.status)
need(versions()[-1] == 'v1+m1', noted)
time.sleep(3)
before = len(noted())
f.new_disk(machine(0))
need(until(lambda: len(noted('other')) > 1, 100), f.status)
until(lambda: noted()[before:], 40)
f.show()
finish(versions()[before:] == ['v1+m1'], f'db ran v1+m1; the other app is back, and db has since started {versions()[before:]}')
