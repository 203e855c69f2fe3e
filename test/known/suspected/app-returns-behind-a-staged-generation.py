#!/usr/bin/env python3
"""After a cluster has lost its disks, an app does not stay down until a generation that is staged for two weeks later begins.
That generation cannot have begun, and the ground has the last good release. With TRIGGER=0 nothing is staged."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs('v1')
if TRIGGER:
    f.send('v2', flags=(*DAVIS, '--at', stamp(f.now(days=14))))
    need(until(lambda: re.search('staged|scheduled', f.status('db')), 30), f.status)
f.runs(name='other')
f.off(*f.site)
f.wipe(*f.site)
f.on(*f.site)
need(until(lambda: len(starts('other')) > 1, 120), f.status)
until(lambda: len(starts()) > 1, 60)
f.show()
finish([v for _, _, v in starts()] == ['v1', 'v1'], f'the other app is back; db has started {starts()}')
