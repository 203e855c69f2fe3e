#!/usr/bin/env python3
"""An app with a restore and a volume returns to its reinstalled site, also if the next upgrade of Lodestar is staged for three weeks on. With TRIGGER=0 none is."""
import pathlib, sys; sys.dont_write_bytecode = True; HERE = pathlib.Path(__file__).resolve().parent; sys.path[:0] = [str(HERE / "lib"), str(HERE.parent)]
from reinstalled import *

f = Shop(cluster(controllers=1, machines=1), relay=False).open()
if TRIGGER:
    f.call('deploy', '-f', f.upgrade_file(extra=b'x'), *f.key, *DAVIS, '--at', f.later(90000))
time.sleep(3)
f.lose_system_disk()
back = f.comes_back(80)
finish(back and 'tuesday' in f.rows(), f'db is {"back" if back else "down"}, and the volume has {f.rows()}')
