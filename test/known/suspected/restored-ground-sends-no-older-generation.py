#!/usr/bin/env python3
"""A cluster that loses its disks after a restore of the ground, and before it has reported, does not go back to the backup's generation.
With TRIGGER=0 it reports first."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs('v1')
f.call('backup', TMP / 'ground.bak')
f.runs('v2')
time.sleep(3)
f.off(RELAY)
f.restore(TMP / 'ground.bak')
if not TRIGGER:
    f.on(RELAY)
    need(until(lambda: 'generation-lost' in f.alerts(), 120), 'the site did not report')
    f.off(RELAY)
f.off(*f.site)
f.wipe(*f.site)
f.on(*f.site, RELAY)
need(f.send(name='other').returncode == 0 and f.wait('other', 150) == 0, f.status)
until(lambda: len(starts()) > 2, 15)
f.show()
order = [generation for _, generation, _ in starts()]
finish(order == sorted(order), f'generations started in the order {order}')
