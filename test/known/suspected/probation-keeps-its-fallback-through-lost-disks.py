#!/usr/bin/env python3
"""A release that fails its probation gives way to the last good one, even if the cluster has lost its disks meanwhile.
The ground has both releases, has seen v1 succeed and v2 begin its probation, and is in contact. With TRIGGER=0 the site only restarts."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, bad = Rig(), LOG.parent / 'bad'
f.runs('v1')
f.runs('v2', script=f'until [ -e {bad} ]; do sleep .2; done; exit 1', rollout={'minHealthy': '1s', 'probation': '2h'})
need(until(lambda: 'falls back to 1' in f.status('db'), 20), f.status)
f.off(*f.site)
if TRIGGER:
    f.wipe(*f.site)
f.on(*f.site)
need(until(lambda: len(starts()) > 2, 120), f.status)
time.sleep(8)
f.say('status', 'db')
bad.touch()
need(until(lambda: 'failed' in f.status('db'), 60), f.status)
until(lambda: starts()[-1][2] == 'v1', 45)
f.show()
finish(starts()[-1][2] == 'v1', f'v2 has failed its probation; the starts were {[v for _, _, v in starts()]}')
