#!/usr/bin/env python3
"""A site behind a relay that is reinstalled from 3.0 loads no dump over its volume. With TRIGGER=0 its link is direct. OTHER=1 deploys another app in between."""
import pathlib, sys; sys.dont_write_bytecode = True; HERE = pathlib.Path(__file__).resolve().parent; sys.path[:0] = [str(HERE / "lib"), str(HERE.parent)]
from reinstalled import *

f = Shop(cluster(controllers=1, machines=2), relay=TRIGGER).open()
time.sleep(max(0, int(os.environ.get("AGE", 0)) - (time.time() - BEGAN)))
if os.environ.get('OTHER'):
    f.must_ship('other')
time.sleep(int(os.environ.get('BETWEEN', 20)))
f.lose_system_disk()
need(f.comes_back(), 'db neither started nor asked')
finish('tuesday' in f.rows(), f'the volume has {f.rows()}')
