#!/usr/bin/env python3
"""An app whose last deploy failed and was reverted starts again, or asks about its data, once its reinstalled site has repeated its upgrade. With TRIGGER=0 no deploy has failed."""
import pathlib, sys; sys.dont_write_bytecode = True; HERE = pathlib.Path(__file__).resolve().parent; sys.path[:0] = [str(HERE / "lib"), str(HERE.parent)]
from reinstalled import *

f = Shop(cluster(controllers=1, machines=1), relay=False).open()
if TRIGGER:
    f.db(script='exit 1')
    need(not f.settle('db') and until(lambda: len(seen('db')) == 2, 20), 'no revert')
    (SEEN / 'db').write_text('start\n')
time.sleep(4)
f.lose_system_disk()
back = f.comes_back(80)
finish(back and 'tuesday' in f.rows(), f'db is {"back" if back else "down"}, the volume has {f.rows()}, and the site is upgraded: {f.runs(NEW, ["davis"])}')
